// No change of members may remove the last readable copy of a record.
#include <absl/strings/match.h>

#include "data_fixture.h"

namespace vrlog::control {
namespace {

constexpr const char* kValue = "the first value";

class LastCopy : public DataFixture {
 protected:
  LastCopy() { EXPECT_EQ(append_record(4, "events", kValue), 0); }

  // The restart empties the node's caches. No read has found the damage when this returns.
  void damage_record(int node) {
    cluster.stop_node(node);
    cluster.get_node(node).options.scrub_interval = 24h;
    start_nodes({node});
    world.run_for(10s);
    flip_record_bit(node);
  }

  void flip_record_bit(int node) {
    int file_count = 0;
    for (const std::string& path : get_files(node).list_files()) {
      const std::size_t position = to_string_view(get_files(node).read_file(path)).find(kValue);
      if (!absl::StrContains(path, "/segments/") || position == std::string::npos) continue;
      get_files(node).flip_bit(path, position);
      ++file_count;
    }
    EXPECT_EQ(file_count, 1);
  }

  Json read_replica(int node, int offset) {
    return cluster.call_admin(
        1, "partition.read_replica",
        {{"topic", "events"}, {"partition", 0}, {"node_id", node}, {"offset", offset}});
  }

  void expect_readable(int node) {
    const Json reply = read_replica(node, 0);
    EXPECT_NE(reply["batches"], "") << reply;
  }

  void seal_partition() {
    cluster.call_admin(1, "partition.seal",
                       {{"topic", "events"}, {"partition", 0}, {"force", true}});
  }
};

TEST_P(LastCopy, IsRepairedBeforeTheReplicaCountFalls) {
  damage_record(4);
  cluster.call_admin(1, "topic.alter", {{"name", "events"}, {"replicas", 1}, {"force", true}});
  cluster.wait_until_healthy();
  world.run_for(10s);
  EXPECT_TRUE(cluster.find_replica(5).is_null());
  expect_readable(4);
}

TEST_P(LastCopy, StaysWhileItsNodeIsDownAndTheRemainingCopyIsDamaged) {
  damage_record(4);
  damage_record(5);
  kill_nodes({6});
  world.run_for(5s);
  cluster.call_admin(1, "topic.alter", {{"name", "events"}, {"replicas", 1}, {"force", true}});
  world.run_for(1min);
  EXPECT_EQ(cluster.call_admin(1, "cluster.status")["moving_group_count"], 1);
  start_nodes({6});
  cluster.wait_until_healthy();
  expect_readable(4);
}

// Bug 492. Without blocks, the repair of a record needs the earlier records of its file.
TEST_P(LastCopy, RepairsTheOthersAfterTheirDamagedRangeHasGrown) {
  // Otherwise the next append would rewrite the damaged page.
  EXPECT_EQ(append_record(4, "events", std::string(2 * io::kBlockSize, 'x')), 1);
  world.run_for(1min);
  cluster.stop_node(6);
  for (const int node : {4, 5}) flip_record_bit(node);
  ASSERT_EQ(read_replica(4, 0)["damage_end_offset"], 2);
  EXPECT_EQ(append_record(4, "events", "behind the damage"), 2);
  world.run_for(cluster.get_node(4).options.segments.write_interval + 500ms);
  ASSERT_EQ(read_replica(4, 0)["damage_end_offset"], 3);
  world.run_for(2s);
  start_nodes({6});
  world.run_for(30s);
  for (const int node : {4, 5}) expect_readable(node);
}

TEST_P(LastCopy, OnAReplicaWithoutItsCheckpointRepairsTheOthers) {
  EXPECT_EQ(append_record(4, "events", "intact everywhere"), 1);
  damage_record(4);
  damage_record(5);
  cluster.stop_node(6);
  const std::string directory = fmt::format("/{}-0/checkpoint", kFirstUserTopic);
  for (const std::string& path : get_files(6).list_files()) {
    if (absl::StrContains(path, directory)) get_files(6).flip_bit(path, 40);
  }
  start_nodes({6});
  world.run_for(30s);
  cluster.wait_until_healthy();
  for (const int node : {4, 5, 6}) expect_readable(node);
  EXPECT_THAT(get_files(6).list_files(), testing::Each(testing::Not(testing::HasSubstr(".fork-"))));
}

TEST_P(LastCopy, OfASealedPartitionMovesOffDecommissionedNodes) {
  seal_partition();
  for (const int node : {4, 5, 6}) cluster.poll_admin(1, "node.decommission", {{"node_id", node}});
  kill_nodes({4, 5, 6});
  for (const int node : {1, 2, 3}) expect_readable(node);
  EXPECT_EQ(append_record(1, "events", "refused"), -1);
}

TEST_P(LastCopy, OfASealedPartitionWithoutAPrimaryBlocksTheDecommission) {
  kill_nodes({5, 6});
  world.run_for(5s);
  seal_partition();
  EXPECT_TRUE(has_error(cluster.try_admin(1, "node.decommission", {{"node_id", 5}}),
                        ErrorCode::kFailedPrecondition, "events/0"));
  cluster.poll_admin(1, "node.decommission", {{"node_id", 5}, {"force", true}});
  const Json forced{{"node_id", 4}, {"force", true}};
  EXPECT_TRUE(has_error(cluster.try_admin(1, "node.decommission", forced),
                        ErrorCode::kFailedPrecondition, "events/0"));
  kill_nodes({4});
  world.run_for(5s);
  EXPECT_TRUE(has_error(cluster.try_admin(1, "node.decommission", {{"node_id", 4}}),
                        ErrorCode::kFailedPrecondition, "events/0"));
  cluster.poll_admin(1, "node.decommission", forced);
}

INSTANTIATE_TEST_SUITE_P(Formats, LastCopy, testing::Values(3, 4));

}  // namespace
}  // namespace vrlog::control
