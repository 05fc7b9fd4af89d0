#include "../unit/kafka/test_administrator.h"

namespace vrlog::kafka {
namespace {

// Draws field values from the fuzzer's input. Small integers and a few fixed strings let requests
// name existing topics, partitions and groups.
class ValueSource {
 public:
  explicit ValueSource(Bytes input) : input_(input) {}

  bool is_empty() const { return input_.empty(); }

  Bytes take_bytes(std::size_t size) {
    const Bytes bytes = input_.first(std::min(size, input_.size()));
    input_ = input_.subspan(bytes.size());
    return bytes;
  }

  std::uint8_t take_byte() { return is_empty() ? 0 : take_bytes(1)[0]; }

  template <typename Value>
  void fill_value(Value& value) {
    if constexpr (std::is_arithmetic_v<Value>) {
      const auto byte = static_cast<std::int8_t>(take_byte());
      value = byte == INT8_MAX   ? std::numeric_limits<Value>::max()
              : byte == INT8_MIN ? std::numeric_limits<Value>::min()
                                 : static_cast<Value>(byte > 32 ? byte * 100 : byte);
    } else if constexpr (std::same_as<Value, Uuid>) {
      value = {7, take_byte()};
    } else if constexpr (std::same_as<Value, std::string>) {
      const std::array<std::string, 9> names{kTopic,          "",  "other",      "PLAIN",
                                             "SCRAM-SHA-256", "*", "User:other", "kafka-cluster",
                                             member_id};
      value = names[take_byte() % names.size()];
    } else if constexpr (std::same_as<Value, Buffer>) {
      const std::uint8_t choice = take_byte();
      const partition::BatchOptions options{{}, (choice % 2) - 1, 0, choice / 2 % 4};
      value = choice < 128 ? Buffer::copy_from(take_bytes(choice))
                           : get_first_partition(make_produce(0, "value", options)).records;
    } else if constexpr (format::OptionalType<Value>) {
      if (take_byte() % 2 == 1) fill_value(value.emplace());
    } else if constexpr (format::CollectionType<Value>) {
      value.resize((take_byte() + 1) % 4);
      for (auto& element : value) fill_value(element);
    } else {
      auto visitor = [&](std::string_view, auto& field, FieldVersions = {}) { fill_value(field); };
      Value::visit_fields(value, visitor);
    }
  }

  std::string member_id;

 private:
  Bytes input_;
};

void send_generated_request(TestClient& client, std::size_t type_index, ValueSource& source) {
  for_each_request_type([&]<typename Request>(std::type_identity<Request>) {
    if (type_index-- != 0) return;
    Request request;
    source.fill_value(request);
    client.send_request(request, Request::kApi.max_version -
                                     (source.take_byte() % (Request::kApi.max_version + 1)));
  });
}

// Sends a well-formed request of a transactional producer, since generated requests rarely agree
// on its ID and epoch.
void send_transaction_request(TestClient& client, ValueSource& source) {
  const std::uint8_t choice = source.take_byte();
  const std::int32_t index = choice / 8 % 2;
  const TransactionRequest producer{"other", 0, static_cast<std::int16_t>(choice / 64)};
  switch (choice % 8) {
    case 0:
      client.send_request(InitProducerIdRequest{producer.transactional_id, 5000});
      return;
    case 1:
      client.send_request(AddPartitionsToTxnRequest{producer, {{kTopic, {index}}}});
      return;
    case 2:
      client.send_request(AddOffsetsToTxnRequest{producer, kTopic});
      return;
    case 3: {
      TxnOffsetCommitRequest request{producer, kTopic};
      request.topics = {{kTopic, {{.offset = choice}}}};
      client.send_request(request);
      return;
    }
    case 4:
      client.send_request(EndTxnRequest{producer, index == 0});
      return;
    default:
      ProduceRequest request = make_produce(index, "value",
                                            {.producer_id = producer.producer_id,
                                             .producer_epoch = producer.producer_epoch,
                                             .base_sequence = choice / 16 % 4,
                                             .attributes = storage::kTransactionalBit});
      request.transactional_id = producer.transactional_id;
      client.send_request(request);
  }
}

std::string find_member_id(TestBroker& broker, std::size_t index) {
  if (broker.options.requires_authentication) return {};
  const auto members =
      TestClient(broker).call_broker(DescribeGroupsRequest{{kTopic}}).groups.at(0).members;
  return members.empty() ? "" : members[index % members.size()].member_id;
}

void run_action(TestBroker& broker, TestClient& client, ValueSource& source) {
  constexpr std::size_t kRequestCount = boost::mp11::mp_size<Requests>::value;
  switch (const std::uint8_t action = source.take_byte() % (kRequestCount + 16)) {
    case kRequestCount:
      return client.stream->write_bytes(source.take_bytes(source.take_byte()));
    case kRequestCount + 1:
      return broker.world.run_for(source.take_byte() * 50ms);
    case kRequestCount + 2:
      return broker.router.fail_over_coordinator();
    case kRequestCount + 3:
      broker.router.held_groups.insert(get_partition(0));
      return;
    case kRequestCount + 4:
      return broker.router.fail_requests(vsr::Outcome::kUnknown);
    case kRequestCount + 5:
      source.member_id = find_member_id(broker, source.take_byte());
      return;
    default:
      if (action > kRequestCount) return send_transaction_request(client, source);
      return send_generated_request(client, action, source);
  }
}

// Three clients send raw bytes and generated requests. Once they have left, nothing may remain.
void run_input(Bytes input) {
  ValueSource source(input);
  const std::uint8_t setup = source.take_byte();
  const int mode = setup % 8;
  TestBroker broker({.requires_authentication = mode == 1 || mode == 2});
  // Transactions need the newest format, and a known first producer ID.
  if (setup / 8 % 4 != 3)
    broker.backend.format_version = broker.router.format_version = format::kSupportedVersions.max;
  broker.backend.next_producer_id = 0;
  broker.backend.creates_topics = mode == 2 || mode == 3;
  if (mode == 4) broker.backend.topics.front().compression = partition::Compression::kLz4;
  std::deque<TestClient> clients;
  while (clients.size() < 3) clients.emplace_back(broker);
  if (mode == 2) authenticate_administrator(broker, clients.front(), "other");
  while (!source.is_empty()) {
    run_action(broker, clients[source.take_byte() % clients.size()], source);
    broker.world.run_for(1ms);
  }
  clients.clear();
  broker.router.release_requests();
  broker.world.run_for(1s);
  broker.run_takeover();
  const ServerStatistics& statistics = broker.previous_server->get_statistics();
  CHECK(statistics.connection_count + statistics.output_size + statistics.pending_append_size +
            statistics.incomplete_input_size ==
        0);
}

}  // namespace
}  // namespace vrlog::kafka

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  vrlog::kafka::run_input({data, size});
  return 0;
}
