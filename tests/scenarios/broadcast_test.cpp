#include "node_cluster.h"

namespace vrlog::control {
namespace {

// Node kNodeCount takes and returns a restart permit as fast as it can.
class Broadcast : public testing::Test {
 protected:
  static constexpr std::uint32_t kNodeCount = 100;
  static constexpr std::uint32_t kObserver = 50;

  explicit Broadcast(std::uint32_t node_count = kNodeCount) : cluster(node_count, 24) {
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

  NodeCluster cluster;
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

class LargeBroadcast : public Broadcast {
 protected:
  LargeBroadcast() : Broadcast(130) {}

  // Counts what all nodes send to kObserver, which has no replica.
  std::size_t count_packets(const auto& action) {
    std::size_t packet_count = 0;
    const std::string host = cluster.get_node(kObserver).options.peer_advertised_address.host;
    cluster.world.get_fabric().set_tap([&](const environment::Transmission& transmission) {
      if (transmission.destination.host == host) ++packet_count;
    });
    action();
    cluster.world.get_fabric().set_tap(nullptr);
    return packet_count;
  }
};

TEST_F(LargeBroadcast, SendsTheChangesOfARollAsAnswersToHeartbeats) {
  const std::size_t idle_count = count_packets([&] { cluster.world.run_for(3s); });
  ASSERT_GT(idle_count, 0);
  const std::size_t roll_count = count_packets([&] {
    for (const MonotonicTime end_time = get_time() + 3s; get_time() < end_time;) {
      cycle_permits(1ns);
      cluster.world.run_for(50ms);
    }
  });
  EXPECT_LE(roll_count, idle_count + 1);
  EXPECT_GE(observed_versions.size(), 5);
  cluster.world.run_for(1100ms);
  EXPECT_EQ(get_version(kObserver), get_version(kNodeCount));
}

TEST_F(LargeBroadcast, SendsPendingChangesBeforeAnUrgentOne) {
  for (int round = 0; round < 6; ++round) {
    cycle_permits(1ns);
    cluster.world.run_for(round * 150ms);
    cluster.call_admin(kNodeCount, "topic.create", {{"name", fmt::format("topic-{}", round)}});
    cluster.world.run_for(30ms);
    EXPECT_EQ(get_version(kObserver), get_version(kNodeCount));
    cluster.wait_until_healthy();
  }
  EXPECT_EQ(cluster.get_statistics(kObserver).agent.session_count, 1);
}

}  // namespace
}  // namespace vrlog::control
