#include "control/primary/view_worker.h"

namespace vrlog::control {

void ViewWorker::submit_job(Job job) {
  auto copy = std::make_shared<ClusterView>(view_.copy_without_groups());
  copy->reserve_group_reports(copy->count_groups());
  copy_groups(std::move(copy), {}, std::move(job));
}

void ViewWorker::copy_groups(std::shared_ptr<ClusterView> copy, GroupId next_group, Job job) {
  const auto& topics = copy->get_metadata().topics;
  std::size_t copied_count = 0;
  for (auto topic = topics.lower_bound(next_group.topic); topic != topics.end(); ++topic) {
    if (topic->first != next_group.topic) next_group = {topic->first, 0};
    for (; next_group.partition < topic->second->partitions.size(); ++next_group.partition) {
      if (copied_count++ == kGroupsPerIteration) {
        return loop_.post_task(lifetime_.guard_callback(
            [this, copy = std::move(copy), next_group, job = std::move(job)]() mutable {
              copy_groups(std::move(copy), next_group, std::move(job));
            }));
      }
      copy->copy_group_report(view_, next_group);
    }
  }
  run_job(std::move(copy), std::move(job));
}

void ViewWorker::run_job(std::shared_ptr<ClusterView> copy, Job job) {
  queue_->enqueue_job(
      [this, copy = std::move(copy), job = std::move(job)](io::Disk& /*disk*/) mutable -> Task {
        Task completion = job(*copy);
        return [this, copy = std::move(copy), completion = std::move(completion)]() mutable {
          completion();
          // Destroying a copy takes as long as making it.
          queue_->enqueue_job([copy = std::move(copy)](io::Disk& /*disk*/) mutable -> Task {
            copy.reset();
            return [] {};
          });
        };
      });
}

}  // namespace vrlog::control
