// Heartbeats: publishing this replica's protocol state, and learning from a peer's.
#include "base/probe.h"
#include "vsr/replica.h"

namespace vrlog::vsr {

void Replica::collect_heartbeats(MonotonicTime now,
                                 absl::FunctionRef<void(NodeId, const Heartbeat&)> add_heartbeat) {
  advance_clock(now);
  heartbeat_host_time_ = now;
  for (const Peer& peer : peers_) add_heartbeat(peer.node, make_heartbeat(peer));
}

bool Replica::can_delay_heartbeat(NodeId sender, const Heartbeat& heartbeat) const {
  if (!has_been_normal_ || is_founding()) return true;
  if (!is_operating() || next_view_ > view_.view || announced_.requests_view_change) return false;
  const bool ends_view = heartbeat.next_view > view_.view || heartbeat.requests_view_change;
  if (heartbeat.view > view_ || (heartbeat.view == view_ && ends_view)) return false;
  if (is_view_primary()) return announced_.is_serving;
  const Peer* primary = find_primary_peer();
  if (primary == nullptr || primary->node != sender) return true;
  const auto* start_view = heartbeat.find_message<StartView>();
  return start_view != nullptr && start_view->is_serving &&
         heartbeat.nonce == primary->heartbeat.nonce;
}

void Replica::receive_message(NodeId sender, const Heartbeat& heartbeat) {
  if (is_excluded_by_pairing(sender, heartbeat)) return release_partner();
  const auto [peer, needs_reply, has_rebooted] = peers_.record_heartbeat(sender, heartbeat, now_);
  if (peer == nullptr || get_fork()) return;
  peer->receive_host_time = host_time_;
  needs_advance_ = true;
  if (heartbeat.is_sealed) mark_sealed();
  // After a wrong attestation, another boot can lead the same view with another log.
  if (has_rebooted && peer == find_primary_peer()) leave_normal_status("the primary has restarted");
  if (contradicts_commit(heartbeat.commit)) exclude_forked_peer(sender, heartbeat.commit.op);
  if (awaits_release_by(*peer)) {
    hit_probe<"vsr.forgotten_promise">();
    peer->heartbeat.view_message.reset();
    receive_commit(*peer);
  } else if (!peer->has_forked && !peer->is_stopped()) {
    follow_peer(*peer);
  }
  if (!needs_reply && heartbeat.hears_receiver) return;
  // A primary that waits for its first majority gives the exchange of nonces time to finish.
  if (needs_reply && is_primary()) restart_view_deadline();
  // The reply must reflect this heartbeat. An announcement to all peers makes it unnecessary.
  const Announcement previous = announced_;
  advance_protocol();
  if (announced_ == previous) send_message(sender, make_heartbeat(*peers_.find_peer(sender)));
}

void Replica::follow_peer(Peer& peer) {
  const Heartbeat& heartbeat = peer.heartbeat;
  raise_asserted_view_op(heartbeat.asserted_view_op);
  if (peer.echoes_nonce() && !std::exchange(peer.has_reported_view, true)) {
    recovery_.raise_view_floor(heartbeat.view);
  }
  if (heartbeat.view.epoch == view_.epoch) {
    request_view(std::max(heartbeat.view.view, heartbeat.next_view));
    if (heartbeat.view > view_) enter_view(heartbeat.view);
    if (heartbeat.view == view_) receive_view_message(peer);
  }
  receive_commit(peer);
}

void Replica::receive_view_message(Peer& peer) {
  if (const auto* start_view = peer.heartbeat.find_message<StartView>()) {
    // A primary that does not hear this replica must not keep it from requesting a view change.
    if (peer.is_connected()) {
      failed_view_count_ = 0;
      restart_view_deadline();
    }
    current_.primary_head = std::max(current_.primary_head, start_view->head.op);
    current_.primary_commit = std::max(current_.primary_commit, peer.heartbeat.commit.op);
  } else if (const auto* start_view_ok = peer.heartbeat.find_message<StartViewOk>()) {
    if (is_primary()) record_acknowledgement(peer, start_view_ok->head);
  }
}

// An EntryId names a whole prefix, so a peer's commit point is valid in any view or epoch.
void Replica::receive_commit(Peer& peer) {
  const format::EntryId commit = peer.heartbeat.commit;
  if (log_.contains(commit)) {
    commit_through(commit.op);
  } else if (commit.op > commit_ && is_primary() &&
             (commit != peer.deposing_commit || peer.heartbeat.view.epoch > view_.epoch)) {
    // A peer with a forked log would otherwise depose every primary for as long as it runs.
    peer.deposing_commit = commit;
    handle_unknown_commit();
  }
}

// An entry that the log lacks is committed. For a primary, that proves a later view.
void Replica::handle_unknown_commit() {
  if (!is_primary()) return;
  hit_probe<"vsr.primary_behind_commit">();
  leave_normal_status("a later view has committed entries");
}

Replica::Announcement Replica::make_announcement() const {
  if (get_fork()) return {};
  const format::EpochView durable_view = writes_.get_durable_view();
  const auto is_acknowledging = [](const Peer& peer) {
    return peer.is_connected_member() && peer.stream.acknowledged && peer.heartbeat.can_acknowledge;
  };
  return {.view = durable_view,
          .next_view = durable_view.epoch == view_.epoch ? next_view_ : durable_view.view,
          .requests_view_change = requests_view_change(),
          .can_acknowledge = can_acknowledge(),
          .is_disk_full = is_disk_full_,
          .is_sealed = is_sealed_,
          .vote_scope = get_vote_scope(),
          .candidacy = get_candidacy(),
          .vote = make_vote(),
          .is_operating = is_operating(),
          .is_serving = is_primary() && current_.view_start_op &&
                        *current_.view_start_op <= commit_ &&
                        1 + peers_.count_peers(is_acknowledging) >= membership_.get_majority_size(),
          .committed_epoch = membership_.epoch,
          .format_version = format_version_,
          .target_format = format_policy_.target,
          .digest = digest_,
          .nonce_renewal_count = peers_.get_renewal_count(),
          .pairing = get_durable_state().pairing,
          .lease_nonce = cover_lease_.get_nonce(),
          .covers_partner = covers_partner(),
          .is_covered = is_covered_by_partner()};
}

Heartbeat Replica::make_heartbeat(const Peer& peer) {
  Heartbeat heartbeat{.group = group_,
                      .incarnation = identity_.incarnation,
                      .boot_id = boot_id_,
                      .sequence = ++heartbeat_sequence_,
                      .nonce = peer.nonce,
                      .echoed_nonce = peer.heartbeat.nonce,
                      .hears_receiver = peer.is_heard(),
                      .view = announced_.view,
                      .next_view = announced_.next_view,
                      .requests_view_change = announced_.requests_view_change,
                      .can_acknowledge = announced_.can_acknowledge,
                      .is_disk_full = announced_.is_disk_full,
                      .is_sealed = is_sealed_,
                      .vote_scope = announced_.vote_scope,
                      .candidacy = announced_.candidacy,
                      .commit = log_.get_id(commit_),
                      .digest = digest_,
                      .target_format = format_policy_.target,
                      .is_vote_asserted = is_vote_asserted(),
                      .asserted_view_op = asserted_view_op_,
                      .pairing = announced_.pairing,
                      .covers_partner = announced_.covers_partner,
                      .is_covered = announced_.is_covered};
  heartbeat.clear_newer_fields(get_message_version(peer.node));
  if (get_fork()) {
    // No peer, of any release, then follows this replica or fetches from it.
    heartbeat.hears_receiver = false;
    heartbeat.commit = {};
    heartbeat.digest = kForkDigest;
  } else if (announced_.vote) {
    heartbeat.view_message = *announced_.vote;
  } else if (announced_.is_operating && is_view_primary()) {
    heartbeat.view_message =
        StartView{.head = log_.get_head(),
                  .is_serving = announced_.is_serving && !has_pending_reconfiguration()};
  } else if (announced_.is_operating) {
    heartbeat.view_message = StartViewOk{.head = log_.get_id(get_durable_op())};
  }
  CHECK(!heartbeat.view_message || heartbeat.view == view_, "group={} announced={} view={}", group_,
        heartbeat.view, view_);
  return heartbeat;
}

// Every release answers a new nonce at once.
void Replica::start_leadership_check(MonotonicTime now) {
  advance_clock(now);
  peers_.advance_nonces();
  // make_heartbeat repeats the last announcement, which must be current.
  announce_changes();
  for (const Peer& peer : peers_) {
    if (peer.is_member()) send_message(peer.node, make_heartbeat(peer));
  }
}

// StartViewOk has the conditions of PrepareOk, so its sender has voted in no later view.
bool Replica::is_leadership_confirmed() const {
  const auto has_confirmed = [this](const Peer& peer) {
    return peer.is_connected_member() && peer.heartbeat.echoed_nonce == peer.nonce &&
           peer.heartbeat.view == view_ && peer.heartbeat.find_message<StartViewOk>() != nullptr;
  };
  // After a kReconfigure entry, other members may commit without this majority.
  return get_leading_view() && current_.blocking_op <= applied_ &&
         1 + peers_.count_peers(has_confirmed) >= membership_.get_majority_size();
}

void Replica::set_format_policy(FormatPolicy policy) {
  const FormatVersion previous_target = std::exchange(format_policy_, policy).target;
  // An announcement of the first target would bypass the pacing of a boot's heartbeats.
  if (previous_target == FormatVersion{}) announced_.target_format = policy.target;
  if (is_started_ && announced_.target_format != policy.target) announce_changes();
}

void Replica::announce_changes() {
  const Announcement announcement = make_announcement();
  if (announcement == announced_) return;
  announced_ = announcement;
  for (const Peer& peer : peers_) send_message(peer.node, make_heartbeat(peer));
}

}  // namespace vrlog::vsr
