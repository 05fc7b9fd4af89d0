#include "replica/schedule/tick_scheduler.h"

namespace vrlog::replica {
namespace {

constexpr std::uint32_t kTicksPerReconciliation = 2;
// A period is one reconciliation and one heartbeat. With more active replicas than this, each
// period visits only this many, or a tenth of them if that is more.
constexpr std::size_t kVisitsPerPeriod = 500;
constexpr std::size_t kMaxPeriodsPerVisit = 10;
constexpr Duration kMaxBatchInterval = 2ms;
// With more batches, half of the replicas run one tick ahead, so that all ticks have equal work,
// and a tick without duties is omitted.
constexpr std::size_t kMinStaggeredBatchCount = 8;

}  // namespace

TickScheduler::TickScheduler(const HostOptions& options, io::EventLoop& loop, Callbacks callbacks)
    : options_(options), loop_(loop), callbacks_(std::move(callbacks)), job_(loop, [this] {
        if (visit_next_group()) return true;
        callbacks_.finish_batch();
        return false;
      }) {}

void TickScheduler::set_needs_every_tick(GroupId group, bool needs_every_tick) {
  if (needs_every_tick) {
    every_tick_groups_.insert(group);
  } else {
    every_tick_groups_.erase(group);
  }
}

TickScheduler::Duties TickScheduler::get_duties(std::uint32_t tick_count) const {
  const std::int64_t ticks_per_heartbeat =
      std::max<std::int64_t>(options_.heartbeat_interval / options_.tick_interval, 1);
  return {.should_reconcile = tick_count % kTicksPerReconciliation == 0,
          .should_send_heartbeats = tick_count % ticks_per_heartbeat == 0};
}

void TickScheduler::start_tick(std::size_t replica_count, MonotonicTime now) {
  ++tick_count_;
  if (visited_count_ < visits_.size()) {
    has_skipped_tick_ = true;
    return visit_short_timeout_groups(now);
  }
  tick_time_ = now;
  plan_visits(replica_count);
  while (!visits_.empty() && visit_next_group()) {
  }
}

// The control group and the coordinators have the lowest IDs.
void TickScheduler::visit_short_timeout_groups(MonotonicTime now) {
  std::vector<GroupId> groups;
  for (const GroupId group : every_tick_groups_) {
    if (groups.size() == options_.replica_batch_size) break;
    if (active_groups_.contains(group)) groups.push_back(group);
  }
  for (const GroupId group : groups) callbacks_.visit_group(group, get_duties(tick_count_), now);
}

void TickScheduler::plan_visits(std::size_t replica_count) {
  const bool has_all_duties = std::exchange(has_skipped_tick_, false);
  const auto get_planned_duties = [&](std::uint32_t lead) {
    return has_all_duties ? Duties{true, true} : get_duties(tick_count_ + lead);
  };
  visits_.clear();
  visited_count_ = 0;
  const bool is_staggered = replica_count > kMinStaggeredBatchCount * options_.replica_batch_size;
  for (const GroupId group : select_groups(get_planned_duties(0))) {
    const bool is_ahead = is_staggered && (group.topic.value + group.partition) % 2 == 1;
    const Duties duties = get_planned_duties(is_ahead ? 1 : 0);
    if (!is_staggered || duties.should_reconcile || duties.should_send_heartbeats ||
        every_tick_groups_.contains(group)) {
      visits_.emplace_back(group, duties);
    }
  }
}

// Returns the active groups of this period, in rotation. Without a limit, an overloaded shard keeps
// all replicas active, and their ticks and heartbeats then sustain the overload.
std::vector<GroupId> TickScheduler::select_groups(Duties duties) {
  const std::size_t count = std::max(kVisitsPerPeriod, active_groups_.size() / kMaxPeriodsPerVisit);
  if (active_groups_.size() <= count) return {active_groups_.begin(), active_groups_.end()};
  std::vector<GroupId> groups;
  std::ranges::copy_if(every_tick_groups_, std::back_inserter(groups),
                       [this](GroupId group) { return active_groups_.contains(group); });
  auto next = active_groups_.upper_bound(last_selected_group_);
  for (std::size_t index = 0; index < count; ++index, ++next) {
    if (next == active_groups_.end()) next = active_groups_.begin();
    if (!every_tick_groups_.contains(*next)) groups.push_back(*next);
    if (duties.should_reconcile && duties.should_send_heartbeats) last_selected_group_ = *next;
  }
  return groups;
}

bool TickScheduler::visit_next_group() {
  const MonotonicTime now = loop_.get_monotonic_time();
  const auto [group, duties] = visits_.at(visited_count_++);
  callbacks_.visit_group(group, duties, now);
  if (visited_count_ == visits_.size()) return false;
  const std::size_t batch_size = options_.replica_batch_size;
  if (visited_count_ % batch_size != 0) return true;
  // The last batch is due when a fifth of the tick remains.
  const Duration remaining_time = tick_time_ + (options_.tick_interval * 4 / 5) - now;
  const auto batch_count =
      static_cast<std::int64_t>((visits_.size() - visited_count_) / batch_size) + 1;
  timer_->start_timer(std::clamp(remaining_time / batch_count, Duration{}, kMaxBatchInterval));
  return false;
}

}  // namespace vrlog::replica
