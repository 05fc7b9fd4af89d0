#include "kafka/connection/partition_map.h"

#include <gtest/gtest.h>

#include <map>

namespace vrlog::kafka {
namespace {

TEST(PartitionMap, AgreesWithAnOrderedMap) {
  PartitionMap<std::uint32_t> map;
  std::map<GroupId, std::uint32_t> expected;
  for (std::uint32_t step = 1; step < 5000; ++step) {
    const GroupId group{.topic = TopicId(step % 2), .partition = step * step % 199};
    if (const auto entry = expected.extract(group)) {
      ASSERT_EQ(map.find_value(group), &map[group]);
      ASSERT_EQ(map[group], entry.mapped());
      map.erase_value(group);
    } else {
      ASSERT_EQ(map.find_value(group), nullptr);
      ASSERT_EQ(map[group], 0);
      map[group] = expected[group] = step;
    }
  }
}

}  // namespace
}  // namespace vrlog::kafka
