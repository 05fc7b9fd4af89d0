#include "replica/schedule/group_sweep.h"

#include "replica/schedule/pacer.h"

namespace vrlog::replica {

GroupSweep::GroupSweep(io::EventLoop& loop, const absl::btree_set<GroupId>& groups,
                       std::size_t batch_size)
    : loop_(loop), groups_(groups), batch_size_(batch_size) {}

void GroupSweep::start_sweep(Function<void(GroupId)> visit, std::int64_t speedup,
                             UrgentGroups urgent) {
  interval_ =
      get_time_per_replica(groups_.size()) * static_cast<std::int64_t>(batch_size_) / speedup;
  visit_ = std::move(visit);
  urgent_ = std::move(urgent);
  std::ranges::reverse(urgent_.groups);
  visited_urgent_groups_.clear();
  final_group_ = last_group_;
  has_wrapped_ = false;
  timer_->cancel_timer();
  start_batch();
  // A group that is skipped takes a step too.
  for (std::size_t step_count = 0; step_count <= 2 * batch_size_; ++step_count) {
    if (!run_step()) return job_.cancel_job();
  }
}

bool GroupSweep::is_pending(GroupId group) const {
  if (!is_running() || visited_urgent_groups_.contains(group)) return false;
  return has_wrapped_ ? group > last_group_ && group <= final_group_
                      : group > last_group_ || group <= final_group_;
}

void GroupSweep::start_batch() {
  batch_time_ = loop_.get_monotonic_time();
  batch_visit_count_ = 0;
  job_.start_job();
}

bool GroupSweep::run_step() {
  if (!urgent_.groups.empty()) return visit_urgent_group();
  const std::optional<GroupId> group = find_next_group();
  if (!group) {
    visit_ = nullptr;
    urgent_ = {};
    last_group_.reset();
    visited_urgent_groups_ = {};
    return false;
  }
  const bool is_visited = visited_urgent_groups_.contains(*group);
  if (!is_visited && batch_visit_count_++ == batch_size_) return finish_batch(interval_);
  last_group_ = group;
  if (!is_visited) visit_(*group);
  return true;
}

bool GroupSweep::visit_urgent_group() {
  if (batch_visit_count_ == batch_size_) return finish_batch(urgent_.pause_factor * interval_);
  const GroupId group = urgent_.groups.back();
  urgent_.groups.pop_back();
  if (groups_.contains(group) && (!urgent_.filter || urgent_.filter(group)) &&
      visited_urgent_groups_.insert(group).second) {
    ++batch_visit_count_;
    visit_(group);
  }
  return true;
}

bool GroupSweep::finish_batch(Duration pause) {
  timer_->start_timer(std::max(batch_time_ + pause - loop_.get_monotonic_time(), Duration{}));
  return false;
}

std::optional<GroupId> GroupSweep::find_next_group() {
  auto next = last_group_ ? groups_.upper_bound(*last_group_) : groups_.begin();
  if (next == groups_.end() && final_group_ && !std::exchange(has_wrapped_, true)) {
    last_group_.reset();
    next = groups_.begin();
  }
  if (next == groups_.end() || (has_wrapped_ && *next > final_group_)) return std::nullopt;
  return *next;
}

}  // namespace vrlog::replica
