#include "replica/transfer/scrubber.h"

#include <absl/cleanup/cleanup.h>

namespace vrlog::replica {

Scrubber::Scrubber(ReplicaContext& context, ReplicaSet& replicas, std::uint64_t bytes_per_second)
    : context_(context),
      replicas_(replicas),
      bytes_per_second_(bytes_per_second),
      timer_(context.loop.create_timer([this] { scrub_chunk(); })) {
  timer_->start_timer(context.options.scrub_interval);
}

std::shared_ptr<void> Scrubber::make_continuation() {
  auto cleanup = absl::MakeCleanup(lifetime_.guard_callback(
      [this] { timer_->start_timer(compute_transfer_time(chunk_size_, bytes_per_second_)); }));
  return std::make_shared<decltype(cleanup)>(std::move(cleanup));
}

void Scrubber::scrub_chunk() {
  if (step_ == Step::kWal) return scrub_wal();
  if (step_ == Step::kCheckpointLog) return scrub_checkpoint_log();
  for (; !remaining_groups_.empty(); finish_group()) {
    HostedReplica* replica = replicas_.find_replica(remaining_groups_.back());
    if (replica == nullptr) continue;
    if (step_ == Step::kCheckpoint) return scrub_checkpoint(*replica);
    if (vsr::RecordStore* records = replica->get_machine().get_record_store()) {
      return scrub_segments(*replica, *records);
    }
  }
  step_ = Step::kWal;
  ++context_.statistics.scrub_pass_count;
  timer_->start_timer(context_.options.scrub_interval);
}

void Scrubber::scrub_wal() {
  auto on_done = [this, continuation = make_continuation()](std::size_t size) {
    chunk_size_ = size;
    if (size > 0) return;
    context_.store.scrub_records();
    std::ranges::copy(replicas_.get_running_groups(), std::back_inserter(remaining_groups_));
    // A random start covers every group even if the node restarts more often than a pass ends.
    const std::size_t start = context_.loop.generate_random() % (remaining_groups_.size() + 1);
    std::ranges::rotate(remaining_groups_, remaining_groups_.begin() + start);
    step_ = Step::kCheckpointLog;
  };
  context_.store.scrub_wal(context_.options.transfer_chunk_size,
                           lifetime_.guard_callback(std::move(on_done)));
}

void Scrubber::scrub_checkpoint_log() {
  auto on_done = [this, continuation = make_continuation()](std::size_t size) {
    chunk_size_ = size;
    if (size > 0) return;
    step_ = Step::kCheckpoint;
    // The segments of the groups before a damaged checkpoint's own can take days.
    replicas_.for_each_replica([this](const HostedReplica& replica) {
      if (context_.store.is_checkpoint_in_log(replica.get_group()))
        verify_checkpoint(replica.get_group(), nullptr);
    });
  };
  context_.store.scrub_checkpoint_log(lifetime_.guard_callback(std::move(on_done)));
}

void Scrubber::scrub_checkpoint(HostedReplica& replica) {
  // Most checkpoints are one read, which takes about as long as this many bytes of a larger one.
  chunk_size_ = 8 * io::kBlockSize;
  step_ = Step::kSegments;
  verify_checkpoint(replica.get_group(), make_continuation());
}

void Scrubber::verify_checkpoint(GroupId group, std::shared_ptr<void> continuation) {
  auto on_done = [this, group, continuation = std::move(continuation)](bool is_intact) {
    HostedReplica* running = replicas_.find_replica(group);
    if (!is_intact && running != nullptr) running->get_checkpointer().rewrite_checkpoint();
  };
  context_.store.scrub_checkpoint(group, lifetime_.guard_callback(std::move(on_done)));
}

void Scrubber::scrub_segments(HostedReplica& replica, vsr::RecordStore& records) {
  auto on_done = [this, &replica, &records, continuation = make_continuation()](std::size_t size) {
    chunk_size_ = size;
    if (size == 0 || replicas_.find_replica(replica.get_group()) == nullptr) return finish_group();
    replica.get_fork_monitor().verify_digest(records.get_scrub_digest(), continuation);
  };
  records.scrub_records(context_.options.transfer_chunk_size,
                        lifetime_.guard_callback(std::move(on_done)));
}

void Scrubber::finish_group() {
  remaining_groups_.pop_back();
  step_ = Step::kCheckpoint;
}

}  // namespace vrlog::replica
