#include "vsr/peer_table.h"

namespace vrlog::vsr {

std::uint64_t PeerTable::allocate_nonce() {
  // A peer that has received no nonce echoes 0.
  if (next_nonce_ == 0) ++next_nonce_;
  return next_nonce_++;
}

Peer& PeerTable::add_peer(NodeId node, MonotonicTime now) {
  if (Peer* peer = find_peer(node)) return *peer;
  const std::uint64_t nonce = allocate_nonce();
  return peers_.emplace_back(
      Peer{.node = node, .nonce = nonce, .first_nonce = nonce, .receive_time = now});
}

std::size_t PeerTable::count_stopped_members(const format::Membership& membership) const {
  const std::size_t count = count_peers([](const Peer& peer) {
    return peer.is_member() && peer.echoes_nonce() && peer.is_stopped();
  });
  return std::min(count, membership.members.size() - membership.get_majority_size());
}

void PeerTable::add_peers(const format::Membership& membership, MonotonicTime now) {
  for (const format::Member& member : membership.members) {
    if (member.node != local_node_) add_peer(member.node, now);
  }
}

void PeerTable::set_membership(const format::Membership& membership, MonotonicTime now) {
  add_peers(membership, now);
  for (Peer& peer : peers_) {
    const format::Member* member = membership.find_member(peer.node);
    peer.member_incarnation.reset();
    if (member != nullptr) peer.member_incarnation = member->incarnation;
  }
}

PeerTable::Update PeerTable::record_heartbeat(NodeId sender, const Heartbeat& heartbeat,
                                              MonotonicTime now) {
  if (sender == local_node_ || heartbeat.sequence == 0) return {};
  Peer& peer = add_peer(sender, now);
  const bool is_same_boot = heartbeat.boot_id == peer.heartbeat.boot_id;
  if (is_same_boot && heartbeat.sequence <= peer.heartbeat.sequence) return {};
  const bool has_rebooted = !is_same_boot && peer.has_heartbeat();
  if (has_rebooted) {
    // A new nonce invalidates every delayed message of the peer's other boots.
    peer.first_nonce = peer.nonce = allocate_nonce();
    peer.stream = {};
    peer.first_cached_op = {};
    peer.has_forked = false;
    if (heartbeat.incarnation != peer.heartbeat.incarnation) peer.has_reported_view = false;
  }
  const bool needs_reply = !peer.is_heard() || heartbeat.nonce != peer.heartbeat.nonce;
  peer.heartbeat = heartbeat;
  peer.was_fresh = (peer.was_fresh && is_same_boot) || peer.is_fresh();
  peer.commit = heartbeat.commit.op;
  peer.receive_time = now;
  peer.has_failed = false;
  if (!heartbeat.can_acknowledge) peer.stall_time = now;
  return {.peer = &peer, .needs_reply = needs_reply, .has_rebooted = has_rebooted};
}

void PeerTable::forget_peer(Peer& peer) {
  const std::uint64_t nonce = allocate_nonce();
  peer = {.node = peer.node,
          .member_incarnation = peer.member_incarnation,
          .nonce = nonce,
          .first_nonce = nonce,
          .receive_time = peer.receive_time,
          .has_failed = true};
}

void PeerTable::renew_nonces() {
  ++renewal_count_;
  for (Peer& peer : peers_) peer.first_nonce = peer.nonce = allocate_nonce();
}

void PeerTable::advance_nonces() {
  for (Peer& peer : peers_) peer.nonce = allocate_nonce();
}

void PeerTable::expire_peers(MonotonicTime silent_since, const format::Membership& hint) {
  std::erase_if(peers_, [&](const Peer& peer) {
    return peer.receive_time < silent_since && !peer.member_incarnation &&
           hint.find_member(peer.node) == nullptr;
  });
}

}  // namespace vrlog::vsr
