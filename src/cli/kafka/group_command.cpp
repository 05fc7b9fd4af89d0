#include "cli/commands.h"
#include "cli/kafka/offset_commits.h"
#include "cli/output.h"
#include "kafka/coordinator/deleted_offsets.h"
#include "kafka/protocol/consumer_assignment.h"
#include "kafka/protocol/group_admin.h"
#include "kafka/protocol/group_offsets.h"
#include "kafka/protocol/offsets.h"

namespace vrlog::cli {
namespace {

Result<protocol::DescribedGroup> fetch_description(KafkaClient& client, const std::string& group) {
  return TRY(call_coordinator(client, group, protocol::DescribeGroupsRequest{{group}},
                              [](const auto& response) { return response.groups.at(0).error; }))
      .groups.at(0);
}

// Returns the topics in the assignments of the group's members.
std::set<std::string> list_assigned_topics(const protocol::DescribedGroup& group) {
  std::set<std::string> topics;
  for (const protocol::DescribedMember& member : group.members) {
    for (const auto& topic : protocol::decode_assignment(group.protocol_type, member.assignment))
      topics.insert(topic.name);
  }
  return topics;
}

// Returns the committed offsets by topic.
Result<std::map<std::string, PartitionOffsets>> fetch_commits(KafkaClient& client,
                                                              const std::string& group) {
  std::map<std::string, PartitionOffsets> commits;
  for (const auto& topic : TRY(fetch_group_offsets(client, group))) {
    for (const auto& partition : topic.partitions) {
      if (partition.offset >= 0) commits[topic.name][partition.index] = partition.offset;
    }
  }
  return commits;
}

// Lists every partition of each topic that the group is assigned or has committed in. Its lag is
// the count of retained records after the commit, if there is one.
Result<Json> fetch_lags(KafkaClient& client, const protocol::DescribedGroup& group) {
  auto commits = TRY(fetch_commits(client, group.group_id));
  for (const std::string& topic : list_assigned_topics(group)) commits.try_emplace(topic);
  Json lags = Json::array();
  for (const auto& [topic, offsets] : commits) {
    const auto start_offsets = client.list_offsets(topic, protocol::kEarliestTimestamp);
    if (!start_offsets && start_offsets.error().code == ErrorCode::kNotFound) continue;
    TRY(start_offsets);
    const auto end_offsets = TRY(client.list_offsets(topic, protocol::kLatestTimestamp));
    for (const auto& [partition, start_offset] : *start_offsets) {
      const bool is_committed = offsets.contains(partition);
      const std::int64_t offset = is_committed ? offsets.at(partition) : start_offset;
      const std::int64_t lag = end_offsets.at(partition) - std::max(offset, start_offset);
      lags.push_back({{"topic", topic},
                      {"partition", partition},
                      {"offset", is_committed ? Json(offset) : Json()},
                      {"end_offset", end_offsets.at(partition)},
                      {"lag", std::max<std::int64_t>(lag, 0)}});
    }
  }
  return lags;
}

Result<std::int64_t> fetch_total_lag(KafkaClient& client, const std::string& name) {
  const protocol::DescribedGroup group = TRY(fetch_description(client, name));
  const Json partitions = TRY(fetch_lags(client, group));
  std::int64_t total_lag = 0;
  for (const Json& partition : partitions) {
    // A commit beyond the end offset must not hide the lag of another partition.
    total_lag += std::max<std::int64_t>(partition.at("lag").get<std::int64_t>(), 0);
  }
  return total_lag;
}

// Leaves "lag" null where it cannot be read. Stops at a timeout, so that --timeout expires once.
void add_total_lags(KafkaClient& client, Json& groups) {
  for (Json& group : groups) {
    const auto name = group.at("name").get<std::string>();
    const Result<std::int64_t> lag = fetch_total_lag(client, name);
    if (lag) {
      group["lag"] = *lag;
      continue;
    }
    fmt::print(stderr, "vrlog: the lag of group {:?} is unknown: {}\n", name, lag.error().message);
    if (lag.error().code == ErrorCode::kTimeout) return;
  }
}

Result<> run_list(const Arguments& arguments) {
  KafkaClient client = TRY(KafkaClient::create_client(arguments));
  const std::map<std::string, std::string> states = TRY(fetch_group_states(client));
  Json groups = Json::array();
  for (const auto& [name, state] : states)
    groups.push_back({{"name", name}, {"state", state}, {"lag", nullptr}});
  add_total_lags(client, groups);
  print_result(arguments, {{"groups", groups}},
               [&](const Json&) { print_objects(groups, {"name", "state", "lag"}); });
  return {};
}

// previous_offsets, unless null, are the offsets that a reset has replaced.
Result<> print_group(KafkaClient& client, const Arguments& arguments,
                     const Json& previous_offsets = nullptr) {
  const std::string name = arguments.get_text("GROUP");
  const protocol::DescribedGroup group = TRY(fetch_description(client, name));
  const Json offsets = TRY(fetch_lags(client, group));
  if (group.state == "Dead" && offsets.empty()) {
    return make_error(ErrorCode::kNotFound, "group {:?} does not exist", name);
  }
  Json members = Json::array();
  for (const protocol::DescribedMember& member : group.members) {
    members.push_back({{"member_id", member.member_id},
                       {"client_id", member.client_id},
                       {"host", member.client_host}});
  }
  Json result{{"name", name}, {"state", group.state}, {"members", members}, {"offsets", offsets}};
  if (!previous_offsets.is_null()) result["previous_offsets"] = previous_offsets;
  print_result(arguments, result, [&](const Json&) {
    fmt::print("Group {} is {}.\n", format_value(name), format_value(group.state));
    if (!members.empty()) print_objects(members, {"member_id", "client_id", "host"});
    fmt::print("\n");
    print_objects(offsets, {"topic", "partition", "offset", "end_offset", "lag"});
    if (previous_offsets.empty()) return;
    fmt::print("\nBefore the change:\n");
    print_objects(previous_offsets, {"topic", "partition", "offset"});
  });
  return {};
}

Result<> run_describe(const Arguments& arguments) {
  KafkaClient client = TRY(KafkaClient::create_client(arguments));
  return print_group(client, arguments);
}

Result<> check_no_members(const protocol::DescribedGroup& group) {
  if (group.members.empty()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "group {:?} has member_count={}; stop its consumers first", group.group_id,
                    group.members.size());
}

Result<> run_delete(const Arguments& arguments) {
  KafkaClient client = TRY(KafkaClient::create_client(arguments));
  const std::string name = arguments.get_text("GROUP");
  const protocol::DescribedGroup group = TRY(fetch_description(client, name));
  if (group.state == "Dead")
    return make_error(ErrorCode::kNotFound, "group {:?} does not exist", name);
  TRY(check_no_members(group));
  const auto commits = TRY(fetch_commits(client, name));
  Json previous_offsets = Json::array();
  for (const auto& [topic, offsets] : commits) {
    for (const auto& [partition, offset] : offsets)
      previous_offsets.push_back({{"topic", topic}, {"partition", partition}, {"offset", offset}});
  }
  TRY(call_coordinator(client, name, protocol::DeleteGroupsRequest{{name}}, [](const auto& result) {
    // A retry after a lost response finds the group deleted.
    const protocol::KafkaError error = result.groups.at(0).error;
    return error == protocol::kGroupIdNotFound ? protocol::kNoError : error;
  }));
  print_result(
      arguments, {{"name", name}, {"previous_offsets", previous_offsets}}, [&](const Json&) {
        fmt::print("Deleted group {}. For a day, `vrlog group undelete` restores its offsets:\n",
                   format_value(name));
        print_objects(previous_offsets, {"topic", "partition", "offset"});
      });
  return {};
}

Result<> run_undelete(const Arguments& arguments) {
  KafkaClient client = TRY(KafkaClient::create_client(arguments));
  const std::string name = arguments.get_text("GROUP");
  const protocol::DescribedGroup group = TRY(fetch_description(client, name));
  TRY(check_no_members(group));
  const auto generation = static_cast<std::uint32_t>(
      arguments.has_value("--earlier") ? arguments.get_integer("--earlier") : 0);
  const auto deleted_topics =
      TRY(fetch_group_offsets(client, kafka::format_copy_id({name, generation})));
  if (deleted_topics.empty()) {
    return make_error(ErrorCode::kNotFound,
                      "no deleted offsets of group {:?} are kept; the nodes' logs have older ones "
                      "as event=group_offsets_deleted",
                      name);
  }
  // A node before release 1.5 can deny this read.
  if (const auto earlier =
          fetch_group_offsets(client, kafka::format_copy_id({name, generation + 1}));
      earlier && !earlier->empty()) {
    fmt::print(stderr, "The offsets of an earlier deletion are kept too: see --earlier={}.\n",
               generation + 1);
  }
  auto commits = TRY(fetch_commits(client, name));
  const Json previous_offsets = TRY(fetch_lags(client, group));
  bool is_changed = false;
  for (const auto& topic : deleted_topics) {
    protocol::OffsetCommitRequest request{.group_id = name, .topics = {{.name = topic.name}}};
    for (const protocol::OffsetFetchPartition& deleted : topic.partitions) {
      if (commits[topic.name].contains(deleted.index) && !arguments.is_enabled("--force")) continue;
      request.topics[0].partitions.push_back({.index = deleted.index,
                                              .offset = deleted.offset,
                                              .leader_epoch = deleted.leader_epoch,
                                              .metadata = deleted.metadata});
    }
    if (request.topics[0].partitions.empty()) continue;
    TRY(commit_in_parts(client, std::move(request),
                        find_partition_error<protocol::OffsetCommitResponse>));
    is_changed = true;
  }
  if (is_changed) return print_group(client, arguments, previous_offsets);
  return make_error(
      ErrorCode::kFailedPrecondition,
      "group {:?} has committed every deleted offset again; --force replaces those commits", name);
}

Result<> run_reset(const Arguments& arguments) {
  KafkaClient client = TRY(KafkaClient::create_client(arguments));
  const std::string group = arguments.get_text("GROUP");
  const std::string topic = arguments.get_text("--topic");
  const protocol::DescribedGroup description = TRY(fetch_description(client, group));
  if (description.state == "Dead" && !arguments.is_enabled("--create")) {
    return make_error(ErrorCode::kNotFound, "group {:?} does not exist; --create creates it",
                      group);
  }
  TRY(check_no_members(description));
  const auto start_offsets = TRY(client.resolve_position(topic, arguments, "earliest"));
  const auto offsets = TRY(client.resolve_position(topic, arguments, arguments.get_text("--to")));
  const auto end_offsets = TRY(client.resolve_position(topic, arguments, "latest"));
  protocol::OffsetCommitRequest request{.group_id = group, .topics = {{.name = topic}}};
  for (const auto& [partition, offset] : offsets) {
    if (offset < start_offsets.at(partition) || offset > end_offsets.at(partition)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "offset={} is outside the range [{}, {}] of partition {}", offset,
                        start_offsets.at(partition), end_offsets.at(partition), partition);
    }
    request.topics[0].partitions.push_back({.index = partition, .offset = offset});
  }
  const Json previous_offsets = TRY(fetch_lags(client, description));
  TRY(add_leader_epochs(client, request.topics[0]));
  TRY(commit_in_parts(client, std::move(request),
                      find_partition_error<protocol::OffsetCommitResponse>));
  return print_group(client, arguments, previous_offsets);
}

}  // namespace

Command make_group_command() {
  const std::vector<Option> options = join_options(make_kafka_options(), {make_json_option()});
  const Option group = make_positional("GROUP", "The group ID.");
  const std::vector<Option> reset_options{
      group,
      {.name = "--topic", .description = "The topic whose offsets change.", .is_required = true},
      {"--create", "Create the group if it does not exist.", ValueType::kFlag},
      {"--partition", "Change this partition only.", ValueType::kInteger},
      {.name = "--to",
       .description = "earliest, latest, an offset, an age such as 2h, or a timestamp such as "
                      "2026-03-01T12:00:00Z.",
       .placeholder = "POSITION",
       .is_required = true}};
  return {.name = "group",
          .description = "Inspect, reset and delete consumer groups.",
          .subcommands = {
              {"list", "List consumer groups with their lag.", options, run_list},
              {"describe", "Show a group's members, offsets and lag.",
               join_options({group}, options), run_describe},
              {"reset", "Move the offsets of a group that has no members.",
               join_options(reset_options, options), run_reset},
              {"delete", "Delete a group that has no members, and its offsets.",
               join_options({group}, options), run_delete},
              {"undelete", "Restore the offsets that were deleted from a group in the last day.",
               join_options({group,
                             {"--force", "Also replace the offsets that were committed since.",
                              ValueType::kFlag},
                             {"--earlier", "Restore this many deletions before the last one.",
                              ValueType::kPositive}},
                            options),
               run_undelete}}};
}

}  // namespace vrlog::cli
