#include "storage/segment/read_monitor.h"

namespace vrlog::storage {
namespace {

// The repair of one unreadable sector ends the errors sooner.
constexpr Duration kMinErrorSeriesDuration = 1s;
// A series of errors ends after this time without one.
constexpr Duration kMaxErrorInterval = 30s;

}  // namespace

class ReadMonitor::Queue final : public io::DiskQueue {
 public:
  Queue(ReadMonitor& monitor, GroupId group)
      : monitor_(monitor), queue_(monitor.loop_.create_disk_queue(io::DiskPriority::kRead)) {
    read_.group = group;
  }

  void enqueue_job(Job job) override {
    if (job_count_++ == 0) monitor_.start_read(read_);
    queue_->submit_job(std::move(job), [this](Task completion) {
      monitor_.finish_read(read_);
      if (--job_count_ > 0) monitor_.start_read(read_);
      if (completion) completion();
    });
  }

 private:
  ReadMonitor& monitor_;
  std::unique_ptr<io::DiskQueue> queue_;
  Read read_;
  std::size_t job_count_ = 0;
};

std::unique_ptr<io::DiskQueue> ReadMonitor::create_queue(GroupId group) {
  return std::make_unique<Queue>(*this, group);
}

void ReadMonitor::record_error(GroupId group) {
  has_error_ = true;
  errors_.try_emplace(group, ErrorSeries{.first_time = time_}).first->second.last_time = time_;
}

void ReadMonitor::advance_time(Duration step) {
  time_ += step;
  std::erase_if(errors_, [this](const auto& entry) {
    return entry.second.last_time + kMaxErrorInterval < time_;
  });
}

std::set<GroupId> ReadMonitor::list_failing_groups() const {
  std::set<GroupId> groups;
  for (const auto& [group, series] : errors_) {
    if (series.last_time - series.first_time >= kMinErrorSeriesDuration) groups.insert(group);
  }
  return groups;
}

void ReadMonitor::start_read(Read& read) {
  read.start_time = time_;
  reads_.push_back(read);
}

void ReadMonitor::finish_read(Read& read) {
  read.unlink();
  last_completion_time_ = time_;
  completed_start_time_ = std::max(completed_start_time_, read.start_time);
}

bool ReadMonitor::has_read_older_than(Duration age) const {
  return !reads_.empty() && reads_.front().start_time + age < time_;
}

std::set<GroupId> ReadMonitor::list_groups_with_read_older_than(Duration age) const {
  std::set<GroupId> groups;
  for (const Read& read : reads_) {
    if (read.start_time + age >= time_) break;
    groups.insert(read.group);
  }
  return groups;
}

// The worker threads take the queues in order. The oldest read is therefore in the device if a
// later one has completed.
bool ReadMonitor::has_stalled_read() const {
  return has_read_older_than(kMaxReadDuration) &&
         (last_completion_time_ + kMaxReadDuration < time_ ||
          reads_.front().start_time + kMaxReadDuration < completed_start_time_);
}

}  // namespace vrlog::storage
