#include "replica/host/hosted_replica.h"

#include "base/checksum.h"
#include "base/log.h"
#include "base/probe.h"
#include "format/features.h"
#include "replica/host/min_leader_epoch.h"
#include "storage/replica_files.h"

namespace vrlog::replica {
namespace {

// The bytes of request bodies that share one entry. A larger request gets an entry of its own.
constexpr std::size_t kMaxPackedSize = 512 << 10;
constexpr Duration kCachePinDuration = 3s;
// A peer loads and stores a snapshot at no less than this many bytes a second.
constexpr std::uint64_t kMinSnapshotInstallRate = 16 << 20;
constexpr Duration kMaxLearnerTransferDelay = 250ms;
constexpr std::size_t kPinnedCacheFactor = 4;
constexpr std::uint32_t kPeriodsPerProbeAnswer = 10;
// Applying this many entries takes about as long as visiting one replica of a batch.
constexpr std::size_t kAppliedEntriesPerReplica = 8;

// A release before 1.3.0 stores and sends no lineage.
Lineage get_snapshot_lineage(const ReplicaSnapshot& snapshot) {
  if (snapshot.lineage.head == snapshot.entry) return snapshot.lineage;
  return {.base = snapshot.entry.op, .head = snapshot.entry};
}

}  // namespace

HostedReplica::HostedReplica(ReplicaContext& context, const GroupType& type, vsr::BootState boot)
    : context_(context),
      type_(type),
      group_(boot.durable.group),
      replica_(context.options.replica, *this, std::move(boot)),
      admission_(context.options.node_id, type),
      checkpointer_(context, *this) {}

Result<std::unique_ptr<HostedReplica>> HostedReplica::open_replica(
    ReplicaContext& context, const GroupType& type, vsr::BootState boot,
    const std::optional<storage::RecoveredCheckpoint>& checkpoint) {
  const GroupId group = boot.durable.group;
  const bool has_segments = !boot.is_new || checkpoint;
  ReplicaSnapshot snapshot;
  CheckpointAnnex annex;
  if (checkpoint) {
    snapshot = TRY(format::decode_value<ReplicaSnapshot>(checkpoint->content, checkpoint->version));
    const Buffer bytes =
        checkpoint->annex ? *checkpoint->annex
                          : TRY(storage::read_checkpoint_annex(
                                context.loop.get_disk(), context.store.get_replica_directory(group),
                                boot.durable.checkpoint));
    annex = format::decode_value<CheckpointAnnex>(bytes, checkpoint->version).value_or(annex);
    snapshot.lineage = annex.lineage;
  }
  boot.applied = snapshot.protocol_state;
  boot.boot_id = context.loop.generate_random();
  std::unique_ptr<HostedReplica> hosted(new HostedReplica(context, type, std::move(boot)));
  hosted->machine_ =
      TRY(type.create_machine({.group = group,
                               .host = *hosted,
                               .segment_directory = context.store.get_segment_directory(group),
                               .segment_cache = context.segment_cache,
                               .clock = context.running_clock,
                               .has_segments = has_segments,
                               .checkpoint = checkpoint}));
  if (vsr::RecordStore* records = hosted->machine_->get_record_store()) {
    records->remove_unlisted_files(annex.record_files, snapshot.end_offset);
  }
  if (checkpoint) {
    hosted->adopt_snapshot_header(snapshot);
    hosted->checkpointer_.continue_chain(
        TRY(load_checkpoint(*hosted->machine_, *checkpoint, snapshot)));
  }
  return hosted;
}

void HostedReplica::close_replica() {
  lifecycle_ = Lifecycle::kClosed;
  if (is_leading()) stop_leading();
  admission_.set_location({});
  admission_.answer_probes();
  proposals_.abandon_proposals();
  checkpointer_.cancel_checkpoints();
  served_calls_.fail_calls();
  transfer_.reset();
  repair_.reset();
  fork_monitor_.reset();
  snapshot_worker_.cancel_jobs();
}

void HostedReplica::report_fatal_error(const Error& error) {
  lifecycle_ = Lifecycle::kClosed;
  context_.owner.handle_replica_error(
      make_error(error.code, error.cause, "group {}: {}", group_, error.message).value());
}

void HostedReplica::send_frame(NodeId node, const Buffer& frame) {
  if (is_closed() || is_suspended_) return;
  if (fenced_nodes_.contains(node)) return;
  context_.network.send_frame(node, net::Lane::kReplication, frame);
}

void HostedReplica::collect_heartbeats(
    MonotonicTime now, absl::FunctionRef<void(NodeId, const vsr::Heartbeat&)> add_heartbeat) {
  if (!is_suspended_ && fenced_nodes_.empty()) {
    replica_.collect_heartbeats(now, add_heartbeat);
    return;
  }
  replica_.collect_heartbeats(now, [&](NodeId node, vsr::Heartbeat heartbeat) {
    if (is_suspended() || fenced_nodes_.contains(node)) {
      heartbeat.hears_receiver = false;
      heartbeat.view_message.reset();
    }
    add_heartbeat(node, heartbeat);
  });
}

void HostedReplica::write_entry(const format::Entry& entry) {
  if (is_closed()) return;
  if (const std::size_t limit = context_.store.get_max_entry_size(); entry.frame.size() > limit) {
    report_fatal_error(
        make_error(ErrorCode::kRefused,
                   "entry size={} exceeds this WAL's limit={}; give the node an empty "
                   "data directory and the wal_size of its peers",
                   entry.frame.size(), limit)
            .value());
    return;
  }
  wal_sequences_.push_element(context_.store.append_entry(entry));
  context_.owner.watch_wal_sequence(group_, wal_sequences_.back());
}

bool HostedReplica::is_applying_paused() const {
  return (transfer_ && transfer_->has_started()) || is_suspended_ ||
         snapshot_worker_.is_loading() || machine_->is_backlogged();
}

bool HostedReplica::should_defer_entries() {
  return is_applying_paused() && context_.store.is_backlogged(group_);
}

void HostedReplica::handle_wal_progress(storage::WalSequence durable_sequence) {
  std::size_t entry_count = 0;
  for (; !wal_sequences_.empty() && wal_sequences_.front() <= durable_sequence; ++entry_count) {
    wal_sequences_.pop_front();
  }
  if (entry_count == 0) return;
  replica_.handle_entries_durable(entry_count, get_time());
  schedule_advance();
}

void HostedReplica::archive_entries(const std::vector<format::Entry>& entries) {
  if (is_closed()) return;
  ++pending_archive_count_;
  fork_monitor_->archive_entries(entries, [this] { --pending_archive_count_; });
}

format::CheckpointViewStart HostedReplica::find_checkpoint_view_start(
    const format::DurableState& state) const {
  const Op op = state.checkpoint.entry.op;
  const Lineage::ViewStart start = lineage_.find_view_start(op);
  // During an installation, lineage_ is that of the donor.
  if (!has_feature(state.format_version, Feature::kForkEvidence) || !start.is_unique ||
      lineage_.head != replica_.get_applied_id()) {
    return {};
  }
  return {.checkpoint_op = op, .entry = start.id};
}

void HostedReplica::write_state(const format::DurableState& state) {
  if (is_closed()) return;
  // The record can release the archived entries in the WAL. The replica's file work runs in order.
  if (pending_archive_count_ > 0) {
    return context_.store.submit_replica_work(
        group_, [](io::Disk& /*disk*/, const std::string& /*path*/) { return Result<>(); },
        lifetime_.guard_callback([this, state] { write_state(state); }));
  }
  format::DurableState record = state;
  record.view_start = find_checkpoint_view_start(state);
  context_.store.write_state(record, lifetime_.guard_callback([this] {
    if (is_closed()) return;
    send_event(std::mem_fn(&vsr::Replica::handle_state_durable));
    checkpointer_.handle_state_durable();
    if (!replica_.get_durable_state().is_sealed) return;
    for (Task& on_durable : std::exchange(seal_waiters_, {})) on_durable();
  }));
}

void HostedReplica::set_deleted(bool is_deleted) {
  if (!std::exchange(is_deleted_, is_deleted) && is_deleted) proposals_.abandon_proposals();
}

void HostedReplica::drain_proposals(Task on_done) {
  if (!is_leading()) proposals_.abandon_proposals();
  if (!proposals_.has_proposals()) return on_done();
  ++drain_count_;
  proposals_.add_follower([this, on_done = std::move(on_done)](vsr::Outcome) mutable {
    --drain_count_;
    on_done();
  });
}

void HostedReplica::seal_group(Task on_durable) {
  if (replica_.get_durable_state().is_sealed) return on_durable();
  seal_waiters_.push_back(std::move(on_durable));
  send_event(std::mem_fn(&vsr::Replica::seal_group));
}

ReplicaSnapshot HostedReplica::make_snapshot_header() const {
  return {.entry = replica_.get_applied_id(),
          .end_offset = replica_.get_applied_end_offset(),
          .leader_epoch = leader_epoch_,
          .protocol_state = replica_.get_applied_state(),
          .origin = state_repair_.get_origin(),
          .lineage = lineage_};
}

ReplicaSnapshot HostedReplica::save_snapshot() const {
  ReplicaSnapshot snapshot = make_snapshot_header();
  snapshot.machine_state = machine_->save_snapshot(snapshot.protocol_state.format_version);
  return snapshot;
}

void HostedReplica::save_snapshot(Function<void(ReplicaSnapshot)> on_done) {
  snapshot_worker_.save_snapshot(*machine_, make_snapshot_header(), std::move(on_done));
}

void HostedReplica::adopt_snapshot_header(const ReplicaSnapshot& snapshot) {
  leader_epoch_ = snapshot.leader_epoch;
  lineage_ = get_snapshot_lineage(snapshot);
  state_repair_.adopt_origin(snapshot.origin);
}

Lineage HostedReplica::get_lineage() const {
  Lineage lineage = lineage_;
  const Op commit = replica_.get_commit_id().op;
  while (lineage.head.op < commit) lineage.add_entry(*replica_.find_entry(lineage.head.op + 1));
  return lineage;
}

void HostedReplica::pin_entry_cache(std::size_t snapshot_size) {
  cache_pin_deadline_ = get_time() + kCachePinDuration +
                        compute_transfer_time(snapshot_size, kMinSnapshotInstallRate);
}

void HostedReplica::request_state_transfer(NodeId donor) {
  if (is_closed() || is_suspended_ || transfer_ || replica_.get_fork()) return;
  if (is_move_short_of_space()) return;
  // No majority waits for a learner, and the syncs of many transfers that end together delay the
  // WAL.
  const bool is_learner = replica_.get_role() == vsr::Role::kLearner;
  const Duration start_delay(
      is_learner ? context_.loop.generate_random() % kMaxLearnerTransferDelay.count() : 0);
  transfer_commit_ = replica_.get_commit_id().op;
  transfer_ = std::make_unique<StateTransfer>(
      context_, *this, donor, start_delay,
      [this](Offset end) {
        const std::int64_t offset_count = end - replica_.get_applied_end_offset();
        return offset_count <= 0 || replica_.reserve_offsets(offset_count, get_time());
      },
      [this, donor](Result<ReplicaSnapshot> snapshot) {
        install_snapshot(std::move(snapshot), donor);
      });
}

void HostedReplica::repair_state(NodeId donor) {
  if (replica_.get_role() == vsr::Role::kPrimary) {
    send_event([donor](vsr::Replica& protocol, MonotonicTime now) {
      protocol.start_handover(donor, now);
    });
  } else if (!transfer_) {
    hit_probe<"node.state_repair_started">();
    log_warning("event=state_repair_started group={} donor={}", group_, donor);
    request_state_transfer(donor);
    transfer_commit_.reset();
  }
}

// The donor may cache fewer entries than a peer that the replica has reached since.
bool HostedReplica::is_transfer_obsolete() const {
  if (!transfer_ || !transfer_->can_cancel() || is_installing()) return false;
  if (replica_.get_role() == vsr::Role::kPrimary) return true;
  const Op commit = replica_.get_commit_id().op;
  if (!transfer_commit_ || commit <= *transfer_commit_ || replica_.needs_state_transfer())
    return false;
  // Applying an entry discards the imported records behind it.
  const vsr::RecordStore* records = machine_->get_record_store();
  return records == nullptr || records->get_stored_range().end <= replica_.get_commit_end_offset();
}

bool HostedReplica::may_descend_from_state(const ReplicaSnapshot& snapshot) const {
  const Ancestry ancestry = compare_lineages(get_lineage(), get_snapshot_lineage(snapshot));
  if (ancestry != Ancestry::kUnknown || snapshot.entry.op < lineage_.head.op) {
    return ancestry != Ancestry::kForked;
  }
  // None of these decreases along one log.
  const format::Membership& own = replica_.get_applied_state().membership;
  const format::Membership& other = snapshot.protocol_state.membership;
  return snapshot.leader_epoch >= leader_epoch_ &&
         snapshot.end_offset >= replica_.get_applied_end_offset() &&
         (other.epoch > own.epoch || other == own || own.members.empty());
}

Result<ReplicaSnapshot> HostedReplica::check_snapshot(ReplicaSnapshot snapshot, NodeId donor) {
  if (!replica_.may_install_checkpoint(snapshot.entry) || !may_descend_from_state(snapshot)) {
    fork_monitor_->report_different_log(donor);
    return make_error(ErrorCode::kFailedPrecondition, "the snapshot of node {} has another history",
                      donor);
  }
  // A snapshot at the applied op is of use only to repair the state.
  const Op op = replica_.get_applied_id().op;
  if (snapshot.entry.op < (state_repair_.get_origin().has_other_build ? op : op + 1)) {
    return make_error(ErrorCode::kUnavailable, "the donor is not ahead of op={}", op);
  }
  const FormatVersion version = snapshot.protocol_state.format_version;
  if (!context_.options.format_versions.contains(version)) {
    return make_error(ErrorCode::kUnsupportedVersion, "the donor is at format version={}", version);
  }
  return snapshot;
}

void HostedReplica::install_snapshot(Result<ReplicaSnapshot> snapshot, NodeId donor) {
  if (snapshot) snapshot = check_snapshot(*std::move(snapshot), donor);
  // An installation cannot be cancelled, and nothing is applied until its checkpoint has space.
  if (snapshot && replica_.should_skip_checkpoint_install())
    snapshot = make_error(ErrorCode::kNoSpace, "the disk is too full to install a snapshot");
  if (!snapshot) {
    hit_probe<"node.state_transfer_failed">();
    log_warning("event=state_transfer_failed group={} reason={:?}", group_,
                snapshot.error().message);
    transfer_.reset();
    schedule_advance();
    return;
  }
  proposals_.abandon_proposals();
  snapshot_worker_.load_snapshot(*machine_, *snapshot,
                                 [this, snapshot = *snapshot](const Result<>& loaded) {
                                   if (!loaded) return report_fatal_error(loaded.error());
                                   checkpoint_loaded_snapshot(snapshot);
                                 });
}

void HostedReplica::checkpoint_loaded_snapshot(ReplicaSnapshot snapshot) {
  adopt_snapshot_header(snapshot);
  checkpointer_.install_checkpoint(std::move(snapshot), [this] {
    if (replica_.get_applied_id() != lineage_.head) {
      // Only a boot returns the state machine to the log that the replica has kept.
      return report_fatal_error(
          {ErrorCode::kRestartRequired, "it stopped at a fork while it installed a snapshot"});
    }
    hit_probe<"node.state_transfer_completed">();
    log_info("event=state_transfer_completed group={} op={}", group_, replica_.get_applied_id().op);
    ++context_.statistics.state_transfer_count;
    transfer_.reset();
  });
}

void HostedReplica::handle_tick(MonotonicTime now) {
  if (is_closed()) return;
  is_replay_postponed_ = false;
  liveness_generation_ = context_.liveness_generation;
  replica_.handle_tick(now);
  advance_replica();
}

void HostedReplica::run_periodic_tasks(MonotonicTime now) {
  if (is_closed()) return;
  if (is_leading()) machine_->handle_tick();
  if (++period_count_ % kPeriodsPerProbeAnswer == 0) admission_.answer_probes();
  if (cache_pin_deadline_ && *cache_pin_deadline_ <= now) cache_pin_deadline_.reset();
  wal_sequences_.shrink_if_empty();
  proposals_.release_memory();
  probe_stalled_disk(now);
  expire_requests(now);
  checkpointer_.handle_tick(now);
  fork_monitor_->run_periodic_tasks(!transfer_ && !is_suspended_ && lineage_.head.op > Op{}, now);
  if (!transfer_) state_repair_.review_digests();
  if (machine_->get_record_store() != nullptr) get_record_repair().review_damage();
}

RecordRepair& HostedReplica::get_record_repair() {
  if (!repair_) repair_.emplace(context_, replica_, *machine_->get_record_store(), *fork_monitor_);
  return *repair_;
}

void HostedReplica::request_repair() {
  if (!is_closed() && repair_) repair_->review_damage();
}

bool HostedReplica::can_delay_heartbeat(NodeId sender, const vsr::Heartbeat& heartbeat) const {
  return replica_.can_delay_heartbeat(sender, heartbeat) && type_.has_records() &&
         !proposals_.has_waiting_barriers() && !admission_.has_probes();
}

void HostedReplica::handle_heartbeat(NodeId sender, const vsr::Heartbeat& heartbeat,
                                     bool is_announcement) {
  replica_.handle_heartbeat(sender, heartbeat, get_time());
  if (is_announcement) return schedule_advance();
  fork_monitor_->handle_heartbeat(heartbeat);
  // Otherwise the replicas of an idle group would keep activating each other.
  if (is_active_ || !replica_.is_quiescent()) schedule_advance();
}

void HostedReplica::activate_replica() {
  if (!std::exchange(is_active_, true)) context_.owner.activate_replica(group_);
}

bool HostedReplica::deactivate_replica() {
  is_active_ = !replica_.is_quiescent() || is_transferring() || is_suspended_ ||
               cache_pin_deadline_ || !admission_.get_requests().empty() ||
               proposals_.has_waiting_barriers();
  return !is_active_;
}

Duration HostedReplica::get_idle_duration(MonotonicTime now) const {
  const bool is_primary = replica_.get_role() == vsr::Role::kPrimary;
  // A node whose only copy is unusable sends nothing, and waits for the primary's heartbeats.
  const auto is_live = [this](NodeId node) {
    return !context_.owner.has_node_failed(node) ||
           context_.network.is_connected(node, net::Lane::kReplication);
  };
  if (is_primary != is_leading() || has_refused_proposal_ || state_repair_.is_pending() ||
      replica_.has_failed_peer(is_live) || replica_.is_loss_confirmed()) {
    return Duration::zero();
  }
  return std::min(checkpointer_.get_idle_duration(now),
                  is_primary ? machine_->get_idle_duration() : Duration::max());
}

void HostedReplica::schedule_advance() {
  activate_replica();
  if (!is_replay_postponed_) advance_call_.schedule_call();
}

void HostedReplica::postpone_replay() {
  is_replay_postponed_ = true;
  context_.owner.schedule_background_advance(group_);
}

void HostedReplica::continue_replay() {
  is_replay_postponed_ = false;
  activate_replica();
  advance_replica();
}

void HostedReplica::update_witness() {
  const storage::WitnessedReplica current{
      .fresh_incarnation =
          replica_.is_fresh()
              ? storage::encode_freshness(replica_.get_durable_state().identity.incarnation,
                                          replica_.is_attested())
              : Incarnation{},
      .commit = replica_.get_commit_id()};
  if (!is_closed() && std::exchange(witnessed_, current) != current)
    context_.store.witness_replica(group_, current);
}

void HostedReplica::advance_replica() {
  // A request or a peer's message does not wait for the sweep that reports a failed node.
  if (liveness_generation_ != context_.liveness_generation && !is_closed())
    return handle_tick(get_time());
  if (replica_.get_fork() && !is_closed()) {
    if (!is_installing()) transfer_.reset();
    fork_monitor_->store_fork();
  }
  if (is_transfer_obsolete()) {
    hit_probe<"node.state_transfer_cancelled">();
    log_info("event=state_transfer_cancelled group={} commit={}", group_,
             replica_.get_commit_id().op);
    transfer_.reset();
  }
  update_witness();
  apply_entries();
  if (is_closed()) return;
  if (!is_leading() && can_start_leading() && context_.owner.prepare_leading(*this) &&
      skip_lost_leader_epochs()) {
    leading_view_ = replica_.get_leading_view();
    led_epoch_ = leader_epoch_;
    if (vsr::RecordStore* records = machine_->get_record_store())
      records->discard_unapplied_records({});
    machine_->start_leading();
    publish_location();
  } else if (!is_leading() && replica_.get_primary() != get_primary()) {
    publish_location();
  }
  if (is_leading() && lifecycle_ == Lifecycle::kServing) admit_requests();
  if (!proposals_.has_waiting_barriers()) return;
  if (!is_leading()) {
    proposals_.drop_waiting_barriers();
    proposals_.resolve_proposals({}, {});
  } else if (group_ != kControlGroup || context_.store.is_disk_full() || replica_.has_full_peer()) {
    // On a full disk, no checkpoint may be able to free the WAL space of a kBarrier entry.
    advance_leadership_check();
  } else if (replica_.can_propose()) {
    // The control primary also relies on a majority being able to write.
    propose_entry(format::EntryKind::kBarrier, {}, 0, nullptr);
  }
}

// One check at a time serves all reads that arrived during the previous one.
void HostedReplica::advance_leadership_check() {
  if (!proposals_.has_leadership_check()) {
    proposals_.start_leadership_check();
    replica_.start_leadership_check(get_time());
  }
  if (!replica_.is_leadership_confirmed()) return;
  hit_probe<"node.leadership_checked_without_entry">();
  proposals_.finish_leadership_check(*leading_view_, replica_.get_applied_id());
  if (proposals_.has_waiting_barriers()) schedule_advance();
}

void HostedReplica::apply_entries() {
  // The appends in flight can still commit, but the salvaged copy may lack them.
  if (is_sealed() && !std::exchange(is_seal_handled_, true)) proposals_.abandon_proposals();
  const std::size_t max_count = kAppliedEntriesPerReplica * context_.options.replica_batch_size;
  for (std::size_t count = 0; !is_closed(); ++count) {
    if (is_leading() && (is_isolated_ || leading_view_ != replica_.get_leading_view())) {
      stop_leading();
    }
    if (is_applying_paused()) break;
    if (count == max_count && type_.has_records()) {
      hit_probe<"node.replay_continued_in_background">();
      context_.owner.schedule_background_advance(group_);
      break;
    }
    const format::Entry* entry = replica_.take_committed_entry();
    if (entry == nullptr) break;
    if (entry->kind == format::EntryKind::kViewStart) ++leader_epoch_;
    lineage_.add_entry(*entry);
    if (const Result<> applied = machine_->apply_entry(*entry); !applied) {
      report_fatal_error(applied.error());
      return;
    }
    context_.store.mark_applied(*entry);
    if (entry->kind == format::EntryKind::kCommand) {
      checkpointer_.record_applied_command(entry->frame.size());
    } else if (entry->kind == format::EntryKind::kDigest) {
      snapshot_worker_.compute_latest_digest(*machine_, replica_.get_applied_state().format_version,
                                             [this, op = entry->op](Checksum digest) {
                                               replica_.report_digest({op, digest}, get_time());
                                               activate_replica();
                                             });
    } else if (entry->kind == format::EntryKind::kSetFormat) {
      format_change_op_ = entry->op;
      // A release before 1.3.0 reports leader_epoch_ as the epoch that clients see.
      const LeaderEpoch client_epoch = machine_->find_client_epoch().value_or(leader_epoch_);
      if (was_last_to_lead()) led_epoch_ = client_epoch;
      leader_epoch_ = client_epoch;
      checkpointer_.schedule_checkpoint();
    }
    proposals_.resolve_proposals(entry->prepared_in, entry->get_id());
  }
  if (is_leading() && !is_sealed() && replica_.get_replicated_op() >= replica_.get_applied_id().op)
    machine_->handle_full_replication();
  replica_.trim_cache(cache_pin_deadline_ ? kPinnedCacheFactor * context_.options.entry_cache_size
                                          : context_.entry_cache_share);
}

bool HostedReplica::can_start_leading() const {
  if (context_.disk_check_deadline && group_ != kControlGroup) return false;
  // After an isolation the view is the same, and its earlier proposals must be applied first.
  const std::optional<format::EpochView> view = replica_.get_leading_view();
  return view && !is_isolated_ && std::pair(*view, replica_.get_applied_id().op) >= last_proposal_;
}

LeaderEpoch HostedReplica::get_min_leader_epoch() const {
  return derive_min_leader_epoch(replica_.get_view().view);
}

// Returns true once the replica may lead. A format without RaiseEpochCommand takes one kViewStart
// entry for each epoch.
bool HostedReplica::skip_lost_leader_epochs() {
  constexpr std::int32_t kMaxEntryCount = 1000;
  const std::optional<LeaderEpoch> epoch = machine_->find_client_epoch();
  const FormatVersion version = replica_.get_format_version();
  if (!epoch || *epoch >= get_min_leader_epoch() || has_feature(version, Feature::kMinLeaderEpoch))
    return true;
  if (!replica_.can_propose() || replica_.get_status().head > replica_.get_applied_id().op)
    return false;
  const Buffer body = format::encode_value(context_.loop.generate_random(), version);
  const std::int32_t entry_count = std::min(get_min_leader_epoch() - *epoch, kMaxEntryCount);
  for (std::int32_t index = 0; index < entry_count; ++index)
    replica_.propose_entry(format::EntryKind::kViewStart, body, 0, get_time());
  return false;
}

void HostedReplica::stop_leading() {
  leading_view_.reset();
  machine_->stop_leading();
  proposals_.drop_waiting_barriers();
  proposals_.resolve_proposals({}, {});
  // Without a majority, the replica would not learn their outcome.
  if (drain_count_ > 0) proposals_.abandon_proposals();
  publish_location();
}

void HostedReplica::publish_location() {
  PrimaryLocation location{.node = replica_.get_primary()};
  if (is_leading()) {
    location = {.node = context_.options.node_id,
                .leader_epoch = leader_epoch_,
                .token = AdmissionToken{context_.loop.generate_random() | 1U}};
  }
  admission_.set_location(location);
  context_.owner.handle_primary_change(*this);
}

void HostedReplica::handle_request(RoutedRequest& request, ReplyAddress reply_address,
                                   AdmissionPacer& pacer) {
  begin_replay();
  const bool is_ordered = request.request.is_ordered;
  if (is_ordered) {
    pacer.record_request(pacing_waiter_, request.request.body.size(),
                         admission_.get_requests().empty());
  }
  admission_.add_request(request, std::move(reply_address));
  if (!is_ordered || !pacing_waiter_.is_linked()) schedule_advance();
}

void HostedReplica::execute_request(AdmissionQueue::WaitingRequest& waiting) {
  if (waiting.request.version <= context_.options.format_versions.max) {
    machine_->handle_request(std::move(waiting.request), std::move(waiting.reply_address));
  } else {
    waiting.reply_address({.outcome = vsr::Outcome::kNotExecuted});
  }
}

void HostedReplica::admit_requests() {
  for (AdmissionQueue::WaitingRequest& read : admission_.get_reads()) execute_request(read);
  admission_.get_reads().clear();
  auto& requests = admission_.get_requests();
  // Requests would otherwise take all space before each tick, for as long as they saturate the
  // group.
  if (has_refused_proposal_ && has_proposal_space()) {
    has_refused_proposal_ = false;
    machine_->handle_tick();
    context_.owner.reconcile_primary(group_);
  }
  while (!requests.empty() && !pacing_waiter_.is_linked() && has_proposal_space()) {
    const std::size_t max_size = std::min(kMaxPackedSize, context_.max_command_size / 2);
    std::size_t count = 0;
    std::size_t size = 0;
    std::uint64_t offset_count = 0;
    for (const AdmissionQueue::WaitingRequest& waiting : requests) {
      size += waiting.request.body.size();
      if (count > 0 && size > max_size) break;
      offset_count += waiting.request.offset_count;
      ++count;
    }
    if (!replica_.reserve_offsets(offset_count, get_time())) return;
    admission_stall_start_.reset();
    is_admitting_ = true;
    for (; count > 0; --count) {
      execute_request(requests.front());
      requests.pop_front();
    }
    machine_->flush_requests();
    is_admitting_ = false;
  }
}

// The senders of the waiting requests have timed out. A new token refuses those requests.
void HostedReplica::expire_requests(MonotonicTime now) {
  admission_.get_requests().shrink_if_empty();
  if (admission_.get_requests().empty()) {
    admission_stall_start_.reset();
  } else if (!admission_stall_start_) {
    admission_stall_start_ = now;
  } else if (now - *admission_stall_start_ > context_.options.request_hold_timeout) {
    publish_location();
  }
}

// The protocol detects a stall by its own writes, and it gets none while other groups fill the WAL
// queue. A kBarrier entry bypasses that backlog.
void HostedReplica::probe_stalled_disk(MonotonicTime now) {
  const bool is_waiting = !admission_.get_requests().empty() || has_refused_proposal_;
  if (is_waiting && wal_sequences_.empty() && lifecycle_ == Lifecycle::kServing && is_leading() &&
      leading_view_ == replica_.get_leading_view() && replica_.can_propose() &&
      context_.store.is_backlogged(group_) &&
      context_.store.has_write_older_than(now - context_.options.replica.failure_timeout)) {
    propose_entry(format::EntryKind::kBarrier, {}, 0, nullptr);
  }
}

bool HostedReplica::has_proposal_space() const {
  return is_leading() && leading_view_ == replica_.get_leading_view() && replica_.can_propose() &&
         !context_.store.is_backlogged(group_);
}

bool HostedReplica::can_propose() const {
  if (is_admitting_ || has_proposal_space()) return true;
  has_refused_proposal_ = true;
  return false;
}

void HostedReplica::propose_command(Buffer body, std::uint32_t offset_count,
                                    vsr::ProposalCallback on_outcome) {
  propose_entry(format::EntryKind::kCommand, std::move(body), offset_count, std::move(on_outcome));
}

void HostedReplica::confirm_leadership(vsr::ProposalCallback on_outcome) {
  proposals_.add_barrier(std::move(on_outcome));
  schedule_advance();
}

void HostedReplica::confirm_view(vsr::ProposalCallback on_outcome) {
  proposals_.add_read(std::move(on_outcome));
  schedule_advance();
}

void HostedReplica::propose_entry(format::EntryKind kind, Buffer body, std::uint32_t offset_count,
                                  vsr::ProposalCallback on_outcome) {
  CHECK(is_leading(), "group={}", group_);
  const format::EntryId id =
      replica_.propose_entry(kind, std::move(body), offset_count, get_time());
  last_proposal_ = {*leading_view_, id.op};
  proposals_.add_proposal(*leading_view_, id, std::move(on_outcome));
  schedule_advance();
}

}  // namespace vrlog::replica
