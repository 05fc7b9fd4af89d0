#include "cli/admin_command.h"
#include "cli/commands.h"
#include "cli/progress.h"
#include "node/config/values.h"

namespace vrlog::cli {
namespace {

// Kafka's keys take plain numbers. The command also accepts "30d" and "1GiB".
void normalize_config(Json& config) {
  for (const auto& [key, value] : config.items()) {
    const std::string text = value;
    const auto duration = node::parse_duration(text);
    const auto size = node::parse_size(text);
    if (key.ends_with(".ms") && duration) value = std::to_string(*duration / 1ms);
    if (key.ends_with(".bytes") && size) value = std::to_string(*size);
    if (text.empty()) value = nullptr;
  }
}

Result<Json> change_topic(AdminCall& call) {
  if (call.request.contains("config")) normalize_config(call.request["config"]);
  Json topic = TRY(call_once(call));
  if (call.operation != "topic.create" && !call.request.contains("partitions")) return topic;
  TRY(wait_until_done(call.arguments.get_duration("--timeout"), [&]() -> Result<std::string> {
    const auto state = call.client.call_operation("topic.describe", {{"name", topic.at("name")}});
    if (!state) return describe_transient_error(state.error());
    const auto pending_count = std::ranges::count_if(
        state->at("partitions"),
        [](const Json& partition) { return partition.at("leader").is_null(); });
    if (pending_count == 0) return "";
    return fmt::format("the topic exists, but {} partitions have no primary yet", pending_count);
  }));
  return topic;
}

void print_topics(const Json& result) {
  print_objects(result.at("topics"),
                {"name", "partition_count", "replica_count", "format_version", "config"});
}

constexpr const char* kTopicPattern =
    "Topic {name}: {partition_count} partitions of {replica_count} replicas, format version "
    "{format_version}.";

void print_description(const Json& topic) {
  make_line_printer(kTopicPattern)(topic);
  fmt::print("\n");
  print_fields(topic.at("effective_config"));
  fmt::print("\n");
  print_objects(topic.at("partitions"), {"partition", "leader", "replicas", "in_sync_replicas",
                                         "stored_bytes", "health", "reason"});
}

}  // namespace

Command make_topic_command() {
  const Parameter name{"name", make_positional("NAME", "The topic.")};
  const std::vector<Parameter> definition{
      name,
      {"partitions",
       {"--partitions", "The number of partitions. It can only grow.", ValueType::kPositive}},
      {"replicas",
       {"--replicas", "The replicas of each partition: 1, 3 or 5.", ValueType::kPositive}},
      {"config", make_list("--config",
                           "A Kafka topic setting, such as retention.ms=30d or segment.bytes=1GiB. "
                           "An empty value restores the default.",
                           ValueType::kKeyValue)}};
  const Parameter internal{"include_internal",
                           {"--internal", "Include internal topics.", ValueType::kFlag}};
  return make_admin_group(
      "topic", "Manage topics.",
      {{"topic.create", "Create a topic, by default with 1 partition of 3 replicas.", definition,
        make_line_printer(kTopicPattern), change_topic},
       {"topic.list", "List topics.", {internal}, print_topics},
       {"topic.describe", "Show a topic's settings and partitions.", {name}, print_description},
       {"topic.alter", "Change a topic's partitions, replicas or settings.", definition,
        make_line_printer(kTopicPattern), change_topic},
       {"topic.delete",
        "Delete a topic and all its records.",
        {name},
        make_line_printer("Deleted topic {name}.")}});
}

}  // namespace vrlog::cli
