#include "control/policy/permits.h"
#include "control/policy/topic_lifecycle.h"
#include "control_model/model_cluster.h"
#include "node_cluster.h"

namespace vrlog::control {
namespace {

class SafeguardTest : public testing::Test {
 protected:
  SafeguardTest() {
    cluster.create_topic("t", 1, 5);
    run_for(1s);
  }

  void run_for(Duration duration, Duration tick_interval = 1s) {
    for (const MonotonicTime end = cluster.view.now + duration; cluster.view.now < end;) {
      cluster.view.now += tick_interval;
      cluster.report_format_levels();
      advance_topic_lifecycles(cluster.view);
      advance_roll(cluster.view);
    }
  }

  void set_config(const Json& config, bool is_forced = false) {
    cluster.call_operation("topic.alter",
                           {{"name", "t"}, {"config", config}, {"force", is_forced}});
  }
  const Topic* find_topic() const { return cluster.get_metadata().find_topic(kFirstUserTopic); }

  void fill_disk(std::size_t node_count = 3) {
    for (const NodeId node : std::span(find_topic()->partitions[0]->target_nodes).last(node_count))
      cluster.view.merge_reports(node, {.node = {.is_disk_full = true}});
    advance_topic_lifecycles(cluster.view);
  }

  void expect_force_required(const char* operation, Json arguments) {
    EXPECT_TRUE(has_error(cluster.try_operation(operation, arguments),
                          ErrorCode::kFailedPrecondition, "--force"))
        << arguments;
    arguments["force"] = true;
    cluster.call_operation(operation, arguments);
    cluster.finish_moves();
  }

  void upgrade_node(std::uint32_t node, const std::string& build_id) {
    ASSERT_EQ(request_permit(cluster, node, build_id)["state"], "granted");
    cluster.start_node(node, build_id);
    cluster.report_groups();
    run_for(1s);
  }

  ModelCluster cluster{9, 3};
};

TEST_F(SafeguardTest, DelaysEveryShorterRetentionForFiveMinutes) {
  set_config({{"retention.ms", "90d"}});
  const TopicConfig original = find_topic()->config;
  // As Kafka's AlterConfigs does with a key that it omits.
  set_config({{"retention.ms", nullptr}});
  run_for(4min);
  set_config({{"retention.bytes", "1"}});
  cluster.call_operation("topic.alter", {{"name", "t"}, {"replicas", 3}, {"force", true}});
  run_for(299s);
  EXPECT_EQ(find_topic()->config, original);
  run_for(1s);
  EXPECT_EQ(find_topic()->config.retention_ms, 30 * 24h / 1ms);
  EXPECT_EQ(find_topic()->config.retention_bytes, 1);
}

TEST_F(SafeguardTest, ForceOrAFullDiskEndsTheRetentionDelay) {
  set_config({{"retention.ms", "2000"}});
  set_config({{"retention.ms", "2000"}}, true);
  EXPECT_EQ(find_topic()->config.retention_ms, 2000);
  set_config({{"retention.ms", "1000"}});
  fill_disk(2);
  EXPECT_EQ(find_topic()->config.retention_ms, 2000);
  fill_disk();
  EXPECT_EQ(find_topic()->config.retention_ms, 1000);
}

TEST_F(SafeguardTest, UsersCannotChangeTheStateKeys) {
  for (const Json& value : {Json("1"), Json()}) {
    EXPECT_TRUE(has_error(
        cluster.try_operation("topic.alter",
                              {{"name", "t"}, {"config", {{"@previous.retention.ms", value}}}}),
        ErrorCode::kInvalidArgument));
  }
}

TEST_F(SafeguardTest, PurgeCountdownSurvivesFailoversAndIgnoresClockJumps) {
  cluster.call_operation("topic.delete", {{"name", "t"}});
  run_for(31 * 24h, 31 * 24h);
  run_for(12h, 2s);
  cluster.view.topic_timers = {};
  run_for(11h + 59min, 2s);
  EXPECT_NE(find_topic(), nullptr);
  run_for(12min);
  EXPECT_EQ(find_topic(), nullptr);
}

TEST_F(SafeguardTest, FullDiskPurgesADeletedTopic) {
  cluster.call_operation("topic.delete", {{"name", "t"}});
  run_for(1s);
  fill_disk(2);
  ASSERT_NE(find_topic(), nullptr);
  fill_disk();
  EXPECT_EQ(find_topic(), nullptr);
}

TEST_F(SafeguardTest, UndeleteSelectsTheLastDeletionOrAFullName) {
  cluster.call_operation("topic.delete", {{"name", "t"}});
  run_for(1s);
  cluster.create_topic("t", 2, 3);
  cluster.call_operation("topic.delete", {{"name", "t"}});
  EXPECT_EQ(cluster.call_operation("topic.list", {{"deleted", true}})["topics"].size(), 2);
  EXPECT_EQ(cluster.call_operation("topic.undelete", {{"name", "t"}})["partition_count"], 2);
  EXPECT_EQ(cluster.call_operation("topic.undelete", {{"name", find_topic()->name},
                                                      {"new_name", "u"}})["partition_count"],
            1);
  EXPECT_EQ(cluster.get_metadata().topic_ids.size(), cluster.get_metadata().topics.size());
}

TEST_F(SafeguardTest, LowerRedundancyNeedsForce) {
  const auto make_move = [](const Json& nodes) {
    return Json{{"topic", "t"}, {"partition", 0}, {"nodes", nodes}};
  };
  expect_force_required("partition.move", make_move({1, 4, 7, 2, 3}));
  expect_force_required("topic.alter", {{"name", "t"}, {"replicas", 3}});
  expect_force_required("partition.move", make_move({1, 4, 7}));
  expect_force_required("topic.alter", {{"name", "t"}, {"replicas", 1}});
  expect_force_required("cluster.set_control_nodes", {{"control_nodes", {1}}});
  expect_force_required("cluster.set_control_nodes", {{"control_nodes", {1, 4, 7}}});
  expect_force_required("topic.alter", {{"name", "__control"}, {"replicas", 1}});
}

TEST_F(SafeguardTest, PauseOutlastsAbortAndAllowsOnlyARollback) {
  upgrade_node(1, "new");
  cluster.call_operation("upgrade.pause");
  EXPECT_EQ(cluster.call_operation("upgrade.abort")["is_paused"], true);
  EXPECT_THAT(request_permit(cluster, 2), ContainsText("paused"));
  upgrade_node(1, "old");
  EXPECT_THAT(request_permit(cluster, 1), ContainsText("paused"));
  cluster.call_operation("upgrade.resume");
  upgrade_node(1, "new");
}

TEST_F(SafeguardTest, PauseStopsARollbackThatWasAlreadyWaiting) {
  for (const int node : {1, 2}) upgrade_node(node, "new");
  ASSERT_EQ(request_permit(cluster, 1, "old")["state"], "granted");
  ASSERT_EQ(request_permit(cluster, 2, "old")["state"], "waiting");
  cluster.call_operation("upgrade.pause");
  upgrade_node(1, "old");
  EXPECT_THAT(request_permit(cluster, 2, "old"), ContainsText("paused"));
}

TEST_F(SafeguardTest, DecommissionThatLeavesAMajorityInOneRackNeedsForce) {
  for (const int node : {9, 8, 6}) cluster.call_operation("node.decommission", {{"node_id", node}});
  EXPECT_TRUE(has_error(cluster.try_operation("node.decommission", {{"node_id", 5}}),
                        ErrorCode::kFailedPrecondition, "one rack"));
  EXPECT_TRUE(cluster.try_operation("node.decommission", {{"node_id", 5}, {"force", true}}));
}

TEST(ClusterInit, NeedsForceWhereASaferControlGroupExists) {
  NodeCluster cluster(7);
  for (const Json& nodes : {Json({1, 4, 7}), Json({1, 2, 4}), Json::array({1})}) {
    EXPECT_TRUE(has_error(cluster.try_admin(1, "cluster.init", {{"control_nodes", nodes}}),
                          ErrorCode::kFailedPrecondition, "--force"));
  }
  EXPECT_TRUE(
      cluster.try_admin(1, "cluster.init", {{"control_nodes", {1, 4, 7}}, {"force", true}}));
}

TEST(ClusterInit, AcceptsOneRackIfThereIsNoOther) {
  NodeCluster cluster(4, 1);
  EXPECT_TRUE(cluster.try_admin(1, "cluster.init", {{"control_nodes", {1, 2, 3}}}));
}

}  // namespace
}  // namespace vrlog::control
