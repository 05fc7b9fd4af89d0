#include "cli/mirror/copier_pool.h"

namespace vrlog::cli {

Result<> CopierPool::start_copiers(MirrorContext& context, const TargetCluster& target,
                                   ProgressTracker& tracker, const CopyPositions& positions) {
  std::vector<CopyPositions> shares(std::min(context.options.thread_count, positions.size()));
  for (std::size_t index = 0; const auto& entry : positions)
    shares[index++ % shares.size()].insert(entry);
  std::set<std::string> topics;
  for (const auto& [id, position] : positions) topics.insert(id.topic);
  const std::size_t max_request_size = TRY(context.target.fetch_max_request_size(topics));
  for (CopyPositions& share : shares) {
    TRY(copiers_
            .emplace_back(context.options, context.status, context.retention_guard, anchors_,
                          target, std::move(share), max_request_size)
            .start_reading());
  }
  // The copiers are connected, so they notice any later restart of a leader.
  if (TRY(tracker.is_proof_current())) std::ranges::for_each(copiers_, &RecordCopier::adopt_proof);
  for (RecordCopier& copier : copiers_)
    threads_.emplace_back(
        [this, &copier](const std::stop_token& stop) { run_copier(copier, stop); });
  return {};
}

void CopierPool::run_copier(RecordCopier& copier, const std::stop_token& stop) {
  MirrorResult<> result = copier.copy_records(stop);
  const std::scoped_lock lock(mutex_);
  if (result_) result_ = std::move(result);
  ++finished_count_;
  has_changed_.notify_one();
}

MirrorResult<bool> CopierPool::wait_for_completion(Duration timeout) {
  std::unique_lock lock(mutex_);
  const bool is_complete = has_changed_.wait_for(
      lock, timeout, [this] { return !result_ || finished_count_ == copiers_.size(); });
  TRY(result_);
  return is_complete;
}

}  // namespace vrlog::cli
