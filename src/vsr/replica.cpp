// Construction, event dispatch and the durable record.
#include "vsr/replica.h"

#include "format/features.h"

namespace vrlog::vsr {
namespace {

// A longer gap between two events is a pause of this process.
constexpr Duration kMaxClockStep = 3 * kTickInterval;

bool is_fresh_at_boot(const BootState& boot, const ReplicaOptions& options) {
  const format::Membership& membership = boot.durable.membership;
  // A disk that is rolled back to before a replica existed founds it a second time.
  const bool trusts_founder = membership.epoch == MembershipEpoch{} &&
                              options.cold_start_quorum == ColdStartQuorum::kMajority;
  return boot.is_fresh ||
         (boot.is_new && (trusts_founder || !membership.contains(boot.durable.identity)));
}

}  // namespace

Replica::Replica(const ReplicaOptions& options, Effects& effects, BootState boot)
    : options_(options),
      effects_(effects),
      group_(boot.durable.group),
      identity_(boot.durable.identity),
      is_new_(boot.is_new),
      has_lost_writes_(boot.has_lost_writes),
      boot_id_(boot.boot_id),
      membership_(boot.durable.membership),
      format_version_(boot.durable.format_version),
      view_{.epoch = membership_.epoch, .view = boot.durable.view},
      next_view_(view_.view),
      log_view_(boot.durable.log_view),
      log_(boot.durable.checkpoint),
      commit_(log_.get_base_op()),
      applied_(commit_),
      replicated_op_(boot.durable.replicated_op),
      applied_state_(std::move(boot.applied)),
      checkpoint_(boot.durable.checkpoint),
      offset_limit_(boot.durable.offset_limit),
      recorded_commit_(boot.durable.commit),
      recovery_(boot.durable.damage, is_fresh_at_boot(boot, options), boot.fork, view_),
      is_sealed_(boot.durable.is_sealed),
      asserted_view_op_(boot.durable.asserted_view_op),
      is_attested_(boot.is_attested),
      pairing_(boot.durable.pairing),
      writes_(std::move(boot.durable)),
      peers_(identity_.node, boot_id_),
      fetcher_(peers_, options.failure_timeout) {
  peers_.set_membership(membership_, now_);
  recover_log(std::move(boot.entries));
  if (log_.contains(boot.known_commit)) commit_through(boot.known_commit.op);
  // Every founder's durable record already holds the log of view 0, which is empty.
  has_been_normal_ = current_.is_normal = is_founding() && is_fresh() && is_member();
}

void Replica::start_protocol(MonotonicTime now) {
  CHECK(!is_started_, "group={}", group_);
  is_started_ = true;
  host_time_ = now;
  cover_lease_.record_grant(now);
  restart_view_deadline();
  detect_failed_peers();
  advance_protocol();
}

Result<> Replica::handle_frame(NodeId sender, const format::Frame& frame, MonotonicTime now) {
  advance_clock(now);
  Result<> result;
  TRY(format::dispatch_frame<Message>(frame, [&](const auto& message) {
    if (message.group != group_) {
      result = make_error(ErrorCode::kInvalidArgument, "message of group={} reached group={}",
                          message.group, group_);
    } else if constexpr (std::is_void_v<decltype(this->receive_message(sender, message))>) {
      this->receive_message(sender, message);
    } else {
      result = this->receive_message(sender, message);
    }
  }));
  // A heartbeat can wait behind other frames of a busy connection.
  if (Peer* peer = peers_.find_peer(sender); peer != nullptr && result) {
    peer->receive_time = now_;
    peer->receive_host_time = now;
  }
  finish_normal_event();
  return result;
}

void Replica::handle_heartbeat(NodeId sender, const Heartbeat& heartbeat, MonotonicTime now) {
  advance_clock(now);
  receive_message(sender, heartbeat);
  finish_normal_event();
}

void Replica::handle_tick(MonotonicTime now) {
  advance_clock(now);
  peers_.expire_peers(now_ - options_.failure_timeout, membership_hint_);
  detect_failed_peers();
  advance_protocol();
}

void Replica::detect_failed_peers() {
  for (Peer& peer : peers_) {
    // A learner is never quiescent, and a stopped one must not be taken for caught up.
    const bool is_learner = peer.has_heartbeat() && !peer.is_member();
    const Duration timeout = is_learner ? options_.failure_timeout : get_replica_timeout();
    // A node that creates many replicas at once is silent until it has finished.
    const bool is_awaited = is_founding() && !peer.has_heartbeat();
    peer.has_failed |=
        (effects_.has_node_failed(peer.node) && !is_awaited) || now_ - peer.receive_time > timeout;
  }
}

bool Replica::is_quiescent() const {
  const Op head = log_.get_head().op;
  const Duration interval = options_.get_quiescent_interval();
  const auto needs_ticks = [&](const Peer& peer) {
    if (peer.has_failed) return !peer.member_incarnation;
    // A running peer answers within one interval. Only ticks time out one that does not.
    return !peer.is_connected_member() || host_time_ - peer.receive_host_time > 2 * interval ||
           (is_primary() && peer.stream.acknowledged != head);
  };
  return host_time_ - heartbeat_host_time_ < interval && is_operating() && is_member() &&
         applied_ == head && current_.primary_head <= head && writes_.is_idle() &&
         !announced_.requests_view_change &&
         (!is_primary() || announced_.candidacy == Candidacy::kEligible) &&
         peers_.count_peers(needs_ticks) == 0;
}

bool Replica::has_failed_peer(absl::FunctionRef<bool(NodeId)> is_live) const {
  return std::ranges::any_of(
      peers_, [&](const Peer& peer) { return peer.has_failed && is_live(peer.node); });
}

void Replica::handle_entries_durable(std::size_t entry_count, MonotonicTime now) {
  if (entry_count == 0) return;
  advance_clock(now);
  writes_.complete_entry_writes(entry_count, now_);
  if (is_primary()) {
    commit_acknowledged_entries();
  } else {
    send_prepare_ok();
  }
  finish_normal_event();
}

void Replica::handle_state_durable(MonotonicTime now) {
  advance_clock(now);
  const format::EpochView previous_view = writes_.get_durable_view();
  writes_.complete_state_write();
  const format::EpochView durable_view = writes_.get_durable_view();
  if (durable_view > view_) enter_view(durable_view);
  if (durable_view > previous_view) restart_view_deadline();
  advance_protocol();
}

void Replica::handle_peer_reset(NodeId node, MonotonicTime now) {
  Peer* peer = peers_.find_peer(node);
  if (peer == nullptr) return;
  advance_clock(now);
  peer->has_failed = true;
  advance_protocol();
}

void Replica::handle_peer_connected(NodeId node, MonotonicTime now) {
  const Peer* peer = peers_.find_peer(node);
  if (peer == nullptr) return;
  advance_clock(now);
  send_message(node, make_heartbeat(*peer));
}

void Replica::add_membership_hint(const format::Membership& membership, MonotonicTime now) {
  if (membership.epoch <= std::max(membership_.epoch, membership_hint_.epoch)) return;
  advance_clock(now);
  membership_hint_ = membership;
  peers_.add_peers(membership, now_);
}

void Replica::advance_clock(MonotonicTime now) {
  CHECK(is_started_, "group={}", group_);
  now_ += std::clamp<Duration>(now - host_time_, 0ns, kMaxClockStep);
  host_time_ = now;
}

// Takes every step that the current state allows. It is idempotent, so any event may call it.
void Replica::advance_protocol() {
  needs_advance_ = true;
  while (std::exchange(needs_advance_, false) && !get_fork()) {
    prove_freshness();
    advance_pairing();
    advance_restore();
    if (is_primary()) step_down_unless_eligible();
    count_view_change_requests();
    if (!current_.is_normal) advance_view_change();
    if (is_primary()) advance_primary();
    // Requested before a backup appends, so that the write does not wait for those entries.
    write_state_if_needed();
    if (is_backup()) advance_backup();
    reserve_offsets_through(log_.get_end_offset(log_.get_head().op));
  }
  write_state_if_needed();
  announce_changes();
  if (!is_primary() && !get_fork()) fetch_entries();
}

// Ends an event of the append path, which rarely needs advance_protocol.
void Replica::finish_normal_event() {
  if (needs_advance_ || !current_.is_normal || current_.primary_head > log_.get_head().op) {
    advance_protocol();
  } else {
    write_state_if_needed();
  }
}

void Replica::write_state_if_needed() {
  if (!writes_.can_start_state_write()) return;
  ++statistics_.state_write_count;
  effects_.write_state(writes_.start_state_write(make_durable_state(), now_));
}

format::DurableState Replica::make_durable_state() const {
  format::DurableState state{
      .group = group_,
      .identity = identity_,
      .format_version = format_version_,
      .membership = membership_,
      .view = next_view_,
      .log_view = log_view_,
      .log_head = log_.get_head(),
      .commit = commit_,
      .checkpoint = checkpoint_,
      .offset_limit = offset_limit_,
      .damage = {.is_head_unknown = recovery_.is_head_unknown(), .is_restored = is_restored()},
      .is_sealed = is_sealed_,
      .replicated_op = get_replicated_op()};
  if (has_feature(format_version_, Feature::kForkEvidence))
    state.asserted_view_op = asserted_view_op_;
  state.pairing = pairing_;
  if (recorded_head_) {
    state.log_head = recorded_head_->head;
    state.commit = std::max(recorded_commit_, checkpoint_.entry.op);
  }
  if (lost_head_) {
    state.damage.lost_heads.push_back({.prepared_in = log_view_, .id = lost_head_->head});
  }
  if (recovery_.has_lost_completed_writes())
    state.damage.lost_heads.push_back(format::kUnknownLostWrites);
  return state;
}

}  // namespace vrlog::vsr
