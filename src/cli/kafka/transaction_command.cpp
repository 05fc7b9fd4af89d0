#include "cli/commands.h"
#include "cli/kafka/coordinator.h"
#include "cli/output.h"
#include "kafka/protocol/produce.h"
#include "kafka/protocol/transaction_admin.h"

namespace vrlog::cli {
namespace {

// Every node serves every transactional ID.
template <typename Request>
Result<typename Request::Response> call_cluster(KafkaClient& client, const Request& request,
                                                const std::string& subject, auto get_error) {
  typename Request::Response response;
  TRY(client.run_with_retries([&]() -> Result<> {
    response = TRY(client.call_any_broker(request));
    return check_kafka_error(get_error(response), subject);
  }));
  return response;
}

Result<Json> describe_transaction(KafkaClient& client, const std::string& transactional_id) {
  const auto response =
      TRY(call_cluster(client, protocol::DescribeTransactionsRequest{{transactional_id}},
                       fmt::format("transactional ID {:?}", transactional_id),
                       [](const auto& result) { return result.transactions.at(0).error; }));
  const protocol::DescribedTransaction& found = response.transactions.at(0);
  Json partitions = Json::array();
  for (const auto& topic : found.topics) {
    for (const std::int32_t index : topic.partitions)
      partitions.push_back(fmt::format("{}-{}", topic.name, index));
  }
  const std::int64_t now_ms = std::chrono::system_clock::now().time_since_epoch() / 1ms;
  return Json{{"transactional_id", transactional_id},
              {"state", found.state},
              {"producer_id", found.producer_id},
              {"epoch", found.producer_epoch},
              {"timeout_ms", found.timeout_ms},
              {"age_ms", found.start_time_ms < 0 ? Json() : Json(now_ms - found.start_time_ms)},
              {"partitions", partitions}};
}

// Returns the transactions that hold the readers of --topic back.
Result<Json> list_open_transactions(KafkaClient& client, const Arguments& arguments) {
  const std::string topic = arguments.get_text("--topic");
  protocol::DescribeProducersRequest request{{{topic}}};
  const std::int32_t partition_count = TRY(client.get_partition_count(topic));
  for (std::int32_t index = 0; index < partition_count; ++index)
    request.topics[0].partitions.push_back(index);
  const auto response =
      TRY(call_cluster(client, request, fmt::format("topic {:?}", topic),
                       find_partition_error<protocol::DescribeProducersResponse>));
  const std::int64_t now_ms = std::chrono::system_clock::now().time_since_epoch() / 1ms;
  Json transactions = Json::array();
  for (const protocol::PartitionProducers& partition : response.topics.at(0).partitions) {
    for (const protocol::ActiveProducer& producer : partition.producers) {
      if (producer.transaction_start_offset < 0) continue;
      transactions.push_back({{"partition", partition.index},
                              {"start_offset", producer.transaction_start_offset},
                              {"producer_id", producer.producer_id},
                              {"epoch", producer.producer_epoch},
                              {"age_ms", now_ms - producer.last_timestamp}});
    }
  }
  return transactions;
}

Result<> run_list(const Arguments& arguments) {
  KafkaClient client = TRY(KafkaClient::create_client(arguments));
  if (arguments.has_value("--topic")) {
    print_result(arguments, TRY(list_open_transactions(client, arguments)), [](const Json& rows) {
      print_objects(rows, {"partition", "start_offset", "producer_id", "epoch", "age_ms"});
    });
    return {};
  }
  protocol::ListTransactionsRequest request;
  if (!arguments.is_enabled("--all")) request.states = {"Ongoing", "PrepareCommit", "PrepareAbort"};
  std::map<std::string, protocol::ListedTransaction> listed;
  TRY(client.run_with_retries([&]() -> Result<> {
    for (const io::Address& address : TRY(client.list_brokers())) {
      const auto response = TRY(client.call_broker(address, request));
      TRY(check_kafka_error(response.error, fmt::format("{}", address)));
      for (const auto& entry : response.transactions) listed[entry.transactional_id] = entry;
    }
    return {};
  }));
  Json transactions = Json::array();
  for (const auto& [transactional_id, entry] : listed) {
    transactions.push_back({{"transactional_id", transactional_id},
                            {"state", entry.state},
                            {"producer_id", entry.producer_id}});
  }
  print_result(arguments, transactions, [](const Json& rows) {
    print_objects(rows, {"transactional_id", "state", "producer_id"});
  });
  return {};
}

Result<> run_describe(const Arguments& arguments) {
  KafkaClient client = TRY(KafkaClient::create_client(arguments));
  print_result(arguments, TRY(describe_transaction(client, arguments.get_text("ID"))),
               print_fields);
  return {};
}

Result<> run_abort(const Arguments& arguments) {
  KafkaClient client = TRY(KafkaClient::create_client(arguments));
  const std::int64_t producer_id = arguments.get_integer("--producer-id");
  const std::string topic = arguments.get_text("--topic");
  Json aborted = Json::array();
  for (const Json& open : TRY(list_open_transactions(client, arguments))) {
    if (open.at("producer_id") != producer_id) continue;
    const protocol::WritableMarker marker{
        .producer_id = producer_id,
        .producer_epoch = open.at("epoch"),
        .topics = {{topic, {open.at("partition").get<std::int32_t>()}}}};
    TRY(call_cluster(
        client, protocol::WriteTxnMarkersRequest{{marker}}, fmt::format("topic {:?}", topic),
        [](const auto& result) { return find_partition_error(result.markers.at(0)); }));
    aborted.push_back(open);
  }
  if (aborted.empty()) {
    return make_error(ErrorCode::kNotFound, "producer_id={} has no open transaction in topic {:?}",
                      producer_id, topic);
  }
  print_result(arguments, aborted, [&](const Json& /*rows*/) {
    fmt::print(
        "Ended the transaction of producer {}. It is aborted, unless its commit was decided.\n",
        producer_id);
  });
  return {};
}

}  // namespace

Command make_transaction_command() {
  const std::vector<Option> options = join_options(make_kafka_options(), {make_json_option()});
  return {
      .name = "transaction",
      .description = "Inspect and abort transactions.",
      .subcommands = {
          {"list", "List the transactions that have not ended.",
           join_options({{"--all", "Include the idle transactional IDs.", ValueType::kFlag},
                         {"--topic", "List those that hold this topic's readers back."}},
                        options),
           run_list},
          {"describe", "Show a transactional ID's state, age and partitions.",
           join_options({make_positional("ID", "The transactional ID.")}, options), run_describe},
          {"abort", "Abort an open transaction in all its partitions, and fence its producer.",
           join_options({{.name = "--topic",
                          .description = "A topic in which it has records.",
                          .is_required = true},
                         {.name = "--producer-id",
                          .description = "As `transaction list` shows it.",
                          .type = ValueType::kInteger,
                          .is_required = true}},
                        options),
           run_abort}}};
}

}  // namespace vrlog::cli
