#pragma once

#include <memory>
#include <set>

#include "base/lifetime.h"
#include "base/ring_queue.h"
#include "io/deferred_call.h"
#include "replica/checkpoint/checkpointer.h"
#include "replica/checkpoint/snapshot_source.h"
#include "replica/checkpoint/snapshot_worker.h"
#include "replica/history/fork_monitor.h"
#include "replica/host/admission_pacer.h"
#include "replica/host/admission_queue.h"
#include "replica/host/proposal_tracker.h"
#include "replica/replica_context.h"
#include "replica/transfer/record_repair.h"
#include "replica/transfer/served_calls.h"
#include "replica/transfer/state_repair.h"
#include "replica/transfer/state_transfer.h"
#include "vsr/replica.h"

namespace vrlog::replica {

// Runs one vsr::Replica: performs its I/O, applies its entries to the state machine, and passes
// requests to the state machine while it leads.
class HostedReplica final : vsr::Effects, vsr::StateMachineHost {
 public:
  // checkpoint is the file that boot.durable names, if any. It supplies boot.applied.
  static Result<std::unique_ptr<HostedReplica>> open_replica(
      ReplicaContext& context, const GroupType& type, vsr::BootState boot,
      const std::optional<storage::RecoveredCheckpoint>& checkpoint);

  // Passes an event to the protocol as event(replica, now), and acts on its consequences.
  void send_event(auto event) {
    event(replica_, get_time());
    schedule_advance();
  }

  // is_announcement is false for the heartbeats of a periodic bundle.
  void handle_heartbeat(NodeId sender, const vsr::Heartbeat& heartbeat, bool is_announcement);
  // Returns whether no client waits for the effect of heartbeat.
  bool can_delay_heartbeat(NodeId sender, const vsr::Heartbeat& heartbeat) const;
  void handle_tick(MonotonicTime now);
  // A primary without a pending write proposes a kBarrier entry, which shows the protocol which
  // members' disks are stalled.
  void probe_member_disks();
  // The work of every second tick.
  void run_periodic_tasks(MonotonicTime now);
  // An active replica gets ticks and sends heartbeats. schedule_advance makes it one.
  void activate_replica();
  // Returns true, and ends the active state, if the replica is quiescent.
  bool deactivate_replica();
  bool is_active() const { return is_active_; }
  // Returns for how long an inactive replica needs no tick unless an event arrives.
  Duration get_idle_duration(MonotonicTime now) const;
  void handle_wal_progress(storage::WalSequence durable_sequence);
  // storage::ShardStore::is_backlogged may now return false.
  void handle_backlog_cleared();
  void handle_request(RoutedRequest& request, ReplyAddress reply_address, AdmissionPacer& pacer);
  // Applies entries and admits requests at the end of this iteration.
  void schedule_advance();
  // Leaves the entries that the boot has found to a background job. Until begin_replay, a tick or a
  // request, the replica does not advance.
  void postpone_replay();
  void begin_replay() {
    if (is_replay_postponed_) continue_replay();
  }
  // Applies some entries inside the call, and leaves the others to a background job.
  void continue_replay();
  // A primary that reaches no majority serves nothing, so that its clients look for another one.
  void set_isolated(bool is_isolated) { is_isolated_ = is_isolated; }
  // A suspended replica applies nothing and keeps its state. It sends only heartbeats that say that
  // it hears no peer, so that its peers keep sending theirs but count it for nothing.
  void set_suspended(bool is_suspended) { is_suspended_ = is_suspended; }
  bool is_suspended() const { return is_suspended_; }
  // The replica acts toward these nodes as if it were suspended.
  void set_fenced_nodes(std::set<NodeId> nodes) { fenced_nodes_ = std::move(nodes); }
  // A deletion leaves the outcome of the pending proposals unknown. A fenced primary can have made
  // them after the deletion was confirmed, and they commit once its fence ends.
  void set_deleted(bool is_deleted);
  // Runs on_done, possibly inside the call, once no pending proposal can still be acknowledged.
  void drain_proposals(Task on_done);
  // on_durable may run inside the call, and is dropped if the replica is closed first.
  void seal_group(Task on_durable);
  // Answers every request. The replica then does no more I/O, and can only be destroyed.
  void close_replica();

  // These require !is_installing(). on_done may run inside the call.
  void save_snapshot(Function<void(ReplicaSnapshot)> on_done);
  // The same, but it blocks the event loop whatever the size.
  ReplicaSnapshot save_snapshot() const;
  // Returns all but the machine_state.
  ReplicaSnapshot make_snapshot_header() const;
  // While true, the state machine is ahead of the protocol.
  bool is_installing() const {
    return snapshot_worker_.is_loading() || checkpointer_.is_installing();
  }
  // Whether a state transfer or a repair of records is running.
  bool is_transferring() const { return transfer_ || (repair_ && repair_->is_running()); }
  std::optional<Offset> find_first_lost_offset() const {
    return repair_ ? repair_->find_first_lost_offset() : std::nullopt;
  }
  SnapshotScheduler& get_snapshot_scheduler() { return context_.snapshots; }
  storage::ShardStore& get_store() const { return context_.store; }
  SnapshotWorker& get_snapshot_worker() { return snapshot_worker_; }
  // Raises this replica's share of the entry cache, for a peer that installs its snapshot.
  void pin_entry_cache(std::size_t snapshot_size);
  // Includes the committed entries that are not applied.
  Lineage get_lineage() const;

  GroupId get_group() const { return group_; }
  const GroupType& get_type() const { return type_; }
  bool is_leading() const { return leading_view_.has_value(); }
  vsr::Log take_log() { return replica_.take_log(); }
  // Precedes close_replica, which leaves the outcome of any pending proposal unknown.
  void stop_admitting() { lifecycle_ = std::max(lifecycle_, Lifecycle::kFinishing); }
  bool has_pending_proposals() const { return proposals_.has_proposals(); }
  // A replica keeps its role when its group loses the majority, but then votes on nothing.
  bool is_voting() const {
    if (replica_.get_role() == vsr::Role::kPrimary) return replica_.reaches_majority();
    return replica_.get_role() == vsr::Role::kBackup && replica_.get_primary() != NodeId{};
  }
  // Whether this process has led the last view whose first entry it applied.
  bool was_last_to_lead() const { return led_epoch_ == leader_epoch_; }
  // The op of the last kSetFormat entry that this process applied.
  Op get_format_change_op() const { return format_change_op_; }
  // The primary as far as this replica knows, or NodeId{}.
  NodeId get_primary() const { return admission_.get_location().node; }
  LeaderEpoch get_leader_epoch() const override { return leader_epoch_; }
  LeaderEpoch get_min_leader_epoch() const override;
  bool can_propose() const override;
  const vsr::Replica& get_protocol() const { return replica_; }
  vsr::StateMachine& get_machine() const { return *machine_; }
  Checkpointer& get_checkpointer() { return checkpointer_; }
  SnapshotSource& get_snapshot_source() { return snapshot_source_; }
  ServedCalls& get_served_calls() { return served_calls_; }
  // Requires a record store. Not for use after close_replica.
  RecordRepair& get_record_repair();
  // Not for use after close_replica.
  ForkMonitor& get_fork_monitor() { return *fork_monitor_; }

  void collect_heartbeats(MonotonicTime now,
                          absl::FunctionRef<void(NodeId, const vsr::Heartbeat&)> add_heartbeat);

 private:
  // It only advances. A replica that is finishing admits no request.
  enum class Lifecycle : std::uint8_t { kServing, kFinishing, kClosed };

  HostedReplica(ReplicaContext& context, const GroupType& type, vsr::BootState boot);

  // vsr::Effects
  void send_frame(NodeId node, const Buffer& frame) override;
  void write_entry(const format::Entry& entry) override;
  void write_state(const format::DurableState& state) override;
  void request_state_transfer(NodeId donor) override;
  bool is_transferring_state() const override { return transfer_ != nullptr; }
  void archive_entries(const std::vector<format::Entry>& entries) override;
  bool should_defer_entries() override;
  bool has_entry_space(std::size_t size) override {
    return machine_->get_record_store() == nullptr ? !context_.store.is_denied_ring_space(group_)
                                                   : context_.store.admit_peer_entries(size);
  }
  bool has_staging_space() const override;
  bool has_node_failed(NodeId node) override { return context_.owner.has_node_failed(node); }
  bool is_applying_paused() const;
  // A copy for a move or a rebuild leaves the last space of a disk to the members on it.
  bool is_move_short_of_space() const {
    return context_.store.is_disk_nearly_full() &&
           replica_.get_durable_state().group.topic >= kFirstUserTopic &&
           replica_.get_membership().find_member(context_.options.node_id) == nullptr;
  }

  // vsr::StateMachineHost
  void propose_command(Buffer body, std::uint32_t offset_count,
                       vsr::ProposalCallback on_outcome) override;
  void confirm_leadership(vsr::ProposalCallback on_outcome) override;
  void confirm_view(vsr::ProposalCallback on_outcome) override;
  std::size_t get_max_command_size() const override { return context_.max_command_size; }
  FormatVersion get_format_version() const override { return replica_.get_format_version(); }
  bool is_disk_full() const override {
    return context_.store.is_disk_full() || replica_.depends_on_full_peer();
  }
  bool lacks_majority_with_space() const override {
    const std::size_t full_count =
        replica_.count_full_peers() + (context_.store.is_disk_full() ? 1 : 0);
    return 2 * full_count >= replica_.get_membership().members.size();
  }
  bool is_disk_nearly_full() const override {
    return context_.store.is_disk_full() || context_.store.is_disk_nearly_full();
  }
  bool has_transfer_space() const override {
    return !context_.store.is_disk_full() && !is_move_short_of_space();
  }
  // Only its repair makes a primary's records readable.
  bool has_repair_space() const override {
    return !context_.store.is_disk_full() || replica_.get_role() == vsr::Role::kPrimary;
  }
  bool is_sealed() const override { return replica_.is_sealed(); }
  bool has_current_settings() const override { return get_time() < context_.settings_deadline; }
  std::uint64_t start_settings_barrier() override {
    return context_.settings_barrier.get_next_id();
  }
  bool poll_settings_barrier(std::uint64_t id) override {
    return context_.settings_barrier.poll_request(id, replica_.get_progress(),
                                                  replica_.get_membership().get_majority_size());
  }
  void refuse_requests_in_flight() override { publish_location(); }
  void report_fatal_error(const Error& error) override;
  void request_checkpoint() override { checkpointer_.request_checkpoint(); }
  void resume_applying() override { schedule_advance(); }
  void request_repair() override;
  void replicate_range_file(const format::RangeFile& file,
                            vsr::RangeStore::Callback on_done) override {
    if (!is_closed())
      get_record_repair().get_range_replicator().replicate_file(file, std::move(on_done));
  }
  void release_in_background(std::shared_ptr<const void> object) override {
    context_.snapshots.release_in_background(std::move(object));
  }

  bool is_closed() const { return lifecycle_ == Lifecycle::kClosed; }
  MonotonicTime get_time() const { return context_.loop.get_monotonic_time(); }
  format::CheckpointViewStart find_checkpoint_view_start(const format::DurableState& state) const;
  void adopt_snapshot_header(const ReplicaSnapshot& snapshot);
  Result<ReplicaSnapshot> check_snapshot(ReplicaSnapshot snapshot, NodeId donor);
  bool may_descend_from_state(const ReplicaSnapshot& snapshot) const;
  void install_snapshot(Result<ReplicaSnapshot> snapshot, NodeId donor);
  void checkpoint_loaded_snapshot(ReplicaSnapshot snapshot);
  bool is_transfer_obsolete() const;
  void repair_state(NodeId donor);
  void advance_replica();
  void advance_leadership_check();
  void update_witness();
  void report_staged_size(std::size_t size) {
    context_.staged_size += size - std::exchange(reported_staged_size_, size);
  }
  void report_retained_size(std::size_t size) {
    context_.retained_size += size - std::exchange(reported_retained_size_, size);
  }
  void apply_entries();
  void trim_entry_cache();
  bool can_start_leading() const;
  bool skip_lost_leader_epochs();
  void stop_leading();
  void publish_location();
  bool has_proposal_space() const;
  void admit_requests();
  void execute_request(AdmissionQueue::WaitingRequest& waiting);
  void expire_requests(MonotonicTime now);
  void probe_stalled_disk(MonotonicTime now);
  void propose_entry(format::EntryKind kind, Buffer body, std::uint32_t offset_count,
                     vsr::ProposalCallback on_outcome);

  ReplicaContext& context_;
  const GroupType& type_;
  GroupId group_;
  vsr::Replica replica_;
  std::unique_ptr<vsr::StateMachine> machine_;
  LeaderEpoch leader_epoch_;
  // Ends at the last applied entry.
  Lineage lineage_;
  std::optional<LeaderEpoch> led_epoch_;
  Op format_change_op_;
  // The view in which the state machine leads.
  std::optional<format::EpochView> leading_view_;
  AdmissionQueue admission_;
  AdmissionPacer::Waiter pacing_waiter_{[this] { schedule_advance(); }};
  // Since when the first waiting request has not been admitted.
  std::optional<MonotonicTime> admission_stall_start_;
  ProposalTracker proposals_;
  std::pair<format::EpochView, Op> last_proposal_;
  RingQueue<storage::WalSequence> wal_sequences_;
  storage::WitnessedReplica witnessed_;
  Checkpointer checkpointer_;
  std::unique_ptr<ForkMonitor> fork_monitor_ = std::make_unique<ForkMonitor>(context_, *this);
  SnapshotWorker snapshot_worker_{context_};
  SnapshotSource snapshot_source_{context_.loop};
  ServedCalls served_calls_;
  // Once it has started, no entry is applied.
  std::unique_ptr<StateTransfer> transfer_;
  // The commit point when transfer_ was requested. Absent if it repairs the state.
  std::optional<Op> transfer_commit_;
  // The first periodic tasks create it, so damage that boot finds waits for them.
  std::optional<RecordRepair> repair_;
  StateRepair state_repair_{context_, replica_, [this](NodeId donor) { repair_state(donor); }};
  std::optional<MonotonicTime> cache_pin_deadline_;
  std::vector<Task> seal_waiters_;
  std::set<NodeId> fenced_nodes_;
  // This replica's part of ReplicaContext::staged_size.
  std::size_t reported_staged_size_ = 0;
  std::size_t reported_retained_size_ = 0;
  bool has_untrimmed_entries_ = false;
  std::uint32_t period_count_ = 0;
  // ReplicaContext::liveness_generation at the last tick.
  std::uint32_t liveness_generation_ = context_.liveness_generation;
  std::uint32_t pending_archive_count_ = 0;
  bool is_active_ = false;
  bool is_replay_postponed_ = false;
  bool is_isolated_ = false;
  bool is_suspended_ = false;
  bool is_admitting_ = false;
  // can_propose has returned false. Its callers run again before the next request is admitted.
  mutable bool has_refused_proposal_ = false;
  // should_defer_entries has returned true since the last tick.
  bool has_deferred_entries_ = false;
  // The WAL has asked for an advance, in which the protocol stores those entries.
  bool should_resume_entries_ = false;
  bool is_seal_handled_ = false;
  bool is_deleted_ = false;
  // The calls of drain_proposals that have not completed.
  std::uint32_t drain_count_ = 0;
  io::DeferredCall advance_call_{context_.loop, [this] { advance_replica(); }};
  Lifecycle lifecycle_ = Lifecycle::kServing;
  Lifetime lifetime_;
};

}  // namespace vrlog::replica
