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
  if (call.request.value("dry_run", false) ||
      (call.operation == "topic.alter" && !call.request.contains("partitions")))
    return topic;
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

Result<Json> alter_topic(AdminCall& call) {
  const Json& request = call.request;
  if (!request.contains("partitions") && !request.contains("replicas") &&
      !request.contains("config"))
    return make_error(ErrorCode::kInvalidArgument, "pass --partitions, --replicas or --config");
  return change_topic(call);
}

Result<Json> promote_topic(AdminCall& call) {
  Result<Json> response = call_once(call);
  // A node of release 1.5.0 lacks this argument, and checks no lag.
  if (!response && response.error().code == ErrorCode::kInvalidArgument &&
      call.request.erase("force") > 0)
    response = call_once(call);
  if (!response && response.error().code == ErrorCode::kTimeout &&
      !call.arguments.is_enabled("--force")) {
    response.error().message +=
        "; a promotion waits for two comparisons of a following mirror, unless it has --force";
  }
  return poll_until_complete(call, TRY(std::move(response)));
}

// Rounds milliseconds to the nearest second, minute or hour.
std::string format_delay(const Json& milliseconds) {
  const Duration delay = milliseconds.get<std::int64_t>() * 1ms;
  if (delay < 2min) return node::format_duration(std::chrono::round<std::chrono::seconds>(delay));
  if (delay < 3h) return node::format_duration(std::chrono::round<std::chrono::minutes>(delay));
  return node::format_duration(std::chrono::round<std::chrono::hours>(delay));
}

void print_deleted_topics(Json topics) {
  for (Json& topic : topics) topic["purge_in"] = format_delay(topic.at("purge_delay_ms"));
  print_objects(topics, {"name", "partition_count", "stored_bytes", "purge_in", "deleted_name"});
}

void print_deletion(const Json& topic) {
  if (topic.value("purge_delay_ms", Json(0)) == 0)
    return make_line_printer("Deleted topic {name}. It cannot be restored.")(topic);
  make_line_printer("Deleted topic {name}. For " + format_delay(topic.at("purge_delay_ms")) +
                    ", `vrlog topic undelete {name}` restores it with its records.")(topic);
}

void print_topics(const Json& result) {
  if (result.value("deleted", false)) return print_deleted_topics(result.at("topics"));
  print_objects(result.at("topics"), {"name", "partition_count", "replica_count", "format_version",
                                      "config", "mirror_state"});
}

constexpr const char* kTopicPattern =
    "Topic {name}: {partition_count} partitions of {replica_count} replicas, format version "
    "{format_version}.";

void print_expiring_records(const Json& expiring, bool is_dry_run) {
  fmt::print("The shorter retention {} {} records ({}).\n", is_dry_run ? "would delete" : "deletes",
             format_value(expiring.at("record_count")), format_bytes(expiring.at("bytes")));
  if (expiring.at("unknown_partition_count") != 0) {
    make_line_printer(
        "That omits {unknown_partition_count} partitions that could not be asked, "
        "which may lose all their records.")(expiring);
  }
}

void print_topic(const Json& topic) {
  const bool is_dry_run = topic.value("dry_run", false);
  make_line_printer(kTopicPattern)(topic);
  if (topic.value("mirror_state", "") == "target")
    fmt::print("It is a mirror target, and refuses producers until `vrlog topic promote`.\n");
  if (topic.contains("expiring")) print_expiring_records(topic.at("expiring"), is_dry_run);
  if (is_dry_run) return fmt::print("Nothing was changed.\n");
  if (!topic.contains("retention_delay_ms")) return;
  const bool is_compaction = topic.at("enforced_retention").contains("cleanup.policy");
  fmt::print("{} takes effect in {}. To cancel it: vrlog topic alter {}",
             is_compaction ? "Compaction" : "The shorter retention",
             format_delay(topic.at("retention_delay_ms")), format_value(topic.at("name")));
  for (const auto& [key, value] : topic.at("enforced_retention").items())
    fmt::print(" --config {}={}", key, format_value(value));
  fmt::print("\n");
}

void print_description(const Json& topic) {
  print_topic(topic);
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
  const Parameter deleted{"deleted",
                          {"--deleted", "List the deleted topics instead.", ValueType::kFlag}};
  std::vector<Parameter> alteration = definition;
  alteration.push_back({"force",
                        {"--force",
                         "Allow fewer replicas, or more partitions while a majority is down, and "
                         "apply a shorter retention or compaction at once.",
                         ValueType::kFlag}});
  alteration.push_back(
      {"dry_run", {"--dry-run", "Show the effect, and change nothing.", ValueType::kFlag}});
  const std::vector<Parameter> deletion{
      name,
      {"purge",
       {"--purge",
        "Free the space now, also of a topic that is already deleted. This cannot be undone.",
        ValueType::kFlag}},
      {"force",
       {"--force",
        "With --purge: free the name although the topic's nodes do not answer. They must be "
        "stopped.",
        ValueType::kFlag}}};
  const std::vector<Parameter> restoration{
      {"name", make_positional("NAME",
                               "The topic that was last deleted with this name, or a DELETED_NAME "
                               "of `topic list --deleted`.")},
      {"new_name",
       {.name = "--as", .description = "Restore it under this name.", .placeholder = "NAME"}},
      {"force",
       {"--force", "The name has no running client. With --as: do not wait for stopped nodes.",
        ValueType::kFlag}}};
  return make_admin_group(
      "topic", "Manage topics.",
      {{"topic.create", "Create a topic, by default with 1 partition of 3 replicas.", definition,
        make_line_printer(kTopicPattern), change_topic},
       {"topic.list", "List topics.", {internal, deleted}, print_topics},
       {"topic.describe", "Show a topic's settings and partitions.", {name}, print_description},
       {"topic.alter", "Change a topic's partitions, replicas or settings.", alteration,
        print_topic, alter_topic},
       {"topic.delete", "Delete a topic. It can be restored for a day (topic_purge_delay).",
        deletion, print_deletion},
       {"topic.undelete", "Restore a deleted topic with its records and offsets.", restoration,
        print_topic, change_topic},
       {"topic.promote",
        "Let producers append to a mirror target, and end its mirroring.",
        {name,
         {"force",
          {"--force", "Accept the loss of the records that the mirror has not copied.",
           ValueType::kFlag}}},
        make_line_printer("Topic {name} accepts producers."),
        promote_topic},
       {"topic.demote",
        "Make a topic a mirror target, which refuses producers.",
        {name},
        make_line_printer("Topic {name} is a mirror target and refuses producers."),
        call_until_complete}});
}

}  // namespace vrlog::cli
