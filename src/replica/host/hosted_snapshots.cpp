#include "base/log.h"
#include "base/probe.h"
#include "replica/host/hosted_replica.h"

// The part of HostedReplica that saves snapshots and installs those of a state transfer.
namespace vrlog::replica {
namespace {

constexpr Duration kCachePinDuration = 3s;
// A peer loads and stores a snapshot at no less than this many bytes a second.
constexpr std::uint64_t kMinSnapshotInstallRate = 16 << 20;
constexpr Duration kMaxLearnerTransferDelay = 250ms;

// A checkpoint that a release before 1.3.0 has stored has no lineage.
Lineage get_snapshot_lineage(const ReplicaSnapshot& snapshot) {
  if (snapshot.lineage.head == snapshot.entry) return snapshot.lineage;
  return {.base = snapshot.entry.op, .head = snapshot.entry};
}

}  // namespace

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
  if (transfer_commit_ && replica_.should_replace_donor(transfer_->get_donor())) return true;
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
    replica_.record_transfer_failure();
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

}  // namespace vrlog::replica
