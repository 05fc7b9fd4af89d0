#include "cli/commands.h"
#include "cli/kafka/client.h"
#include "cli/output.h"
#include "kafka/protocol/group_admin.h"
#include "kafka/protocol/group_offsets.h"

namespace vrlog::cli {
namespace {

// Sends request to the coordinator of group, and retries while get_error(response) is retriable.
template <typename Request>
Result<typename Request::Response> call_coordinator(KafkaClient& client, const std::string& group,
                                                    const Request& request, auto get_error) {
  const std::string subject = fmt::format("group {:?}", group);
  typename Request::Response response;
  TRY(client.run_with_retries([&]() -> Result<> {
    const auto coordinator = TRY(client.call_any_broker(protocol::FindCoordinatorRequest{group}));
    TRY(check_kafka_error(coordinator.error, subject));
    const io::Address address{coordinator.host, static_cast<std::uint16_t>(coordinator.port)};
    response = TRY(client.call_broker(address, request));
    return check_kafka_error(get_error(response), subject);
  }));
  return response;
}

protocol::KafkaError find_partition_error(const auto& response) {
  for (const auto& topic : response.topics) {
    for (const auto& partition : topic.partitions) {
      if (partition.error != protocol::kNoError) return partition.error;
    }
  }
  return protocol::kNoError;
}

Result<protocol::DescribedGroup> fetch_description(KafkaClient& client, const std::string& group) {
  return TRY(call_coordinator(client, group, protocol::DescribeGroupsRequest{{group}},
                              [](const auto& response) { return response.groups.at(0).error; }))
      .groups.at(0);
}

Result<Json> fetch_offsets(KafkaClient& client, const std::string& group) {
  const auto committed = TRY(call_coordinator(
      client, group, protocol::OffsetFetchRequest{group}, [](const auto& response) {
        return response.error != protocol::kNoError ? response.error
                                                    : find_partition_error(response);
      }));
  Json offsets = Json::array();
  for (const auto& topic : committed.topics) {
    for (const auto& partition : topic.partitions) {
      const auto end_offset = client.find_end_offset(topic.name, partition.index);
      if (!end_offset && end_offset.error().code == ErrorCode::kNotFound) continue;
      TRY(end_offset);
      offsets.push_back({{"topic", topic.name},
                         {"partition", partition.index},
                         {"offset", partition.offset},
                         {"end_offset", *end_offset},
                         {"lag", *end_offset - partition.offset}});
    }
  }
  return offsets;
}

Result<> run_list(const Arguments& arguments) {
  KafkaClient client = TRY(KafkaClient::create_client(arguments));
  std::map<std::string, std::string> states;
  TRY(client.run_with_retries([&]() -> Result<> {
    for (const io::Address& address : TRY(client.list_brokers())) {
      const auto response = TRY(client.call_broker(address, protocol::ListGroupsRequest{}));
      TRY(check_kafka_error(response.error, fmt::format("{}", address)));
      for (const auto& group : response.groups) states[group.group_id] = group.state;
    }
    return {};
  }));
  Json groups = Json::array();
  for (const auto& [name, state] : states) groups.push_back({{"name", name}, {"state", state}});
  print_result(arguments, {{"groups", groups}},
               [&](const Json&) { print_objects(groups, {"name", "state"}); });
  return {};
}

Result<> print_group(KafkaClient& client, const Arguments& arguments) {
  const std::string name = arguments.get_text("GROUP");
  const protocol::DescribedGroup group = TRY(fetch_description(client, name));
  const Json offsets = TRY(fetch_offsets(client, name));
  if (group.state == "Dead" && offsets.empty()) {
    return make_error(ErrorCode::kNotFound, "group {:?} does not exist", name);
  }
  Json members = Json::array();
  for (const protocol::DescribedMember& member : group.members) {
    members.push_back({{"member_id", member.member_id},
                       {"client_id", member.client_id},
                       {"host", member.client_host}});
  }
  const Json result{
      {"name", name}, {"state", group.state}, {"members", members}, {"offsets", offsets}};
  print_result(arguments, result, [&](const Json&) {
    fmt::print("Group {} is {}.\n", format_value(name), format_value(group.state));
    if (!members.empty()) print_objects(members, {"member_id", "client_id", "host"});
    fmt::print("\n");
    print_objects(offsets, {"topic", "partition", "offset", "end_offset", "lag"});
  });
  return {};
}

Result<> run_describe(const Arguments& arguments) {
  KafkaClient client = TRY(KafkaClient::create_client(arguments));
  return print_group(client, arguments);
}

Result<> run_reset(const Arguments& arguments) {
  KafkaClient client = TRY(KafkaClient::create_client(arguments));
  const std::string group = arguments.get_text("GROUP");
  const std::string topic = arguments.get_text("--topic");
  if (const std::size_t member_count = TRY(fetch_description(client, group)).members.size()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "group {:?} has member_count={}; stop its consumers first", group,
                      member_count);
  }
  const auto offsets = TRY(client.resolve_position(topic, arguments, arguments.get_text("--to")));
  const auto end_offsets = TRY(client.resolve_position(topic, arguments, "latest"));
  protocol::OffsetCommitRequest request{.group_id = group, .topics = {{.name = topic}}};
  for (const auto& [partition, offset] : offsets) {
    if (offset > end_offsets.at(partition)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "offset={} exceeds end_offset={} of partition {}", offset,
                        end_offsets.at(partition), partition);
    }
    request.topics[0].partitions.push_back({.index = partition, .offset = offset});
  }
  TRY(call_coordinator(client, group, request,
                       find_partition_error<protocol::OffsetCommitResponse>));
  return print_group(client, arguments);
}

}  // namespace

Command make_group_command() {
  const std::vector<Option> options = join_options(make_kafka_options(), {make_json_option()});
  const Option group = make_positional("GROUP", "The group ID.");
  const std::vector<Option> reset_options{
      group,
      {.name = "--topic", .description = "The topic whose offsets change.", .is_required = true},
      {"--partition", "Change this partition only.", ValueType::kInteger},
      {.name = "--to",
       .description = "earliest, latest, an offset, or an age such as 2h.",
       .placeholder = "POSITION",
       .is_required = true}};
  return {.name = "group",
          .description = "Inspect consumer groups and move their offsets.",
          .subcommands = {{"list", "List consumer groups.", options, run_list},
                          {"describe", "Show a group's members, offsets and lag.",
                           join_options({group}, options), run_describe},
                          {"reset", "Move the offsets of a group that has no members.",
                           join_options(reset_options, options), run_reset}}};
}

}  // namespace vrlog::cli
