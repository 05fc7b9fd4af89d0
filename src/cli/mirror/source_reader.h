#pragma once

#include <memory_resource>

#include "cli/mirror/mirror_error.h"
#include "cli/mirror/source_client.h"
#include "partition/record_batch.h"

namespace vrlog::cli {

// What one partition of the source has delivered.
struct SourceChunk {
  std::vector<partition::Record> records;
  // For each record, whether its timestamp is a log-append time.
  std::vector<bool> has_append_time;
  // The offset that follows the records and any transaction markers after them.
  std::int64_t end_offset = 0;
  // That of the last fetch, or a negative value.
  std::int64_t high_watermark = -1;
  // The source has no further committed record.
  bool is_at_end = false;

  // Returns the end of the last offsets from start_offset on that hold no record, or 0.
  std::int64_t find_last_gap_end(std::int64_t start_offset) const;
};

using SourceChunks = std::map<PartitionId, SourceChunk>;

// Reads the committed records of some partitions of the source. Its fetches suit a fast source
// until records that are known to exist fail to arrive, and again once it has caught up.
class SourceReader {
 public:
  // timeout is the longest time that a fetch may take.
  static Result<std::unique_ptr<SourceReader>> create_reader(Properties properties,
                                                             Duration timeout);
  SourceReader(Properties properties, Duration timeout)
      : properties_(std::move(properties)), timeout_(timeout) {}
  SourceReader(const SourceReader&) = delete;
  SourceReader& operator=(const SourceReader&) = delete;
  ~SourceReader();

  // The source is known to have the offsets below known_end.
  Result<> start_partition(const PartitionId& id, std::int64_t offset, std::int64_t known_end);
  void stop_partition(const PartitionId& id);
  // Waits up to timeout for any partition. The records' bytes stay valid during the next call.
  // Discard the reader after an error, because librdkafka may have skipped records.
  MirrorResult<SourceChunks> read_chunks(Duration timeout);
  // Whether the last call read enough that the next one should overlap the append.
  bool has_backlog() const { return byte_count_ >= std::size_t{512} << 10U; }

 private:
  struct Position {
    // The offset that the partition delivers next.
    std::int64_t offset = 0;
    std::int64_t known_end = 0;

    bool is_behind() const { return offset < known_end; }
  };

  // Replaces the client with one for that element of kFetchLevels, at the same positions.
  Result<> open_client(std::size_t level);
  // Follows each poll, whose result is chunks_.
  void advance_positions();
  Result<> adapt_fetch_level();
  void handle_message(const rd_kafka_message_t& message);
  std::optional<std::string_view> copy_bytes(const void* data, std::size_t size);

  const Properties properties_;
  const Duration timeout_;
  std::size_t level_ = 0;
  // When a partition that was behind last delivered, or when none was behind.
  MonotonicTime progress_time_;
  std::unique_ptr<SourceClient> client_;
  RdkafkaPointer<rd_kafka_queue_t> queue_{nullptr, nullptr};
  // Those of the started partitions.
  std::map<PartitionId, Position> positions_;
  // The capacity of a new chunk.
  std::size_t expected_record_count_ = 0;

  std::array<std::pmr::monotonic_buffer_resource, 2> arenas_;

  // The state of one read_chunks.
  std::size_t arena_index_ = 0;
  std::size_t byte_count_ = 0;
  SourceChunks chunks_;
  MirrorResult<> result_;
  std::pair<rd_kafka_topic_t*, std::int32_t> last_partition_;
  SourceChunk* last_chunk_ = nullptr;
};

}  // namespace vrlog::cli
