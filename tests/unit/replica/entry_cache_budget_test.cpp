#include "replica/schedule/entry_cache_budget.h"

#include <gmock/gmock.h>

namespace vrlog::replica {
namespace {

TEST(EntryCacheBudget, NamesIdleGroupOnceAfterItsShareHasFallen) {
  const GroupId idle{kFirstUserTopic, 0};
  const GroupId busy{kFirstUserTopic, 1};
  EntryCacheBudget budget(1000);
  budget.record_size(idle, 1000);
  EXPECT_EQ(budget.update_share(10), 1000);
  EXPECT_THAT(budget.take_oversized_groups(), testing::IsEmpty());
  budget.record_size(busy, 500);
  EXPECT_EQ(budget.update_share(10), 500);
  EXPECT_THAT(budget.take_oversized_groups(), testing::ElementsAre(idle));
  EXPECT_THAT(budget.take_oversized_groups(), testing::IsEmpty());
}

}  // namespace
}  // namespace vrlog::replica
