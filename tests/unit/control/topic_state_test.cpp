#include "control/topic_state.h"

#include <gtest/gtest.h>

#include "control/policy/topic_merge.h"
#include "control_model/model_cluster.h"
#include "format/decoder.h"
#include "format/encoder.h"

namespace vrlog::control {
namespace {

constexpr FormatVersion kKeysVersion = get_first_version(Feature::kTopicState) - 1;

TopicDefinition recode_topic(const TopicDefinition& topic, FormatVersion version) {
  return format::decode_value<TopicDefinition>(format::encode_value(topic, version), version)
      .value();
}

// Returns the state that stored_settings hold, and checks that a finalize and a revert restore
// their bytes.
TopicState convert_keys(const TopicSettings& stored_settings) {
  const TopicDefinition stored{.settings = stored_settings};
  const TopicDefinition topic = recode_topic(stored, kKeysVersion);
  const TopicDefinition finalized = recode_topic(topic, format::kSupportedVersions.max);
  EXPECT_EQ(finalized.state, topic.state);
  EXPECT_EQ(format::encode_value(finalized, kKeysVersion),
            format::encode_value(stored, kKeysVersion));
  return topic.state;
}

TEST(StateKeys, OfThePreviousReleaseBecomeFieldsAndReturnUnchanged) {
  const TopicSettings stored_settings{{"@cluster.num.partitions", "4"},
                                      {"@decoy.key", "00ff"},
                                      {"@deleted.fenced.nodes", "2,10"},
                                      {"@deleted.leader.epoch", "0"},
                                      {"@deleted.remaining.ms", "0"},
                                      {"@deleted.stopped", "true"},
                                      {"@deleted.version", "41"},
                                      {"@displaced.replicas", "7,18446744073709551615"},
                                      {"@lost.node.10", "6"},
                                      {"@lost.node.9", "0"},
                                      {"@mirror.promotions", "2"},
                                      {"@mirror.state", "target"},
                                      {"@mirror.version", "40"},
                                      {"@previous.retention.bytes", "0"},
                                      {"@previous.retention.ms", "-1"},
                                      {"@released.names", "ffffffff,0000002a"},
                                      {"@renamed", "orders"},
                                      {"@shared.epochs", "true"},
                                      {"@shared.name", "true"},
                                      {"retention.ms", "1000"}};
  const TopicState expected{
      .deletion = TopicDeletion{.version = 41,
                                .fenced_nodes = {NodeId{2}, NodeId{10}},
                                .has_stopped = true,
                                .leader_epoch = LeaderEpoch{}},
      .displaced_replicas = {Incarnation{7}, Incarnation{UINT64_MAX}},
      .has_shared_name = true,
      .has_shared_epochs = true,
      .previous_name = "orders",
      .previous_retention_bytes = 0,
      .previous_retention_ms = -1,
      .mirror_state = MirrorState::kTarget,
      .promotion_count = 2,
      .mirror_change_version = MetadataVersion{40},
      .released_name_hashes = {UINT32_MAX, 42},
      .lost_nodes = {{NodeId{9}, MetadataVersion{}}, {NodeId{10}, MetadataVersion{6}}},
      .decoy_key = "00ff",
      .cluster_settings = {{"num.partitions", "4"}}};
  EXPECT_EQ(convert_keys(stored_settings), expected);
  EXPECT_EQ(recode_topic({.settings = stored_settings}, kKeysVersion).settings,
            (TopicSettings{{"retention.ms", "1000"}}));
}

TEST(StateKeys, ThatRelease14HasWrittenReturnUnchanged) {
  EXPECT_EQ(convert_keys({{"@deleted.remaining.ms", "5"}, {"@deleted.version", "3"}}).deletion,
            (TopicDeletion{.version = 3, .remaining_ms = 5}));
  EXPECT_EQ(convert_keys({{"@mirror.state", "promoted"}}),
            TopicState{.mirror_state = MirrorState::kPromoted});
  // It has restored a topic that a later release deleted.
  EXPECT_EQ(convert_keys({{"@deleted.leader.epoch", "9"}}), TopicState{});
}

// Bug 136. Release 1.4 does not count a promotion.
TEST(TopicState, CountsTheEndOfAnUncountedPromotion) {
  TopicState state = convert_keys({{"@mirror.state", "promoted"}});
  state.set_mirror_state(MirrorState::kTarget);
  EXPECT_EQ(state.promotion_count, 1);
}

TEST(ReleasedNames, AreNotForgottenAtTheLimit) {
  TopicState state;
  for (std::size_t index = 2; index < kMaxReleasedNameCount; ++index) {
    state.add_released_name("first");
    state.add_released_name(std::to_string(index));
  }
  EXPECT_TRUE(state.has_released_name("first"));
  EXPECT_FALSE(state.has_released_name("unused"));
  for (const char* name : {"second", "third", "last"}) state.add_released_name(name);
  for (const char* name : {"first", "2", "3", "second", "last"})
    EXPECT_TRUE(state.has_released_name(name)) << name;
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
  EXPECT_TRUE(topics[0].state.has_released_name("known"));
  EXPECT_TRUE(topics[0].state.has_released_name("copied"));
  EXPECT_FALSE(topics[0].state.has_released_name("unused"));
}

}  // namespace
}  // namespace vrlog::control
