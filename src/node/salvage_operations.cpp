#include "node/salvage_operations.h"

#include <absl/strings/escaping.h>
#include <nlohmann/json.hpp>

#include "base/completion.h"

namespace vrlog::node {
namespace {

using Json = nlohmann::json;

struct ReadArguments {
  GroupId group;
  NodeId node;
  Offset offset;
};

Result<std::int64_t> get_integer(const Json& arguments, const char* key, std::int64_t max) {
  const Json value = arguments.value(key, Json());
  const std::int64_t integer = value.is_number_integer() ? value.get<std::int64_t>() : -1;
  if (integer >= 0 && integer <= max) return integer;
  return make_error(ErrorCode::kInvalidArgument, "{} must be an integer from 0 to {}", key, max);
}

Result<ReadArguments> parse_arguments(const control::ClusterMetadata& metadata,
                                      const Json& arguments) {
  if (arguments.size() != 4) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the arguments must be topic, partition, node_id and offset");
  }
  const GroupId group = TRY(parse_group(metadata, arguments));
  const NodeId node(TRY(get_integer(arguments, "node_id", INT32_MAX)));
  const Offset offset(TRY(get_integer(arguments, "offset", INT64_MAX)));
  return ReadArguments{group, node, offset};
}

Json make_response(const replica::SalvageRecords::Reply& reply) {
  return {
      {"start_offset", reply.stored.start.value},
      {"committed_end_offset", reply.stored.end.value},
      {"log_position", {reply.log_view.epoch.value, reply.log_view.view.value, reply.head.value}},
      {"batches", absl::Base64Escape(std::string(to_string_view(reply.batches)))},
      {"compacted_end_offset", reply.compacted_end.value},
      {"revision", reply.revision},
      {"damage_end_offset", reply.damage_end ? Json(reply.damage_end->value) : Json()}};
}

// partition has the members topic and partition.
void seal_group(replica::ReplicaCaller& caller, const control::ClusterMetadata& metadata,
                const Json& partition, Function<void(Result<Json>)> on_done) {
  const Result<GroupId> group = parse_group(metadata, partition);
  if (!group) return on_done(tl::make_unexpected(group.error()));
  const auto unsealed_nodes = std::make_shared<std::set<std::uint32_t>>();
  const Completion completion([unsealed_nodes, on_done = std::move(on_done)]() mutable {
    on_done(Json{{"unsealed_nodes", *unsealed_nodes}});
  });
  for (const auto& [node, info] : metadata.nodes) {
    if (!metadata.find_assignment(*group)->includes_node(node)) continue;
    caller.call_replica(node, *group, replica::SealReplica{},
                        [unsealed_nodes, id = node.value, finish_part = completion.add_part()](
                            const Result<replica::SealReplica::Reply>& reply) mutable {
                          if (!reply) unsealed_nodes->insert(id);
                          finish_part();
                        });
  }
  completion.seal_parts();
}

}  // namespace

Result<GroupId> parse_group(const control::ClusterMetadata& metadata, const Json& arguments) {
  if (!arguments.value("topic", Json()).is_string())
    return make_error(ErrorCode::kInvalidArgument, "topic must be a string");
  const std::string name = arguments.at("topic");
  const control::Topic* topic = metadata.find_topic(name);
  if (topic == nullptr || topic->is_internal()) {
    return make_error(ErrorCode::kNotFound, "topic={:?} is not a topic with records", name);
  }
  const std::int64_t partition =
      TRY(get_integer(arguments, "partition", std::ssize(topic->partitions) - 1));
  return GroupId{topic->id, static_cast<std::uint32_t>(partition)};
}

void read_replica(replica::ReplicaCaller& caller, const control::ClusterMetadata& metadata,
                  const Json& arguments, Function<void(Result<Json>)> on_done) {
  const Result<ReadArguments> parsed = parse_arguments(metadata, arguments);
  if (!parsed) return on_done(tl::make_unexpected(parsed.error()));
  caller.call_replica(
      parsed->node, parsed->group, replica::SalvageRecords{parsed->offset},
      [on_done = std::move(on_done)](const Result<replica::SalvageRecords::Reply>& reply) mutable {
        on_done(reply.map(make_response));
      });
}

void seal_replicas(replica::ReplicaCaller& caller, const control::ClusterMetadata& metadata,
                   const Json& arguments, Function<void(Result<Json>)> on_done) {
  if (arguments.size() != 3 || arguments.value("force", Json()) != Json(true)) {
    return on_done(make_error(ErrorCode::kInvalidArgument,
                              "the arguments must be topic, partition and force=true"));
  }
  seal_group(caller, metadata, arguments, std::move(on_done));
}

void seal_partition(replica::ReplicaCaller& caller, control::Agent& agent, const Json& arguments,
                    control::ClientCheck is_client_connected,
                    Function<void(Result<Json>)> on_done) {
  auto on_committed = [&caller, &agent,
                       on_done = std::move(on_done)](Result<Json> partition) mutable {
    if (!partition) return on_done(std::move(partition));
    seal_group(
        caller, *agent.get_metadata(), *partition,
        [partition = *partition, on_done = std::move(on_done)](Result<Json> response) mutable {
          if (response) response->update(partition);
          on_done(std::move(response));
        });
  };
  agent.call_admin_for_client("partition.seal", arguments, std::move(is_client_connected),
                              std::move(on_committed));
}

}  // namespace vrlog::node
