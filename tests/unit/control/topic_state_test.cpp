#include "control/topic_state.h"

#include <gtest/gtest.h>

namespace vrlog::control {
namespace {

TEST(ReleasedNames, LimitDropsTheLeastRecentlyReleasedName) {
  TopicSettings settings;
  EXPECT_FALSE(has_released_name(settings, "first"));
  add_released_names({"first", "second"}, settings);
  for (std::size_t index = 2; index < kMaxReleasedNameCount; ++index)
    add_released_names({"first", std::to_string(index)}, settings);
  EXPECT_TRUE(has_released_name(settings, "second"));
  add_released_names({"last"}, settings);
  EXPECT_FALSE(has_released_name(settings, "second"));
  for (const char* name : {"first", "2", "last"}) EXPECT_TRUE(has_released_name(settings, name));
}

}  // namespace
}  // namespace vrlog::control
