#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "partition/compression.h"
#include "partition/status.h"
#include "storage/segment/batch_view.h"

// Validates, builds and reads Kafka record batches (magic 2).
namespace vrlog::partition {

using storage::BatchView;
namespace batch_field = storage::batch_field;

inline constexpr std::size_t kMaxDecompressedSize = std::size_t{32} << 20U;

struct BatchLimits {
  // Kafka's max.message.bytes. storage::kMaxStoredBatchSize applies as well.
  std::size_t max_batch_size = (std::size_t{1} << 20U) + 12;
  // False below Produce version 7.
  bool is_zstd_allowed = true;
  std::size_t max_decompressed_size = kMaxDecompressedSize;
  // Whether only mirrored records (partition/mirrored_batches.h) are valid, or only other ones.
  bool is_mirror_target = false;
  // A batch with another codec is replaced by one with this codec.
  std::optional<Compression> compression;
  // Set for a compacted topic.
  bool needs_keys = false;
  // The range of the records' timestamps. It does not apply to -1, which means no timestamp.
  std::int64_t min_timestamp = INT64_MIN;
  std::int64_t max_timestamp = INT64_MAX;
  // A mirrored batch may have fewer records than offsets.
  bool allows_sparse_batches = false;
};

struct BatchError {
  Status status = Status::kInvalidRecord;
  std::string message;
};

// Checks that batch, the `records` of one partition in a Produce request, is exactly one valid
// batch: header, CRC and every record, after decompression. If its max timestamp is wrong, batch is
// replaced by a corrected copy. A correct uncompressed batch causes no allocation.
tl::expected<void, BatchError> validate_batch(Buffer& batch, const BatchLimits& limits = {});

// Gives every record of batch the log-append timestamp, and updates the CRC.
void stamp_append_time(MutableBytes batch, std::int64_t timestamp);

// Returns the CRC-32C of what follows the header of a batch, from that header alone. It omits the
// base timestamp, which KafkaJS sets anew for each attempt.
std::uint32_t derive_records_crc(Bytes header);

Compression get_compression(BatchView batch);
// Whether validate_batch may decompress batch, which need not be valid.
bool is_compressed(Bytes batch);

// Returns the batch's log-append timestamp, or -1 if its records have create times.
std::int64_t get_append_time(BatchView batch);

struct RecordHeader {
  std::string_view key;
  std::optional<std::string_view> value;

  bool operator==(const RecordHeader&) const = default;
};

// Refers to bytes that it does not own.
struct Record {
  // build_batch ignores it without BatchOptions::sparse_base_offset.
  Offset offset;
  std::int64_t timestamp = 0;
  std::optional<std::string_view> key;
  std::optional<std::string_view> value;
  std::vector<RecordHeader> headers;

  bool operator==(const Record&) const = default;
};

struct BatchOptions {
  Compression compression = Compression::kNone;
  std::int64_t producer_id = -1;
  std::int16_t producer_epoch = -1;
  std::int32_t base_sequence = -1;
  // The bits other than the codec.
  std::uint16_t attributes = 0;
  // Makes the records keep their distances from this offset, which is at most that of the first.
  std::optional<Offset> sparse_base_offset;
};

// Returns a batch as a producer sends it. records must not be empty.
Buffer build_batch(std::span<const Record> records, const BatchOptions& options = {});

// Verifies the CRC of each of the whole batches in batches, and passes their records to visitor.
// A record is valid only during the call.
Result<> for_each_record(Bytes batches, absl::FunctionRef<void(const Record&)> visitor,
                         bool should_keep_headers = true);

// Passes each record of a verified batch to visitor, without its headers, and with its encoding
// behind its length. Those bytes are in batch, or else in the result.
Result<Buffer> for_each_encoded_record(BatchView batch,
                                       absl::FunctionRef<void(const Record&, Bytes)> visitor);

}  // namespace vrlog::partition
