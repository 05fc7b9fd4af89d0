#include "replica/checkpoint/checkpointer.h"

#include "base/log.h"
#include "base/probe.h"
#include "format/features.h"
#include "replica/host/hosted_replica.h"

namespace vrlog::replica {
namespace {

// These are relative to HostOptions::max_inline_snapshot_size.
constexpr std::size_t kLargeSnapshotFactor = 16;
constexpr std::size_t kMinChainedSnapshotDivisor = 8;
constexpr Duration kPermitRetryInterval = 10ms;

Buffer encode_annex(HostedReplica& replica, const ReplicaSnapshot& snapshot,
                    FormatVersion version) {
  CheckpointAnnex annex{.lineage = snapshot.lineage};
  if (const vsr::RecordStore* records = replica.get_machine().get_record_store()) {
    annex.record_files = records->list_files();
  }
  return format::encode_value(annex, version);
}

}  // namespace

storage::RecoveredCheckpoint encode_checkpoint(const ReplicaSnapshot& snapshot) {
  const FormatVersion version = snapshot.protocol_state.format_version;
  return {{.content = format::encode_value(snapshot, version), .version = version}};
}

storage::RecoveredCheckpoint capture_checkpoint(HostedReplica& replica) {
  const ReplicaSnapshot snapshot = replica.save_snapshot();
  storage::RecoveredCheckpoint checkpoint = encode_checkpoint(snapshot);
  checkpoint.annex = encode_annex(replica, snapshot, checkpoint.version);
  return checkpoint;
}

Checkpointer::Checkpointer(ReplicaContext& context, HostedReplica& replica)
    : context_(context),
      replica_(replica),
      started_op_(replica.get_protocol().get_applied_id().op),
      lifetime_(std::in_place) {
  start_interval(context.options.checkpoint_interval);
}

// A random phase keeps the replicas of a node from syncing at the same moment.
void Checkpointer::start_interval(Duration max_reduction) {
  const Duration reduction(context_.loop.generate_random() % (max_reduction.count() + 1));
  next_checkpoint_time_ =
      context_.loop.get_monotonic_time() + context_.options.checkpoint_interval - reduction;
}

bool Checkpointer::is_busy() const {
  return is_scheduled_ || is_requested_ || write_count_ > 0 || is_durability_pending_ ||
         replica_.is_installing();
}

void Checkpointer::handle_tick(MonotonicTime now) {
  if (now < next_checkpoint_time_) return;
  next_checkpoint_time_ = now + context_.options.checkpoint_interval;
  if (unsaved_command_size_ > 0 && !is_replay_cheaper()) request_checkpoint();
  // The records of idle partitions would otherwise accumulate in the log, which each boot reads.
  if (unsaved_command_size_ == 0 && lifetime_ && !context_.store.is_disk_full() &&
      context_.store.has_carried_records(replica_.get_group())) {
    is_rewrite_requested_ = true;
    request_checkpoint();
  }
}

Duration Checkpointer::get_idle_duration(MonotonicTime now) const {
  const bool has_work =
      unsaved_command_size_ > 0 || context_.store.has_carried_records(replica_.get_group());
  return has_work ? next_checkpoint_time_ - now : Duration::max();
}

void Checkpointer::record_applied_command(std::size_t size) {
  // An idle replica has had no tick that would have started the next interval.
  if (unsaved_command_size_ == 0 && next_checkpoint_time_ <= context_.loop.get_monotonic_time())
    start_interval(context_.options.checkpoint_interval);
  unsaved_command_size_ += size;
}

void Checkpointer::cancel_checkpoints() {
  lifetime_.reset();
  start_timer_.reset();
  large_checkpoint_permit_.reset();
}

std::size_t Checkpointer::estimate_snapshot_size() const {
  return replica_.get_machine().estimate_snapshot_size(
      replica_.get_protocol().get_applied_state().format_version);
}

bool Checkpointer::is_snapshot_large() const {
  return estimate_snapshot_size() >
         kLargeSnapshotFactor * context_.options.max_inline_snapshot_size;
}

void Checkpointer::continue_chain(CheckpointChain chain) {
  chain_ = chain;
  chain_.id = replica_.get_protocol().get_durable_state().checkpoint;
}

bool Checkpointer::can_extend_chain() const {
  const FormatVersion version = replica_.get_protocol().get_applied_state().format_version;
  return has_feature(version, Feature::kIncrementalState) &&
         chain_.should_extend(estimate_snapshot_size()) &&
         estimate_snapshot_size() >
             context_.options.max_inline_snapshot_size / kMinChainedSnapshotDivisor &&
         context_.store.can_extend_checkpoint(replica_.get_group(), chain_.id, version);
}

void Checkpointer::start_final_checkpoint(bool is_urgent) {
  // The checkpoint of one of many replicas takes more CPU than the replay of its share of the WAL,
  // and takes it from the process that serves the clients.
  constexpr std::size_t kMaxReplicaCount = 256;
  // A few busy replicas can have most of the WAL, and its replay would fill the write buffer.
  constexpr std::uint64_t kBusyWalDivisor = 1024;
  const bool is_busy = unsaved_command_size_ > context_.options.storage.wal_size / kBusyWalDivisor;
  if ((context_.replica_count > kMaxReplicaCount && !is_busy) || is_replay_cheaper()) return;
  if (is_urgent) return request_checkpoint();
  schedule_checkpoint();
}

bool Checkpointer::is_replay_cheaper() const {
  return is_snapshot_large() && !can_extend_chain() &&
         unsaved_command_size_ < estimate_snapshot_size();
}

void Checkpointer::request_checkpoint() {
  if (!lifetime_) return;
  if (std::exchange(is_requested_, true)) return;
  if (const Duration delay = context_.snapshots.reserve_start_delay(); delay > Duration{})
    return start_checkpoint_after(delay);
  context_.loop.defer_task(lifetime_->guard_callback([this] { start_checkpoint(); }));
}

void Checkpointer::rewrite_checkpoint() {
  is_rewrite_requested_ = is_base_requested_ = true;
  request_checkpoint();
}

bool Checkpointer::has_standalone_checkpoint() const {
  const vsr::Replica& protocol = replica_.get_protocol();
  return !is_busy() && protocol.get_durable_state().checkpoint.entry == protocol.get_applied_id() &&
         !context_.store.is_checkpoint_in_log(replica_.get_group());
}

void Checkpointer::write_standalone_checkpoint() {
  is_standalone_requested_ = true;
  rewrite_checkpoint();
}

void Checkpointer::schedule_checkpoint() {
  if (replica_.get_protocol().get_applied_id().op == started_op_) return;
  if (std::exchange(is_scheduled_, true)) return;
  delay_timer_ = context_.loop.create_timer([this] {
    is_scheduled_ = false;
    request_checkpoint();
  });
  delay_timer_->start_timer(context_.snapshots.reserve_checkpoint_delay());
}

bool Checkpointer::acquire_permit() {
  large_checkpoint_permit_ = context_.snapshots.acquire_large_checkpoint_permit();
  if (large_checkpoint_permit_) return true;
  start_checkpoint_after(kPermitRetryInterval);
  return false;
}

void Checkpointer::start_checkpoint_after(Duration delay) {
  if (!start_timer_) {
    start_timer_ = context_.loop.create_timer([this] {
      context_.loop.start_background_job(
          [start = lifetime_->guard_callback([this] { start_checkpoint(); })]() mutable {
            start();
            return false;
          });
    });
  }
  start_timer_->start_timer(delay);
}

void Checkpointer::start_checkpoint() {
  if (write_count_ > 0 || replica_.is_installing() || !is_requested_) return;
  if (!is_rewrite_requested_ && replica_.get_protocol().get_applied_id().op == started_op_) {
    is_requested_ = false;
    return;
  }
  if (is_snapshot_large() && !acquire_permit()) return;
  is_requested_ = false;
  start_interval(context_.options.checkpoint_interval / 4);
  vsr::StateMachine& machine = replica_.get_machine();
  Draft draft{.snapshot = replica_.make_snapshot_header(),
              .frozen = machine.freeze_state(),
              .estimated_size = estimate_snapshot_size(),
              .may_carry_records = !std::exchange(is_rewrite_requested_, false),
              .options = {.is_standalone = std::exchange(is_standalone_requested_, false)}};
  if (!std::exchange(is_base_requested_, false) && draft.frozen && can_extend_chain() &&
      !replica_.get_protocol().get_fork() && draft.frozen->can_encode_delta(chain_.generation)) {
    hit_probe<"node.checkpoint_delta_started">();
    draft.chain = chain_;
    draft.options.parent = chain_.id;
  }
  if (!draft.frozen) {
    draft.snapshot.machine_state =
        machine.save_snapshot(draft.snapshot.protocol_state.format_version);
  }
  draft.on_written = [this](format::CheckpointId id) {
    replica_.send_event(
        [&](vsr::Replica& protocol, MonotonicTime now) { protocol.record_checkpoint(id, now); });
  };
  sync_draft(std::move(draft));
}

void Checkpointer::install_checkpoint(ReplicaSnapshot snapshot, Task on_installed) {
  is_installing_ = true;
  auto on_written = [this, state = snapshot.protocol_state,
                     on_installed = std::move(on_installed)](format::CheckpointId id) mutable {
    is_installing_ = false;
    replica_.send_event([&](vsr::Replica& protocol, MonotonicTime now) {
      protocol.install_checkpoint(id, state, now);
    });
    on_installed();
  };
  sync_draft({.snapshot = std::move(snapshot),
              .frozen = replica_.get_machine().freeze_state(),
              .on_written = std::move(on_written)});
}

// A release that would ignore a fork marker must refuse the directory.
FormatVersion Checkpointer::choose_file_version(FormatVersion group_version) const {
  const bool must_refuse_older =
      replica_.get_protocol().get_fork() &&
      context_.options.format_versions.contains(get_first_version(Feature::kForkMarkers));
  return must_refuse_older ? std::max(group_version, get_first_version(Feature::kForkMarkers))
                           : group_version;
}

void Checkpointer::sync_draft(Draft draft) {
  ++write_count_;
  draft.number = ++started_count_;
  started_op_ = draft.snapshot.entry.op;
  written_id_.reset();
  unsaved_command_size_ = 0;
  is_durability_pending_ = true;
  draft.file_version = choose_file_version(draft.snapshot.protocol_state.format_version);
  draft.options.annex = encode_annex(replica_, draft.snapshot, draft.file_version);
  // The directory of a stopped replica can become an archive, or be deleted with its fork marker.
  draft.options.is_standalone |= replica_.get_protocol().get_fork().has_value();
  draft.options.carried = carry_records(draft);
  if (draft.options.carried) return encode_draft(std::move(draft));
  replica_.get_machine().sync_records(lifetime_->guard_callback(
      [this, draft = std::move(draft)]() mutable { encode_draft(std::move(draft)); }));
}

std::optional<storage::CarriedRecords> Checkpointer::carry_records(const Draft& draft) {
  if (!draft.may_carry_records || draft.options.is_standalone) return std::nullopt;
  const auto pinned = context_.store.pin_carried_records(replica_.get_group(), draft.file_version);
  if (!pinned) return std::nullopt;
  const std::optional<vsr::CarriedChunk> carried = replica_.get_machine().carry_records(
      {pinned->first, pinned->second}, draft.snapshot.end_offset);
  if (!carried) {
    context_.store.unpin_carried_records(replica_.get_group());
    return std::nullopt;
  }
  const vsr::RecordChunk& chunk = carried->chunk;
  return storage::CarriedRecords{carried->is_continuation,
                                 {chunk.range.start, chunk.range.end, chunk.layout, chunk.bytes}};
}

void Checkpointer::encode_draft(Draft draft) {
  const std::size_t size = draft.estimated_size + draft.snapshot.machine_state.size();
  auto encode = [snapshot = draft.snapshot, frozen = draft.frozen, parent = draft.chain.generation,
                 version = draft.file_version]() mutable {
    if (frozen && snapshot.machine_state.empty())
      snapshot.machine_state =
          frozen->encode_snapshot(snapshot.protocol_state.format_version, parent);
    const Buffer content = format::encode_value(snapshot, version);
    return std::pair(content, storage::compute_content_checksum(content, version));
  };
  draft.snapshot.machine_state = {};
  replica_.get_snapshot_worker().run_job(
      size, std::move(encode),
      [this, draft = std::move(draft)](std::pair<Buffer, Checksum> encoded) mutable {
        draft.options.content_checksum = encoded.second;
        write_draft(std::move(draft), std::move(encoded.first));
      });
}

void Checkpointer::write_draft(Draft draft, Buffer content) {
  // The installation of a peer's snapshot has started since, and may have reached the store.
  if (draft.number != started_count_) return finish_draft();
  const GroupId group = replica_.get_group();
  // The scrubber may have found damage in the chain since.
  if (draft.options.parent &&
      !context_.store.can_extend_checkpoint(group, *draft.options.parent, draft.file_version)) {
    draft.chain = {};
    draft.options.parent.reset();
    return encode_draft(std::move(draft));
  }
  draft.chain.add_link(content.size());
  if (draft.frozen) draft.chain.generation = draft.frozen->get_generation();
  if (is_snapshot_large()) context_.snapshots.release_in_background(std::move(draft.frozen));
  auto on_durable = [this, number = draft.number, chain = draft.chain,
                     on_written = std::move(draft.on_written)](format::CheckpointId id) mutable {
    if (number == started_count_) {
      written_id_ = chain.id = id;
      chain_ = chain;
    }
    on_written(id);
    finish_draft();
  };
  context_.store.write_checkpoint(group, draft.snapshot.entry, draft.snapshot.end_offset,
                                  {std::move(content), draft.file_version},
                                  lifetime_->guard_callback(std::move(on_durable)),
                                  std::move(draft.options));
}

void Checkpointer::finish_draft() {
  --write_count_;
  large_checkpoint_permit_.reset();
  start_checkpoint();
}

void Checkpointer::handle_state_durable() {
  const format::CheckpointId& durable = replica_.get_protocol().get_durable_state().checkpoint;
  if (durable == written_id_ && std::exchange(is_durability_pending_, false)) {
    log_debug("event=checkpoint_durable group={} op={}", replica_.get_group(), started_op_);
    replica_.get_machine().handle_checkpoint_durable();
  }
}

}  // namespace vrlog::replica
