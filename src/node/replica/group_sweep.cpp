#include "node/replica/group_sweep.h"

namespace vrlog::node {

GroupSweep::GroupSweep(io::EventLoop& loop, const absl::btree_set<GroupId>& groups, Pace pace)
    : groups_(groups), pace_(pace), timer_(loop.create_timer([this] { visit_batch(); })) {}

void GroupSweep::start_sweep(Function<void(GroupId)> visit) {
  visit_ = std::move(visit);
  final_group_ = last_group_;
  has_wrapped_ = false;
  timer_->cancel_timer();
  visit_batch();
}

void GroupSweep::visit_batch() {
  for (std::size_t count = 0; const std::optional<GroupId> group = find_next_group(); ++count) {
    if (count == pace_.batch_size) return timer_->start_timer(pace_.interval);
    last_group_ = group;
    visit_(*group);
  }
  visit_ = nullptr;
  last_group_.reset();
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

}  // namespace vrlog::node
