// A preferred primary that boots without its segments.
#include "fault_cluster.h"

namespace vrlog::control {
namespace {

TEST(DamagedPreferredPrimary, LeadsOnlyAfterItsRepair) {
  FaultClusterOptions options;
  options.node_options.transfer_chunk_size = 16 << 10;
  FaultCluster cluster(options);
  Values expected;
  for (std::uint32_t seed = 0; seed < 26; ++seed)
    cluster.append_value(1, expected.emplace_back(make_filler(20'000, seed)));
  cluster.stop_node(1);
  for (const std::string& path : cluster.get_files(1).list_files()) {
    if (path.find("/segments/") != std::string::npos) cluster.get_files(1).remove_tree(path);
  }
  cluster.get_node(1).options.transfer_rate = 16 << 10;
  cluster.start_nodes({1});
  cluster.poll_admin(1, "node.status", {}, {{"is_ready", true}});
  for (int count = 0; count < 6; ++count) {
    cluster.run_for(500ms);
    ASSERT_NE(cluster.find_replica(1).at("role"), "primary");
    ASSERT_TRUE(cluster.read_values(1) == expected);
  }
  ASSERT_EQ(cluster.find_replica(1).at("is_damaged"), true);
  cluster.wait_until_recovered();
  EXPECT_EQ(cluster.find_replica(1).at("role"), "primary");
  EXPECT_TRUE(cluster.read_values(1) == expected);
}

}  // namespace
}  // namespace vrlog::control
