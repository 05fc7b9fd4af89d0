#include "node_cluster.h"

namespace vrlog::control {
namespace {

// The last node takes and returns a restart permit as fast as it can.
class Broadcast : public testing::Test {
 protected:
  static constexpr std::uint32_t kNodeCount = 100;
  static constexpr std::uint32_t kObserver = 50;

  Broadcast() {
    cluster.initialize_cluster(1);
    cluster.world.run_for(5s);
  }

  void cycle_permits(Duration duration) {
    const MonotonicTime end_time = get_time() + duration;
    for (; get_time() < end_time; ++cycle_count) {
      const Json reply = cluster.call_admin(kNodeCount, "permit.request",
                                            {{"node_id", kNodeCount}, {"build_id", "new"}});
      ASSERT_EQ(reply.at("state"), "granted");
      cluster.call_admin(kNodeCount, "permit.release", {{"node_id", kNodeCount}});
      observed_versions.insert(get_version(kObserver));
    }
  }

  MonotonicTime get_time() { return cluster.get_node(1).process->get_loop().get_monotonic_time(); }
  MetadataVersion get_version(std::uint32_t node) {
    return cluster.get_statistics(node).metadata->version;
  }

  NodeCluster cluster{kNodeCount, 24};
  std::set<MetadataVersion> observed_versions;
  int cycle_count = 0;
};

TEST_F(Broadcast, DefersTheChangesOfARollExceptForTheCaller) {
  cycle_permits(1s);
  EXPECT_GE(cycle_count, 50);
  EXPECT_LE(observed_versions.size(), 12);
  cluster.world.run_for(110ms);
  EXPECT_EQ(get_version(kObserver), get_version(kNodeCount));
}

TEST_F(Broadcast, DoesNotDeferAnotherChangeDuringARoll) {
  cycle_permits(10ms);
  ASSERT_LT(get_version(kObserver), get_version(kNodeCount));
  cluster.call_admin(kNodeCount, "upgrade.pause");
  cluster.world.run_for(10ms);
  EXPECT_EQ(get_version(kObserver), get_version(kNodeCount));
}

}  // namespace
}  // namespace vrlog::control
