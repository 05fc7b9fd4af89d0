#include "node/topic_promotion.h"

#include "kafka/handlers/coordinator_client.h"
#include "node/mirror_lag.h"

namespace vrlog::node {
namespace {

using Json = nlohmann::json;

constexpr Duration kPollInterval = 100ms;

// Returns kUnavailable if the refusal can end by itself, so that the command repeats its call, and
// false if a comparison may have begun before the call.
Result<bool> check_mirror_lag(const control::Topic& topic, const kafka::OffsetsResponse& progress,
                              WallTime now, TopicPromoter::FirstComparisons& first_comparisons) {
  const auto make_refusal = [&](bool is_transient, const std::string& reason) {
    return make_error(is_transient ? ErrorCode::kUnavailable : ErrorCode::kFailedPrecondition,
                      "promoting topic {:?} can lose records: {}. Stop the source's producers and "
                      "run the mirror once without --follow; if the source is lost, pass --force",
                      topic.name, reason);
  };
  if (progress.error != kafka::protocol::kNoError)
    return make_refusal(true, "the coordinator of the mirror's progress did not answer");
  std::uint64_t missing_count = 0;
  std::size_t partition_count = topic.partitions.size();
  std::size_t compared_count = 0;
  bool is_source_growing = false;
  bool is_following = false;
  bool is_overdue = false;
  bool is_recent = true;
  for (const auto& [partition, commit] : progress.offsets) {
    if (partition.topic != topic.id) continue;
    const std::optional<MirrorLag> lag =
        load_mirror_lag(Json::parse(commit.metadata, nullptr, /*allow_exceptions=*/false));
    if (!lag || lag->promotion_count != topic.state.promotion_count) continue;
    partition_count = std::max<std::size_t>(partition_count, lag->source_partition_count);
    ++compared_count;
    missing_count += lag->record_count;
    is_source_growing |= lag->is_source_growing;
    is_following |= lag->expiry_time.has_value();
    is_overdue |= lag->expiry_time && *lag->expiry_time < now;
    const auto first =
        first_comparisons
            .try_emplace({partition.partition, lag->session_id}, lag->comparison_number)
            .first;
    // The successor of the first one may have been running already.
    is_recent &= !lag->expiry_time || lag->comparison_number >= first->second + 2;
  }
  const bool is_transient = is_following && !is_overdue;
  if (missing_count > 0) {
    return make_refusal(
        is_transient,
        fmt::format("it lacked {} records at the mirror's last comparison", missing_count));
  }
  if (compared_count < partition_count) {
    return make_refusal(
        is_transient, fmt::format("{} of {} partitions have no current comparison with the source",
                                  partition_count - compared_count, partition_count));
  }
  if (is_source_growing) {
    return make_refusal(is_transient,
                        "the source still got records at the mirror's last comparison, or the "
                        "mirror had just connected, or the topic's commits waited for the records "
                        "of another topic or for a coordinator");
  }
  if (!is_overdue) return is_recent;
  return make_refusal(false, "the following mirror has stopped, or does not reach the source");
}

}  // namespace

void TopicPromoter::promote_topic(control::Agent& agent, Json arguments,
                                  control::ClientCheck is_client_connected,
                                  control::Agent::AdminCallback on_done) {
  const bool is_forced = arguments.contains("force") && arguments.at("force") == Json(true);
  // The control primary lacks this argument, and refuses any value that remains.
  if (arguments.contains("force") && arguments.at("force").is_boolean()) arguments.erase("force");
  const bool needs_check = !is_forced && arguments.contains("name") &&
                           arguments.at("name").is_string() &&
                           arguments.value("is_poll", Json()) != Json(true);
  const auto call = calls_.insert(
      calls_.end(),
      Call{agent, std::move(arguments), std::move(is_client_connected), std::move(on_done)});
  needs_check ? query_progress(call) : finish_call(call, {});
}

void TopicPromoter::query_progress(CallIterator call) {
  Shard& shard = *shards_.shards.front();
  const std::shared_ptr<const control::ClusterMetadata> metadata = shard.get_view().metadata;
  const control::Topic* topic = metadata->find_topic(call->arguments.at("name").get<std::string>());
  const control::Topic* const coordinators = metadata->find_topic(kConsumerGroupTopic);
  if (topic == nullptr || topic->state.mirror_state != control::MirrorState::kTarget)
    return finish_call(call, {});
  auto on_progress = [this, call, metadata, topic](const kafka::OffsetsResponse& progress) {
    const Result<bool> is_recent =
        check_mirror_lag(*topic, progress, shards_.loop.get_wall_time(), call->first_comparisons);
    if (!is_recent) return finish_call(call, tl::unexpected(is_recent.error()));
    if (*is_recent) return finish_call(call, {});
    if (!call->is_client_connected())
      return finish_call(call, make_error(ErrorCode::kUnavailable, "the client has closed"));
    if (!call->timer)
      call->timer = shards_.loop.create_timer([this, call] { query_progress(call); });
    call->timer->start_timer(kPollInterval);
  };
  // No offset was ever committed.
  if (coordinators == nullptr) return on_progress({});
  kafka::send_query(
      shard.get_router(), metadata->formats.level,
      kafka::get_coordinator_partition(kMirrorProgressGroup, coordinators->partitions.size()), {},
      kafka::OffsetsQuery{kMirrorProgressGroup}, lifetime_.guard_callback(std::move(on_progress)));
}

void TopicPromoter::finish_call(CallIterator call, const Result<>& verdict) {
  Call finished = std::move(*call);
  calls_.erase(call);
  if (!verdict) return finished.on_done(tl::unexpected(verdict.error()));
  finished.agent.call_admin_for_client("topic.promote", finished.arguments,
                                       finished.is_client_connected, std::move(finished.on_done));
}

}  // namespace vrlog::node
