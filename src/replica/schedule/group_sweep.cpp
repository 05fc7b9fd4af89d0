#include "replica/schedule/group_sweep.h"

#include "replica/schedule/pacer.h"

namespace vrlog::replica {

GroupSweep::GroupSweep(io::EventLoop& loop, const absl::btree_set<GroupId>& groups,
                       std::size_t batch_size)
    : groups_(groups),
      batch_size_(batch_size),
      timer_(loop.create_timer([this] { visit_batch(); })) {}

void GroupSweep::start_sweep(Function<void(GroupId)> visit, std::int64_t speedup,
                             std::vector<GroupId> urgent_groups) {
  interval_ =
      get_time_per_replica(groups_.size()) * static_cast<std::int64_t>(batch_size_) / speedup;
  visit_ = std::move(visit);
  urgent_groups_ = std::move(urgent_groups);
  std::ranges::reverse(urgent_groups_);
  visited_urgent_groups_.clear();
  final_group_ = last_group_;
  has_wrapped_ = false;
  timer_->cancel_timer();
  visit_batch();
}

bool GroupSweep::is_pending(GroupId group) const {
  if (!is_running() || visited_urgent_groups_.contains(group)) return false;
  return has_wrapped_ ? group > last_group_ && group <= final_group_
                      : group > last_group_ || group <= final_group_;
}

void GroupSweep::visit_batch() {
  std::size_t count = visit_urgent_groups();
  if (!urgent_groups_.empty()) return timer_->start_timer(Duration::zero());
  while (const std::optional<GroupId> group = find_next_group()) {
    const bool is_visited = visited_urgent_groups_.contains(*group);
    if (!is_visited && count++ == batch_size_) return timer_->start_timer(interval_);
    last_group_ = group;
    if (!is_visited) visit_(*group);
  }
  visit_ = nullptr;
  last_group_.reset();
  visited_urgent_groups_ = {};
}

std::size_t GroupSweep::visit_urgent_groups() {
  std::size_t count = 0;
  while (count < batch_size_ && !urgent_groups_.empty()) {
    const GroupId group = urgent_groups_.back();
    urgent_groups_.pop_back();
    if (!groups_.contains(group) || !visited_urgent_groups_.insert(group).second) continue;
    ++count;
    visit_(group);
  }
  return count;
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
