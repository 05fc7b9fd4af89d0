#include "node/topic_promotion.h"

#include "kafka/handlers/coordinator_client.h"
#include "node/mirror_lag.h"

namespace vrlog::node {
namespace {

using Json = nlohmann::json;

// Returns kUnavailable if the refusal can end by itself, so that the command repeats its call.
Result<> check_mirror_lag(const control::Topic& topic, const kafka::OffsetsResponse& progress,
                          WallTime now) {
  const auto make_refusal = [&](bool is_transient, const std::string& reason) {
    return make_error(is_transient ? ErrorCode::kUnavailable : ErrorCode::kFailedPrecondition,
                      "promoting topic {:?} can lose records: {}. Stop the source's producers and "
                      "run the mirror once without --follow; if the source is lost, pass --force",
                      topic.name, reason);
  };
  if (progress.error != kafka::protocol::kNoError)
    return make_refusal(true, "the coordinator of the mirror's progress did not answer");
  std::uint64_t missing_count = 0;
  bool is_source_growing = false;
  bool is_following = false;
  bool is_overdue = false;
  for (const auto& [partition, commit] : progress.offsets) {
    if (partition.topic != topic.id) continue;
    const std::optional<MirrorLag> lag =
        load_mirror_lag(Json::parse(commit.metadata, nullptr, /*allow_exceptions=*/false));
    if (!lag || lag->promotion_count != topic.state.promotion_count) continue;
    missing_count += lag->record_count;
    is_source_growing |= lag->is_source_growing;
    is_following |= lag->expiry_time.has_value();
    is_overdue |= lag->expiry_time && *lag->expiry_time < now;
  }
  const bool is_transient = is_following && !is_overdue;
  if (missing_count > 0) {
    return make_refusal(
        is_transient,
        fmt::format("it lacked {} records at the mirror's last comparison", missing_count));
  }
  if (is_source_growing) {
    return make_refusal(is_transient,
                        "the source still got records at the mirror's last comparison, or the "
                        "mirror had just connected");
  }
  if (!is_overdue) return {};
  return make_refusal(false, "the following mirror has stopped, or does not reach the source");
}

}  // namespace

void promote_topic(const ShardSet& shards, control::Agent& agent, Json arguments,
                   control::ClientCheck is_client_connected,
                   control::Agent::AdminCallback on_done) {
  Shard& shard = *shards.shards.front();
  const std::shared_ptr<const control::ClusterMetadata> metadata = shard.get_view().metadata;
  const control::Topic* topic = nullptr;
  if (arguments.contains("name") && arguments.at("name").is_string())
    topic = metadata->find_topic(arguments.at("name").get<std::string>());
  const control::Topic* const coordinators = metadata->find_topic(kConsumerGroupTopic);
  const bool is_forced = arguments.contains("force") && arguments.at("force") == Json(true);
  // The control primary lacks this argument, and refuses any value that remains.
  if (arguments.contains("force") && arguments.at("force").is_boolean()) arguments.erase("force");
  if (is_forced || topic == nullptr || coordinators == nullptr ||
      topic->state.mirror_state != control::MirrorState::kTarget ||
      arguments.value("is_poll", Json()) == Json(true)) {
    return agent.call_admin_for_client("topic.promote", arguments, is_client_connected,
                                       std::move(on_done));
  }
  auto on_progress = [&agent, &loop = shards.loop, metadata, topic, arguments, is_client_connected,
                      on_done =
                          std::move(on_done)](const kafka::OffsetsResponse& progress) mutable {
    if (const Result<> result = check_mirror_lag(*topic, progress, loop.get_wall_time()); !result)
      return on_done(tl::unexpected(result.error()));
    agent.call_admin_for_client("topic.promote", arguments, is_client_connected,
                                std::move(on_done));
  };
  kafka::send_query(
      shard.get_router(), metadata->formats.level,
      kafka::get_coordinator_partition(kMirrorProgressGroup, coordinators->partitions.size()), {},
      kafka::OffsetsQuery{kMirrorProgressGroup}, std::move(on_progress));
}

}  // namespace vrlog::node
