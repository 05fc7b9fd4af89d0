#include "base/lifetime.h"
#include "bench/drivers/kafka/clients.h"
#include "kafka/protocol/fetch.h"
#include "kafka/protocol/offsets.h"
#include "partition/record_batch.h"

namespace vrlog::bench {
namespace {

// Shorter than the period after which a connection counts as stalled.
constexpr std::int32_t kMaxWaitMs = 100;
constexpr std::int32_t kMaxResponseBytes = 16 << 20;

// Kafka may end a partition's records with an incomplete batch.
Bytes remove_incomplete_batch(Bytes records) {
  constexpr std::size_t kLengthPosition = 8;
  std::size_t size = 0;
  while (records.size() - size > kLengthPosition) {
    const auto length = protocol::peek_frame_size(records.subspan(size + kLengthPosition));
    if (!length || kLengthPosition + *length > records.size() - size) break;
    size += kLengthPosition + *length;
  }
  return records.first(size);
}

class KafkaConsumer final : public Consumer {
 public:
  KafkaConsumer(Cluster& cluster, ReadTracker& tracker)
      : cluster_(cluster),
        recorder_(cluster.get_recorder()),
        tracker_(tracker),
        timer_(recorder_.get_loop().create_timer([this] { assign_cursors(); })) {
    for (auto& [partition, cursor] : tracker.get_cursors()) unassigned_cursors_.push_back(&cursor);
    timer_->start_timer({});
  }

  bool poll_readiness() override {
    return unassigned_cursors_.empty() && std::ranges::all_of(connections_, [](const auto& entry) {
             return entry.second.is_ready() || entry.second.cursors.empty();
           });
  }

 private:
  struct Connection final : BrokerConnection {
    Connection(KafkaConsumer& consumer, std::int32_t broker)
        : BrokerConnection(consumer.recorder_, consumer.cluster_.get_options()),
          consumer(consumer),
          broker(broker) {}

    using BrokerConnection::decode_response;
    using BrokerConnection::send_request;

    bool has_moved(const Cursor* cursor) const {
      return consumer.cluster_.get_leader(cursor->partition) != broker;
    }

    void handle_ready() override { consumer.send_fetch(*this); }
    Result<> handle_response(const Buffer& frame) override {
      return consumer.handle_response(*this, frame);
    }

    void handle_stall() override {
      consumer.cluster_.request_metadata();
      if (std::ranges::any_of(cursors, std::bind_front(&Connection::has_moved, this))) {
        fail_connection(kRequestTimeout, "no response from a former leader");
      }
    }

    void handle_failure(ClientError error) override {
      if (std::exchange(is_fetching, false)) recorder_.record_error(kNoPartition, error);
      while (!cursors.empty()) consumer.unassign_cursor(*this, *cursors.back());
    }

    KafkaConsumer& consumer;
    std::int32_t broker;
    std::vector<Cursor*> cursors;
    bool is_fetching = false;
  };

  void assign_cursors() {
    for (Cursor* cursor : std::exchange(unassigned_cursors_, {})) {
      const std::int32_t leader = cluster_.get_leader(cursor->partition);
      Connection& connection = connections_.try_emplace(leader, *this, leader).first->second;
      connection.cursors.push_back(cursor);
      if (leader == kNoLeader) {
        unassign_cursor(connection, *cursor);
      } else {
        connection.open_connection(cluster_.get_address(leader));
      }
    }
    for (auto& [broker, connection] : connections_) send_fetch(connection);
  }

  void unassign_cursor(Connection& connection, Cursor& cursor) {
    if (std::erase(connection.cursors, &cursor) == 0) return;
    retry_cursor(cursor);
    if (connection.has_moved(&cursor)) {
      timer_->start_timer({});
    } else {
      cluster_.request_metadata();
    }
  }

  void retry_cursor(Cursor& cursor) {
    if (unassigned_cursors_.empty()) timer_->start_timer(cluster_.get_options().retry_backoff);
    unassigned_cursors_.push_back(&cursor);
  }

  void send_fetch(Connection& connection) {
    if (!connection.is_ready() || connection.is_fetching) return;
    std::vector<Cursor*>& cursors = connection.cursors;
    std::erase_if(cursors, std::mem_fn(&Cursor::is_finished));
    for (std::size_t index = cursors.size(); index-- > 0;) {
      if (connection.has_moved(cursors[index])) unassign_cursor(connection, *cursors[index]);
    }
    if (cursors.empty()) return;
    if (const Duration delay = tracker_.get_throttle_delay(); delay > 0s) {
      return timer_->start_timer(delay);
    }
    // The broker fills a response in the order of the request, so each partition is first in turn.
    std::ranges::rotate(cursors, cursors.begin() + 1);
    protocol::FetchTopic& topic = request_.topics[0];
    topic.name = cluster_.get_options().topic;
    topic.topic_id = cluster_.get_topic_id();
    topic.partitions.clear();
    for (const Cursor* cursor : cursors) {
      topic.partitions.push_back({.index = static_cast<std::int32_t>(cursor->partition),
                                  .fetch_offset = cursor->remaining.start});
    }
    connection.is_fetching = true;
    connection.send_request(request_);
  }

  Result<> handle_response(Connection& connection, const Buffer& frame) {
    protocol::FetchResponse response;
    TRY(connection.decode_response<protocol::FetchRequest>(frame, response));
    if (response.error != protocol::kNoError) cluster_.report_error("Fetch", response.error);
    for (const auto& topic : response.topics) {
      for (const protocol::FetchPartitionResponse& result : topic.partitions) {
        const auto entry = tracker_.get_cursors().find(result.index);
        if (entry == tracker_.get_cursors().end()) {
          return make_error(ErrorCode::kCorruption, "Fetch did not request partition={}",
                            result.index);
        }
        if (result.error == protocol::kNoError) {
          TRY(read_records(entry->second, result.records));
          continue;
        }
        cluster_.apply_hint(result.index, result.current_leader, response.node_endpoints);
        handle_error(connection, entry->second, result.error);
      }
    }
    connection.is_fetching = false;
    send_fetch(connection);
    return {};
  }

  Result<> read_records(Cursor& cursor, Bytes records) {
    if (records.empty()) return {};
    const Timestamp now = recorder_.get_time();
    // Only the first batch may start before the requested offset.
    bool has_reached_position = false;
    const Result<> result = partition::for_each_record(
        remove_incomplete_batch(records), [&](const partition::Record& record) {
          has_reached_position |= record.offset.value >= cursor.remaining.start;
          if (!has_reached_position) return;
          tracker_.record_read(cursor, record.offset.value, to_bytes(record.key.value_or("")),
                               to_bytes(record.value.value_or("")), now);
        });
    if (result) return {};
    return make_error(ErrorCode::kCorruption, "Fetch of partition={} offset={}: {}",
                      cursor.partition, cursor.remaining.start, result.error().message);
  }

  void handle_error(Connection& connection, Cursor& cursor, protocol::KafkaError error) {
    recorder_.record_error(cursor.partition, error.value);
    const std::string detail =
        fmt::format(" partition={} offset={}", cursor.partition, cursor.remaining.start);
    if (error != protocol::kOffsetOutOfRange) {
      cluster_.report_error("Fetch", error, detail);
      return unassign_cursor(connection, cursor);
    }
    std::erase(connection.cursors, &cursor);
    const auto on_offset = [=, this, &cursor](std::uint32_t, std::optional<std::int64_t> start) {
      // Unless retention explains the error, the log has lost offsets that were readable.
      if (start && *start <= cursor.remaining.start) cluster_.report_error("Fetch", error, detail);
      tracker_.skip_deleted_records(cursor, start.value_or(0));
      retry_cursor(cursor);
    };
    cluster_.find_offsets({cursor.partition}, protocol::kEarliestTimestamp,
                          lifetime_.guard_callback(on_offset));
  }

  Cluster& cluster_;
  Recorder& recorder_;
  ReadTracker& tracker_;
  protocol::FetchRequest request_{
      .max_wait_ms = kMaxWaitMs, .max_bytes = kMaxResponseBytes, .topics = {{}}};
  std::map<std::int32_t, Connection> connections_;
  std::vector<Cursor*> unassigned_cursors_;
  std::unique_ptr<io::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<Consumer> create_kafka_consumer(Cluster& cluster, ReadTracker& tracker) {
  return std::make_unique<KafkaConsumer>(cluster, tracker);
}

}  // namespace vrlog::bench
