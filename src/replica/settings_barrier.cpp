#include "replica/settings_barrier.h"

namespace vrlog::replica {

bool SettingsBarrier::poll_request(std::uint64_t id,
                                   const std::vector<vsr::ReplicaProgress>& progress,
                                   std::size_t majority_size) {
  std::size_t checked_count = 0;
  std::set<NodeId> unchecked_nodes;
  for (const vsr::ReplicaProgress& member : progress) {
    if (!member.is_voting) continue;
    if (checked_nodes_.contains(member.identity.node)) {
      ++checked_count;
    } else if (member.is_reachable) {
      unchecked_nodes.insert(member.identity.node);
    }
  }
  if (confirmed_id_ >= id && unchecked_nodes.empty() && checked_count >= majority_size) return true;
  const bool is_awaited = is_running_ && started_id_ >= id;
  if (is_awaited && unchecked_nodes.empty()) return false;
  if (!next_peers_) next_peers_.emplace();
  next_peers_->merge(unchecked_nodes);
  schedule_request();
  return false;
}

// The replicas of one tick share the request.
void SettingsBarrier::schedule_request() {
  if (next_peers_ && !std::exchange(is_running_, true))
    loop_.post_task(lifetime_.guard_callback([this] { start_request(); }));
}

void SettingsBarrier::start_request() {
  auto on_done = [this, id = ++started_id_](std::optional<std::set<NodeId>> checked_nodes) {
    if (checked_nodes) {
      confirmed_id_ = id;
      checked_nodes_ = *std::move(checked_nodes);
    }
    is_running_ = false;
    schedule_request();
  };
  requester_(std::exchange(next_peers_, std::nullopt).value(),
             lifetime_.guard_callback(std::move(on_done)));
}

}  // namespace vrlog::replica
