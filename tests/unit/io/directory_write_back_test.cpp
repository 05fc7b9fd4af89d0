#include "io/linux/directory_write_back.h"

#include <gtest/gtest.h>

namespace vrlog::io {
namespace {

int count_bursts(int directory_count, Duration interval) {
  DirectoryCounter counter;
  int burst_count = 0;
  for (int index = 0; index < directory_count; ++index)
    burst_count += counter.record_creation(MonotonicTime() + (index * interval)) ? 1 : 0;
  return burst_count;
}

TEST(DirectoryCounter, DetectsOnlyManyDirectoriesInAShortTime) {
  EXPECT_EQ(count_bursts(DirectoryCounter::kBurstCount - 1, 1ms), 0);
  EXPECT_EQ(count_bursts(3 * DirectoryCounter::kBurstCount, 1ms), 3);
  EXPECT_EQ(count_bursts(3 * DirectoryCounter::kBurstCount, 1s), 0);
}

}  // namespace
}  // namespace vrlog::io
