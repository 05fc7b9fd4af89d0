// Old disks that no node can tell from current ones.
#include "fault_cluster.h"
#include "known_bug.h"

namespace vrlog::control {
namespace {

using environment::RestoreLevel;

// Returns the offset of an append through node 1, which may first have to start a view.
std::optional<std::int64_t> try_later_append(FaultCluster& cluster) {
  cluster.run_for(5s);
  return cluster.try_append(1, "later");
}

auto is_refused_or_after(std::int64_t offset) {
  return testing::AnyOf(testing::Eq(std::nullopt), testing::Optional(testing::Gt(offset)));
}

class GrownCluster : public testing::Test {
 protected:
  // Ends with all nodes down. The backup of node 1 is from when it was the only node.
  GrownCluster() {
    cluster.back_up_nodes({1});
    for (const int node : {2, 3}) {
      node::NodeOptions& options = cluster.add_machine(node).options;
      options.rack = fmt::format("rack-{}", node);
      cluster.get_node(1).options.seeds.push_back(options.peer_advertised_address);
    }
    cluster.start_nodes({1, 2, 3});
    cluster.wait_for_status(1, {{"live_node_count", 3}});
    cluster.poll_admin(1, "cluster.set_control_nodes", {{"control_nodes", {1, 2, 3}}});
    cluster.call_admin(1, "topic.alter", {{"name", "events"}, {"replicas", 3}});
    cluster.wait_until_recovered();
    acknowledged_offset = cluster.append_value(1, "acknowledged");
    cluster.kill_nodes({1, 2, 3});
  }

  FaultCluster cluster{{.node_count = 1, .members = {1}, .control_nodes = {1}}};
  std::int64_t acknowledged_offset = 0;
};

TEST_F(GrownCluster, OldSoleNodeWithNewSeedsReusesNoOffset) {
  cluster.restore_nodes({1}, RestoreLevel::kBlock);
  EXPECT_THAT(try_later_append(cluster), is_refused_or_after(acknowledged_offset));
}

TEST_F(GrownCluster, OldSoleNodeWithOldSeedsReusesNoOffset) {
  cluster.get_node(1).options.seeds.resize(1);
  cluster.restore_nodes({1}, RestoreLevel::kBlock);
  const auto offset = try_later_append(cluster);
  expect_known_bug(114, [&] { EXPECT_THAT(offset, is_refused_or_after(acknowledged_offset)); });
}

TEST(AttestedClone, ResumedOriginalReusesNoOffset) {
  FaultCluster cluster({.node_count = 4, .control_nodes = {4}});
  cluster.kill_nodes({3});
  cluster.set_paused({1}, true);
  constexpr int kClone = 5;
  cluster.add_machine(1);
  cluster.get_files(kClone).restore_image(cluster.get_files(1).capture_image(),
                                          RestoreLevel::kBlock);
  cluster.start_nodes({kClone});
  const auto attest_clone = [&] {
    const Result<Json> result = cluster.try_admin(kClone, "node.attest_disk", {{"node_ids", {1}}});
    return result && !result->at("attested_nodes").empty();
  };
  cluster.wait_until(attest_clone, "the attestation");
  const std::int64_t acknowledged_offset = cluster.append_value(2, "acknowledged");
  cluster.kill_nodes({2, 4, kClone});
  cluster.set_paused({1}, false);
  cluster.start_nodes({3});
  const auto offset = try_later_append(cluster);
  expect_known_bug(116, [&] { EXPECT_THAT(offset, is_refused_or_after(acknowledged_offset)); });
}

TEST(SnapshotWithMemory, ResumedMachineReusesNoOffset) {
  FaultCluster cluster;
  cluster.kill_nodes({1, 3});
  TestNode& node = cluster.get_node(1);
  const environment::DiskImage disk = cluster.get_files(1).capture_image();
  const environment::MachineMemory memory = node.machine.get_memory().copy_regions();
  cluster.start_nodes({1});
  const std::int64_t acknowledged_offset = cluster.append_value(2, "acknowledged");
  cluster.kill_nodes({1, 2});
  cluster.get_files(1).restore_image(disk, RestoreLevel::kBlock);
  node.machine.get_memory() = memory;
  cluster.start_nodes({1, 3});
  const auto offset = try_later_append(cluster);
  expect_known_bug(120, [&] { EXPECT_THAT(offset, is_refused_or_after(acknowledged_offset)); });
}

}  // namespace
}  // namespace vrlog::control
