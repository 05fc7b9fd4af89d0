// Moves whose copy cannot continue as it began.
#include "small_cluster.h"

namespace vrlog::control {
namespace {

// The partition of "events" has 2 MiB, and its copy takes 20 s.
class SlowCopyCluster : public FaultCluster {
 public:
  explicit SlowCopyCluster(const NodeIds& members) : FaultCluster(make_options(members)) {
    for (std::uint32_t seed = 1; seed <= 64; ++seed)
      append_value(1, values.emplace_back(make_filler(kValueSize, seed)));
    wait_until_recovered();
  }

  void start_move(const NodeIds& nodes) {
    call_admin(1, "partition.move", {{"topic", "events"}, {"partition", 0}, {"nodes", nodes}});
    run_for(2s);
  }

  void make_nearly_full(int node) {
    get_files(node).set_capacity(get_files(node).get_used_bytes() + (2 * kMiB));
  }

  void wait_for_members(const NodeIds& nodes) {
    const auto has_members = [&] {
      const Json partition = describe_partition(1);
      return std::ranges::is_permutation(partition.at("replicas").get<NodeIds>(), nodes) &&
             std::ranges::is_permutation(partition.at("target_nodes").get<NodeIds>(), nodes);
    };
    wait_until(has_members, "the members");
  }

  Values values;

 private:
  static FaultClusterOptions make_options(const NodeIds& members) {
    FaultClusterOptions options = make_small_options(9, 3, format::kSupportedVersions.max);
    options.members = members;
    options.node_options.transfer_rate = 100 << 10;
    return options;
  }
};

// Bug 4225.
TEST(CancelledCopy, SoleMemberStaysAndCanMoveAgain) {
  SlowCopyCluster cluster({4});
  cluster.start_move({7});
  cluster.make_nearly_full(7);
  cluster.wait_for_members({4});
  cluster.wait_until_recovered();
  EXPECT_TRUE(cluster.find_replica(7).is_null());
  cluster.move_partition({8});
  EXPECT_EQ(cluster.read_values(1), cluster.values);
}

TEST(CancelledCopy, BothReceiversRunLow) {
  for (const Duration interval : {0s, 3s}) {
    SlowCopyCluster cluster({4, 5, 6});
    cluster.start_move({4, 8, 9});
    cluster.make_nearly_full(8);
    cluster.run_for(interval);
    cluster.make_nearly_full(9);
    cluster.wait_for_members({4, 5, 6});
    cluster.wait_until_recovered();
    EXPECT_EQ(cluster.read_values(1), cluster.values);
  }
}

// At this rate, each chunk takes nine hours.
void start_slow_move(SlowCopyCluster& cluster) {
  cluster.call_admin(1, "rebalance.start", {{"bytes_per_second", 1}});
  cluster.start_move({4, 5, 9});
}

// Bug 5211.
TEST(SlowRebalance, DelaysNoRebuild) {
  SlowCopyCluster cluster({4, 5, 6});
  start_slow_move(cluster);
  cluster.kill_nodes({6});
  cluster.wait_for_members({4, 5, 9});
}

TEST(SlowRebalance, TakesAHigherRateAtOnce) {
  SlowCopyCluster cluster({4, 5, 6});
  start_slow_move(cluster);
  cluster.call_admin(1, "rebalance.start", {{"bytes_per_second", kMiB}});
  cluster.wait_for_members({4, 5, 9});
}

}  // namespace
}  // namespace vrlog::control
