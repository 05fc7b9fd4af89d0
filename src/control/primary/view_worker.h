#pragma once

#include "base/lifetime.h"
#include "control/policy/cluster_view.h"
#include "io/event_loop.h"

namespace vrlog::control {

// Runs jobs off the event loop on copies of a view. The loop copies the reports of a bounded number
// of groups in each iteration, so a copy has the metadata and the node reports of one moment, and
// group reports that may be slightly newer.
class ViewWorker {
 public:
  static constexpr std::size_t kGroupsPerIteration = 1024;

  // Runs off the event loop. Its result then runs on the loop, while the copy still exists.
  using Job = Function<Task(ClusterView& copy)>;

  ViewWorker(io::EventLoop& loop, ClusterView& view) : loop_(loop), view_(view) {}

  void submit_job(Job job);
  // The same for a job that needs no report of a group.
  void submit_job_without_groups(Job job) {
    run_job(std::make_shared<ClusterView>(view_.copy_without_groups()), std::move(job));
  }

 private:
  void copy_groups(std::shared_ptr<ClusterView> copy, GroupId next_group, Job job);
  void run_job(std::shared_ptr<ClusterView> copy, Job job);

  io::EventLoop& loop_;
  ClusterView& view_;
  std::unique_ptr<io::DiskQueue> queue_ = loop_.create_disk_queue(io::DiskPriority::kRead);
  Lifetime lifetime_;
};

}  // namespace vrlog::control
