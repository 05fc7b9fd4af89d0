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
    : options_(options),
      loop_(loop),
      callbacks_(std::move(callbacks)),
      timer_(loop.create_timer([this] {
        visit_groups(options_.replica_batch_size);
        callbacks_.finish_batch();
      })) {}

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
  visit_groups(SIZE_MAX);
  callbacks_.finish_batch();
  ++tick_count_;
  tick_time_ = now;
  visits_.clear();
  visited_count_ = 0;
  const bool is_staggered = replica_count > kMinStaggeredBatchCount * options_.replica_batch_size;
  for (const GroupId group : select_groups()) {
    const bool is_ahead = is_staggered && (group.topic.value + group.partition) % 2 == 1;
    const Duties duties = get_duties(tick_count_ + (is_ahead ? 1 : 0));
    if (!is_staggered || duties.should_reconcile || duties.should_send_heartbeats ||
        every_tick_groups_.contains(group)) {
      visits_.emplace_back(group, duties);
    }
  }
  visit_groups(options_.replica_batch_size);
}

// Returns the active groups of this period, in rotation. Without a limit, an overloaded shard keeps
// all replicas active, and their ticks and heartbeats then sustain the overload.
std::vector<GroupId> TickScheduler::select_groups() {
  const std::size_t count = std::max(kVisitsPerPeriod, active_groups_.size() / kMaxPeriodsPerVisit);
  if (active_groups_.size() <= count) return {active_groups_.begin(), active_groups_.end()};
  std::vector<GroupId> groups;
  std::ranges::copy_if(every_tick_groups_, std::back_inserter(groups),
                       [this](GroupId group) { return active_groups_.contains(group); });
  const Duties duties = get_duties(tick_count_);
  auto next = active_groups_.upper_bound(last_selected_group_);
  for (std::size_t index = 0; index < count; ++index, ++next) {
    if (next == active_groups_.end()) next = active_groups_.begin();
    if (!every_tick_groups_.contains(*next)) groups.push_back(*next);
    if (duties.should_reconcile && duties.should_send_heartbeats) last_selected_group_ = *next;
  }
  return groups;
}

void TickScheduler::visit_groups(std::size_t max_count) {
  const MonotonicTime now = loop_.get_monotonic_time();
  for (std::size_t count = 0; count < max_count && visited_count_ < visits_.size(); ++count) {
    const auto [group, duties] = visits_[visited_count_++];
    callbacks_.visit_group(group, duties, now);
  }
  timer_->cancel_timer();
  if (visited_count_ == visits_.size()) return;
  // The last batch is due when a fifth of the tick remains.
  const Duration remaining_time = tick_time_ + (options_.tick_interval * 4 / 5) - now;
  const auto batch_count =
      static_cast<std::int64_t>((visits_.size() - visited_count_) / max_count) + 1;
  timer_->start_timer(std::clamp(remaining_time / batch_count, Duration{}, kMaxBatchInterval));
}

}  // namespace vrlog::replica
