// Committed logs that differ, which takes a fault outside the fault model. Nothing is deleted.
#include "base/log.h"
#include "base/probe.h"
#include "vsr/replica.h"

namespace vrlog::vsr {

bool Replica::contradicts_commit(format::EntryId id) const {
  return id.op >= log_.get_base_op() && !may_extend_commit(id);
}

// False also for an entry that has been trimmed, and so cannot be compared.
bool Replica::may_extend_commit(format::EntryId head) const {
  return head.op > commit_ || log_.contains(head);
}

// node has committed another entry at op. The side that can still form a majority goes on.
void Replica::exclude_forked_peer(NodeId node, Op op) {
  Peer* peer = peers_.find_peer(node);
  if (peer == nullptr || std::exchange(peer->has_forked, true)) return;
  hit_probe<"vsr.forked_peer_excluded">();
  log_error("event=peer_diverged group={} node={} op={}", group_, node, op);
  ++statistics_.checksum_mismatch_count;
  if (peer == find_primary_peer()) leave_normal_status("the primary has another committed log");
  const std::size_t forked_count =
      peers_.count_peers([](const Peer& other) { return other.is_member() && other.has_forked; });
  if (membership_.members.size() - forked_count < membership_.get_majority_size()) {
    stop_at_fork({.peer = node, .op = op});
  }
}

// The log of the current view, which source holds, ends below commit_. The messages that say so or
// the whole view may just be old, unless a quorum repeats them after new nonces were drawn.
void Replica::verify_shorter_log(NodeId source, Op head) {
  if (head >= commit_) return;
  if (head >= commit_at_new_nonces_) {
    commit_at_new_nonces_ = commit_;
    peers_.renew_nonces();
    return;
  }
  const std::size_t operating_count = peers_.count_peers([this](const Peer& peer) {
    return peer.is_member() && peer.echoes_nonce() && peer.heartbeat.view == view_ &&
           peer.heartbeat.view_message && peer.heartbeat.find_message<DoViewChange>() == nullptr;
  });
  // A primary has selected that log from the votes of a quorum.
  if (is_view_primary() || operating_count >= membership_.get_majority_size()) {
    hit_probe<"vsr.fork_below_checkpoint">();
    stop_at_fork({.peer = source, .op = head + 1});
  }
}

void Replica::stop_at_fork(Fork fork) {
  if (get_fork()) return;
  log_error("event=log_diverged group={} node={} op={}", group_, fork.peer, fork.op);
  ++statistics_.checksum_mismatch_count;
  recovery_.set_fork(fork);
  leave_normal_status("its committed log differs from a peer's");
}

void Replica::report_fork(Fork fork, MonotonicTime now) {
  advance_clock(now);
  stop_at_fork(fork);
  advance_protocol();
}

void Replica::clear_fork(MonotonicTime now) {
  advance_clock(now);
  recovery_.set_fork(std::nullopt);
  for (Peer& peer : peers_) peer.has_forked = false;
  advance_protocol();
}

bool Replica::is_vote_asserted() const {
  return is_attested_ || is_loss_confirmed() ||
         (!is_fresh() && options_.cold_start_quorum == ColdStartQuorum::kMajority);
}

void Replica::record_asserted_votes(Op view_start_op) {
  const auto has_asserted_vote = [this](const Peer& peer) {
    return peer.find_vote(view_) != nullptr && peer.heartbeat.is_vote_asserted;
  };
  if (is_vote_asserted() || peers_.count_peers(has_asserted_vote) > 0)
    raise_asserted_view_op(view_start_op);
}

void Replica::raise_asserted_view_op(Op op) {
  if (op <= asserted_view_op_) return;
  asserted_view_op_ = op;
  writes_.mark_state_changed();
}

std::vector<format::Entry> Replica::list_possibly_forked_entries(Op op) const {
  if (commit_ >= asserted_view_op_) return {};
  std::vector<format::Entry> entries;
  while (const format::Entry* entry = log_.find_entry(++op)) entries.push_back(*entry);
  if (std::ranges::count(entries, format::EntryKind::kCommand, &format::Entry::kind) == 0)
    return {};
  return entries;
}

bool Replica::may_install_checkpoint(format::EntryId id) const {
  return !get_fork() && !contradicts_commit(id);
}

}  // namespace vrlog::vsr
