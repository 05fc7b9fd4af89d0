#include "node/replica_read.h"

#include <absl/strings/escaping.h>
#include <nlohmann/json.hpp>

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
  if (arguments.size() != 4 || !arguments.value("topic", Json()).is_string()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the arguments must be topic, partition, node_id and offset");
  }
  const std::string name = arguments.at("topic");
  const control::Topic* topic = metadata.find_topic(name);
  if (topic == nullptr || topic->is_internal()) {
    return make_error(ErrorCode::kNotFound, "topic={:?} is not a topic with records", name);
  }
  const std::int64_t partition =
      TRY(get_integer(arguments, "partition", std::ssize(topic->partitions) - 1));
  const NodeId node(TRY(get_integer(arguments, "node_id", INT32_MAX)));
  const Offset offset(TRY(get_integer(arguments, "offset", INT64_MAX)));
  return ReadArguments{{topic->id, static_cast<std::uint32_t>(partition)}, node, offset};
}

Json make_response(const SalvageRecords::Reply& reply) {
  return {
      {"start_offset", reply.stored.start.value},
      {"committed_end_offset", reply.stored.end.value},
      {"log_position", {reply.log_view.epoch.value, reply.log_view.view.value, reply.head.value}},
      {"batches", absl::Base64Escape(std::string(to_string_view(reply.batches)))},
      {"damage_end_offset", reply.damage_end ? Json(reply.damage_end->value) : Json()}};
}

}  // namespace

void read_replica(ReplicaCaller& caller, const control::ClusterMetadata& metadata,
                  const Json& arguments, Function<void(Result<Json>)> on_done) {
  const Result<ReadArguments> parsed = parse_arguments(metadata, arguments);
  if (!parsed) return on_done(tl::make_unexpected(parsed.error()));
  caller.call_replica(
      parsed->node, parsed->group, SalvageRecords{parsed->offset},
      [on_done = std::move(on_done)](const Result<SalvageRecords::Reply>& reply) mutable {
        on_done(reply.map(make_response));
      });
}

}  // namespace vrlog::node
