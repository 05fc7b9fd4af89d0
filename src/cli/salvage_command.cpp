#include "cli/admin_command.h"
#include "cli/commands.h"
#include "cli/kafka/record_packer.h"
#include "cli/progress.h"
#include "cli/survivor_reader.h"
#include "cli/transaction_scan.h"
#include "kafka/protocol/configs.h"
#include "kafka/protocol/topic_admin.h"

namespace vrlog::cli {
namespace {

constexpr const char* kSizeLimitKey = "max.message.bytes";
constexpr const char* kTimestampTypeKey = "message.timestamp.type";
// The copy can be larger than its source, can have fewer replicas, and is written later.
// A compacted topic would refuse the records without a key from before its policy.
constexpr std::array kOmittedKeys{kTimestampTypeKey,
                                  "retention.bytes",
                                  "min.insync.replicas",
                                  "cleanup.policy",
                                  "message.timestamp.after.max.ms",
                                  "message.timestamp.before.max.ms"};
// The limit of a new topic during the copy, because the source's may have been higher once. Every
// cluster accepts it, and a repeated command recognizes it.
constexpr std::uint64_t kTemporarySizeLimit = (8 << 20) - 1;

std::uint64_t get_size_limit(const Json& source) {
  return std::stoull(format_value(source.at("effective_config").at(kSizeLimitKey)));
}

Result<> restore_size_limit(KafkaClient& client, const std::string& name, const Json& source) {
  protocol::ConfigOperation operation{kSizeLimitKey, protocol::kDeleteConfigOperation};
  if (source.at("config").contains(kSizeLimitKey))
    operation = {.name = kSizeLimitKey, .value = std::to_string(get_size_limit(source))};
  const protocol::IncrementalAlterConfigsRequest request{
      .resources = {{.name = name, .configs = {operation}}}};
  return client.run_with_retries([&]() -> Result<> {
    return check_kafka_error(
        TRY(client.call_any_broker(request)).results.at(0).error,
        fmt::format("topic {:?} keeps {}={}", name, kSizeLimitKey, kTemporarySizeLimit));
  });
}

// The new topic has the settings of source, except those that could change or delete a record.
Result<> prepare_target(KafkaClient& client, const Arguments& arguments, const Json& source) {
  const std::string name = arguments.get_text("--to");
  const auto partition = static_cast<std::int32_t>(arguments.get_integer("--to-partition"));
  protocol::NewTopic topic{name, partition + 1, -1};
  Json config = source.at("config");
  config.update(source.value("enforced_retention", Json::object()));
  if (config.value("cleanup.policy", "") == "compact") config["retention.ms"] = "-1";
  for (const char* key : kOmittedKeys) config.erase(key);
  config[kSizeLimitKey] = std::to_string(std::max(get_size_limit(source), kTemporarySizeLimit));
  for (const auto& [key, value] : config.items()) {
    topic.configs.push_back({key, value.get<std::string>()});
  }
  TRY(client.run_with_retries([&]() -> Result<> {
    const protocol::CreateTopicsRequest request{.topics = {topic}};
    const protocol::KafkaError error = TRY(client.call_any_broker(request)).results.at(0).error;
    if (error == protocol::kTopicAlreadyExists) return {};
    return check_kafka_error(error, fmt::format("creating topic {:?}", name));
  }));
  client.expect_topic(name);
  const std::int64_t end_offset = TRY(client.find_end_offset(name, partition));
  if (TRY(client.get_topic_setting(name, kTimestampTypeKey)) == "LogAppendTime") {
    return make_error(ErrorCode::kFailedPrecondition,
                      "topic {:?} has {}=LogAppendTime, which would replace the timestamps; set it "
                      "after the copy",
                      name, kTimestampTypeKey);
  }
  if (end_offset == 0) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "partition {} of topic {:?} has end_offset={}; salvage needs an unused one",
                    partition, name, end_offset);
}

// Returns the nodes whose replicas have not confirmed the seal.
Result<Json> seal_source(AdminClient& client, const Arguments& arguments, const Json& source,
                         const Json& partition, const Json& surviving_nodes) {
  Json request{{"topic", partition.at("topic")},
               {"partition", partition.at("partition")},
               {"force", arguments.is_enabled("--force")}};
  if (source.value("has_control_quorum", true))
    return TRY(client.call_operation("partition.seal", request)).at("unsealed_nodes");
  if (!request.at("force") && !partition.at("is_sealed") &&
      2 * surviving_nodes.size() > partition.at("replicas").size()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the replicas on nodes {} may be a majority, and sealing cannot be undone; "
                      "use --force to seal them",
                      format_value(surviving_nodes));
  }
  request["force"] = true;
  return TRY(client.call_operation("partition.seal_replicas", request)).at("unsealed_nodes");
}

// Returns the report of reader, with the copied records and the omitted transactions.
Result<Json> copy_records(SurvivorReader& reader, RecordPacker packer) {
  ProgressLine progress;
  std::optional<TransactionScan> scan;
  while (true) {
    const Buffer batches = TRY(reader.read_batches());
    if (batches.empty()) break;
    Bytes rest = batches;
    while (const auto batch = storage::take_batch(rest)) {
      const bool needs_marker =
          batch->is_transactional() && batch->get_base_offset() >= reader.get_last_compacted_end();
      if (needs_marker && !scan) scan = TRY(TransactionScan::scan_batches(reader, batches));
      if (!batch->is_marker() && (!needs_marker || scan->is_visible(*batch)))
        TRY(packer.add_batch(*batch, reader.get_start()));
    }
    const Json report = reader.make_report();
    progress.show_progress(fmt::format("at offset {} of about {}",
                                       format_value(report.at("end_offset")),
                                       format_value(report.at("committed_end_offset"))));
  }
  TRY(packer.flush_records());
  Json report = reader.make_report();
  report["record_count"] = packer.get_record_count();
  report["undecided_transactions"] = scan ? scan->get_undecided_transactions() : Json::array();
  return report;
}

void print_report(const Json& report) {
  const auto print_line = [&](const char* pattern) { make_line_printer(pattern)(report); };
  print_line(
      "Copied {record_count} records of {topic} partition {partition}, offsets [{start_offset}, "
      "{end_offset}), to {to_topic} partition {to_partition}, from offset 0.");
  print_line("Replicas read: {surviving_nodes}. Unreachable: {unreachable_nodes}.");
  if (!report.at("omitted_settings").empty())
    print_line("Settings not copied: {omitted_settings}.");
  for (const Json& range : report.at("missing_ranges")) {
    make_line_printer("Missing: no survivor can read offsets [{start_offset}, {end_offset}).")(
        range);
  }
  for (const Json& range : report.at("incomplete_ranges")) {
    make_line_printer(
        "Incomplete: offsets [{start_offset}, {end_offset}) lack the keys that were updated later. "
        "Such a key is absent or outdated unless the copy has that update.")(range);
  }
  for (const Json& transaction : report.at("undecided_transactions")) {
    make_line_printer(
        "Omitted: no survivor has the end of the transaction of producer {producer_id} from offset "
        "{start_offset}.")(transaction);
  }
  if (report.at("has_mixed_revisions")) {
    print_line(
        "The records below offset {compacted_end_offset} may come from different compactions, so a "
        "deleted key may have returned.");
  }
  if (report.at("committed_end_offset") < report.at("end_offset")) {
    print_line(
        "Offsets [{committed_end_offset}, {end_offset}) were copied, but may never have been "
        "acknowledged.");
  }
  if (report.at("unsealed_nodes").is_null()) return print_line("The old partition is unchanged.");
  print_line("Acknowledged records from offset {end_offset} on, if there were any, are missing.");
  print_line(
      report.at("unsealed_nodes").empty()
          ? "Every replica of the old partition is sealed."
          : "The old partition is sealed, except on nodes {unsealed_nodes}. Before clients "
            "reach those nodes again, let them reach a sealed replica or the control group.");
  if (!report.at("is_sealed")) {
    print_line("The control group has no quorum. If it returns, run `vrlog partition seal`.");
  }
}

Result<> run_salvage(const Arguments& arguments) {
  constexpr std::size_t kMaxBatchSize = 256 << 10;
  AdminClient admin(arguments);
  const std::string name = arguments.get_text("TOPIC");
  const auto index = static_cast<std::size_t>(arguments.get_integer("PARTITION"));
  const Json source = TRY(admin.call_operation("topic.describe", {{"name", name}}));
  if (index >= source.at("partitions").size()) {
    return make_error(ErrorCode::kNotFound, "topic {:?} has no partition {}", name, index);
  }
  const Json& partition = source.at("partitions").at(index);
  SurvivorReader reader(admin, partition);
  const std::optional<std::int64_t> only_node_id =
      arguments.has_value("--from-node") ? std::optional(arguments.get_integer("--from-node"))
                                         : std::nullopt;
  TRY(reader.find_survivors(only_node_id));
  KafkaClient client = TRY(KafkaClient::create_client(arguments));
  TRY(prepare_target(client, arguments, source));
  Producer producer(client, arguments.get_text("--to"));
  TRY(producer.acquire_producer_id());
  const std::size_t max_message_size = TRY(client.get_max_batch_size(arguments.get_text("--to")));
  const std::size_t max_request_size =
      TRY(client.fetch_max_request_size({arguments.get_text("--to")}));
  // Sealing is permanent, so it follows every check that can fail.
  Json unsealed_nodes;
  if (!only_node_id) {
    unsealed_nodes = TRY(seal_source(admin, arguments, source, partition,
                                     reader.make_report().at("surviving_nodes")));
  }

  const auto to_partition = static_cast<std::int32_t>(arguments.get_integer("--to-partition"));
  const std::size_t max_batch_size =
      std::min({kMaxBatchSize, max_message_size / 2, max_request_size / 2});
  Json report = TRY(copy_records(reader, {producer, to_partition, max_batch_size}));
  if (max_message_size == kTemporarySizeLimit) {
    // The copy is complete, even if the user may not alter the topic.
    if (const Result<> restored = restore_size_limit(client, arguments.get_text("--to"), source);
        !restored)
      fmt::print(stderr, "warning: {}\n", restored.error().message);
  }
  report.update({{"topic", name},
                 {"partition", index},
                 {"to_topic", arguments.get_text("--to")},
                 {"to_partition", to_partition},
                 {"is_sealed", partition.at("is_sealed") ||
                                   (!only_node_id && source.value("has_control_quorum", true))},
                 {"unsealed_nodes", unsealed_nodes}});
  report["omitted_settings"] = Json::array();
  for (const char* key : kOmittedKeys) {
    if (source.at("config").contains(key)) report["omitted_settings"].push_back(key);
  }
  print_result(arguments, report, print_report);
  if (report.at("incomplete_ranges").empty()) return {};
  return make_error(
      ErrorCode::kFailedPrecondition,
      "the copy has all that survives, but can lack keys: no survivor has applied the "
      "compaction of its incomplete_ranges");
}

}  // namespace

Command make_salvage_command() {
  std::vector<Option> options = join_options(
      {make_positional("TOPIC", "The topic."),
       make_positional("PARTITION", "The partition's index.", ValueType::kInteger),
       {.name = "--to",
        .description = "The topic to copy to, in the cluster of --bootstrap. Created if missing.",
        .placeholder = "TOPIC",
        .is_required = true},
       {.name = "--to-partition",
        .description = "Its partition, which must be unused.",
        .type = ValueType::kInteger,
        .default_value = "0"},
       {.name = "--from-node",
        .description = "Copy only this node's replica, such as one that has stopped at a fork, and "
                       "seal nothing.",
        .type = ValueType::kPositive},
       {"--force", "Seal the partition although it has a majority.", ValueType::kFlag}},
      make_admin_options("60s"));
  for (const Option& option : make_kafka_options()) {
    if (std::ranges::count(options, option.name, &Option::name) == 0) options.push_back(option);
  }
  return {"salvage", "Seal a partition that has lost its majority, and copy its surviving records.",
          options, run_salvage};
}

}  // namespace vrlog::cli
