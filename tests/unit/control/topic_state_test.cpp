#include "control/topic_state.h"

#include <gtest/gtest.h>

#include "control/policy/topic_merge.h"
#include "control_model/model_cluster.h"

namespace vrlog::control {
namespace {

TEST(ReleasedNames, AreNotForgottenAtTheLimit) {
  TopicSettings settings;
  for (std::size_t index = 2; index < kMaxReleasedNameCount; ++index)
    add_released_names({"first", std::to_string(index)}, settings);
  EXPECT_TRUE(has_released_name(settings, "first"));
  EXPECT_FALSE(has_released_name(settings, "unused"));
  add_released_names({"second", "third", "last"}, settings);
  for (const char* name : {"first", "2", "3", "second", "last"})
    EXPECT_TRUE(has_released_name(settings, name)) << name;
}

TEST(ReleasedNames, OfBothHistoriesSurviveAMerge) {
  ModelCluster known(3, 3);
  ModelCluster copy(3, 3);
  for (const auto& [cluster, name] : {std::pair(&known, "known"), std::pair(&copy, "copied")}) {
    cluster->create_topic(name, 1, 3);
    cluster->call_operation("topic.delete", {{"name", name}, {"purge", true}, {"force", true}});
  }
  const std::vector topics = merge_topics(known.view, copy.get_metadata(), MetadataVersion{100});
  ASSERT_EQ(topics.at(0).id, kControlTopic);
  EXPECT_TRUE(has_released_name(topics[0].settings, "known"));
  EXPECT_TRUE(has_released_name(topics[0].settings, "copied"));
  EXPECT_FALSE(has_released_name(topics[0].settings, "unused"));
}

}  // namespace
}  // namespace vrlog::control
