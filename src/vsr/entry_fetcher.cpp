#include "vsr/entry_fetcher.h"

#include "vsr/options.h"

namespace vrlog::vsr {

NodeId EntryFetcher::choose_source(NodeId preferred,
                                   absl::FunctionRef<bool(const Peer&)> is_suitable) const {
  std::vector<NodeId> nodes;
  for (const Peer& peer : peers_) {
    if (!peer.is_connected() || !is_suitable(peer)) continue;
    nodes.insert(peer.node == preferred ? nodes.begin() : nodes.end(), peer.node);
  }
  return nodes.empty() ? NodeId{} : nodes[failure_count_ % nodes.size()];
}

NodeId EntryFetcher::choose_acknowledging_donor(NodeId preferred, Op first_op) const {
  return choose_source(preferred, [&](const Peer& peer) {
    return !admits_any_donor_ && peer.commit >= first_op && peer.heartbeat.can_acknowledge;
  });
}

NodeId EntryFetcher::choose_donor(NodeId preferred, Op first_op) const {
  if (const NodeId donor = choose_acknowledging_donor(preferred, first_op); donor != NodeId{})
    return donor;
  return choose_source(preferred, [&](const Peer& peer) { return peer.commit >= first_op; });
}

bool EntryFetcher::should_replace_donor(NodeId donor, Op first_op) const {
  const Peer* peer = peers_.find_peer(donor);
  return peer != nullptr && !peer->heartbeat.can_acknowledge &&
         choose_acknowledging_donor({}, first_op) != NodeId{};
}

std::uint64_t EntryFetcher::start_request(NodeId source, MonotonicTime now) {
  source_ = source;
  retry_time_ = now + reply_timeout_;
  return ++request_id_;
}

void EntryFetcher::complete_request(NodeId sender, std::uint64_t request_id, bool has_progress,
                                    MonotonicTime now) {
  if (sender != source_ || request_id != request_id_) return;
  source_ = {};
  // Each peer is asked at once. A round without progress is repeated at the next tick.
  const bool ends_round = !has_progress && ++failure_count_ % get_round_size() == 0;
  retry_time_ = ends_round ? now + (kTickInterval / 2) : now;
}

void EntryFetcher::expire_request(MonotonicTime now) {
  if (source_ == NodeId{}) return;
  const Peer* source = peers_.find_peer(source_);
  if (source != nullptr && source->is_connected() && now < retry_time_) return;
  source_ = {};
  retry_time_ = now;
  ++failure_count_;
}

void EntryFetcher::rotate_donor(MonotonicTime now) {
  ++failure_count_;
  retry_time_ = now + kHeartbeatInterval;
}

bool EntryFetcher::admit_state_transfer(bool is_disk_full, MonotonicTime now) {
  if (is_disk_full && now < full_disk_retry_time_) return false;
  full_disk_retry_time_ = now + (4 * reply_timeout_);
  return true;
}

void EntryFetcher::reset_requests() {
  source_ = {};
  retry_time_ = full_disk_retry_time_ = {};
  failure_count_ = 0;
  needs_state_transfer_ = admits_any_donor_ = false;
}

}  // namespace vrlog::vsr
