#include "node/topic_promotion.h"

#include "control/mirror_state.h"
#include "kafka/handlers/coordinator_client.h"
#include "node/mirror_lag.h"

namespace vrlog::node {
namespace {

using Json = nlohmann::json;

// Returns why a promotion of topic would lose records, or an empty string.
std::string find_loss_reason(const control::Topic& topic, const kafka::OffsetsResponse& progress,
                             WallTime now) {
  if (progress.error != kafka::protocol::kNoError)
    return "the mirror's lag is unknown, because the coordinator of its progress did not answer";
  std::uint64_t missing_count = 0;
  bool is_source_growing = false;
  bool is_overdue = false;
  for (const auto& [partition, commit] : progress.offsets) {
    if (partition.topic != topic.id) continue;
    const std::optional<MirrorLag> lag =
        load_mirror_lag(Json::parse(commit.metadata, nullptr, /*allow_exceptions=*/false));
    if (!lag || lag->promotion_count != control::load_promotion_count(topic.settings)) continue;
    missing_count += lag->record_count;
    is_source_growing |= lag->is_source_growing;
    is_overdue |= lag->expiry_time && *lag->expiry_time < now;
  }
  if (missing_count > 0)
    return fmt::format("it lacked {} records at the mirror's last comparison", missing_count);
  if (is_source_growing) return "the source still got records at the mirror's last comparison";
  return is_overdue ? "the following mirror has stopped, or does not reach the source" : "";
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
      control::load_mirror_state(topic->settings) != control::MirrorState::kTarget ||
      arguments.value("is_poll", Json()) == Json(true)) {
    return agent.call_admin_for_client("topic.promote", arguments, is_client_connected,
                                       std::move(on_done));
  }
  auto on_progress = [&agent, &loop = shards.loop, metadata, topic, arguments, is_client_connected,
                      on_done =
                          std::move(on_done)](const kafka::OffsetsResponse& progress) mutable {
    const std::string reason = find_loss_reason(*topic, progress, loop.get_wall_time());
    if (reason.empty()) {
      return agent.call_admin_for_client("topic.promote", arguments, is_client_connected,
                                         std::move(on_done));
    }
    on_done(make_error(ErrorCode::kFailedPrecondition,
                       "promoting topic {:?} can lose records: {}. Stop the source's producers and "
                       "run the mirror once without --follow; if the source is lost, pass --force",
                       topic->name, reason));
  };
  kafka::send_query(
      shard.get_router(), metadata->formats.level,
      kafka::get_coordinator_partition(kMirrorProgressGroup, coordinators->partitions.size()), {},
      kafka::OffsetsQuery{kMirrorProgressGroup}, std::move(on_progress));
}

}  // namespace vrlog::node
