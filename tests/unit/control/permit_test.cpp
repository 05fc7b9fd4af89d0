#include "control/policy/permits.h"
#include "control/primary/change_fence.h"
#include "control_model/model_cluster.h"

namespace vrlog::control {
namespace {

TEST(Permits, RollAFleetInFewRoundsWithAMajorityInEveryGroup) {
  ModelCluster cluster(600, 24);
  cluster.create_topic("three", 600, 3);
  cluster.create_topic("five", 600, 5);
  const ClusterMetadata& metadata = cluster.get_metadata();
  std::vector<std::size_t> round_sizes;
  for (std::size_t rolled_count = 0; rolled_count < 600; rolled_count += round_sizes.back()) {
    ASSERT_LT(round_sizes.size(), 10);
    for (const auto& node : cluster.view.list_nodes()) {
      cluster.view.now += 50ms;
      if (node->build_id == "old") request_permit(cluster, node->id.value);
      cluster.view.permit_window.record_heartbeat_delay({});
      cluster.view.permit_window.adjust_limit(cluster.view.now, /*is_rolling=*/true);
    }
    const std::vector<NodeId> holders = list_permit_holders(metadata);
    metadata.for_each_group([&](GroupId, const Assignment& assignment) {
      EXPECT_LE(
          std::ranges::count_if(holders, [&](NodeId node) { return assignment.has_target(node); }),
          assignment.target_nodes.size() / 2);
    });
    for (const NodeId node : holders) cluster.start_node(node.value, "new");
    cluster.report_groups();
    cluster.view.now += 1s;
    advance_roll(cluster.view);
    round_sizes.push_back(holders.size());
  }
  RecordProperty("round_sizes", testing::PrintToString(round_sizes));
  EXPECT_EQ(round_sizes.front(), 1);
}

TEST(Permits, EndOnlyWhenTheNextProcessIsInSync) {
  ModelCluster cluster(3, 3);
  ASSERT_EQ(request_permit(cluster, 3)["state"], "granted");
  EXPECT_THAT(request_permit(cluster, 2), ContainsText("node 3 holds a restart permit"));
  cluster.stop_node(3);
  cluster.start_node(3, "new");
  cluster.view.now += 1s;
  advance_roll(cluster.view);
  EXPECT_EQ(request_permit(cluster, 2)["state"], "waiting");
  cluster.report_groups();
  advance_roll(cluster.view);
  EXPECT_EQ(request_permit(cluster, 2)["state"], "granted");
}

TEST(Permits, RefuseABuildBelowTheSupportWindow) {
  ModelCluster cluster(3, 3);
  cluster.view.change_node(
      NodeId{1}, [](NodeInfo& node) { node.format_versions = format::kSupportedVersions; });
  const auto request_build = [&](int max_version) {
    return cluster.try_operation(
        "permit.request",
        {{"node_id", 3}, {"build_id", "older"}, {"max_format_version", max_version}});
  };
  EXPECT_TRUE(has_error(request_build(6), ErrorCode::kFailedPrecondition,
                        "roll every node to 1.5.0 first"));
  EXPECT_EQ(require_value(request_build(7))["state"], "granted");
}

TEST(Permits, DelayedRequestsApplyToNoLaterProcessOrPermit) {
  ModelCluster cluster(3, 3);
  const ClusterMetadata& metadata = cluster.get_metadata();
  ChangeFence fence(metadata.version);
  const auto is_outdated = [&](const char* operation, int node, MetadataVersion base_version) {
    return fence.is_outdated(metadata, {operation, Json{{"node_id", node}}.dump(), base_version});
  };
  const MetadataVersion predecessor_version = metadata.version;
  cluster.start_node(1, "new");
  EXPECT_TRUE(is_outdated("permit.request", 1, predecessor_version));
  EXPECT_FALSE(is_outdated("permit.request", 2, predecessor_version));
  EXPECT_FALSE(is_outdated("permit.release", 1, metadata.version));
  const MetadataVersion successor_version = metadata.version;
  cluster.start_node(2, "new");
  fence.record_change(metadata, {"node.drain", Json{{"node_id", 1}}.dump(), successor_version});
  EXPECT_TRUE(is_outdated("permit.release", 1, successor_version));
}

TEST(Permits, ExpireIfTheNodeNeverRestartsUnlessItIsDrained) {
  ModelCluster cluster(3, 3);
  ASSERT_EQ(request_permit(cluster, 3)["state"], "granted");
  cluster.view.now += 6min;
  advance_roll(cluster.view);
  EXPECT_EQ(cluster.call_operation("node.drain", {{"node_id", 2}})["is_complete"], true);
  cluster.view.now += 6min;
  advance_roll(cluster.view);
  EXPECT_EQ(list_permit_holders(cluster.get_metadata()), std::vector{NodeId{2}});
}

TEST(Permits, PauseWhileAnotherNodeIsDownExceptForThatNode) {
  ModelCluster cluster(6, 3);
  ASSERT_EQ(request_permit(cluster, 1, "old")["state"], "granted");
  cluster.stop_node(6);
  advance_roll(cluster.view);
  EXPECT_THAT(request_permit(cluster, 5, "old"), ContainsText("node 6 failed"));
  EXPECT_EQ(request_permit(cluster, 6, "old")["state"], "granted");
  cluster.start_node(6);
  advance_roll(cluster.view);
  EXPECT_EQ(request_permit(cluster, 5, "old")["state"], "granted");
}

TEST(Permits, FollowPauseResumeAndAbort) {
  ModelCluster cluster(3, 3);
  cluster.call_operation("upgrade.pause");
  EXPECT_THAT(request_permit(cluster, 1), ContainsText("paused"));
  cluster.call_operation("upgrade.abort");
  EXPECT_EQ(
      cluster.call_operation("permit.request",
                             {{"node_id", 1}, {"build_id", "new"}, {"abort_count", 0}})["state"],
      "aborted");
  cluster.call_operation("upgrade.resume");
  ASSERT_EQ(request_permit(cluster, 1)["state"], "granted");
  cluster.call_operation("permit.release",
                         {{"node_id", 1}, {"failed_build_id", "new"}, {"reason", "exit status 1"}});
  EXPECT_THAT(request_permit(cluster, 2), ContainsText("exit status 1"));
  cluster.call_operation("upgrade.resume");
  EXPECT_EQ(request_permit(cluster, 2)["state"], "granted");
}

TEST(Permits, OfADeadCanaryEndWithResume) {
  ModelCluster cluster(6, 3);
  ASSERT_EQ(request_permit(cluster, 6)["state"], "granted");
  cluster.stop_node(6);
  EXPECT_THAT(request_permit(cluster, 5), ContainsText("node 6 is the first to try"));
  cluster.call_operation("upgrade.resume");
  EXPECT_EQ(request_permit(cluster, 5)["state"], "granted");
}

TEST(Permits, WaitForTheDigestsOfANewPrimaryBesideTheTargetBuild) {
  ModelCluster cluster(3, 3);
  cluster.create_topic("events", 1, 3);
  for (const int node : {1, 2}) cluster.start_node(node, "new", 2);
  cluster.report_groups();
  cluster.change_report(kFirstGroup,
                        [](GroupReport& report) { report.digest_state = DigestState::kPending; });
  EXPECT_THAT(request_permit(cluster, 3), ContainsText("events/0 has not compared state digests"));
  cluster.report_groups();
  EXPECT_EQ(request_permit(cluster, 3)["state"], "granted");
}

TEST(Permits, WaitForTheDigestsOfFourMembersOfFive) {
  ModelCluster cluster(5, 5);
  cluster.create_topic("events", 1, 5);
  cluster.start_node(1, "new", 2);
  cluster.report_groups();
  const auto report_state = [&](DigestState state) {
    cluster.change_report(kFirstGroup, [&](GroupReport& report) {
      report.digest_state = state;
      std::erase(report.in_sync_nodes, NodeId{5});
    });
  };
  report_state(DigestState::kPendingInSync);
  EXPECT_THAT(request_permit(cluster, 2), ContainsText("events/0 has not compared state digests"));
  report_state(DigestState::kPending);
  EXPECT_EQ(request_permit(cluster, 2)["state"], "granted");
}

TEST(Permits, AllowNoReturnToABuildThatWasReplacedDuringADigestMismatch) {
  ModelCluster cluster(3, 3);
  cluster.create_topic("events", 1, 3);
  const auto report_mismatch = [&] {
    cluster.report_groups();
    cluster.change_report(
        kFirstGroup, [](GroupReport& report) { report.digest_state = DigestState::kMismatched; });
  };
  // The first new process causes the mismatch before it registers.
  report_mismatch();
  for (const int node : {2, 3}) cluster.start_node(node, "divergent");
  report_mismatch();
  record_process_activity(cluster.view, NodeId{3});
  cluster.start_node(3, "old");
  report_mismatch();
  EXPECT_THAT(request_permit(cluster, 3, "divergent"), ContainsText("only a rollback"));
  EXPECT_EQ(request_permit(cluster, 2, "old")["state"], "granted");
}

TEST(Permits, AllowOnlyARollbackAfterADigestMismatch) {
  ModelCluster cluster(3, 3);
  cluster.create_topic("events", 1, 3);
  for (const int node : {1, 2}) cluster.start_node(node, "new", 2);
  cluster.report_groups();
  cluster.change_report(kFirstGroup, [](GroupReport& report) {
    report.digest_state = DigestState::kMismatched;
    std::erase(report.in_sync_nodes, NodeId{3});
  });
  EXPECT_THAT(request_permit(cluster, 3), ContainsText("digests of events/0 differ"));
  EXPECT_TRUE(has_error(cluster.try_operation("upgrade.finalize"), ErrorCode::kFailedPrecondition,
                        "digests"));
  EXPECT_EQ(request_permit(cluster, 1, "old")["state"], "granted");
  EXPECT_EQ(request_permit(cluster, 2, "old")["state"], "waiting");
}

}  // namespace
}  // namespace vrlog::control
