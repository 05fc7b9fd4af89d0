#include "node/replica/scrubber.h"

#include <absl/cleanup/cleanup.h>

namespace vrlog::node {

Scrubber::Scrubber(ReplicaContext& context, ReplicaSet& replicas, std::uint64_t bytes_per_second)
    : context_(context),
      replicas_(replicas),
      bytes_per_second_(bytes_per_second),
      timer_(context.loop.create_timer([this] { scrub_chunk(); })) {
  timer_->start_timer(context.options.scrub_interval);
}

void Scrubber::scrub_chunk() {
  if (remaining_groups_.empty()) {
    replicas_.for_each_replica(
        [this](const HostedReplica& replica) { remaining_groups_.push_back(replica.get_group()); });
    // A random start covers every group even if the node restarts more often than a pass ends.
    const std::size_t start = context_.loop.generate_random() % (remaining_groups_.size() + 1);
    std::ranges::rotate(remaining_groups_, remaining_groups_.begin() + start);
  }
  for (; !remaining_groups_.empty(); remaining_groups_.pop_back()) {
    const HostedReplica* replica = replicas_.find_replica(remaining_groups_.back());
    vsr::RecordStore* records =
        replica != nullptr ? replica->get_machine().get_record_store() : nullptr;
    if (std::exchange(is_group_finished_, false) || records == nullptr) continue;
    // The pass also continues if the replica is removed, which drops the callback.
    absl::Cleanup continue_pass = lifetime_.guard_callback(
        [this] { timer_->start_timer(compute_transfer_time(chunk_size_, bytes_per_second_)); });
    records->scrub_records(
        context_.options.transfer_chunk_size,
        lifetime_.guard_callback([this, cleanup = std::move(continue_pass)](std::size_t size) {
          chunk_size_ = size;
          is_group_finished_ = size == 0;
        }));
    return;
  }
  ++context_.statistics.scrub_pass_count;
  timer_->start_timer(context_.options.scrub_interval);
}

}  // namespace vrlog::node
