#include "replica/history/record_checksum.h"

#include "storage/segment/segment_file.h"

namespace vrlog::replica {

void checksum_records(vsr::RecordStore& records, ChecksumRecords arguments,
                      Function<void(Result<ChecksumRecords::Reply>)> on_done, Checksum seed) {
  constexpr std::size_t kReadSize = 1 << 20;
  const vsr::OffsetRange range = arguments.range;
  if (range.start >= range.end || arguments.max_size == 0) {
    return on_done(ChecksumRecords::Reply{.end = range.start, .checksum = seed});
  }
  auto on_chunk = [&records, arguments, seed,
                   on_done = std::move(on_done)](const Result<vsr::RecordChunk>& chunk) mutable {
    if (!chunk) return on_done(tl::make_unexpected(chunk.error()));
    Bytes rest = chunk->bytes;
    while (!rest.empty() && arguments.range.start < arguments.range.end) {
      arguments.range.start = storage::take_batch(rest).value().get_end_offset();
    }
    const Bytes batches = Bytes(chunk->bytes).first(chunk->bytes.size() - rest.size());
    arguments.max_size -= std::min<std::uint64_t>(arguments.max_size, chunk->bytes.size());
    checksum_records(records, arguments, std::move(on_done),
                     storage::checksum_batches(batches, seed));
  };
  records.verify_chunk(range, range.end - range.start == 1 ? 1 : kReadSize, std::move(on_chunk));
}

}  // namespace vrlog::replica
