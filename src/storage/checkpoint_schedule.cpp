#include "storage/checkpoint_schedule.h"

#include <algorithm>
#include <bit>

namespace vrlog::storage {
namespace {

constexpr std::size_t kMinBatchCount = 128;

// Groups in neighbouring slots. They are due together, so their states share a write of the table.
struct Batch {
  WalPosition position = kNoWalPosition;
  std::vector<GroupId> groups;

  auto operator<=>(const Batch&) const = default;
};

// Returns the groups without a requested checkpoint, oldest batch first.
std::vector<Batch> make_batches(std::span<const ActiveGroup> groups) {
  // A power of two keeps the boundaries when the group count changes.
  const std::size_t slot_count = std::bit_floor(std::max(groups.size() / kMinBatchCount, 1UL));
  std::vector<Batch> batches;
  std::size_t batch_index = SIZE_MAX;
  for (const ActiveGroup& active : groups) {
    if (active.is_checkpoint_requested) continue;
    const std::size_t index = active.slot_index >> std::countr_zero(slot_count);
    if (std::exchange(batch_index, index) != index)
      batches.emplace_back().groups.reserve(slot_count);
    batches.back().position = std::min(batches.back().position, active.position);
    batches.back().groups.push_back(active.group);
  }
  std::ranges::sort(batches);
  return batches;
}

// Returns how many groups must start now, so that the others can follow at an even rate and none
// exceeds max_age. That rate serves all groups in 15/16 of max_age, so groups that are out of phase
// never start early.
std::int64_t count_late_groups(std::span<const Batch> batches, std::size_t active_count,
                               const CheckpointLimits& limits) {
  const std::uint64_t spacing = 1 + (limits.max_age / 16 * 15 / active_count);
  std::int64_t late_count = 0;
  std::int64_t older_count = 0;
  for (const Batch& batch : batches) {
    const std::uint64_t slack =
        limits.max_age - std::min(limits.head - batch.position, limits.max_age);
    const auto later_start_count = static_cast<std::int64_t>((slack + spacing - 1) / spacing);
    late_count = std::max(late_count, older_count + 1 - later_start_count);
    older_count += std::ssize(batch.groups);
  }
  return late_count;
}

}  // namespace

std::vector<GroupId> select_due_groups(std::span<const ActiveGroup> groups,
                                       const CheckpointLimits& limits) {
  if (groups.empty()) return {};
  const std::vector<Batch> batches = make_batches(groups);
  const std::int64_t late_count =
      count_late_groups(batches, groups.size() + limits.recently_active_count, limits);
  const std::int64_t max_needed_count =
      limits.needed_concurrency - std::ranges::count_if(groups, [&](const ActiveGroup& active) {
        return active.is_checkpoint_requested && active.position < limits.needed_position;
      });
  std::vector<GroupId> due_groups;
  for (const Batch& batch : batches) {
    const bool is_needed = batch.position < limits.needed_position;
    if (std::ssize(due_groups) >= std::max(late_count, is_needed ? max_needed_count : 0)) break;
    due_groups.insert(due_groups.end(), batch.groups.begin(), batch.groups.end());
  }
  return due_groups;
}

}  // namespace vrlog::storage
