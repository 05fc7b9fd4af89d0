#include "storage/checkpoint_schedule.h"

#include <gmock/gmock.h>

#include <numeric>

namespace vrlog::storage {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::uint64_t kMaxAge = 64 << 20;
constexpr std::uint64_t kStepsPerLap = 64;

struct CheckpointScheduleTest : testing::Test {
  // All groups have entries at the head, and their slots are slot_stride apart.
  void create_groups(std::uint32_t count, std::uint32_t slot_stride = 1) {
    groups.clear();
    for (std::uint32_t index = 0; index < count; ++index) {
      groups.push_back({GroupId{TopicId{1}, index}, index * slot_stride, limits.head});
    }
  }

  // Advances the head by kMaxAge, and returns the number of checkpoints in each step.
  std::vector<std::size_t> run_lap() {
    std::vector<std::size_t> counts;
    for (std::uint64_t step = 0; step < kStepsPerLap; ++step) {
      limits.head += kMaxAge / kStepsPerLap;
      const std::vector<GroupId> due_groups = select_due_groups(groups, limits);
      for (const GroupId group : due_groups) groups[group.partition].position = limits.head;
      counts.push_back(due_groups.size());
      EXPECT_LT(limits.head - std::ranges::min(groups, {}, &ActiveGroup::position).position,
                kMaxAge);
    }
    return counts;
  }

  std::vector<ActiveGroup> groups;
  CheckpointLimits limits{.head = kMaxAge, .max_age = kMaxAge};
};

TEST_F(CheckpointScheduleTest, TakesOneCheckpointOfEachGroupInALapAtAnEvenRate) {
  for (const std::uint32_t group_count : {1, 2, 24, 300, 10'000}) {
    for (const std::uint32_t slot_stride : {1, 100}) {
      SCOPED_TRACE(fmt::format("group_count={} slot_stride={}", group_count, slot_stride));
      create_groups(group_count, slot_stride);
      for (int lap = 0; lap < 3; ++lap) {
        const std::vector<std::size_t> counts = run_lap();
        EXPECT_THAT(counts, testing::Each(testing::Le(1 + (2UL * group_count / kStepsPerLap))));
        EXPECT_EQ(std::reduce(counts.begin(), counts.end()), group_count);
      }
    }
  }
}

TEST_F(CheckpointScheduleTest, SelectsAllOverdueGroupsOldestFirst) {
  create_groups(4);
  groups[0].is_checkpoint_requested = true;
  groups[2].position -= 1;
  limits.head += kMaxAge;
  groups[3].position = limits.head;
  EXPECT_THAT(select_due_groups(groups, limits), ElementsAre(groups[2].group, groups[1].group));
}

TEST_F(CheckpointScheduleTest, FreesNeededSpaceOneGroupAtATime) {
  create_groups(3);
  groups[2].position = limits.needed_position = ++limits.head;
  for (ActiveGroup& active : std::span(groups).first(2)) {
    EXPECT_THAT(select_due_groups(groups, limits), ElementsAre(active.group));
    active.is_checkpoint_requested = true;
    EXPECT_THAT(select_due_groups(groups, limits), IsEmpty());
    active = {active.group, active.slot_index, limits.head};
  }
  EXPECT_THAT(select_due_groups(groups, limits), IsEmpty());
}

TEST_F(CheckpointScheduleTest, SelectsNeighbouringSlotsOfManyGroupsTogether) {
  create_groups(256);
  groups[7].position = 0;
  EXPECT_THAT(select_due_groups(groups, limits), ElementsAre(groups[6].group, groups[7].group));
}

}  // namespace
}  // namespace vrlog::storage
