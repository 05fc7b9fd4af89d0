#include <nlohmann/json.hpp>

#include <list>

#include "bench/drivers/drivers.h"
#include "bench/drivers/nats_connection.h"

// A record's offset is its JetStream sequence minus 1.
namespace vrlog::bench {
namespace {

// The harness makes this server the leader of the partition's stream.
const io::Address& choose_server(const ClientOptions& options, std::uint32_t partition) {
  return options.bootstrap[partition % options.bootstrap.size()];
}

class NatsProducer final : public Producer {
 public:
  NatsProducer(Recorder& recorder, const RunOptions& options, ProducerContext context)
      : recorder_(recorder), options_(options), context_(std::move(context)) {
    for (const std::uint32_t partition : context_.partitions) {
      const io::Address& address = choose_server(options.client, partition);
      const auto entry = connections_.try_emplace(
          address, recorder, address, [this](const NatsMessage& reply) { handle_reply(reply); });
      routes_.emplace_back(&entry.first->second,
                           fmt::format("{}.{}", options.client.topic, partition));
    }
  }

  bool poll_readiness() override {
    return std::ranges::all_of(routes_, [](const auto& route) { return route.first->is_ready(); });
  }

  // The reply subject identifies the record, so replies may arrive in any order.
  void submit_append(std::size_t partition_index, const Append& append) override {
    const auto& [connection, subject] = routes_[partition_index];
    for (std::uint32_t index = 0; index < options_.producers.batch_record_count; ++index) {
      const RecordIdentity identity = context_.get_identity(partition_index, append, index);
      record_bytes_.truncate(0);
      connection->publish_message(
          subject,
          fmt::format("{}.{}.{}", partition_index, identity.sequence,
                      identity.scheduled_time.time_since_epoch().count()),
          context_.records.build_record(identity, append.key, record_bytes_).value);
      recorder_.add_sample({identity.partition, Metric::kRequestCount});
    }
  }

 private:
  void handle_reply(const NatsMessage& reply) {
    constexpr std::string_view kSequenceKey = "\"seq\":";
    const std::size_t position = reply.payload.find(kSequenceKey);
    const std::int64_t sequence =
        position == std::string_view::npos
            ? 0
            : parse_number(reply.payload.substr(position + kSequenceKey.size()));
    if (sequence == 0) {
      return recorder_.get_sink().submit_error(fmt::format("NATS: {:?}", reply.payload), true);
    }
    std::string_view tokens = reply.subject;
    take_token(tokens, '.');
    const std::size_t partition_index = parse_number(take_token(tokens, '.'));
    Append append;
    append.first_sequence = parse_number(take_token(tokens, '.'));
    append.scheduled_time = Timestamp(Duration(parse_number(tokens)));
    context_.host.acknowledge_records(context_.get_identity(partition_index, append), 1,
                                      sequence - 1);
  }

  Recorder& recorder_;
  const RunOptions& options_;
  ProducerContext context_;
  std::map<io::Address, NatsConnection> connections_;
  // The connection and subject of each partition.
  std::vector<std::pair<NatsConnection*, std::string>> routes_;
  BufferBuilder record_bytes_;
};

// An ephemeral push consumer with flow control and without acknowledgements, as NATS clients use
// for an ordered read.
class StreamReader {
 public:
  StreamReader(Recorder& recorder, const ClientOptions& options, ReadTracker& tracker,
               Cursor& cursor)
      : recorder_(recorder),
        tracker_(tracker),
        cursor_(cursor),
        connection_(recorder, choose_server(options, cursor.partition),
                    [this](const NatsMessage& message) { handle_message(message); }) {
    const std::string stream = fmt::format("{}-{}", options.topic, cursor.partition);
    const std::string subject = "deliver." + connection_.get_inbox() + "records";
    const nlohmann::json config = {{"deliver_subject", subject},
                                   {"deliver_policy", "by_start_sequence"},
                                   {"opt_start_seq", cursor.remaining.start + 1},
                                   {"ack_policy", "none"},
                                   {"flow_control", true},
                                   {"idle_heartbeat", Duration(5s).count()},
                                   {"num_replicas", 1},
                                   {"mem_storage", true}};
    const nlohmann::json request = {{"stream_name", stream}, {"config", config}};
    connection_.subscribe_to(subject);
    connection_.publish_message("$JS.API.CONSUMER.CREATE." + stream, "created",
                                to_bytes(request.dump()));
  }

  bool is_ready() const { return is_ready_; }

 private:
  void handle_message(const NatsMessage& message) {
    if (message.reply_subject.starts_with("$JS.ACK.")) {
      // $JS.ACK.<stream>.<consumer>.<delivery count>.<stream sequence>...
      std::string_view tokens = message.reply_subject;
      for (int index = 0; index < 5; ++index) take_token(tokens, '.');
      tracker_.record_read(cursor_, parse_number(tokens) - 1, {}, to_bytes(message.payload),
                           recorder_.get_time());
    } else if (message.reply_subject.starts_with("$JS.FC.")) {
      connection_.publish_message(message.reply_subject, "unused", {});
    } else if (message.payload.find("\"error\"") != std::string_view::npos) {
      recorder_.get_sink().submit_error(fmt::format("NATS: {:?}", message.payload), true);
    } else {
      is_ready_ = true;
    }
  }

  Recorder& recorder_;
  ReadTracker& tracker_;
  Cursor& cursor_;
  NatsConnection connection_;
  bool is_ready_ = false;
};

struct NatsConsumer final : Consumer {
  bool poll_readiness() override { return std::ranges::all_of(readers, &StreamReader::is_ready); }

  std::list<StreamReader> readers;
};

class NatsDriver final : public Driver {
 public:
  NatsDriver(Recorder& recorder, const RunOptions& options)
      : recorder_(recorder),
        options_(options),
        connection_(recorder, options.client.bootstrap.at(0),
                    [this](const NatsMessage& reply) { handle_stream_info(reply); }) {}

  void list_offsets(OffsetsCallback on_done) override {
    on_offsets_ = std::move(on_done);
    offsets_.clear();
    request_stream_info();
  }

  std::unique_ptr<Producer> create_producer(ProducerContext context) override {
    return std::make_unique<NatsProducer>(recorder_, options_, std::move(context));
  }

  std::unique_ptr<Consumer> create_consumer(ReadTracker& tracker) override {
    auto consumer = std::make_unique<NatsConsumer>();
    for (auto& [partition, cursor] : tracker.get_cursors()) {
      consumer->readers.emplace_back(recorder_, options_.client, tracker, cursor);
    }
    return consumer;
  }

 private:
  void request_stream_info() {
    connection_.publish_message(
        fmt::format("$JS.API.STREAM.INFO.{}-{}", options_.client.topic, offsets_.size()), "info",
        {});
  }

  // The first missing stream ends the topic.
  void handle_stream_info(const NatsMessage& reply) {
    nlohmann::json info = nlohmann::json::parse(reply.payload, nullptr, false);
    if (info.contains("state")) {
      const std::int64_t first_sequence = info["state"]["first_seq"];
      offsets_.push_back(
          {std::max<std::int64_t>(first_sequence - 1, 0), info["state"]["last_seq"]});
      request_stream_info();
    } else if (!offsets_.empty() && info.contains("error") && info["error"]["code"] == 404) {
      on_offsets_(offsets_);
    } else {
      recorder_.get_sink().submit_error(fmt::format("NATS: {:?}", reply.payload), true);
    }
  }

  Recorder& recorder_;
  const RunOptions& options_;
  NatsConnection connection_;
  OffsetsCallback on_offsets_;
  std::vector<OffsetRange> offsets_;
};

}  // namespace

std::unique_ptr<Driver> create_nats_driver(Recorder& recorder, const RunOptions& options) {
  return std::make_unique<NatsDriver>(recorder, options);
}

}  // namespace vrlog::bench
