#include <absl/strings/str_split.h>
#include <librdkafka/rdkafka.h>
#include <nlohmann/json.hpp>

#include <future>

#include "base/lifetime.h"
#include "bench/drivers/drivers.h"

namespace vrlog::bench {
namespace {

constexpr int kQueryTimeoutMs = 5000;
constexpr std::string_view kNoStatistics = "statistics.interval.ms=";

using Properties = std::vector<std::pair<std::string, std::string>>;

template <typename Object, void (*kDestroy)(Object*)>
struct Deleter {
  void operator()(Object* object) const { kDestroy(object); }
};

template <typename Object, void (*kDestroy)(Object*)>
using Owned = std::unique_ptr<Object, Deleter<Object, kDestroy>>;

// Apart from properties and the user's own, every setting is librdkafka's default.
Result<rd_kafka_t*> create_handle(rd_kafka_type_t type, const ClientOptions& options,
                                  Properties properties) {
  properties.emplace_back("bootstrap.servers",
                          fmt::format("{}", fmt::join(options.bootstrap, ",")));
  properties.emplace_back("socket.nagle.disable", "true");
  properties.emplace_back("statistics.interval.ms", "500");
  properties.emplace_back("security.protocol",
                          fmt::format("{}{}", options.sasl_username.empty() ? "" : "sasl_",
                                      options.tls_ca_file.empty() ? "plaintext" : "ssl"));
  properties.emplace_back("ssl.ca.location", options.tls_ca_file);
  properties.emplace_back("ssl.certificate.location", options.tls_certificate_file);
  properties.emplace_back("ssl.key.location", options.tls_key_file);
  if (!options.sasl_username.empty()) {
    properties.emplace_back("sasl.mechanism", options.sasl_mechanism);
    properties.emplace_back("sasl.username", options.sasl_username);
    properties.emplace_back("sasl.password", options.sasl_password);
  }
  for (const std::string& property : options.properties) {
    const Properties::value_type added = absl::StrSplit(property, absl::MaxSplits('=', 1));
    std::erase_if(properties, [&](const auto& earlier) { return earlier.first == added.first; });
    properties.push_back(added);
  }
  Owned<rd_kafka_conf_t, rd_kafka_conf_destroy> config(rd_kafka_conf_new());
  rd_kafka_conf_set_events(config.get(),
                           RD_KAFKA_EVENT_DR | RD_KAFKA_EVENT_ERROR | RD_KAFKA_EVENT_STATS);
  std::array<char, 512> message{};
  const bool is_valid = std::ranges::all_of(properties, [&](const auto& property) {
    const auto& [key, value] = property;
    return value.empty() || rd_kafka_conf_set(config.get(), key.c_str(), value.c_str(),
                                              message.data(), message.size()) == RD_KAFKA_CONF_OK;
  });
  rd_kafka_t* handle =
      is_valid ? rd_kafka_new(type, config.get(), message.data(), message.size()) : nullptr;
  if (handle == nullptr) return make_error(ErrorCode::kInvalidArgument, "{}", message.data());
  // The handle owns the configuration.
  std::ignore = config.release();
  return handle;
}

struct Statistics {
  bool has_producer_id = false;
  // By partition, if it is positive.
  std::map<std::int32_t, std::int64_t> retry_counts;
};

Statistics parse_statistics(const char* text) {
  const nlohmann::json json = nlohmann::json::parse(text);
  Statistics statistics{.has_producer_id =
                            !json.contains("eos") || json["eos"]["producer_id"] >= 0};
  for (const nlohmann::json& topic : json["topics"]) {
    for (const nlohmann::json& partition : topic["partitions"]) {
      // librdkafka reports no retry of a Produce request, but it counts the messages that it sends.
      const std::int64_t retry_count =
          partition["txmsgs"].get<std::int64_t>() - partition["msgs"].get<std::int64_t>();
      const std::int32_t index = partition["partition"];
      if (index >= 0 && retry_count > 0) statistics.retry_counts[index] = retry_count;
    }
  }
  return statistics;
}

// A librdkafka instance whose events are handled on the event loop.
class Client {
 public:
  Client(Recorder& recorder, rd_kafka_type_t type, const ClientOptions& options,
         Properties properties)
      : recorder_(recorder) {
    const Result<rd_kafka_t*> handle = create_handle(type, options, std::move(properties));
    if (!handle) {
      report_error(handle.error().message, true);
      return;
    }
    handle_.reset(*handle);
    topic_.reset(rd_kafka_topic_new(*handle, options.topic.c_str(), nullptr));
    queue_.reset(rd_kafka_queue_get_main(*handle));
    rd_kafka_queue_cb_event_enable(queue_.get(), &Client::request_poll, this);
    request_poll(*handle, this);
  }

  virtual ~Client() {
    if (queue_) rd_kafka_queue_cb_event_enable(queue_.get(), nullptr, nullptr);
  }

  // Blocks for a short time. Returns no offsets if that is not enough.
  std::vector<OffsetRange> query_offsets() {
    if (!handle_) return {};
    const rd_kafka_metadata_t* metadata = nullptr;
    auto error = rd_kafka_metadata(handle_.get(), 0, topic_.get(), &metadata, kQueryTimeoutMs);
    std::vector<OffsetRange> offsets;
    if (error == RD_KAFKA_RESP_ERR_NO_ERROR) {
      error = metadata->topics[0].err;
      offsets.resize(metadata->topics[0].partition_cnt);
      rd_kafka_metadata_destroy(metadata);
    }
    if (error == RD_KAFKA_RESP_ERR_NO_ERROR)
      error = query_bound(offsets, &OffsetRange::start, RD_KAFKA_OFFSET_BEGINNING);
    if (error == RD_KAFKA_RESP_ERR_NO_ERROR)
      error = query_bound(offsets, &OffsetRange::end, RD_KAFKA_OFFSET_END);
    if (error == RD_KAFKA_RESP_ERR_NO_ERROR) return offsets;
    report_error(rd_kafka_err2str(error), false);
    return {};
  }

 protected:
  // Receives a delivery report or a fetched record.
  virtual void handle_message(const rd_kafka_message_t& /*message*/) {}
  virtual void handle_statistics(const Statistics& /*statistics*/) {}

  void report_error(std::string_view message, bool is_fatal) {
    recorder_.get_sink().submit_error(fmt::format("librdkafka: {}", message), is_fatal);
  }

  static Bytes view_bytes(const void* data, std::size_t size) {
    return {static_cast<const std::uint8_t*>(data), size};
  }

  Recorder& recorder_;
  Lifetime lifetime_;
  Owned<rd_kafka_t, rd_kafka_destroy> handle_;
  Owned<rd_kafka_topic_t, rd_kafka_topic_destroy> topic_;
  Owned<rd_kafka_queue_t, rd_kafka_queue_destroy> queue_;

 private:
  // Sends one ListOffsets request to each leader.
  rd_kafka_resp_err_t query_bound(std::vector<OffsetRange>& offsets,
                                  std::int64_t OffsetRange::* bound, std::int64_t timestamp) {
    const Owned<rd_kafka_topic_partition_list_t, rd_kafka_topic_partition_list_destroy> list(
        rd_kafka_topic_partition_list_new(static_cast<int>(offsets.size())));
    for (int index = 0; index < std::ssize(offsets); ++index) {
      rd_kafka_topic_partition_list_add(list.get(), rd_kafka_topic_name(topic_.get()), index)
          ->offset = timestamp;
    }
    auto error = rd_kafka_offsets_for_times(handle_.get(), list.get(), kQueryTimeoutMs);
    for (const rd_kafka_topic_partition_t& partition : std::span(list->elems, offsets.size())) {
      if (partition.err != RD_KAFKA_RESP_ERR_NO_ERROR) error = partition.err;
      offsets[partition.partition].*bound = partition.offset;
    }
    return error;
  }

  // The statistics of 10,000 partitions are megabytes, and parsing them would delay every append.
  // The counters are cumulative, so an event that arrives during a parse is dropped.
  void start_parsing(Owned<rd_kafka_event_t, rd_kafka_event_destroy> event) {
    if (std::exchange(is_parsing_, true)) return;
    parse_job_ = std::async(std::launch::async, [this, event = std::move(event)] {
      recorder_.get_loop().post_task(lifetime_.guard_callback(
          [this, statistics = parse_statistics(rd_kafka_event_stats(event.get()))] {
            is_parsing_ = false;
            handle_statistics(statistics);
          }));
    });
  }

  // librdkafka's threads call it when the queue stops being empty.
  static void request_poll(rd_kafka_t* /*handle*/, void* opaque) {
    auto* client = static_cast<Client*>(opaque);
    client->recorder_.get_loop().post_task(
        client->lifetime_.guard_callback([client] { client->poll_events(); }));
  }

  void poll_events() {
    constexpr int kMaxEventsPerIteration = 1000;
    for (int count = 0; count < kMaxEventsPerIteration; ++count) {
      Owned<rd_kafka_event_t, rd_kafka_event_destroy> event(rd_kafka_queue_poll(queue_.get(), 0));
      if (!event) return;
      const rd_kafka_event_type_t type = rd_kafka_event_type(event.get());
      if (type == RD_KAFKA_EVENT_STATS) {
        start_parsing(std::move(event));
        continue;
      }
      if (type == RD_KAFKA_EVENT_ERROR) {
        recorder_.record_error(kNoPartition, rd_kafka_event_error(event.get()));
        report_error(rd_kafka_event_error_string(event.get()),
                     rd_kafka_event_error_is_fatal(event.get()) != 0);
      }
      while (const auto* message = rd_kafka_event_message_next(event.get()))
        handle_message(*message);
    }
    request_poll(handle_.get(), this);
  }

  bool is_parsing_ = false;
  // Its destructor waits for the thread.
  std::future<void> parse_job_;
};

class RdkafkaProducer final : public Producer, private Client {
 public:
  RdkafkaProducer(Recorder& recorder, const RunOptions& options, ProducerContext context)
      : Client(recorder, RD_KAFKA_PRODUCER, options.client,
               {{"enable.idempotence", "true"},
                {"linger.ms", "0"},
                {"max.in.flight", std::to_string(options.producers.max_in_flight)},
                {"queue.buffering.max.messages", "10000000"}}),
        options_(options.producers),
        context_(std::move(context)),
        awaits_producer_id_(std::ranges::count(options.client.properties, kNoStatistics) == 0) {}

  // The query connects to every leader.
  bool poll_readiness() override {
    is_connected_ = is_connected_ || !query_offsets().empty();
    return is_connected_ && !awaits_producer_id_;
  }

  void submit_append(std::size_t partition_index, const Append& append) override {
    for (std::uint32_t index = 0; index < options_.batch_record_count; ++index) {
      const RecordIdentity identity = context_.get_identity(partition_index, append, index);
      record_bytes_.truncate(0);
      const auto [key, value] = context_.records.build_record(identity, append.key, record_bytes_);
      if (rd_kafka_produce(topic_.get(), identity.partition, RD_KAFKA_MSG_F_COPY,
                           const_cast<std::uint8_t*>(value.data()), value.size(),
                           key.empty() ? nullptr : key.data(), key.size(), nullptr) != 0) {
        report_error(rd_kafka_err2str(rd_kafka_last_error()), true);
      }
    }
  }

 private:
  void handle_message(const rd_kafka_message_t& message) override {
    if (message.err != RD_KAFKA_RESP_ERR_NO_ERROR) {
      recorder_.record_error(message.partition, message.err);
      return report_error(rd_kafka_err2str(message.err), true);
    }
    const auto identity =
        parse_record(message.partition, view_bytes(message.key, message.key_len),
                     view_bytes(message.payload, message.len), recorder_.get_time());
    CHECK(identity, "a delivery report of partition={} changed its record", message.partition);
    context_.host.acknowledge_records(*identity, 1, std::max(message.offset, kUnknownOffset));
  }

  void handle_statistics(const Statistics& statistics) override {
    awaits_producer_id_ = !statistics.has_producer_id;
    for (const auto& [index, retry_count] : statistics.retry_counts) {
      if (retry_count <= retry_counts_[index]) continue;
      recorder_.add_sample({static_cast<std::uint32_t>(index), Metric::kRetryCount},
                           retry_count - std::exchange(retry_counts_[index], retry_count));
    }
  }

  const ProducerOptions& options_;
  ProducerContext context_;
  BufferBuilder record_bytes_;
  bool is_connected_ = false;
  // Only the statistics show the producer ID.
  bool awaits_producer_id_;
  std::map<std::int32_t, std::int64_t> retry_counts_;
};

class RdkafkaConsumer final : public Consumer, private Client {
 public:
  RdkafkaConsumer(Recorder& recorder, const ClientOptions& options, ReadTracker& tracker)
      : Client(recorder, RD_KAFKA_CONSUMER, options,
               {{"auto.offset.reset", "earliest"},
                {"enable.auto.commit", "false"},
                {"check.crcs", "true"}}),
        tracker_(tracker) {
    if (!handle_) return;
    for (const auto& [partition, cursor] : tracker.get_cursors()) {
      if (rd_kafka_consume_start_queue(topic_.get(), partition, cursor.remaining.start,
                                       queue_.get()) != 0) {
        report_error(rd_kafka_err2str(rd_kafka_last_error()), true);
      }
    }
  }

  ~RdkafkaConsumer() override {
    if (!handle_) return;
    for (const auto& entry : tracker_.get_cursors())
      rd_kafka_consume_stop(topic_.get(), entry.first);
  }

  // A partition's high watermark is known once a Fetch has returned it.
  bool poll_readiness() override {
    return handle_ && std::ranges::all_of(tracker_.get_cursors(), [&](const auto& entry) {
             OffsetRange range{};
             return rd_kafka_get_watermark_offsets(handle_.get(), rd_kafka_topic_name(topic_.get()),
                                                   entry.first, &range.start,
                                                   &range.end) == RD_KAFKA_RESP_ERR_NO_ERROR &&
                    range.end >= 0;
           });
  }

 private:
  void handle_message(const rd_kafka_message_t& message) override {
    tracker_.record_read(tracker_.get_cursors().at(message.partition), message.offset,
                         view_bytes(message.key, message.key_len),
                         view_bytes(message.payload, message.len), recorder_.get_time());
  }

  ReadTracker& tracker_;
};

class RdkafkaDriver final : public Driver {
 public:
  RdkafkaDriver(Recorder& recorder, const RunOptions& options)
      : recorder_(recorder), options_(options) {}

  // The client exists only during the listing, so that its errors do not count in the run.
  void list_offsets(OffsetsCallback on_done) override {
    client_.emplace(recorder_, RD_KAFKA_CONSUMER, options_.client, Properties{});
    timer_ = recorder_.get_loop().create_timer([this, on_done = std::move(on_done)]() mutable {
      const std::vector<OffsetRange> offsets = client_->query_offsets();
      if (offsets.empty()) return timer_->start_timer(100ms);
      client_.reset();
      on_done(offsets);
    });
    timer_->start_timer({});
  }

  std::unique_ptr<Producer> create_producer(ProducerContext context) override {
    return std::make_unique<RdkafkaProducer>(recorder_, options_, std::move(context));
  }

  std::unique_ptr<Consumer> create_consumer(ReadTracker& tracker) override {
    return std::make_unique<RdkafkaConsumer>(recorder_, options_.client, tracker);
  }

 private:
  Recorder& recorder_;
  const RunOptions& options_;
  std::optional<Client> client_;
  std::unique_ptr<io::Timer> timer_;
};

}  // namespace

std::unique_ptr<Driver> create_rdkafka_driver(Recorder& recorder, const RunOptions& options) {
  return std::make_unique<RdkafkaDriver>(recorder, options);
}

}  // namespace vrlog::bench
