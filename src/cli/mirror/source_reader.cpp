#include "cli/mirror/source_reader.h"

#include <absl/strings/numbers.h>

#include <cstring>
#include <ranges>

namespace vrlog::cli {
namespace {

// librdkafka starts no fetch while its queue holds this much.
constexpr int kMaxQueuedRecordCount = 100'000;
constexpr std::size_t kMaxQueuedKilobytes = 65'536;

struct FetchLevel {
  // Kafka 3.6 and 3.7 cancel a read from tiered storage after the request's fetch.wait.max.ms. A
  // long wait is no default, because a partition that joins a broker's fetches waits for the one in
  // flight.
  Duration min_fetch_wait{};
  // The next level starts if no record arrives for this long.
  Duration max_stall{};
};

constexpr auto kFetchLevels =
    std::to_array<FetchLevel>({{0ms, 1s}, {1s, 3s}, {10s, Duration::max()}});

void raise_property(Properties& properties, const std::string& name, Duration min_value) {
  std::int64_t value_ms = 0;
  if (!absl::SimpleAtoi(properties[name], &value_ms) || value_ms * 1ms < min_value)
    properties[name] = std::to_string(min_value / 1ms);
}

}  // namespace

std::int64_t SourceChunk::find_last_gap_end(std::int64_t start_offset) const {
  std::int64_t end = end_offset;
  for (auto record = records.rbegin(); record != records.rend() && record->offset.value + 1 == end;
       ++record)
    --end;
  return end > start_offset ? end : 0;
}

Result<std::unique_ptr<SourceReader>> SourceReader::create_reader(Properties properties,
                                                                  Duration timeout) {
  properties["queued.min.messages"] = std::to_string(kMaxQueuedRecordCount);
  properties["queued.max.messages.kbytes"] = std::to_string(kMaxQueuedKilobytes);
  properties.insert({{"fetch.wait.max.ms", "50"}, {"max.partition.fetch.bytes", "2097152"}});
  auto reader = std::make_unique<SourceReader>(std::move(properties), timeout);
  TRY(reader->open_client(0));
  return reader;
}

SourceReader::~SourceReader() {
  while (!positions_.empty()) stop_partition(PartitionId(positions_.begin()->first));
}

Result<> SourceReader::open_client(std::size_t level) {
  // librdkafka's limits for socket.timeout.ms are 1 s above fetch.wait.max.ms, and 5 minutes.
  constexpr Duration kMinSocketTimeout = 15s;
  constexpr Duration kMaxSocketTimeout = 5min;
  Properties properties = properties_;
  raise_property(properties, "fetch.wait.max.ms", kFetchLevels.at(level).min_fetch_wait);
  // On a slow link, librdkafka would discard each large response at its timeout.
  const bool is_last_level = level + 1 == kFetchLevels.size();
  properties.emplace("fetch.max.bytes", is_last_level ? "1048576" : "8388608");
  if (is_last_level) {
    raise_property(properties, "socket.timeout.ms",
                   std::clamp(timeout_, kMinSocketTimeout, kMaxSocketTimeout));
  }
  std::unique_ptr<SourceClient> client = TRY(SourceClient::create_client(std::move(properties)));
  const std::map<PartitionId, Position> positions = positions_;
  for (const auto& [id, position] : positions) stop_partition(id);
  queue_ = client->create_queue();
  client_ = std::move(client);
  level_ = level;
  for (const auto& [id, position] : positions)
    TRY(start_partition(id, position.offset, position.known_end));
  return {};
}

Result<> SourceReader::start_partition(const PartitionId& id, std::int64_t offset,
                                       std::int64_t known_end) {
  if (rdkafka::rd_kafka_consume_start_queue(client_->get_topic(id.topic), id.index, offset,
                                            queue_.get()) != 0)
    return client_->check_error(rdkafka::rd_kafka_last_error(), id.describe_partition());
  positions_[id] = {offset, known_end};
  progress_time_ = std::chrono::steady_clock::now();
  return {};
}

void SourceReader::stop_partition(const PartitionId& id) {
  rdkafka::rd_kafka_consume_stop(client_->get_topic(id.topic), id.index);
  positions_.erase(id);
}

MirrorResult<SourceChunks> SourceReader::read_chunks(Duration timeout) {
  arena_index_ ^= 1U;
  arenas_[arena_index_].release();
  byte_count_ = 0;
  last_partition_ = {};
  const int message_count = rdkafka::rd_kafka_consume_callback_queue(
      queue_.get(), static_cast<int>(timeout / 1ms),
      [](rd_kafka_message_t* message, void* reader) {
        static_cast<SourceReader*>(reader)->handle_message(*message);
      },
      this);
  TRY(result_);
  expected_record_count_ = chunks_.empty() ? 0 : 2 * std::max(message_count, 0) / chunks_.size();
  TRY(client_->check_error(RD_KAFKA_RESP_ERR_NO_ERROR, ""));
  advance_positions();
  // After finding the queue full, librdkafka's broker threads sleep for a second. A seek wakes
  // them.
  if (message_count >= kMaxQueuedRecordCount || byte_count_ >= kMaxQueuedKilobytes * 1000) {
    for (const auto& [id, position] : positions_)
      rdkafka::rd_kafka_seek(client_->get_topic(id.topic), id.index, position.offset, 0);
  }
  TRY(adapt_fetch_level());
  return std::exchange(chunks_, {});
}

void SourceReader::advance_positions() {
  for (auto& [id, chunk] : chunks_) {
    std::int64_t low_watermark = -1;
    rdkafka::rd_kafka_get_watermark_offsets(client_->get_handle(), id.topic.c_str(), id.index,
                                            &low_watermark, &chunk.high_watermark);
    Position& position = positions_.at(id);
    if (position.is_behind()) progress_time_ = std::chrono::steady_clock::now();
    position = {chunk.end_offset, chunk.is_at_end ? chunk.end_offset : chunk.high_watermark};
  }
}

Result<> SourceReader::adapt_fetch_level() {
  const MonotonicTime now = std::chrono::steady_clock::now();
  if (std::ranges::none_of(std::views::values(positions_), &Position::is_behind)) {
    progress_time_ = now;
    return level_ == 0 ? Result<>() : open_client(0);
  }
  // A quota's delay is no stall, and a new connection would evade it.
  const Duration stall = now - std::max(progress_time_, client_->get_throttle_end_time());
  return stall > kFetchLevels.at(level_).max_stall ? open_client(level_ + 1) : Result<>();
}

void SourceReader::handle_message(const rd_kafka_message_t& message) {
  if (!result_) return;
  const auto get_id = [&] {
    return PartitionId{message.rkt == nullptr ? "" : rdkafka::rd_kafka_topic_name(message.rkt),
                       message.partition};
  };
  const bool is_end = message.err == RD_KAFKA_RESP_ERR__PARTITION_EOF;
  if (message.err != RD_KAFKA_RESP_ERR_NO_ERROR && !is_end) {
    result_ = attach_topic(get_id().topic,
                           client_->check_error(message.err, get_id().describe_partition()));
    return;
  }
  if (last_partition_ != std::pair(message.rkt, message.partition)) {
    last_partition_ = {message.rkt, message.partition};
    last_chunk_ = &chunks_[get_id()];
    last_chunk_->records.reserve(expected_record_count_);
  }
  last_chunk_->end_offset = std::max(last_chunk_->end_offset, message.offset + (is_end ? 0 : 1));
  last_chunk_->is_at_end = is_end;
  if (is_end) return;
  rd_kafka_timestamp_type_t timestamp_type{};
  partition::Record& record = last_chunk_->records.emplace_back();
  record.offset = Offset{message.offset};
  record.timestamp = rdkafka::rd_kafka_message_timestamp(&message, &timestamp_type);
  record.key = copy_bytes(message.key, message.key_len);
  record.value = copy_bytes(message.payload, message.len);
  last_chunk_->has_append_time.push_back(timestamp_type == RD_KAFKA_TIMESTAMP_LOG_APPEND_TIME);

  rd_kafka_headers_t* headers = nullptr;
  const rd_kafka_resp_err_t error = rdkafka::rd_kafka_message_headers(&message, &headers);
  if (error == RD_KAFKA_RESP_ERR__NOENT) return;
  if (error != RD_KAFKA_RESP_ERR_NO_ERROR) {
    result_ = attach_topic(
        get_id().topic, client_->check_error(error, "headers in " + get_id().describe_partition()));
    return;
  }
  const char* name = nullptr;
  const void* value = nullptr;
  std::size_t size = 0;
  while (rdkafka::rd_kafka_header_get_all(headers, record.headers.size(), &name, &value, &size) ==
         RD_KAFKA_RESP_ERR_NO_ERROR) {
    record.headers.push_back({*copy_bytes(name, std::strlen(name)), copy_bytes(value, size)});
    // librdkafka reports no size of a key, but compares it in a search by key.
    const auto equal_key_count = std::ranges::count(record.headers, record.headers.back().key,
                                                    &partition::RecordHeader::key);
    if (rdkafka::rd_kafka_header_get(headers, equal_key_count - 1, name, &value, &size) !=
        RD_KAFKA_RESP_ERR_NO_ERROR) {
      result_ = attach_topic(
          get_id().topic,
          make_error(ErrorCode::kFailedPrecondition,
                     "{}: the record at offset={} cannot be copied, because librdkafka cannot "
                     "read a header key that contains U+0000",
                     get_id().describe_partition(), message.offset));
      return;
    }
  }
}

std::optional<std::string_view> SourceReader::copy_bytes(const void* data, std::size_t size) {
  if (data == nullptr) return std::nullopt;
  byte_count_ += size;
  return std::string_view(
      static_cast<char*>(std::memcpy(arenas_[arena_index_].allocate(size, 1), data, size)), size);
}

}  // namespace vrlog::cli
