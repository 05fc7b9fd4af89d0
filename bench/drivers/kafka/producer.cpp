#include "base/lifetime.h"
#include "base/ring_queue.h"
#include "bench/drivers/kafka/clients.h"
#include "kafka/protocol/produce.h"
#include "partition/record_batch.h"

namespace vrlog::bench {
namespace {

// Reused by all producers of a thread, so that it stays in the cache.
struct Scratch {
  BufferBuilder record_bytes;
  std::vector<partition::Record> records;
  protocol::ProduceRequest request{.topics = {{.partitions = {{}}}}};
  protocol::ProduceResponse response;
  std::vector<Append> acknowledged_appends;
};

Scratch& get_scratch() {
  thread_local Scratch scratch;
  return scratch;
}

// The unacknowledged appends of one partition.
//
// Invariants: a batch keeps its boundaries until it is acknowledged; batches are acknowledged in
// order; all batches in flight use one connection. After a failure nothing is sent until all of
// them have ended, and then all are sent again from the first.
struct PartitionQueue {
  std::uint32_t partition = 0;
  RingQueue<Append> appends;
  // The number of appends in each batch that has been sent at least once.
  RingQueue<std::uint32_t> batch_sizes;
  std::uint32_t in_flight_batch_count = 0;
  std::uint32_t in_flight_append_count = 0;
  std::int32_t broker = kNoLeader;
  // It is in the waiting queue of broker's connection.
  bool is_waiting = false;
  bool has_failed = false;
};

class KafkaProducer final : public Producer {
 public:
  KafkaProducer(Cluster& cluster, const ProducerOptions& options, ProducerContext context)
      : cluster_(cluster),
        recorder_(cluster.get_recorder()),
        options_(options),
        context_(std::move(context)),
        retry_timer_(recorder_.get_loop().create_timer([this] { retry_queues(); })) {
    for (const std::uint32_t partition : context_.partitions) queues_.push_back({partition});
  }

  bool poll_readiness() override {
    if (batch_options_.producer_id < 0) request_producer_id();
    bool is_ready = batch_options_.producer_id >= 0;
    for (const PartitionQueue& queue : queues_) {
      const std::int32_t leader = cluster_.get_leader(queue.partition);
      is_ready &= leader != kNoLeader && get_connection(leader).is_ready();
    }
    if (!is_ready) cluster_.request_metadata();
    return is_ready;
  }

  void submit_append(std::size_t partition_index, const Append& append) override {
    queues_[partition_index].appends.push_element(append);
    if (Connection* connection = schedule_queue(queues_[partition_index]))
      send_batches(*connection);
  }

 private:
  struct Connection final : BrokerConnection {
    explicit Connection(KafkaProducer& producer)
        : BrokerConnection(producer.recorder_, producer.cluster_.get_options()),
          producer(producer) {}

    using BrokerConnection::decode_response;
    using BrokerConnection::fail_connection;
    using BrokerConnection::send_request;

    void handle_ready() override { producer.send_batches(*this); }
    Result<> handle_response(const Buffer& frame) override {
      return producer.handle_response(*this, frame);
    }
    void handle_stall() override { producer.handle_stall(*this); }
    void handle_failure(ClientError error) override { producer.handle_failure(*this, error); }

    KafkaProducer& producer;
    RingQueue<PartitionQueue*> waiting_queues;
    // One element for each request.
    RingQueue<PartitionQueue*> in_flight_queues;
  };

  void request_producer_id() {
    if (cluster_.get_partition_count() == 0 || std::exchange(is_id_requested_, true)) return;
    cluster_.get_any_connection().call_broker(
        protocol::InitProducerIdRequest{},
        lifetime_.guard_callback([this](const protocol::InitProducerIdResponse* response) {
          is_id_requested_ = false;
          if (response == nullptr) return;
          if (response->error != protocol::kNoError) {
            return cluster_.report_error("InitProducerId", response->error);
          }
          batch_options_.producer_id = response->producer_id;
          batch_options_.producer_epoch = response->producer_epoch;
        }));
  }

  Connection& get_connection(std::int32_t broker) {
    Connection& connection = connections_.try_emplace(broker, *this).first->second;
    if (!connection.is_ready()) connection.open_connection(cluster_.get_address(broker));
    return connection;
  }

  // If queue has a batch to send, adds it to its leader's waiting queues and returns the
  // connection.
  Connection* schedule_queue(PartitionQueue& queue) {
    const std::int32_t leader = cluster_.get_leader(queue.partition);
    if (queue.is_waiting || queue.has_failed ||
        queue.appends.size() == queue.in_flight_append_count ||
        (queue.in_flight_batch_count > 0 && leader != queue.broker)) {
      return nullptr;
    }
    queue.broker = leader;
    queue.is_waiting = true;
    Connection& connection = get_connection(leader);
    connection.waiting_queues.push_element(&queue);
    return &connection;
  }

  void send_batches(Connection& connection) {
    while (connection.is_ready() && !connection.waiting_queues.empty() &&
           connection.in_flight_queues.size() < options_.max_in_flight) {
      PartitionQueue& queue = *connection.waiting_queues.pop_element();
      queue.is_waiting = false;
      if (queue.has_failed) {
        schedule_retry(queue);
        continue;
      }
      if (cluster_.get_leader(queue.partition) == queue.broker) send_batch(connection, queue);
      Connection* next_connection = schedule_queue(queue);
      if (next_connection != nullptr && next_connection != &connection) {
        send_batches(*next_connection);
      }
    }
  }

  void send_batch(Connection& connection, PartitionQueue& queue) {
    if (queue.in_flight_batch_count < queue.batch_sizes.size()) {
      recorder_.add_sample({queue.partition, Metric::kRetryCount});
    } else {
      queue.batch_sizes.push_element(
          std::clamp<std::size_t>(options_.max_batch_record_count / options_.batch_record_count, 1,
                                  queue.appends.size() - queue.in_flight_append_count));
    }
    const std::uint32_t append_count = queue.batch_sizes[queue.in_flight_batch_count++];
    protocol::ProduceRequest& request = get_scratch().request;
    request.timeout_ms = static_cast<std::int32_t>(cluster_.get_options().request_timeout / 1ms);
    request.topics[0].name = cluster_.get_options().topic;
    request.topics[0].partitions[0] = {static_cast<std::int32_t>(queue.partition),
                                       build_next_batch(queue, append_count)};
    queue.in_flight_append_count += append_count;
    connection.in_flight_queues.push_element(&queue);
    connection.send_request(request);
    recorder_.add_sample({queue.partition, Metric::kRequestCount});
  }

  Buffer build_next_batch(const PartitionQueue& queue, std::size_t append_count) {
    Scratch& scratch = get_scratch();
    const std::uint32_t records_per_append = options_.batch_record_count;
    scratch.records.resize(append_count * records_per_append);
    scratch.record_bytes.truncate(0);
    scratch.record_bytes.reserve(scratch.records.size() * context_.records.get_max_size());
    const auto appends = queue.appends.begin() + queue.in_flight_append_count;
    for (std::uint32_t index = 0; index < scratch.records.size(); ++index) {
      const Append& append = appends[index / records_per_append];
      const auto [key, value] = context_.records.build_record(
          context_.get_identity(&queue - queues_.data(), append, index % records_per_append),
          append.key, scratch.record_bytes);
      partition::Record& record = scratch.records[index];
      record.timestamp = append.scheduled_time.time_since_epoch() / 1ms;
      record.key = key.empty() ? std::nullopt : std::optional(to_string_view(key));
      record.value = to_string_view(value);
    }
    batch_options_.base_sequence = static_cast<std::int32_t>(appends->first_sequence & INT32_MAX);
    return partition::build_batch(scratch.records, batch_options_);
  }

  Result<> handle_response(Connection& connection, const Buffer& frame) {
    protocol::ProduceResponse& response = get_scratch().response;
    TRY(connection.decode_response<protocol::ProduceRequest>(frame, response));
    PartitionQueue& queue = *connection.in_flight_queues.front();
    if (response.topics.size() != 1 || response.topics[0].partitions.size() != 1 ||
        std::cmp_not_equal(response.topics[0].partitions[0].index, queue.partition)) {
      return make_error(ErrorCode::kCorruption, "a Produce response is not for partition={}",
                        queue.partition);
    }
    connection.in_flight_queues.pop_front();
    --queue.in_flight_batch_count;
    protocol::ProducePartitionResponse& result = response.topics[0].partitions[0];
    if (result.error != protocol::kNoError && result.error != protocol::kDuplicateSequenceNumber) {
      cluster_.apply_hint(queue.partition, std::exchange(result.current_leader, {}),
                          std::exchange(response.node_endpoints, {}));
      handle_error(queue, result);
    }
    if (queue.has_failed) {
      schedule_retry(queue);
    } else {
      acknowledge_batch(queue, result.base_offset);
    }
    send_batches(connection);
    return {};
  }

  void handle_error(PartitionQueue& queue, const protocol::ProducePartitionResponse& result) {
    recorder_.record_error(queue.partition, result.error.value);
    // The successors of a failed batch may get any error.
    if (std::exchange(queue.has_failed, true)) return;
    cluster_.report_error(
        "Produce", result.error,
        fmt::format(" partition={} producer_id={} sequence={} message={:?}", queue.partition,
                    batch_options_.producer_id, queue.appends.front().first_sequence,
                    result.error_message.value_or("")));
    is_stopped_ |= !protocol::is_retriable(result.error);
  }

  void acknowledge_batch(PartitionQueue& queue, std::int64_t offset) {
    // The host may submit appends, so the batch is removed entirely before it is reported.
    const std::uint32_t append_count = queue.batch_sizes.pop_element();
    std::vector<Append>& appends = get_scratch().acknowledged_appends;
    appends.assign(queue.appends.begin(), queue.appends.begin() + append_count);
    queue.appends.erase_begin(append_count);
    queue.in_flight_append_count -= append_count;
    for (const Append& append : appends) {
      context_.host.acknowledge_records(context_.get_identity(&queue - queues_.data(), append),
                                        options_.batch_record_count,
                                        std::max(offset, kUnknownOffset));
      if (offset >= 0) offset += options_.batch_record_count;
    }
    if (Connection* connection = schedule_queue(queue)) send_batches(*connection);
  }

  // Leaves a silent broker as soon as one of the connection's partitions has another leader.
  void handle_stall(Connection& connection) {
    cluster_.request_metadata();
    const auto has_moved = [this](const PartitionQueue* queue) {
      return cluster_.get_leader(queue->partition) != queue->broker;
    };
    if (std::ranges::any_of(connection.in_flight_queues, has_moved) ||
        std::ranges::any_of(connection.waiting_queues, has_moved)) {
      connection.fail_connection(kRequestTimeout, "no response from a former leader");
    }
  }

  void handle_failure(Connection& connection, ClientError error) {
    for (PartitionQueue* queue : std::exchange(connection.waiting_queues, {})) {
      queue->is_waiting = false;
      schedule_retry(*queue);
    }
    for (PartitionQueue* queue : std::exchange(connection.in_flight_queues, {})) {
      recorder_.record_error(queue->partition, error);
      --queue->in_flight_batch_count;
      schedule_retry(*queue);
    }
  }

  // Takes effect when no connection refers to queue any more.
  void schedule_retry(PartitionQueue& queue) {
    queue.has_failed = true;
    if (queue.in_flight_batch_count > 0 || queue.is_waiting || is_stopped_) return;
    queue.in_flight_append_count = 0;
    if (cluster_.get_leader(queue.partition) != queue.broker) {
      retry_timer_->start_timer({});
    } else {
      cluster_.request_metadata();
      if (failed_queues_.empty()) retry_timer_->start_timer(cluster_.get_options().retry_backoff);
    }
    failed_queues_.push_back(&queue);
  }

  void retry_queues() {
    for (PartitionQueue* queue : std::exchange(failed_queues_, {})) {
      queue->has_failed = false;
      if (Connection* connection = schedule_queue(*queue)) send_batches(*connection);
    }
  }

  Cluster& cluster_;
  Recorder& recorder_;
  const ProducerOptions& options_;
  ProducerContext context_;
  partition::BatchOptions batch_options_;
  bool is_id_requested_ = false;
  bool is_stopped_ = false;
  std::vector<PartitionQueue> queues_;
  std::map<std::int32_t, Connection> connections_;
  std::vector<PartitionQueue*> failed_queues_;
  std::unique_ptr<io::Timer> retry_timer_;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<Producer> create_kafka_producer(Cluster& cluster, const ProducerOptions& options,
                                                ProducerContext context) {
  return std::make_unique<KafkaProducer>(cluster, options, std::move(context));
}

}  // namespace vrlog::bench
