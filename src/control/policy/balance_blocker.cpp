#include "control/policy/balance_blocker.h"

#include "base/byte_size.h"
#include "control/cluster_settings.h"
#include "control/policy/capacity.h"
#include "control/policy/transfer_progress.h"

namespace vrlog::control {
namespace {

// A transfer of less than this fraction of a node's disks does not change a plan.
constexpr double kMinTransferFraction = 0.01;

std::string find_roll_blocker(const ClusterView& view) {
  const ClusterMetadata& metadata = view.get_metadata();
  if (metadata.roll.fleet_roll && metadata.roll.fleet_roll->is_active()) return "a roll is running";
  if (!metadata.roll.pause_reason.empty()) return "a roll is paused";
  if (!view.permit_requests.empty())
    return fmt::format("node {} is restarting or drained", view.permit_requests.begin()->first);
  if (metadata.formats.pending_finalize) return "a finalize is in progress";
  if (metadata.formats.pending_revert) return "a revert is in progress";
  return {};
}

// A node whose replicas have been rebuilt elsewhere may never return.
bool is_replaced(const ClusterView& view, NodeId node) {
  return view.is_down(node) &&
         view.now - view.get_observation(node).liveness_change_time >=
             view.options.rereplication_delay &&
         view.list_groups(node).empty();
}

std::string find_node_blocker(const ClusterView& view) {
  const NodeInfo* first_node = nullptr;
  for (const auto& [id, node] : view.get_metadata().nodes) {
    if (node->state == NodeState::kDecommissioned || is_replaced(view, id)) continue;
    if (!view.is_up(id)) return fmt::format("node {} is down", id);
    if (node->permit || node->is_draining)
      return fmt::format("node {} is restarting or drained", id);
    if (node->state != NodeState::kActive)
      return fmt::format("node {} is being decommissioned", id);
    if (view.get_observation(id).report.disks.empty())
      return fmt::format("node {} has not reported its disks", id);
    if (first_node == nullptr) first_node = node.get();
    // Hours can pass between two steps of a roll. Build IDs also differ between architectures.
    if (node->build_version != first_node->build_version) {
      return fmt::format("a roll is unfinished: node {} runs release {:?}, and node {} {:?}",
                         first_node->id, first_node->build_version, id, node->build_version);
    }
  }
  return {};
}

}  // namespace

std::string find_balance_blocker(const ClusterView& view) {
  if (!view.can_use_feature(Feature::kAutoBalance)) {
    return fmt::format("it needs format version {}; run `vrlog upgrade finalize`, and then {}",
                       get_first_version(Feature::kAutoBalance), describe_auto_balance_command());
  }
  if (!is_auto_balance_enabled(view.get_metadata()))
    return fmt::format("to enable it, run {}", describe_auto_balance_command());
  if (view.get_metadata().rebalance.is_auto_balance_paused) {
    return fmt::format("`vrlog rebalance pause` has stopped it; to resume, run {}",
                       describe_auto_balance_command());
  }
  if (std::string blocker = find_roll_blocker(view); !blocker.empty()) return blocker;
  return find_node_blocker(view);
}

std::string find_large_transfer(const ClusterView& view) {
  for (const auto& [id, node] : view.get_metadata().nodes) {
    if (!is_transferring(view, id)) continue;
    const std::uint64_t size = get_transfer_progress(view, id).remaining_size;
    if (static_cast<double>(size) >
        kMinTransferFraction * static_cast<double>(measure_capacity(view, id).total_size))
      return fmt::format("node {} has {} to copy", id, format_bytes(size));
  }
  return {};
}

}  // namespace vrlog::control
