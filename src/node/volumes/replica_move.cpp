#include "node/volumes/replica_move.h"

#include "base/log.h"
#include "base/probe.h"
#include "storage/move_marker.h"
#include "storage/replica_files.h"

namespace vrlog::node {
namespace {

constexpr Duration kPreparationTimeout = 10min;

Result<storage::RecoveredCheckpoint> read_checkpoint_file(io::Disk& disk, const std::string& path,
                                                          const format::CheckpointId& id) {
  const format::Frame frame =
      TRY(storage::read_frame_file(disk, path + '/' + storage::get_checkpoint_name(id), {}));
  const auto file = TRY(format::decode_frame<storage::CheckpointFile>(frame));
  if (file.id != id)
    return make_error(ErrorCode::kCorruption, "path={} has op={}", path, file.id.entry.op);
  const Buffer annex = TRY(storage::read_checkpoint_annex(disk, path, id));
  return storage::RecoveredCheckpoint{{file.content, frame.envelope.version}, {}, annex};
}

// Returns the entries above the checkpoint, if all are in memory and they fit in max_size.
std::optional<std::vector<format::Entry>> collect_entries(const vsr::Replica& protocol,
                                                          std::size_t max_size) {
  std::vector<format::Entry> entries;
  const Op head = protocol.get_status().head;
  for (Op op = protocol.get_durable_state().checkpoint.entry.op; ++op <= head;) {
    const format::Entry* entry = protocol.find_entry(op);
    if (entry == nullptr || entry->frame.size() > max_size) return std::nullopt;
    max_size -= entry->frame.size();
    entries.push_back(*entry);
  }
  return entries;
}

}  // namespace

bool ReplicaMove::can_move(const replica::HostedReplica& replica,
                           const storage::ShardStore& store) {
  const vsr::Replica& protocol = replica.get_protocol();
  const vsr::RecordStore* records = replica.get_machine().get_record_store();
  // Without space for a state transfer, a replica that is behind never completes a view change.
  const bool is_blocked = protocol.get_role() == vsr::Role::kViewChange && store.is_disk_full();
  if (records == nullptr || records->has_damage() || (!replica.is_voting() && !is_blocked) ||
      replica.is_suspended() || !protocol.is_fresh() || protocol.get_fork()) {
    return false;
  }
  const vsr::ReplicaStatus status = protocol.get_status();
  const format::DurableState& state = protocol.get_durable_state();
  // The write of such an entry waits for its reservation.
  if (const format::Entry* head = protocol.find_entry(status.head);
      head != nullptr && head->end_offset > state.offset_limit)
    return false;
  // Committed entries of a later view can have replaced the log that state names.
  if (is_blocked && state.log_head.op > state.checkpoint.entry.op) {
    const format::Entry* recorded_head = protocol.find_entry(state.log_head.op);
    if (recorded_head == nullptr || recorded_head->get_id() != state.log_head) return false;
  }
  return !status.has_holes && !protocol.is_writing_state() && state.damage == format::LogDamage{} &&
         status.view == format::EpochView{state.membership.epoch, state.view} &&
         (is_blocked || status.log_view == status.view) && state.log_view == status.log_view;
}

ReplicaMove::ReplicaMove(GroupId group, replica::ReplicaSet& source, replica::ReplicaSet& target)
    : group_(group), source_(&source), target_(&target) {
  log_info("event=replica_move_started group={} source={:?} target={:?}", group,
           source.get_volume().get_path(), target.get_volume().get_path());
  replica::ReplicaContext& context = target.get_context();
  copier_ = std::make_unique<SegmentCopier>(
      group, source.get_context(), context, [this, &loop = context.loop](const Error& error) {
        loop.defer_task(guard_step([this, error] { cancel_move(error.message); }));
      });
  const format::DurableState& state =
      source.find_replica(group)->get_protocol().get_durable_state();
  const auto await_checkpoint = [this, &loop = context.loop] {
    step_ = Step::kAwaitingCheckpoint;
    preparation_deadline_ = loop.get_monotonic_time() + kPreparationTimeout;
  };
  format_version_ = state.format_version;
  marker_.placeholder = Incarnation{context.loop.generate_random()};
  format::DurableState placeholder = vsr::make_learner_state(
      group, {state.identity.node, marker_.placeholder}, state.membership, state.format_version);
  placeholder.offset_limit = state.offset_limit;
  // The second pass copies what was written during the first.
  context.store.create_replica(
      placeholder, guard_step([=, this] {
        copier_->copy_changed_files([=, this] { copier_->copy_changed_files(await_checkpoint); });
      }));
}

Task ReplicaMove::guard_step(Task step) { return lifetime_->guard_callback(std::move(step)); }

void ReplicaMove::check_source() {
  if (step_ >= Step::kClosingSource) return;
  const replica::HostedReplica* replica = source_->find_replica(group_);
  if (replica == nullptr) return cancel_move("the replica was closed");
  // The target's record would delay a revert.
  if (replica->get_protocol().get_format_version() != format_version_)
    cancel_move("the format version has changed");
}

void ReplicaMove::handle_tick() {
  check_source();
  if (step_ != Step::kAwaitingCheckpoint && step_ != Step::kReadingCheckpoint) return;
  if (source_->get_context().loop.get_monotonic_time() > preparation_deadline_)
    return cancel_move("the replica is not ready to be closed");
  replica::HostedReplica& replica = *source_->find_replica(group_);
  if (step_ == Step::kReadingCheckpoint || !prepare_source(replica)) return;
  const format::CheckpointId& id = replica.get_protocol().get_durable_state().checkpoint;
  if (id != boot_.durable.checkpoint) return read_checkpoint(id);
  close_source(replica);
}

bool ReplicaMove::prepare_source(replica::HostedReplica& replica) {
  if (!can_move(replica, source_->get_context().store) || replica.get_checkpointer().is_busy())
    return false;
  const vsr::Replica& protocol = replica.get_protocol();
  storage::ShardStore& store = source_->get_context().store;
  // While the replica is closed, no checkpoint can free the space of its entries in either WAL.
  if (store.is_backlogged(group_) || store.get_statistics().wal_used_bytes >
                                         source_->get_context().options.storage.wal_size / 8 * 5)
    return false;
  // Without an applied entry there is nothing to checkpoint, and the log is the whole replica.
  const bool has_applied = protocol.get_applied_id().op > Op{};
  if ((has_applied && protocol.get_durable_state().checkpoint == format::CheckpointId{}) ||
      store.is_checkpoint_in_log(group_) ||
      !collect_entries(protocol, store.get_max_entry_size())) {
    if (has_applied) replica.get_checkpointer().write_standalone_checkpoint();
    return false;
  }
  if (protocol.get_role() != vsr::Role::kPrimary) return true;
  for (const vsr::ReplicaProgress& peer : protocol.get_progress()) {
    if (!peer.is_voting || !peer.is_caught_up ||
        peer.identity == protocol.get_durable_state().identity)
      continue;
    if (replica.is_leading()) replica.get_machine().prepare_handover();
    replica.send_event([&](vsr::Replica& primary, MonotonicTime now) {
      primary.start_handover(peer.identity.node, now);
    });
    return false;
  }
  return true;
}

void ReplicaMove::read_checkpoint(const format::CheckpointId& id) {
  step_ = Step::kReadingCheckpoint;
  const auto result = std::make_shared<Result<storage::RecoveredCheckpoint>>();
  source_->get_context().store.submit_replica_work(
      group_,
      [result, id](io::Disk& disk, const std::string& path) {
        *result = read_checkpoint_file(disk, path, id);
        return Result<>();
      },
      guard_step([this, result, id] {
        step_ = Step::kAwaitingCheckpoint;
        // A newer checkpoint may have replaced the file.
        if (!*result) return;
        checkpoint_ = **result;
        boot_.durable.checkpoint = id;
        handle_tick();
      }));
}

void ReplicaMove::close_source(const replica::HostedReplica& replica) {
  step_ = Step::kClosingSource;
  const vsr::Replica& protocol = replica.get_protocol();
  boot_ = {.durable = protocol.get_durable_state(),
           .entries = collect_entries(protocol, SIZE_MAX).value(),
           .is_fresh = true,
           .is_attested = protocol.is_attested(),
           .known_commit = protocol.get_commit_id()};
  marker_.view = {boot_.durable.membership.epoch, boot_.durable.view};
  source_->close_replica(group_, guard_step([this] {
                           step_ = Step::kWritingTarget;
                           if (target_ == nullptr) return cancel_move("the target has failed");
                           copier_->finish_copy([this] { write_target(); });
                         }));
}

void ReplicaMove::write_target() {
  if (!checkpoint_) return mark_source();
  storage::ShardStore& store = target_->get_context().store;
  auto on_written = [this](const format::CheckpointId& id) {
    CHECK(id == boot_.durable.checkpoint, "group={} op={}", group_, id.entry.op);
    mark_source();
  };
  const format::CheckpointId& id = boot_.durable.checkpoint;
  store.write_checkpoint(
      group_, id.entry, id.end_offset, {checkpoint_->content, checkpoint_->version},
      lifetime_->guard_callback(on_written), {.annex = *checkpoint_->annex, .is_standalone = true});
}

void ReplicaMove::mark_source() {
  step_ = Step::kMarkingSource;
  // disk_failure_timeout applies to the write of a record, and not to that of the marker.
  source_->get_context().store.write_state(boot_.durable, [] {});
  source_->get_context().store.submit_replica_work(
      group_,
      [marker = marker_](io::Disk& disk, const std::string& path) {
        return storage::write_move_marker(disk, path, marker);
      },
      guard_step([this] { activate_target(); }));
}

void ReplicaMove::activate_target() {
  step_ = Step::kActivatingTarget;
  source_->transfer_group(group_, *target_);
  storage::ShardStore& store = target_->get_context().store;
  // It proves nothing until the record, which follows the entries, has this incarnation.
  store.witness_replica(
      group_, {storage::encode_freshness(boot_.durable.identity.incarnation, boot_.is_attested),
               boot_.known_commit});
  for (const format::Entry& entry : boot_.entries) store.append_entry(entry);
  store.write_state(boot_.durable, guard_step([this] { remove_source(); }));
}

void ReplicaMove::remove_source() {
  step_ = Step::kRemovingSource;
  if (source_ == nullptr) return start_target();
  source_->get_context().store.witness_replica(group_, {});
  source_->delete_superseded_copy(group_, {.is_replaced = true},
                                  guard_step([this] { start_target(); }));
}

void ReplicaMove::start_target() {
  hit_probe<"node.replica_moved">();
  log_info("event=replica_moved group={} target={:?}", group_, target_->get_volume().get_path());
  step_ = Step::kFinished;
  lifetime_.emplace();
  target_->reopen_replica(std::move(boot_), checkpoint_);
}

void ReplicaMove::handle_volume_failure(const replica::ReplicaSet& set) {
  if (is_finished() || (&set != source_ && &set != target_)) return;
  replica::ReplicaSet& failed_set = *std::exchange(&set == source_ ? source_ : target_, nullptr);
  if (step_ == Step::kMarkingSource && target_ != nullptr)
    return suspend_move(failed_set, *target_);
  if (step_ == Step::kActivatingTarget && source_ != nullptr)
    return suspend_move(failed_set, *source_);
  if (step_ == Step::kActivatingTarget && target_ != nullptr) return;
  if (step_ == Step::kRemovingSource && target_ != nullptr) return start_target();
  if (source_ != nullptr && (step_ == Step::kClosingSource || step_ == Step::kReopeningSource))
    return;
  cancel_move("a disk has failed");
}

void ReplicaMove::suspend_move(replica::ReplicaSet& failed_set,
                               replica::ReplicaSet& remaining_set) {
  log_warning("event=replica_move_suspended group={} awaited_disk={:?}", group_,
              failed_set.get_volume().get_path());
  step_ = Step::kFinished;
  lifetime_.emplace();
  failed_set.transfer_group(group_, remaining_set);
  remaining_set.keep_unusable_replica(
      {.group = group_, .state = boot_.durable, .entries = boot_.entries, .is_moved = true});
}

void ReplicaMove::cancel_move(std::string_view reason) {
  hit_probe<"node.replica_move_cancelled">();
  log_warning("event=replica_move_cancelled group={} reason={:?}", group_, reason);
  lifetime_.emplace();
  copier_.reset();
  const bool must_reopen =
      source_ != nullptr && (step_ == Step::kWritingTarget || step_ == Step::kMarkingSource);
  const bool is_target_placeholder =
      step_ != Step::kActivatingTarget && step_ != Step::kRemovingSource;
  step_ = must_reopen ? Step::kReopeningSource : Step::kFinished;
  if (target_ != nullptr)
    std::exchange(target_, nullptr)
        ->delete_superseded_copy(group_, {.is_empty = is_target_placeholder}, nullptr);
  if (!must_reopen) return;
  storage::ShardStore& store = source_->get_context().store;
  const auto reopen_source = [this] {
    step_ = Step::kFinished;
    source_->reopen_replica(std::move(boot_), checkpoint_);
  };
  store.submit_replica_work(
      group_,
      [marker = marker_](io::Disk& disk, const std::string& path) {
        return storage::remove_move_marker(disk, path, marker);
      },
      guard_step([=, this, &store] {
        // This waits until the entries of boot_ are durable.
        store.write_state(boot_.durable, guard_step(reopen_source));
      }));
}

}  // namespace vrlog::node
