#include "control/policy/restart_waves.h"

#include <random>

#include "control/policy/permits.h"
#include "control_model/model_cluster.h"

namespace vrlog::control {
namespace {

// Has as many groups of three and of five as nodes.
class Fleet : public ModelCluster {
 public:
  Fleet(std::uint32_t node_count, std::uint32_t rack_count) : ModelCluster(node_count, rack_count) {
    create_topic("three", node_count, 3);
    create_topic("five", node_count, 5);
    view.restart_waves = std::make_shared<const RestartWaves>(plan_restart_waves(get_metadata()));
  }

  bool has_permit(std::uint32_t node) const {
    return control::has_permit(get_metadata(), NodeId{node});
  }

  std::size_t count_permits() const { return list_permit_holders(get_metadata()).size(); }

  void run_tick(Duration heartbeat_delay = {}) {
    view.now += 50ms;
    view.permit_window.record_heartbeat_delay(heartbeat_delay);
    advance_roll(view);
  }

  void expect_majorities(const auto& is_absent) const {
    get_metadata().for_each_group([&](GroupId group, const Assignment& assignment) {
      EXPECT_LE(std::ranges::count_if(assignment.target_nodes, is_absent),
                assignment.target_nodes.size() / 2)
          << view.format_group(group);
    });
  }
};

std::size_t count_waves(const RestartWaves& waves) {
  return std::ranges::max(std::views::values(waves)) + 1;
}

// An exhaustive search finds no three waves for the layouts that get four.
TEST(RestartWaves, AreFewAndLeaveEachGroupAMajority) {
  for (const auto& [node_count, rack_count, max_wave_count] :
       {std::tuple(129, 3, 3), std::tuple(426, 24, 4), std::tuple(300, 5, 4)}) {
    const Fleet fleet(node_count, rack_count);
    const RestartWaves& waves = *fleet.view.restart_waves;
    EXPECT_LE(count_waves(waves), max_wave_count) << node_count;
    for (std::size_t wave = 0; wave < count_waves(waves); ++wave)
      fleet.expect_majorities([&](NodeId node) { return waves.at(node) == wave; });
  }
}

// Each node polls as RestartPermit does, and restarts kRestartDuration after its permit.
TEST(RestartWaves, RollAllNodesInLittleMoreThanTheCanaryAndTheWaves) {
  constexpr std::uint32_t kNodeCount = 240;
  constexpr Duration kRestartDuration = 2s;
  Fleet fleet(kNodeCount, 24);
  ClusterView& view = fleet.view;
  const MonotonicTime start_time = view.now;
  std::minstd_rand random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is deterministic.
  std::map<NodeId, MonotonicTime> poll_times;
  std::map<NodeId, MonotonicTime> restart_times;
  for (const auto& node : view.list_nodes())
    poll_times[node->id] = view.now + (random() % 1000 * 1ms);
  MonotonicTime primary_restart_time;
  while (!poll_times.empty() || fleet.count_permits() > 0) {
    ASSERT_LT(view.now - start_time, 1min);
    std::erase_if(poll_times, [&](auto& entry) {
      const auto& [node, time] = entry;
      if (view.now < time && !fleet.has_permit(node.value)) return false;
      poll_times[node] = view.now + 1s;
      if (!acquire_permit(view, node, "new").empty()) return false;
      restart_times[node] = view.now + kRestartDuration;
      if (node == view.control_primary) primary_restart_time = restart_times[node];
      return true;
    });
    const std::size_t restart_count = std::erase_if(restart_times, [&](const auto& entry) {
      if (view.now >= entry.second) fleet.start_node(entry.first.value, "new");
      return view.now >= entry.second;
    });
    if (restart_count > 0) fleet.report_groups();
    fleet.run_tick();
    fleet.expect_majorities([&](NodeId node) { return fleet.has_permit(node.value); });
  }
  RecordProperty("duration_ms", std::to_string((view.now - start_time) / 1ms));
  // A permit outlasts the restart by heartbeat_interval.
  EXPECT_LT(view.now - start_time, 5 * (kRestartDuration + view.options.heartbeat_interval) + 1s);
  EXPECT_LT(view.now - primary_restart_time, 1s);
}

class PermitWindowTest : public testing::Test {
 protected:
  PermitWindowTest() { cluster.start_node(4, "new"); }

  // The nodes share no group. Returns how many have a permit afterwards.
  std::size_t request_permits(Duration duration, Duration heartbeat_delay) {
    for (const MonotonicTime end_time = cluster.view.now + duration; cluster.view.now < end_time;) {
      for (std::uint32_t node = 5; node <= 400 && is_rolling; ++node)
        acquire_permit(cluster.view, NodeId{node}, "new");
      cluster.view.now += 100ms;
      cluster.view.permit_window.record_heartbeat_delay(heartbeat_delay);
      advance_roll(cluster.view);
    }
    return list_permit_holders(cluster.get_metadata()).size();
  }

  void release_permits() {
    for (const NodeId node : list_permit_holders(cluster.get_metadata()))
      release_permit(cluster.view, node);
  }

  ModelCluster cluster{400, 24};
  bool is_rolling = true;
};

TEST_F(PermitWindowTest, GrowsOnlyWhileHeartbeatsArePunctual) {
  EXPECT_EQ(request_permits(1s, 20ms), 32);
  EXPECT_THAT(request_permit(cluster, 400), ContainsText("as the load of the cluster allows"));
  // A drain has no target build.
  EXPECT_EQ(acquire_permit(cluster.view, NodeId{3}, ""), "");
  release_permits();
  EXPECT_EQ(request_permits(800ms, 1ms), 256);
  request_permits(100ms, 20ms);
  release_permits();
  EXPECT_EQ(request_permits(100ms, 20ms), 144);
}

TEST_F(PermitWindowTest, ToleratesTheDelayFromBeforeTheRoll) {
  is_rolling = false;
  request_permits(30s, 12ms);
  is_rolling = true;
  EXPECT_EQ(request_permits(300ms, 20ms), 96);
}

TEST_F(PermitWindowTest, ForgetsUpgradesThatHang) {
  EXPECT_EQ(request_permits(9s, 20ms), 32);
  EXPECT_EQ(request_permits(2s, 20ms), 64);
}

// Node 60 has returned its permit, for which node 61 has been waiting.
class ReservedPermit : public testing::Test {
 protected:
  ReservedPermit() {
    fleet.start_node(100, "new");
    fleet.report_groups();
    EXPECT_EQ(request_permit(fleet, 60)["state"], "granted");
    EXPECT_EQ(request_permit(fleet, 61)["state"], "waiting");
    fleet.call_operation("permit.release", {{"node_id", 60}});
    EXPECT_TRUE(fleet.has_permit(61));
  }

  Fleet fleet{129, 3};
};

TEST_F(ReservedPermit, EndsIfTheRollIsPausedBeforeItsClaim) {
  fleet.call_operation("upgrade.pause");
  EXPECT_THAT(request_permit(fleet, 61), ContainsText("the roll is paused"));
  EXPECT_FALSE(fleet.has_permit(61));
}

TEST_F(ReservedPermit, EndsIfTheBuildFailsBeforeItsClaim) {
  fleet.call_operation("permit.release", {{"node_id", 100}, {"failed_build_id", "new"}});
  EXPECT_THAT(request_permit(fleet, 61), ContainsText("is blocked"));
  fleet.run_tick();
  EXPECT_FALSE(fleet.has_permit(61));
}

TEST_F(ReservedPermit, EndsSoonWithoutAClaim) {
  fleet.view.now += 6s;
  fleet.run_tick();
  EXPECT_FALSE(fleet.has_permit(61));
}

TEST_F(ReservedPermit, LastsAfterItsClaim) {
  EXPECT_EQ(request_permit(fleet, 61)["state"], "granted");
  fleet.view.now += 6s;
  fleet.run_tick();
  EXPECT_TRUE(fleet.has_permit(61));
}

}  // namespace
}  // namespace vrlog::control
