#pragma once

#include <memory_resource>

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
};

using SourceChunks = std::map<PartitionId, SourceChunk>;

// Reads the committed records of some partitions of the source.
class SourceReader {
 public:
  static Result<std::unique_ptr<SourceReader>> create_reader(Properties properties);
  explicit SourceReader(std::unique_ptr<SourceClient> client) : client_(std::move(client)) {}
  SourceReader(const SourceReader&) = delete;
  SourceReader& operator=(const SourceReader&) = delete;
  ~SourceReader();

  SourceClient& get_client() { return *client_; }
  Result<> start_partition(const PartitionId& id, std::int64_t offset);
  void stop_partition(const PartitionId& id);
  // Waits up to timeout for any partition. The records' bytes stay valid during the next call.
  // Discard the reader after an error, because librdkafka may have skipped records.
  Result<SourceChunks> read_chunks(Duration timeout);
  // Whether the last call read enough that the next one should overlap the append.
  bool has_backlog() const { return byte_count_ >= std::size_t{512} << 10U; }
  // Returns the high watermark of the last fetch, or a negative value. Any thread may call it.
  std::int64_t get_high_watermark(const PartitionId& id) const;

 private:
  void handle_message(const rd_kafka_message_t& message);
  std::optional<std::string_view> copy_bytes(const void* data, std::size_t size);

  std::unique_ptr<SourceClient> client_;
  RdkafkaPointer<rd_kafka_queue_t> queue_ = client_->create_queue();
  // The offset that each started partition delivers next.
  OffsetMap positions_;
  // The capacity of a new chunk.
  std::size_t expected_record_count_ = 0;

  std::array<std::pmr::monotonic_buffer_resource, 2> arenas_;

  // The state of one read_chunks.
  std::size_t arena_index_ = 0;
  std::size_t byte_count_ = 0;
  SourceChunks chunks_;
  Result<> result_;
  std::pair<rd_kafka_topic_t*, std::int32_t> last_partition_;
  SourceChunk* last_chunk_ = nullptr;
};

}  // namespace vrlog::cli
