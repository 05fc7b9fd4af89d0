#pragma once

#include <absl/functional/function_ref.h>

#include <set>

#include "format/features.h"
#include "vsr/boot_state.h"
#include "vsr/cover_lease.h"
#include "vsr/effects.h"
#include "vsr/entry_fetcher.h"
#include "vsr/leadership_policy.h"
#include "vsr/log.h"
#include "vsr/messages.h"
#include "vsr/options.h"
#include "vsr/peer_table.h"
#include "vsr/recovery_state.h"
#include "vsr/staged_entries.h"
#include "vsr/status.h"
#include "vsr/write_tracker.h"

namespace vrlog::vsr {

// What the host's copy of the cluster metadata says about format versions. It can be out of date.
struct FormatPolicy {
  // The version that the group should have.
  FormatVersion target;
  // Peers may run builds that read nothing newer.
  FormatVersion floor = format::VersionRange{}.max;
};

// What the host's copy of the cluster metadata says about the last registration of a node.
struct Registration {
  NodeId node;
  std::uint64_t version = 0;
  // The metadata includes every change from before this boot.
  bool is_current = false;

  bool operator==(const Registration&) const = default;
};

// One replica of one group: events in, Effects out. docs/internals/protocol.md describes the
// protocol.
//
// Any call that takes `now` may commit entries and change what the getters return. Afterwards the
// host applies take_committed_entry() until it returns null, and then reads get_leading_view().
class Replica {
 public:
  // Produces no effect. effects must outlive the Replica.
  Replica(const ReplicaOptions& options, Effects& effects, BootState boot);
  Replica(const Replica&) = delete;
  Replica& operator=(const Replica&) = delete;
  // Precedes every other call that takes `now`.
  void start_protocol(MonotonicTime now);

  // Events.

  // Returns an error, and changes nothing, if the frame or an entry in it does not decode.
  Result<> handle_frame(NodeId sender, const format::Frame& frame, MonotonicTime now);
  void handle_heartbeat(NodeId sender, const Heartbeat& heartbeat, MonotonicTime now);
  // Returns whether heartbeat is no step of a view change or a leadership check, which clients wait
  // for. A replica that is joining its group has no such clients.
  bool can_delay_heartbeat(NodeId sender, const Heartbeat& heartbeat) const;
  // Calls add_heartbeat once for each peer.
  void collect_heartbeats(MonotonicTime now,
                          absl::FunctionRef<void(NodeId, const Heartbeat&)> add_heartbeat);
  void handle_tick(MonotonicTime now);
  // As of the last event, no timeout is running, and heartbeats have recently passed to and from
  // each peer that has not failed. The host may then omit ticks and heartbeats until the next
  // event, and after handle_heartbeat too if this still holds.
  bool is_quiescent() const;
  // Whether a peer has failed although is_live is true for its node. No change of that node will
  // announce the peer's return, so the host keeps sending heartbeats.
  bool has_failed_peer(absl::FunctionRef<bool(NodeId)> is_live) const;
  // The oldest entry_count incomplete Effects::write_entry calls are durable. One PrepareOk
  // acknowledges them all.
  void handle_entries_durable(std::size_t entry_count, MonotonicTime now);
  void handle_state_durable(MonotonicTime now);
  // The process of node closed or refused a connection. Both calls ignore a node that is no peer.
  void handle_peer_reset(NodeId node, MonotonicTime now);
  void handle_peer_connected(NodeId node, MonotonicTime now);
  // The messages of nodes are too late for a handover. If one of them leads the current view, this
  // backup requests a view change until the next call.
  void handle_congested_nodes(const std::set<NodeId>& nodes, MonotonicTime now);

  // Leading.

  // Returns the view if this replica is its primary and the host has taken its kViewStart entry.
  // A view that has stopped leading never leads again.
  std::optional<format::EpochView> get_leading_view() const;
  // False unless leading, while the pipeline is full, and from the proposal of a kReconfigure or
  // kSetFormat entry until the host has taken it.
  bool can_propose() const;
  // Returns whether offset_count more offsets fit below the durable limit. If not, it raises the
  // limit, and the host asks again after handle_state_durable.
  bool reserve_offsets(std::uint64_t offset_count, MonotonicTime now);
  // Appends an entry that does not block the log. It requires reserved offsets and can_propose(),
  // except that the pipeline may be full: one check covers a series of calls.
  format::EntryId propose_entry(format::EntryKind kind, Buffer body, std::uint32_t offset_count,
                                MonotonicTime now);
  // Ends the membership epoch. The next one is led by this replica if it is in members, and by
  // members[0] otherwise. Fails unless can_propose() and a majority of members is caught up.
  Result<format::EntryId> propose_reconfiguration(std::vector<format::Member> members,
                                                  MonotonicTime now);
  // Raises or lowers the format version. Fails unless can_propose() and version is readable, and
  // while a pairing exists that version cannot store.
  Result<format::EntryId> propose_format(FormatVersion version, MonotonicTime now);
  // Starts a view change to the next view that target leads. Returns false, and does nothing,
  // unless this replica leads and target is a caught-up member of at least min_candidacy.
  bool start_handover(NodeId target, MonotonicTime now,
                      Candidacy min_candidacy = Candidacy::kEligible);
  // While false, view changes prefer other members, and a primary hands over as soon as it can.
  void set_willing_to_lead(bool is_willing, MonotonicTime now);
  // A backup with a full disk falls behind while the other members form a majority. It would
  // otherwise use up the space that its checkpoints, and so all groups of its WAL, need.
  void set_disk_full(bool is_full, MonotonicTime now);
  // Whether a commit needs a peer with a full disk. The primary must then add no retained data.
  bool depends_on_full_peer() const;
  // Counts only connected members.
  std::size_t count_full_peers() const;
  bool has_full_peer() const { return count_full_peers() > 0; }
  // Confirms the leadership as a kBarrier entry would, but with one exchange of heartbeats and no
  // write.
  void start_leadership_check(MonotonicTime now);
  // Whether a majority has been in the leading view after the last start_leadership_check.
  bool is_leadership_confirmed() const;
  // On the primary, returns every member, itself included, and every learner. Otherwise empty.
  std::vector<ReplicaProgress> get_progress() const;

  // Applying and checkpoints.

  // Returns the next committed entry, which now counts as applied, or null. The entry may not be
  // in the local WAL yet. The pointer is valid until trim_cache or install_checkpoint.
  const format::Entry* take_committed_entry();
  // Returns an entry that is in memory, committed or not, or null.
  const format::Entry* find_entry(Op op) const { return log_.find_entry(op); }
  // For salvage. It includes the intact entries around each hole of the log.
  std::vector<format::Entry> list_unapplied_entries() const;
  format::EntryId get_commit_id() const { return log_.get_id(commit_); }
  Offset get_commit_end_offset() const { return log_.get_end_offset(commit_); }
  format::EntryId get_applied_id() const { return log_.get_id(applied_); }
  Offset get_applied_end_offset() const { return log_.get_end_offset(applied_); }
  const AppliedState& get_applied_state() const { return applied_state_; }
  // The bytes of applied entries that are kept in memory for peers that catch up.
  std::size_t get_cache_size() const;
  // That of the entries in memory that are not part of the log.
  std::size_t get_staged_size() const { return staged_.get_size(); }
  // A primary keeps the entries that a member lacks up to kUnreplicatedSizeFactor * max_size, or up
  // to max_backlog_size while it has all of them. Returns false if it has left entries for the next
  // call.
  bool trim_cache(std::size_t max_size, std::size_t max_backlog_size = 0);
  static constexpr std::size_t kUnreplicatedSizeFactor = 4;
  // Lets the caller choose when the entries are freed. Only the destructor may follow.
  Log take_log() { return std::move(log_); }
  // Names a durable checkpoint file of applied state in the next Effects::write_state.
  void record_checkpoint(const format::CheckpointId& checkpoint, MonotonicTime now);
  // No reachable peer caches the entries that follow the commit point.
  bool needs_state_transfer() const { return fetcher_.needs_state_transfer(); }
  // See EntryFetcher.
  bool should_replace_donor(NodeId donor) const {
    return needs_state_transfer() && fetcher_.should_replace_donor(donor, commit_ + 1);
  }
  void record_transfer_failure() { fetcher_.record_transfer_failure(); }
  // True on a full disk unless the replica needs entries that no peer caches.
  bool should_skip_checkpoint_install() const {
    return is_disk_full_ && !fetcher_.needs_state_transfer();
  }
  // False if a checkpoint at id would replace committed entries. The host verifies the ancestry of
  // one that lies beyond them.
  bool may_install_checkpoint(format::EntryId id) const;
  // Continues from a peer's checkpoint, whose file and records are durable here. Requires
  // checkpoint.entry.op >= get_applied_id().op, so the host applies nothing during a transfer.
  // Unless may_install_checkpoint, the replica keeps its log and stops at a fork.
  void install_checkpoint(const format::CheckpointId& checkpoint, const AppliedState& applied,
                          MonotonicTime now);
  // Announces a change of policy.target, for which an idle primary may be waiting.
  void set_format_policy(FormatPolicy policy);
  // Whether a majority has this replica's FormatPolicy::target. A primary that missed a revert must
  // not propose a version that its peers can no longer read.
  bool is_format_target_shared() const;
  // Publishes the digest that the host computed after applying a kDigest entry.
  void report_digest(StateDigest digest, MonotonicTime now);
  std::optional<DigestComparison> compare_digests() const;

  // Membership and recovery.

  // Names more nodes to ask for the log, in case all members that this replica knows have left.
  void add_membership_hint(const format::Membership& membership, MonotonicTime now);
  // The disk is or may be an old copy, and this replica is its epoch's only member, so no other
  // member can tell it that the epoch has ended. It starts no view until the host calls
  // confirm_epoch. With ColdStartQuorum::kMajority and no evidence of a restore, the wait also ends
  // after boot_wait.
  bool needs_epoch_confirmation() const;
  // Whether the replica on node, a member or a learner, has told this boot its view.
  bool has_reported_since_boot(NodeId node) const;
  bool has_report_of_fresh_member(NodeId node) const;
  // Since this boot, the host has learned that the group never left the replica's present epoch.
  void confirm_epoch(MonotonicTime now);
  // The nodes whose answers the host needs for confirm_epoch. get_status names them.
  void set_awaited_epoch_nodes(std::vector<NodeId> nodes);
  // The disk is restored, or has lost completed writes of unknown content. Until the host calls
  // confirm_loss, this member votes only after enough others to cover every committed entry. A
  // group whose majority is in that state therefore reuses no offset. It is also true if a group
  // without a primary needs a member that this node has lost. This replica then replaces it. And it
  // is true if no member can fill a hole that no record follows. The log then ends at that hole.
  bool needs_loss_confirmation() const;
  // The confirmation lasts until the replica has recovered in a working view.
  void confirm_loss(MonotonicTime now);
  bool is_loss_confirmed() const { return recovery_.is_loss_confirmed(); }
  // No member can fill a hole, and confirm_loss does not discard the records that follow it.
  bool needs_salvage() const { return has_unrepairable_hole() && readable_prefix_->omits_records; }
  // The end of the records that precede every hole, whether or not they are committed.
  Offset compute_readable_end_offset() const { return find_readable_prefix().end_offset; }
  // A view that starts only because of confirm_loss has at least this number.
  void set_min_view_after_loss(View view) { min_view_after_loss_ = view; }
  // While true, the host's metadata can lack a later membership, and no confirmed restore proceeds.
  void set_hint_outdated(bool is_outdated) { is_hint_outdated_ = is_outdated; }
  // The primary starts a view change to a view above view that it leads too.
  void skip_views(View view, MonotonicTime now);
  // The membership hint names a later epoch, but a majority of its nodes has no entry of it.
  bool is_hinted_epoch_lost() const;
  // The disk is restored and the group serves without this replica. The host replaces it with a
  // Replica built from make_reincarnated_state.
  bool needs_new_incarnation() const;
  bool is_restored() const { return recovery_.is_restored(); }
  // The completed writes include everything that this identity has acknowledged or promised. The
  // host reads it after each event, and passes it to the next boot as BootState::is_fresh.
  bool is_fresh() const { return recovery_.is_fresh(); }
  bool needs_freshness_proof() const {
    return !is_fresh() && options_.cold_start_quorum == ColdStartQuorum::kStrict;
  }
  // Supplies the proof of BootState::is_fresh after the boot. A restored replica ignores it.
  void accept_freshness_proof(MonotonicTime now);
  // The same on an operator's word. It also ends a promise to a partner that cannot release it.
  void confirm_freshness(MonotonicTime now);
  // Returns for how long after now an absent partner that still runs can cover a restored copy of
  // this disk, if confirm_freshness would end the promise to it. Otherwise returns zero.
  Duration get_remaining_cover_duration(MonotonicTime now) const;
  // Returns the time after now from which handle_tick starts a pairing or renews a cover, or
  // Duration::max().
  Duration get_pairing_delay(MonotonicTime now) const;
  // Returns the member that a present or future pairing excludes, or NodeId{}. Except in the
  // control group, the host keeps the replica informed of that node's registration.
  NodeId find_third_member() const;
  const Registration& get_registration() const { return registration_; }
  void set_registration(const Registration& registration, MonotonicTime now);
  // Whether is_fresh() rests on confirm_freshness alone. See BootState::is_attested.
  bool is_attested() const { return is_attested_; }
  // Set once the replica has stopped because of a fork. It then votes, acknowledges, serves and
  // deletes nothing. The host makes that durable, and passes it to each boot as BootState::fork.
  const std::optional<Fork>& get_fork() const { return recovery_.get_fork(); }
  // The host has found that the committed state of fork.peer does not descend from this replica's.
  void report_fork(Fork fork, MonotonicTime now);
  // Returns the entries above op, which is at least the commit point, if a command among them may
  // have been acknowledged and then dropped by a view. See Heartbeat::asserted_view_op.
  std::vector<format::Entry> list_possibly_forked_entries(Op op) const;
  // Lets a stopped replica take part again. It stops once more if the fork persists.
  void clear_fork(MonotonicTime now);
  // Sets a permanent flag that needs no quorum, is stored in the durable record and spreads to
  // every peer. A primary has it before it counts another vote or acknowledgement of this replica.
  void seal_group(MonotonicTime now);
  bool is_sealed() const { return is_sealed_; }

  // Status.

  // Returns the primary of the current view, which may not have started yet, or NodeId{} if it is
  // believed to have failed.
  NodeId get_primary() const;
  bool reaches_majority() const { return leadership_.reaches_majority(); }
  format::EpochView get_view() const { return view_; }
  Role get_role() const;
  // Whether the replica has been the primary or a backup of any view since this boot.
  bool has_been_normal() const { return has_been_normal_; }
  // The membership and format version as of the last committed entry.
  const format::Membership& get_membership() const { return membership_; }
  FormatVersion get_format_version() const { return format_version_; }
  // A lower bound of the op that every member has acknowledged.
  Op get_replicated_op() const {
    return has_feature(format_version_, Feature::kReplicatedOp) ? replicated_op_ : Op{};
  }
  // The last state that is known to be durable.
  const format::DurableState& get_durable_state() const { return writes_.get_durable_state(); }
  bool is_writing_state() const { return writes_.is_state_in_flight(); }
  ReplicaStatus get_status() const;
  const ReplicaStatistics& get_statistics() const { return statistics_; }

 private:
  // What is known about the current view. A new view starts with ViewState{}.
  struct ViewState {
    // The log is that of the view, and the replica acts as its primary or as a backup.
    bool is_normal = false;
    bool is_primary_congested = false;
    // StartView and Prepare postpone it. It is extended for a primary that appears to be healthy.
    MonotonicTime deadline;
    // The log to install: a StartView's, or the one that this replica selected as the primary.
    std::optional<ChainTarget> target;
    NodeId target_source;
    // The members of the next epoch whose reports the installation of target waits for.
    std::vector<NodeId> awaited_next_members;
    // On a backup, the highest ops that the primary has announced.
    Op primary_head;
    Op primary_commit;
    // On the primary, its kViewStart entry and its last kReconfigure or kSetFormat entry.
    std::optional<Op> view_start_op;
    Op blocking_op;
    // On the primary, since when it has reached no voting quorum.
    std::optional<MonotonicTime> quorum_loss_time;
  };

  // The part of the log that precedes its first hole.
  struct ReadablePrefix {
    format::EntryId head;
    Offset end_offset;
    // A readable entry after the hole can hold records, or ends the epoch.
    bool omits_records = false;
  };

  // The part of a Heartbeat whose change is sent to every peer at once.
  struct Announcement {
    format::EpochView view;
    View next_view;
    bool requests_view_change = false;
    bool can_acknowledge = false;
    bool is_disk_full = false;
    bool is_sealed = false;
    VoteScope vote_scope = VoteScope::kAllMembers;
    Candidacy candidacy = Candidacy::kIneligible;
    std::optional<DoViewChange> vote;
    bool is_operating = false;
    bool is_serving = false;
    MembershipEpoch committed_epoch;
    FormatVersion format_version;
    FormatVersion target_format;
    std::optional<StateDigest> digest;
    std::uint64_t nonce_renewal_count = 0;
    format::Pairing pairing;
    std::uint64_t lease_nonce = 0;
    bool covers_partner = false;
    bool is_covered = false;

    bool operator==(const Announcement&) const = default;
  };

  // replica.cpp
  void advance_clock(MonotonicTime now);
  void detect_failed_peers();
  void advance_protocol();
  void finish_normal_event();
  void write_state_if_needed();
  format::DurableState make_durable_state() const;
  void send_message(NodeId node, const auto& message) {
    effects_.send_frame(node, format::encode_frame(message, get_message_version(node)));
  }
  FormatVersion get_message_version(NodeId node) const {
    // A partner must not miss that this replica relies on its promise.
    if (get_durable_state().pairing.is_active()) return get_durable_state().format_version;
    if (format_version_ <= format_policy_.floor || is_partner_of(node)) return format_version_;
    return format_policy_.floor;
  }
  Duration get_replica_timeout() const { return kReplicaTimeoutFactor * options_.failure_timeout; }
  bool is_member() const { return membership_.contains(identity_); }
  const format::Member& get_view_primary() const { return membership_.get_primary(view_.view); }
  bool is_view_primary() const { return get_view_primary() == identity_; }
  bool is_primary() const { return current_.is_normal && is_view_primary(); }
  bool is_backup() const { return current_.is_normal && !is_view_primary(); }
  // The group is new and has served nobody. Its nodes may be busy creating thousands of others.
  bool is_founding() const { return is_new_ && commit_ == Op{} && view_ == format::EpochView{}; }
  bool has_holes() const { return recorded_head_ || lost_head_; }
  bool is_view_durable() const { return writes_.get_durable_view() == view_; }
  // The condition for sending StartView, Prepare and PrepareOk.
  bool is_operating() const { return current_.is_normal && writes_.is_log_durable(); }

  // replica_heartbeat.cpp
  void receive_message(NodeId sender, const Heartbeat& heartbeat);
  void follow_peer(Peer& peer);
  void receive_view_message(Peer& peer);
  void receive_commit(Peer& peer);
  void handle_unknown_commit();
  Announcement make_announcement() const;
  Heartbeat make_heartbeat(const Peer& peer);
  void announce_changes();

  // replica_normal.cpp
  format::EntryId prepare_entry(format::EntryKind kind, Buffer body, std::uint32_t offset_count);
  void advance_primary();
  Result<> receive_message(NodeId sender, const Prepare& prepare);
  void receive_message(NodeId sender, const PrepareOk& prepare_ok);
  void advance_backup();
  void send_prepare_ok();
  void record_acknowledgement(Peer& peer, format::EntryId head);
  void commit_acknowledged_entries();
  bool is_caught_up(const Peer& peer) const;

  // replica_log.cpp
  Op get_durable_op() const;
  bool is_backlogged() const;
  bool ends_epoch(const format::Entry& entry) const;
  bool has_pending_reconfiguration() const;
  bool reserve_offsets_through(Offset end_offset);
  bool admit_entry(const format::Entry& entry);
  void append_entry(format::Entry entry);
  void truncate_after(Op op);
  bool splice_chain(std::vector<format::Entry> chain);
  void commit_through(Op op);
  void set_format_version(FormatVersion version);

  // replica_election.cpp
  Candidacy get_candidacy() const;
  bool is_disk_stalled() const;
  bool can_acknowledge() const;
  std::size_t count_storing_peers(Op min_op) const;
  bool is_saving_space() const;
  const Peer* find_primary_peer() const;
  bool suspects_primary() const;
  bool requests_view_change() const;
  bool is_handover_target(const Peer& peer) const;
  void hand_over_to(NodeId target);
  bool has_just_lost_voting_quorum();
  void step_down_unless_eligible();
  void count_view_change_requests();

  // replica_view_change.cpp
  void request_view(View view);
  void enter_view(format::EpochView view);
  void restart_view_deadline();
  void enter_epoch(const format::Membership& membership);
  void leave_normal_status(std::string_view reason);
  std::optional<DoViewChange> make_vote() const;
  bool may_lead_view() const;
  void select_target();
  const StartView* find_start_view() const;
  void follow_start_view();
  void advance_view_change();
  void enter_normal_status();

  // replica_recovery.cpp
  void recover_log(std::vector<format::Entry> entries);
  void repair_holes();
  bool repair_chain(ChainTarget& target);
  format::EntryId get_head_after_holes() const;
  void record_repair_reply(NodeId sender, bool has_progress);
  ReadablePrefix find_readable_prefix() const;
  void detect_unrepairable_hole();
  bool has_unrepairable_hole() const { return has_holes() && readable_prefix_; }
  bool can_end_log_at_hole() const;
  std::size_t count_peer_votes() const;
  bool may_vote_after_restore() const;
  bool may_vote_after_damage() const;
  void adopt_opened_epoch();
  void mark_sealed();

  // replica_restore.cpp
  bool is_behind_hint() const { return membership_hint_.epoch > membership_.epoch; }
  const format::Membership& get_latest_membership() const;
  bool has_working_view() const;
  bool is_local_member_lost() const;
  bool have_commits_converged() const;
  void replace_lost_member();
  View find_view_after_loss() const;
  bool awaits_min_view() const;
  bool may_vote_after_loss() const;
  bool may_vote_with_earlier_log() const;
  void commit_former_log();
  void advance_restore();

  // replica_freshness.cpp
  std::size_t count_reported_members() const;
  bool has_all_reports() const;
  bool is_view_confirmed() const;
  bool is_above_view_floor() const;
  bool may_join_view() const;
  void prove_freshness();
  bool is_vote_observed() const;
  VoteScope get_vote_scope() const;
  std::vector<NodeId> list_awaited_next_members(const format::Entry* head) const;

  // replica_pairing.cpp
  bool is_excluded_by_pairing(NodeId sender, const Heartbeat& heartbeat) const;
  bool is_partner_of(NodeId node) const;
  bool shares_pairing(const Peer& peer) const;
  bool awaits_release_by(const Peer& peer) const;
  bool is_promise_outdated() const;
  bool covers_partner() const;
  bool is_covered_by_partner() const;
  VoteScope get_vote_scope(const Peer& peer) const;
  bool awaits_partner() const;
  bool has_unreleased_pairing() const;
  bool allows_pairing() const;
  bool works_in_view_with(const Peer& peer) const;
  const Peer* find_pairing_candidate() const;
  void set_pairing(format::Pairing pairing);
  void promise_partner(std::uint32_t round, NodeId partner);
  void release_partner();
  void end_pairing();
  void start_pairing();
  void renew_cover(const Peer& partner);
  void continue_pairing();
  void advance_pairing();

  // replica_forks.cpp
  bool contradicts_commit(format::EntryId id) const;
  bool may_extend_commit(format::EntryId head) const;
  void exclude_forked_peer(NodeId node, Op op);
  void verify_shorter_log(NodeId source, Op head);
  void stop_at_fork(Fork fork);
  bool is_vote_asserted() const;
  void record_asserted_votes(Op view_start_op);
  void raise_asserted_view_op(Op op);

  // replica_catch_up.cpp
  void fetch_entries();
  Op choose_last_reply_op(const Peer& peer, Op first_op) const;
  void request_state_transfer(NodeId donor);
  std::optional<format::EntryId> find_missing_entry() const;
  void request_entries(NodeId source, Op first_op, std::optional<format::EntryId> missing);
  void receive_message(NodeId sender, const GetEntries& request);
  Result<> receive_message(NodeId sender, const Entries& reply);
  bool adopt_committed_entry(NodeId sender, format::Entry entry);

  // replica_status.cpp
  std::vector<NodeId> list_unproven_nodes() const;
  std::string describe_old_disk() const;
  std::string describe_unrepairable_hole() const;
  // Sets problem unless it is ReplicaProblem::kOther.
  std::string describe_wait(ReplicaProblem& problem) const;

  const ReplicaOptions options_;
  Effects& effects_;
  const GroupId group_;
  // Only replace_lost_member changes identity_ and boot_id_.
  format::Member identity_;
  const bool is_new_;
  const bool has_lost_writes_;
  std::uint64_t boot_id_;
  // now_ starts at zero and leaves out pauses of this process, which say nothing about a peer.
  MonotonicTime now_;
  MonotonicTime host_time_;
  bool is_started_ = false;
  bool has_been_normal_ = false;
  // The event changed more than the normal path handles.
  bool needs_advance_ = false;

  format::Membership membership_;
  format::Membership membership_hint_;
  std::vector<NodeId> awaited_epoch_nodes_;
  FormatVersion format_version_;
  FormatPolicy format_policy_;
  // The replica acts in view_ while next_view_ is written. log_view_ <= view_ <= next_view_.
  format::EpochView view_;
  View next_view_;
  format::EpochView log_view_;
  ViewState current_;
  // Consecutive views that did not start. Each doubles the next one's timeout.
  std::uint32_t failed_view_count_ = 0;
  bool is_disk_full_ = false;
  // commit_ at the last change of is_disk_full_.
  Op full_disk_commit_;

  // log_.get_base_op() <= applied_ <= commit_ <= log_.get_head().op.
  Log log_;
  Op commit_;
  Op applied_;
  Op replicated_op_;
  // A member lacked the last entry that trim_cache has dropped.
  bool has_incomplete_backlog_ = false;
  AppliedState applied_state_;
  format::CheckpointId checkpoint_;
  // The op of the last checkpoint that replaced the log.
  Op installed_op_;
  Offset offset_limit_;
  StagedEntries staged_;

  // The durable record's log_head, and any later head that the WAL names, while log_ does not reach
  // them. recorded_commit_ applies only to the chain of recorded_head_.
  std::optional<ChainTarget> recorded_head_;
  std::optional<ChainTarget> lost_head_;
  Op recorded_commit_;
  // The peers that could not fill a hole since the last reply with an entry.
  std::set<NodeId> failed_repair_sources_;
  // Set while those include every other member.
  std::optional<ReadablePrefix> readable_prefix_;
  RecoveryState recovery_;
  View min_view_after_loss_;
  bool is_hint_outdated_ = false;
  // See verify_shorter_log.
  Op commit_at_new_nonces_;
  bool is_sealed_;
  Op asserted_view_op_;
  // From confirm_freshness until the replica is a member with the durable log of a view.
  bool is_attested_;
  format::Pairing pairing_;
  CoverLease cover_lease_;
  Registration registration_;
  // The host's time since which exactly one other member has not been heard.
  std::optional<MonotonicTime> absence_start_time_;

  WriteTracker writes_;
  PeerTable peers_;
  EntryFetcher fetcher_;
  LeadershipPolicy leadership_{membership_, peers_};
  Announcement announced_;
  std::uint64_t heartbeat_sequence_ = 0;
  // The host's time of the last collect_heartbeats.
  MonotonicTime heartbeat_host_time_;
  std::optional<StateDigest> digest_;
  ReplicaStatistics statistics_;
};

}  // namespace vrlog::vsr
