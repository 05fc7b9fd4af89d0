#include "replica/schedule/activity_ranking.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace vrlog::replica {
namespace {

constexpr Duration kHalfLife = 5s;
// A single entry decays to a quarter in this time.
constexpr Duration kBusyDuration = 2 * kHalfLife;

}  // namespace

void ActivityRanking::record_position(GroupId group, Op op, Offset end_offset, MonotonicTime now) {
  Activity& activity = groups_.try_emplace(group, Activity{op, end_offset}).first->second;
  const Op previous_op = std::exchange(activity.op, op);
  if (end_offset <= std::exchange(activity.end_offset, end_offset) || op <= previous_op) return;
  auto entry_count = static_cast<double>(op - previous_op);
  if (activity.decay_time > now - kBusyDuration)
    entry_count += std::exp2((activity.decay_time - now) / (1.0 * kHalfLife));
  activity.decay_time = now + std::chrono::round<Duration>(std::log2(entry_count) * kHalfLife);
}

std::vector<GroupId> ActivityRanking::list_busy_groups(MonotonicTime now) const {
  std::vector<std::pair<std::int64_t, GroupId>> ranks;
  for (const auto& [group, activity] : groups_) {
    if (activity.decay_time <= now - kBusyDuration) continue;
    ranks.emplace_back(std::min<Duration>(now - activity.decay_time, -kHalfLife) / kHalfLife,
                       group);
  }
  std::ranges::sort(ranks);
  std::vector<GroupId> groups;
  groups.reserve(ranks.size());
  for (const auto& [rank, group] : ranks) groups.push_back(group);
  return groups;
}

}  // namespace vrlog::replica
