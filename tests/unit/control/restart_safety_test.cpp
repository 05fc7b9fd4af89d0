#include "control/policy/restart_safety.h"

#include "control/policy/health.h"
#include "control/policy/repair.h"
#include "control_model/model_cluster.h"

namespace vrlog::control {
namespace {

// The control group is on nodes 1 to 3.
class RestartSafety : public testing::Test {
 protected:
  void create_topic(const std::vector<int>& nodes) {
    cluster.call_operation("topic.create", {{"name", "t"},
                                            {"partitions", 1},
                                            {"replicas", nodes.size()},
                                            {"assignments", Json::array({nodes})}});
    cluster.report_groups();
  }

  const std::vector<NodeId>& get_targets() const {
    return cluster.get_metadata().find_assignment(kFirstGroup)->target_nodes;
  }

  Json drain_node(std::uint32_t node) {
    return cluster.call_operation("node.drain", {{"node_id", node}});
  }
  void fill_disk(std::uint32_t node) {
    cluster.view.merge_reports(NodeId{node}, {.node = {.is_disk_full = true}});
  }
  void report_problem(std::uint32_t node, NodeProblem problem, const std::string& description) {
    cluster.view.merge_reports(NodeId{node},
                               {.replica_problems = {{get_problem_key(problem), description}}});
  }

  // Checks every gate for node 5, whose group also has node 6.
  void expect_blocker(const char* reason) {
    EXPECT_THAT(drain_node(5), ContainsText(reason));
    EXPECT_THAT(request_permit(cluster, 5), ContainsText(reason));
    EXPECT_THAT(find_readiness_blocker(cluster.view, NodeId{5}), testing::HasSubstr(reason));
    EXPECT_EQ(cluster.call_operation("cluster.status")["is_restart_safe"], false);
  }

  ModelCluster cluster{9, 3};
};

// Bug 2218.
TEST_F(RestartSafety, FullMemberIsNoSpare) {
  create_topic({4, 5, 6});
  EXPECT_EQ(find_readiness_blocker(cluster.view, NodeId{5}), "");
  fill_disk(6);
  expect_blocker("the disk of node 6 is full");
  EXPECT_EQ(drain_node(6)["is_complete"], true);
}

TEST_F(RestartSafety, MemberWithOneFullOrStalledDiskIsNoSpare) {
  create_topic({4, 5, 6});
  report_problem(6, NodeProblem::kDiskSpace, "one of its disks is full");
  expect_blocker("a disk of node 6 is full");
  report_problem(6, NodeProblem::kDiskSpace, "");
  report_problem(6, NodeProblem::kDiskStall, "a write has not completed");
  expect_blocker("the disk of node 6 is stalled");
  report_problem(6, NodeProblem::kDiskStall, "");
  EXPECT_EQ(drain_node(5)["is_complete"], true);
}

TEST_F(RestartSafety, GroupWithoutSpaceRestartsOneNodeAtATime) {
  create_topic({4, 5, 6});
  for (const std::uint32_t node : {4, 5, 6}) fill_disk(node);
  EXPECT_EQ(drain_node(5)["is_complete"], true);
  EXPECT_THAT(drain_node(6), ContainsText("node 5 holds a restart permit"));
}

// Bug 4246.
TEST_F(RestartSafety, GroupWithOneFullDiskOnEachNodeRestartsOneNodeAtATime) {
  create_topic({4, 5, 6});
  for (const std::uint32_t node : {4, 5, 6})
    report_problem(node, NodeProblem::kDiskSpace, "one of its disks is full");
  EXPECT_EQ(drain_node(5)["is_complete"], true);
  EXPECT_THAT(drain_node(6), ContainsText("node 5 holds a restart permit"));
}

// Bug 2219.
TEST_F(RestartSafety, GrowingGroupSparesOneTarget) {
  create_topic({4});
  cluster.call_operation("topic.alter", {{"name", "t"}, {"replicas", 3}});
  const std::vector<NodeId> targets = get_targets();
  ASSERT_EQ(targets.size(), 3);
  EXPECT_EQ(drain_node(targets[1].value)["is_complete"], true);
  EXPECT_THAT(drain_node(targets[2].value), ContainsText("t/0 would have no caught-up majority"));
  EXPECT_THAT(drain_node(4), ContainsText("t/0 would have no caught-up majority"));
}

TEST_F(RestartSafety, LearnersThatVoteNowhereSpareOneTarget) {
  create_topic({4});
  cluster.view.change_targets({{kFirstGroup, {NodeId{4}}, {NodeId{4}, NodeId{8}, NodeId{9}}}});
  EXPECT_EQ(request_permit(cluster, 8)["state"], "granted");
  EXPECT_THAT(request_permit(cluster, 9), ContainsText("node 8 holds a restart permit"));
}

TEST_F(RestartSafety, ShrinkingGroupNeedsAMajorityOfItsTargets) {
  create_topic({4, 5, 6, 7, 8});
  cluster.view.change_targets({{kFirstGroup, get_targets(), {NodeId{4}, NodeId{5}, NodeId{6}}}});
  cluster.stop_node(6);
  EXPECT_THAT(drain_node(5), ContainsText("node 6 is down"));
  EXPECT_EQ(drain_node(7)["is_complete"], true);
}

// Bug 2220.
TEST_F(RestartSafety, DecommissionedNodeKeepsNoDrain) {
  cluster.call_operation("node.decommission", {{"node_id", 6}});
  cluster.report_format_levels();
  finish_decommissions(cluster.view);
  ASSERT_EQ(cluster.get_metadata().find_node(NodeId{6})->state, NodeState::kDecommissioned);
  EXPECT_EQ(drain_node(6)["is_complete"], true);
  EXPECT_FALSE(cluster.get_metadata().find_node(NodeId{6})->is_draining);
}

TEST_F(RestartSafety, StoredDrainWithoutPermitTakesOneOrEnds) {
  create_topic({4, 5, 6});
  for (const std::uint32_t node : {5, 6})
    cluster.view.change_node(NodeId{node}, [](NodeInfo& info) { info.is_draining = true; });
  EXPECT_EQ(drain_node(6)["is_complete"], true);
  EXPECT_THAT(drain_node(5), ContainsText("node 6 holds a restart permit"));
  cluster.call_operation("node.undrain", {{"node_id", 5}});
  EXPECT_FALSE(cluster.get_metadata().find_node(NodeId{5})->is_draining);
}

// Bug 2222.
TEST_F(RestartSafety, MinInSyncDefaultsToMajority) {
  for (const auto& [replica_count, expected] : {std::pair(1, "1"), {3, "2"}, {5, "3"}}) {
    const std::string name = fmt::format("t{}", replica_count);
    cluster.create_topic(name, 1, replica_count);
    const Json topic = cluster.call_operation("topic.describe", {{"name", name}});
    EXPECT_EQ(topic["effective_config"]["min.insync.replicas"], expected);
  }
}

}  // namespace
}  // namespace vrlog::control
