#include "control/admin/balance_status.h"

#include "base/balance_settings.h"
#include "control/cluster_settings.h"
#include "control/policy/auto_balance.h"
#include "control/policy/balance_blocker.h"
#include "control/policy/rebalance.h"

namespace vrlog::control {
namespace {

bool is_enabled(const ClusterView& view) {
  return view.can_use_feature(Feature::kAutoBalance) &&
         is_auto_balance_enabled(view.get_metadata());
}

// Returns the state and its reason.
std::pair<std::string_view, std::string> describe_state(const ClusterView& view) {
  const ClusterMetadata& metadata = view.get_metadata();
  if (std::string blocker = find_balance_blocker(view); !blocker.empty()) {
    if (!is_enabled(view)) return {"disabled", std::move(blocker)};
    return {metadata.rebalance.is_auto_balance_paused ? "paused" : "blocked", std::move(blocker)};
  }
  if (metadata.rebalance.is_automatic) return {"running", "it corrects an imbalance"};
  if (metadata.rebalance.is_running) return {"blocked", "an operator has started a rebalance"};
  if (has_rebalance(metadata)) return {"blocked", "the moves of a stopped rebalance are finishing"};
  if (std::string transfer = find_large_transfer(view); !transfer.empty())
    return {"blocked", std::move(transfer)};
  if (!view.balance.check_time) return {"waiting", "the next check has not finished"};
  if (view.balance.imbalances.empty())
    return {"balanced", "no move would correct a large imbalance"};
  return {"waiting", fmt::format("an imbalance is corrected once it has lasted {} s",
                                 get_auto_balance_delay(metadata) / 1s)};
}

}  // namespace

Json make_auto_balance_json(const ClusterView& view) {
  Json imbalances = Json::array();
  for (const auto& [goal, description] : view.balance.imbalances) {
    imbalances.push_back({{"goal", get_goal_name(goal)},
                          {"description", description},
                          {"age_ms", (view.now - view.balance.start_times.at(goal)) / 1ms}});
  }
  std::size_t pinned_count = 0;
  view.get_metadata().for_each_group([&](GroupId /*group*/, const Assignment& assignment) {
    if (assignment.is_pinned) ++pinned_count;
  });
  const auto [state, reason] = describe_state(view);
  return {{"state", state},
          {"reason", reason},
          {"imbalances", std::move(imbalances)},
          {"pinned_partition_count", pinned_count}};
}

std::vector<std::string> list_balance_hints(const ClusterView& view) {
  if (!view.can_use_feature(Feature::kAutoBalance) ||
      view.get_metadata()
          .find_topic(kControlTopic)
          ->state.cluster_settings.contains(kAutoBalanceSetting))
    return {};
  return {
      fmt::format("automatic balancing is disabled; pin the partitions that you have placed "
                  "with `vrlog partition pin`, and run {}",
                  describe_auto_balance_command())};
}

}  // namespace vrlog::control
