// Small disks that the records fill: rebuilds that must stop in time, and each way out.
#include "small_cluster.h"
#include "storage/data_directory.h"

namespace vrlog::control {
namespace {

constexpr FormatVersion kLastFormatWithoutDiskReports =
    get_first_version(Feature::kDiskReports) - 1;

// Node 4 has 9 replicas of 1 MiB, and each other node has the space for 1 of its 3.
class LostNode : public testing::TestWithParam<FormatVersion> {
 protected:
  LostNode() { cluster.fill_partitions(kMiB); }

  SmallCluster cluster{{14, 14, 14, 14}, 4, 12, GetParam()};
};

INSTANTIATE_TEST_SUITE_P(Formats, LostNode,
                         testing::Values(kLastFormatWithoutDiskReports,
                                         format::kSupportedVersions.max));

TEST_P(LostNode, RebuildFillsNoSurvivor) {
  cluster.kill_nodes({4});
  cluster.watch_disks({1, 2, 3}, 30s);
  EXPECT_EQ(cluster.count_refusing_partitions(), 0);
  const Json status = cluster.call_admin(1, "cluster.status");
  EXPECT_GT(status.at("rebuild_shortfall_bytes"), 2 * kMiB);
  EXPECT_THAT(status.at("warnings"), ContainsText("cannot be rebuilt without"));
  cluster.start_nodes({4});
  cluster.wait_for_status(1, {{"is_healthy", true}});
  cluster.watch_disks({1, 2, 3, 4}, 5s);
  EXPECT_EQ(cluster.count_refusing_partitions(), 0);
}

TEST_P(LostNode, RebuildCompletesOnLargerDisks) {
  cluster.kill_nodes({4});
  cluster.watch_disks({1, 2, 3}, 15s);
  for (const int node : {1, 2, 3}) cluster.get_files(node).set_capacity(32 * kMiB);
  cluster.wait_for_status(1, {{"unhealthy_group_count", 0}, {"rebuild_shortfall_bytes", 0}});
}

TEST(SmallDisks, DecommissionThatDoesNotFitIsRefusedAndWasForecast) {
  SmallCluster cluster({14, 14, 14, 14}, 4, 12);
  EXPECT_EQ(cluster.call_admin(1, "cluster.status").at("node_loss_shortfall_bytes"), 0);
  cluster.fill_partitions(kMiB);
  EXPECT_GT(cluster.call_admin(1, "cluster.status").at("node_loss_shortfall_bytes"), 2 * kMiB);
  EXPECT_TRUE(has_error(cluster.try_admin(1, "node.decommission", {{"node_id", 4}}),
                        ErrorCode::kFailedPrecondition, "fit on no other node"));
}

TEST(SmallDisks, RebalanceMovesReplicasOffAFullNode) {
  SmallCluster cluster({32, 32, 32, 8}, 5, 12);
  cluster.fill_disks({4});
  cluster.add_node(32);
  EXPECT_THAT(cluster.run_rebalance().at("moves").dump(), testing::HasSubstr(R"("from":4)"));
  cluster.wait_until_writable();
  EXPECT_FALSE(cluster.is_disk_full(4));
}

TEST(SmallDisks, StatusForecastsAFullDisk) {
  SmallCluster cluster({64, 64, 64}, 3, 1);
  // Another program takes 1 MiB a minute.
  for (std::uint64_t minute = 0; minute <= 11; ++minute) {
    cluster.get_files(2).limit_reported_space("", (62 - minute) * kMiB);
    cluster.world.run_for(1min);
  }
  const Json status = cluster.call_admin(1, "cluster.status");
  EXPECT_NEAR(status.at("nodes").at(1).at("seconds_until_full").get<double>(), 50 * 60, 10 * 60);
  EXPECT_THAT(status.at("warnings"), ContainsText("a disk of node 2 is full in"));
}

class FullCluster : public testing::TestWithParam<FormatVersion> {
 protected:
  static constexpr int kPartitionCount = 4;

  FullCluster() {
    cluster.fill_disks({1, 2, 3});
    EXPECT_EQ(cluster.count_refusing_partitions(), kPartitionCount);
  }

  SmallCluster cluster{{14, 14, 14}, 3, kPartitionCount, GetParam()};
};

INSTANTIATE_TEST_SUITE_P(Formats, FullCluster,
                         testing::Values(kLastFormatWithoutDiskReports,
                                         format::kSupportedVersions.max));

TEST_P(FullCluster, IsRescuedByMoreNodes) {
  for (int index = 0; index < 3; ++index) cluster.add_node(14);
  cluster.run_rebalance();
  cluster.wait_until_writable();
}

TEST_P(FullCluster, ResumesOnceAMajorityHasLargerDisks) {
  EXPECT_THAT(cluster.describe_partition(1, "bulk").at("reason").get<std::string>(),
              testing::HasSubstr("appends resume once 2 more of its nodes have space"));
  cluster.get_files(1).set_capacity(32 * kMiB);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.count_refusing_partitions(), kPartitionCount);
  EXPECT_THAT(cluster.describe_partition(1, "bulk").at("reason").get<std::string>(),
              testing::HasSubstr("once 1 more"));
  cluster.get_files(2).set_capacity(32 * kMiB);
  cluster.wait_until([&] { return cluster.count_refusing_partitions() == 0; }, "appends");
}

TEST_P(FullCluster, IsRescuedByEmptyLargerDisks) {
  const Values values = cluster.read_values(1, "bulk");
  for (const int node : {3, 2, 1}) {
    cluster.power_off_nodes({node});
    cluster.get_node(node).wipe_disk();
    cluster.get_files(node).set_capacity(32 * kMiB);
    cluster.start_nodes({node});
    cluster.wait_until(
        [&] {
          const Json replicas = cluster.call_admin(node, "node.status").at("replicas");
          return replicas.size() == kPartitionCount + 2 &&
                 std::ranges::all_of(replicas, [](const Json& replica) {
                   return replica.at("role") == "primary" || replica.at("role") == "backup";
                 });
        },
        "the refill");
  }
  EXPECT_TRUE(cluster.read_values(1, "bulk") == values);
  cluster.wait_until_writable();
}

TEST_P(FullCluster, IsRescuedByMoreDisks) {
  for (const int node : {1, 2, 3}) {
    cluster.stop_node(node);
    environment::FileSystem& files = cluster.get_files(node);
    // The simulated machine has one file system, so the old disk is a limit on its paths.
    files.limit_subtree("/data", 14 * kMiB);
    files.set_capacity(64 * kMiB);
    files.create_directories("/disk-2");
    TestNode& test_node = cluster.get_node(node);
    test_node.options.data_directories = {"/data", "/disk-2"};
    ASSERT_TRUE(storage::allow_formatting(test_node.machine.start_process().get_loop().get_disk(),
                                          "/disk-2"));
    cluster.start_nodes({node});
    cluster.run_for(5s);
  }
  cluster.wait_until_writable();
}

TEST_P(FullCluster, IsRescuedByALowerRetentionOfSingleSegments) {
  const Values old_values = cluster.read_values(1, "bulk");
  const Json response = cluster.call_admin(
      1, "topic.alter",
      {{"name", "bulk"}, {"config", {{"retention.bytes", std::to_string(kMiB / 4)}}}});
  const std::uint64_t old_size = cluster.get_files(1).get_used_bytes();
  cluster.wait_for_status(1, {{"is_healthy", true}});
  cluster.run_for(5s);
  EXPECT_NEAR(response.at("expiring").at("bytes").get<double>(),
              old_size - cluster.get_files(1).get_used_bytes(), kPartitionCount * kMiB / 4.0);
  cluster.power_off_nodes({1, 2, 3});
  cluster.start_nodes({1, 2, 3});
  const Values values = cluster.read_values(1, "bulk");
  ASSERT_GE(values.size(), kMiB / 4 / kValueSize);
  EXPECT_TRUE(std::equal(values.rbegin(), values.rend(), old_values.rbegin()));
  cluster.wait_until_writable();
}

TEST_P(FullCluster, IsRescuedByDeletingATopic) {
  EXPECT_FALSE(cluster.try_append(1, "refused"));
  cluster.call_admin(1, "topic.delete", {{"name", "bulk"}, {"purge", true}});
  cluster.append_value(1, "accepted");
  cluster.wait_until_recovered();
}

// Bug 479.
TEST(SmallDisks, NodeAppliesMetadataWhileAnotherProgramTakesEveryFreeByte) {
  SmallCluster cluster({14, 14, 14}, 3, 1);
  environment::FileSystem& files = cluster.get_files(3);
  cluster.get_node(3).machine.set_disk_hook([&](const environment::DiskOperation& /*operation*/) {
    files.set_capacity(files.get_used_bytes());
    return environment::DiskFault::kNone;
  });
  const auto get_version = [&](int node) {
    return cluster.call_admin(node, "node.status").at("metadata_version");
  };
  for (int index = 0; index < 20; ++index) {
    cluster.call_admin(
        1, "topic.create",
        {{"name", fmt::format("topic-{}", index)}, {"replicas", 1}, {"assignments", {{1}}}});
    cluster.wait_until([&] { return get_version(3) >= get_version(1); }, "the metadata", 5s);
  }
  const Json version = get_version(3);
  cluster.power_off_nodes({1, 2, 3});
  cluster.get_node(3).machine.set_disk_hook({});
  files.set_capacity(14 * kMiB);
  cluster.start_nodes({3});
  EXPECT_EQ(get_version(3), version);
}

}  // namespace
}  // namespace vrlog::control
