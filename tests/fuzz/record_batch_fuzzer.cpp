// The input is a produced batch. Its length and CRC are corrected, so that mutations reach the
// decompressors and the record parser.

#include "base/checksum.h"
#include "partition/record_batch.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace vrlog;
  using namespace vrlog::partition;
  Buffer batch = Buffer::copy_from({data, size});
  (void)validate_batch(batch);
  if (size < storage::kBatchHeaderSize) return 0;

  BufferBuilder bytes(size);
  bytes.append({data, size});
  batch_field::Length::store(bytes.data(), size - batch_field::Length::kEnd);
  batch_field::Crc::store(bytes.data(),
                          compute_crc32c(Bytes(bytes).subspan(batch_field::Crc::kEnd)));
  batch = bytes.finish();
  const bool is_valid = validate_batch(batch).has_value();
  Offset expected_offset;
  const Result<> result = for_each_record(batch, [&](const Record& record) {
    CHECK(!is_valid || (record.offset == expected_offset &&
                        record.timestamp <= BatchView(batch).get_max_timestamp()));
    ++expected_offset;
  });
  CHECK(!is_valid || (result && expected_offset == BatchView(batch).get_end_offset()));
  return 0;
}
