#include "node/replica/checkpointer.h"

#include "base/log.h"
#include "node/replica/hosted_replica.h"

namespace vrlog::node {
namespace {

constexpr Duration kCheckpointSpacing = 13ms;
// The delays of a shard with more replicas wrap around, to times between the earlier ones.
constexpr Duration kMaxCheckpointDelay = 400ms;

}  // namespace

storage::VersionedContent encode_checkpoint(const ReplicaSnapshot& snapshot) {
  const FormatVersion version = snapshot.protocol_state.format_version;
  return {.content = format::encode_value(snapshot, version), .version = version};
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
  if (std::exchange(has_new_command_, false)) request_checkpoint();
}

void Checkpointer::request_checkpoint() {
  if (!lifetime_) return;
  is_requested_ = true;
  context_.loop.defer_task(lifetime_->guard_callback([this] { start_checkpoint(); }));
}

void Checkpointer::rewrite_checkpoint() {
  is_rewrite_requested_ = true;
  request_checkpoint();
}

void Checkpointer::schedule_checkpoint() {
  if (replica_.get_protocol().get_applied_id().op == started_op_) return;
  if (std::exchange(is_scheduled_, true)) return;
  const MonotonicTime now = context_.loop.get_monotonic_time();
  const MonotonicTime start_time = std::max(now, context_.next_scheduled_checkpoint_time);
  context_.next_scheduled_checkpoint_time = start_time + kCheckpointSpacing;
  delay_timer_ = context_.loop.create_timer([this] {
    is_scheduled_ = false;
    request_checkpoint();
  });
  delay_timer_->start_timer((start_time - now) % kMaxCheckpointDelay);
}

void Checkpointer::start_checkpoint() {
  if (write_count_ > 0 || replica_.is_installing() || !std::exchange(is_requested_, false)) return;
  if (!std::exchange(is_rewrite_requested_, false) &&
      replica_.get_protocol().get_applied_id().op == started_op_)
    return;
  start_interval(context_.options.checkpoint_interval / 4);
  ++write_count_;
  replica_.save_snapshot([this](const ReplicaSnapshot& snapshot, Checksum /*digest*/) {
    --write_count_;
    write_snapshot(snapshot, [this](format::CheckpointId id) {
      replica_.send_event(
          [&](vsr::Replica& protocol, MonotonicTime now) { protocol.record_checkpoint(id, now); });
    });
  });
}

void Checkpointer::install_checkpoint(ReplicaSnapshot snapshot, Task on_installed) {
  is_installing_ = true;
  write_snapshot(snapshot,
                 [this, state = snapshot.protocol_state,
                  on_installed = std::move(on_installed)](format::CheckpointId id) mutable {
                   is_installing_ = false;
                   replica_.send_event([&](vsr::Replica& protocol, MonotonicTime now) {
                     protocol.install_checkpoint(id, state, now);
                   });
                   on_installed();
                 });
}

// A release that would ignore a fork marker must refuse the directory.
FormatVersion Checkpointer::choose_file_version(FormatVersion group_version) const {
  constexpr FormatVersion kFirstForkAwareVersion{4};
  const bool must_refuse_older = replica_.get_protocol().get_fork() &&
                                 context_.options.format_versions.contains(kFirstForkAwareVersion);
  return must_refuse_older ? std::max(group_version, kFirstForkAwareVersion) : group_version;
}

void Checkpointer::write_snapshot(const ReplicaSnapshot& snapshot,
                                  Function<void(format::CheckpointId)> on_written) {
  ++write_count_;
  started_op_ = snapshot.entry.op;
  is_durability_pending_ = true;
  auto finish = lifetime_->guard_callback(
      [this, on_written = std::move(on_written)](format::CheckpointId id) mutable {
        --write_count_;
        on_written(id);
        start_checkpoint();
      });
  const FormatVersion version = choose_file_version(snapshot.protocol_state.format_version);
  CheckpointAnnex annex{.lineage = snapshot.lineage};
  if (const vsr::RecordStore* records = replica_.get_machine().get_record_store()) {
    annex.record_files = records->list_files();
  }
  auto write_file = [this, entry = snapshot.entry, end_offset = snapshot.end_offset,
                     annex = format::encode_value(annex, version), version,
                     finish = std::move(finish)](Buffer content) mutable {
    context_.store.write_checkpoint(replica_.get_group(), entry, end_offset,
                                    {std::move(content), version}, std::move(finish),
                                    std::move(annex));
  };
  replica_.get_machine().sync_records(lifetime_->guard_callback(
      [this, snapshot, version, write_file = std::move(write_file)]() mutable {
        replica_.get_snapshot_worker().encode_snapshot(snapshot, version, std::move(write_file));
      }));
}

void Checkpointer::handle_state_durable() {
  const Op durable_op = replica_.get_protocol().get_durable_state().checkpoint.entry.op;
  if (durable_op == started_op_ && std::exchange(is_durability_pending_, false)) {
    log_debug("event=checkpoint_durable group={} op={}", replica_.get_group(), durable_op);
    replica_.get_machine().handle_checkpoint_durable();
  }
}

}  // namespace vrlog::node
