#include "kafka/coordinator/coordinator_state.h"

#include <gtest/gtest.h>

#include <random>

#include "format/envelope.h"
#include "format/features.h"

namespace vrlog::kafka {
namespace {

constexpr FormatVersion kVersion = get_first_version(Feature::kIncrementalState);

// Applies random changes to a CoordinatorState and to a plain map.
class CoordinatorModel : public testing::Test {
 protected:
  TopicId generate_topic() { return kFirstUserTopic + (random() % 3); }

  void change_groups(int count) {
    for (; count > 0; --count) {
      const std::string group_id = fmt::format("group-{}", random() % 400);
      StoredGroup& group = expected.groups[group_id];
      group.idle_hours = 0;
      if (random() % 3 == 0) {
        group.record = {.generation = count};
        if (random() % 2 == 0) group.record.members["member"] = {};
        state.apply_change(GroupChanged{group_id, group.record});
        continue;
      }
      const GroupId partition{generate_topic(), static_cast<std::uint32_t>(random() % 2)};
      group.offsets[partition] = {.offset = count, .metadata = std::string(random() % 300, 'm')};
      group.origins[partition] = {.member_checksum = Checksum{random()}};
      state.apply_change(OffsetsCommitted{
          group_id, {{partition, group.offsets[partition]}}, group.origins[partition]});
    }
  }

  void elapse_hour(TopicId deleted_topic) {
    const auto is_deleted = [&](const auto& entry) { return entry.first.topic == deleted_topic; };
    for (auto& [group_id, group] : expected.groups) {
      group.idle_hours += group.record.members.empty();
      absl::erase_if(group.offsets, is_deleted);
      absl::erase_if(group.origins, is_deleted);
    }
    std::erase_if(expected.groups, [](const auto& entry) {
      return entry.second.idle_hours > (entry.second.offsets.empty() ? 1 : 2);
    });
    if (random() % 2 == 0) {
      state.apply_change(HourElapsed{2, {deleted_topic}});
    } else {
      for (int index = 0; index < 400; ++index)
        state.apply_change(OffsetsDeleted{fmt::format("group-{}", index), {deleted_topic}});
      state.apply_change(HourElapsed{2});
    }
    EXPECT_EQ(std::ranges::count(state.list_topics(), deleted_topic), 0);
  }

  void expect_chain_restores_state(const std::vector<Buffer>& chain) const {
    const CoordinatorState loaded = CoordinatorState::decode_snapshots(chain, kVersion).value();
    EXPECT_TRUE(loaded.encode_snapshot(kVersion, {}) == format::encode_value(expected, kVersion));
    EXPECT_EQ(loaded.get_checksum(), state.get_checksum());
    EXPECT_EQ(loaded.list_topics(), state.list_topics());
    std::size_t expected_size = 0;
    for (const auto& [group_id, group] : expected.groups)
      expected_size += format::get_encoded_size(group, kVersion);
    EXPECT_EQ(state.get_content_size(), expected_size);
  }

  std::mt19937_64 random{1};
  CoordinatorState state;
  CoordinatorSnapshot expected;
};

TEST_F(CoordinatorModel, FrozenCopiesAndChecksumsFollowEveryKindOfChange) {
  for (int round = 0; round < 8; ++round) {
    const Buffer frozen_bytes = format::encode_value(expected, kVersion);
    const auto frozen = state.freeze_state();
    const Checksum old_checksum = state.get_checksum();
    change_groups(300);
    EXPECT_NE(state.get_checksum(), old_checksum);
    EXPECT_TRUE(state.can_encode_delta(frozen->get_generation()));
    state.apply_change(GroupDeleted{expected.groups.extract(expected.groups.begin()).key()});
    EXPECT_FALSE(state.can_encode_delta(frozen->get_generation()));
    elapse_hour(generate_topic());
    EXPECT_TRUE(frozen->encode_snapshot(kVersion, {}) == frozen_bytes);
    expect_chain_restores_state({state.encode_snapshot(kVersion, {})});
  }
}

TEST_F(CoordinatorModel, DeltasHoldOnlyChangedGroups) {
  change_groups(1000);
  std::vector<Buffer> chain;
  vsr::StateGeneration parent;
  for (int round = 0; round < 5; ++round) {
    change_groups(5);
    if (round == 2) elapse_hour(generate_topic());
    const auto frozen = state.freeze_state();
    ASSERT_TRUE(frozen->can_encode_delta(parent));
    chain.push_back(frozen->encode_snapshot(kVersion, parent));
    parent = frozen->get_generation();
    expect_chain_restores_state(chain);
  }
  EXPECT_LT(chain.back().size(), chain.front().size() / 20);
}

}  // namespace
}  // namespace vrlog::kafka
