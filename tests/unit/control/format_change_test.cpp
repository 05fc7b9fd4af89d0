#include "control/policy/formats.h"
#include "control/primary/admission.h"
#include "control_model/model_cluster.h"

namespace vrlog::control {
namespace {

class Formats : public testing::Test {
 protected:
  Formats() {
    for (std::uint32_t node = 1; node <= 4; ++node) cluster.start_node(node, "new", 2);
    cluster.create_topic("canary", 1, 3);
    cluster.create_topic("events", 4, 3);
  }

  int get_topic_version(std::string_view name) const {
    return cluster.get_metadata().find_topic(name)->format_version.value;
  }

  void poll_until_complete(std::string_view operation, Json arguments = Json::object()) {
    for (int step = 0; step < 10; ++step) {
      const Json progress = cluster.call_operation(operation, arguments);
      if (progress["is_complete"] == true) return;
      arguments["format_version"] = progress["format_version"];
      cluster.report_groups();
      cluster.report_format_levels();
      advance_format_change(cluster.view);
    }
    FAIL() << operation << " did not complete";
  }

  ModelCluster cluster{4, 4};
  const FormatState& formats = cluster.get_metadata().formats;
};

TEST_F(Formats, FinalizeRaisesAllFloorsBeforeAnyTopicAndExcludesPermits) {
  cluster.call_operation("upgrade.finalize");
  advance_format_change(cluster.view);
  EXPECT_EQ(formats.floor.value, 2);
  EXPECT_EQ(get_topic_version("events"), 1);
  EXPECT_THAT(request_permit(cluster, 1), ContainsText("finalize"));
  poll_until_complete("upgrade.finalize");
  EXPECT_EQ(formats.level.value, 2);
  EXPECT_EQ(get_topic_version(kControlTopicName), 2);
  EXPECT_TRUE(has_error(
      cluster.try_operation("permit.request",
                            {{"node_id", 1}, {"build_id", "old"}, {"max_format_version", 1}}),
      ErrorCode::kFailedPrecondition, "upgrade revert"));
}

TEST_F(Formats, FinalizeNamesTheNodeThatBlocksIt) {
  request_permit(cluster, 1);
  EXPECT_TRUE(has_error(cluster.try_operation("upgrade.finalize"), ErrorCode::kFailedPrecondition,
                        "node 1 holds"));
  cluster.call_operation("permit.release", {{"node_id", 1}});
  cluster.start_node(4, "old", 1);
  EXPECT_TRUE(has_error(cluster.try_operation("upgrade.finalize"), ErrorCode::kFailedPrecondition,
                        "node 4 runs"));
  cluster.stop_node(4);
  EXPECT_TRUE(has_error(cluster.try_operation("upgrade.finalize"), ErrorCode::kFailedPrecondition,
                        "node 4 is down"));
  cluster.call_operation("node.decommission", {{"node_id", 4}});
  cluster.finish_moves();
  EXPECT_EQ(cluster.call_operation("node.decommission", {{"node_id", 4}})["is_complete"], true);
  poll_until_complete("upgrade.finalize");
}

TEST_F(Formats, FinalizeWaitsForPendingDigests) {
  cluster.change_report(kFirstGroup,
                        [](GroupReport& report) { report.digest_state = DigestState::kPending; });
  EXPECT_THAT(cluster.call_operation("upgrade.finalize"),
              ContainsText("canary/0 has not compared"));
  EXPECT_EQ(formats.floor.value, 1);
}

TEST_F(Formats, ARollbackCancelsOnlyAFinalizeThatHasChangedNoTopic) {
  const Register old_build{
      .node = {.id = NodeId{4}, .format_versions = {format::kFormat1, format::kFormat1}}};
  cluster.call_operation("upgrade.finalize");
  EXPECT_FALSE(find_refusal(cluster.view, old_build, nullptr));
  EXPECT_EQ(formats.floor.value, 1);
  poll_until_complete("upgrade.finalize");
  EXPECT_EQ(find_refusal(cluster.view, old_build, nullptr).value().cause,
            SessionEndCause::kUnsupportedVersion);
}

TEST_F(Formats, ChosenTopicsChangeAlone) {
  poll_until_complete("upgrade.finalize", {{"topics", {"canary"}}});
  EXPECT_EQ(get_topic_version("canary"), 2);
  EXPECT_EQ(get_topic_version("events"), 1);
  EXPECT_EQ(formats.level.value, 1);
  poll_until_complete("upgrade.revert", {{"topics", {"canary"}}});
  EXPECT_EQ(formats.floor.value, 1);
}

TEST_F(Formats, RevertNamesASealedPartitionWithoutAPrimary) {
  poll_until_complete("upgrade.finalize");
  for (const NodeId node :
       cluster.view.get_metadata().find_assignment(kFirstGroup)->list_member_nodes()) {
    cluster.stop_node(node.value);
  }
  cluster.call_operation("partition.seal", {{"topic", "canary"}, {"partition", 0}});
  EXPECT_TRUE(has_error(cluster.try_operation("upgrade.revert"), ErrorCode::kFailedPrecondition,
                        "canary/0 is sealed"));
}

TEST_F(Formats, RevertNamesAFeatureInUseAndLowersTheFloorLast) {
  poll_until_complete("upgrade.finalize");
  cluster.change_report(kFirstGroup,
                        [](GroupReport& report) { report.revert_blocker = "a feature"; });
  EXPECT_TRUE(has_error(cluster.try_operation("upgrade.revert"), ErrorCode::kFailedPrecondition,
                        "canary/0 uses a feature"));
  cluster.stop_node(4);
  EXPECT_EQ(cluster.call_operation("upgrade.revert")["down_nodes"], Json::array({4}));
  cluster.report_format_levels();
  advance_format_change(cluster.view);
  EXPECT_EQ(get_topic_version("events"), 1);
  EXPECT_EQ(formats.floor.value, 2);
  poll_until_complete("upgrade.revert");
  EXPECT_EQ(formats.floor.value, 1);
  EXPECT_TRUE(has_error(cluster.try_operation("upgrade.revert"), ErrorCode::kFailedPrecondition));
}

}  // namespace
}  // namespace vrlog::control
