// A partition reports its revert blocker, such as a transactional record, after the revert's start.
#include "control/policy/formats.h"
#include "control/policy/topic_lifecycle.h"
#include "control_model/missing_references.h"
#include "control_model/model_cluster.h"

namespace vrlog::control {
namespace {

constexpr int kTransactionVersion = get_first_version(Feature::kTransactions).value;

class LateRevertBlocker : public testing::Test {
 protected:
  void finalize_version(int version) {
    for (std::uint32_t node = 1; node <= 3; ++node) cluster.start_node(node, "new", version);
    cluster.create_topic("events", 1, 3);
    cluster.create_topic("canary", 1, 3);
    cluster.call_operation("upgrade.finalize");
    report_conversion();
    ASSERT_EQ(formats.level.value, version);
  }

  void report_conversion() {
    for (int step = 0; step < 3; ++step) {
      cluster.report_groups();
      cluster.report_format_levels();
      advance_format_change(cluster.view);
    }
  }

  void report_blocker() {
    cluster.change_report(kFirstGroup,
                          [](GroupReport& report) { report.revert_blocker = "transactions"; });
  }

  void cancel_revert() {
    finalize_version(kTransactionVersion);
    cluster.call_operation("upgrade.revert", revert);
    report_blocker();
    advance_format_change(cluster.view);
    ASSERT_FALSE(formats.pending_revert);
  }

  void purge_topic(const std::string& name) {
    remove_topics(cluster.view, {cluster.get_metadata().find_topic(name)->id});
    EXPECT_THAT(list_missing_references(cluster.get_metadata()), testing::IsEmpty());
  }

  int get_version(const std::string& topic) const {
    return cluster.get_metadata().find_topic(topic)->format_version.value;
  }

  ModelCluster cluster{3, 3};
  const FormatState& formats = cluster.get_metadata().formats;
  const Json revert{{"format_version", kTransactionVersion - 1}};
  const Json poll{{"format_version", kTransactionVersion - 1}, {"is_poll", true}};
};

TEST_F(LateRevertBlocker, StatusNamesEachBlockerAndItsRemedy) {
  finalize_version(kTransactionVersion);
  const auto list_blockers = [&] {
    return cluster.call_operation("upgrade.status", Json::object())
        .at("revert_blockers")
        .get<std::vector<std::string>>();
  };
  EXPECT_THAT(list_blockers(), testing::IsEmpty());
  cluster.call_operation(
      "topic.create",
      {{"name", "table"}, {"partitions", 3}, {"config", {{"cleanup.policy", "compact"}}}});
  cluster.call_operation("topic.alter",
                         {{"name", "canary"}, {"config", {{"cleanup.policy", "compact"}}}});
  cluster.report_groups();
  report_blocker();
  for (const std::uint32_t partition : {1, 2}) {
    cluster.change_report({cluster.get_metadata().find_topic("table")->id, partition},
                          [](GroupReport& report) { report.revert_blocker = "compacted records"; });
  }
  EXPECT_THAT(list_blockers(),
              testing::ElementsAre(
                  "the metadata uses cleanup.policy of topic \"canary\"; restore the default",
                  "the metadata uses cleanup.policy of topic \"table\"; restore the default",
                  "events/0 uses transactions",
                  "table/1 uses compacted records (the first of 2 partitions)"));
}

// Bug 4751.
TEST_F(LateRevertBlocker, CancelsTheRevertBeforeACoordinatorConverts) {
  finalize_version(kTransactionVersion);
  cluster.call_operation("upgrade.revert", {{"topics", {"canary"}}});
  report_conversion();
  EXPECT_EQ(cluster.call_operation("upgrade.revert", revert).at("has_started"), true);
  EXPECT_EQ(get_version("events"), kTransactionVersion - 1);
  report_blocker();
  advance_format_change(cluster.view);
  EXPECT_EQ(formats.level.value, kTransactionVersion);
  EXPECT_EQ(get_version("events"), kTransactionVersion);
  EXPECT_EQ(get_version("canary"), kTransactionVersion - 1);
  EXPECT_TRUE(has_error(cluster.try_operation("upgrade.revert", poll),
                        ErrorCode::kFailedPrecondition, "uses transactions"));
}

// Bug 4205.
TEST_F(LateRevertBlocker, PurgeOfTheLastSelectedTopicEndsTheRevert) {
  finalize_version(kTransactionVersion);
  cluster.create_topic("other", 1, 3);
  cluster.call_operation("upgrade.revert", {{"topics", {"canary", "other"}}});
  purge_topic("other");
  ASSERT_TRUE(formats.pending_revert);
  EXPECT_THAT(formats.pending_revert->topics,
              testing::ElementsAre(cluster.get_metadata().find_topic("canary")->id));
  purge_topic("canary");
  EXPECT_FALSE(formats.pending_revert);
  report_conversion();
  EXPECT_EQ(formats.level.value, kTransactionVersion);
  EXPECT_EQ(get_version("events"), kTransactionVersion);
}

// Bug 4205.
TEST_F(LateRevertBlocker, RevertThatNamesARemovedTopicEnds) {
  finalize_version(kTransactionVersion);
  cluster.call_operation("upgrade.revert", {{"topics", {"canary"}}});
  // As release 1.6.0 has done.
  cluster.view.change_metadata(
      {.deleted_topics = {cluster.get_metadata().find_topic("canary")->id}});
  report_conversion();
  EXPECT_FALSE(formats.pending_revert);
  EXPECT_EQ(get_version("events"), kTransactionVersion);
}

// Bug 4205.
TEST_F(LateRevertBlocker, PurgeOfTheLastSelectedTopicEndsTheFinalize) {
  finalize_version(kTransactionVersion - 1);
  for (std::uint32_t node = 1; node <= 3; ++node)
    cluster.start_node(node, "newer", kTransactionVersion);
  cluster.report_groups();
  cluster.call_operation("upgrade.finalize", {{"topics", {"canary"}}});
  ASSERT_TRUE(formats.pending_finalize);
  purge_topic("canary");
  report_conversion();
  EXPECT_EQ(formats.floor.value, kTransactionVersion - 1);
  EXPECT_EQ(get_version("events"), kTransactionVersion - 1);
}

// Bug 5204.
TEST_F(LateRevertBlocker, RefusedUndeleteNamesTheSetting) {
  finalize_version(kTransactionVersion);
  cluster.call_operation("topic.alter", {{"name", "canary"},
                                         {"config", {{"message.timestamp.after.max.ms", "1000"}}}});
  cluster.call_operation("topic.delete", {{"name", "canary"}});
  cluster.call_operation("upgrade.revert", revert);
  report_conversion();
  EXPECT_TRUE(has_error(cluster.try_operation("topic.undelete", {{"name", "canary"}}),
                        ErrorCode::kFailedPrecondition, "message.timestamp.after.max.ms"));
}

// Bug 5942.
TEST_F(LateRevertBlocker, PollNamesABlockerThatHasEnded) {
  cancel_revert();
  cluster.report_groups();
  EXPECT_TRUE(has_error(cluster.try_operation("upgrade.revert", poll),
                        ErrorCode::kFailedPrecondition, "events/0 uses transactions"));
  cluster.call_operation("upgrade.revert", revert);
  cluster.call_operation("upgrade.finalize");
  report_conversion();
  EXPECT_TRUE(has_error(cluster.try_operation("upgrade.revert", poll),
                        ErrorCode::kFailedPrecondition, "a later change has ended"));
}

// Bug 5942.
TEST_F(LateRevertBlocker, NewControlPrimaryAwaitsTheReportOfTheBlocker) {
  cancel_revert();
  cluster.view = ClusterView(cluster.get_metadata(), cluster.view.options);
  const Json response = cluster.call_operation("upgrade.revert", poll);
  EXPECT_EQ(response.at("is_complete"), false);
  EXPECT_EQ(response.at("has_started"), false);
  EXPECT_FALSE(formats.pending_revert);
  for (std::uint32_t node = 1; node <= 3; ++node)
    cluster.start_node(node, "new", kTransactionVersion);
  cluster.report_groups();
  report_blocker();
  EXPECT_TRUE(has_error(cluster.try_operation("upgrade.revert", poll),
                        ErrorCode::kFailedPrecondition, "events/0 uses transactions"));
}

TEST_F(LateRevertBlocker, RefusedPollEndsTheRevert) {
  finalize_version(kTransactionVersion);
  cluster.call_operation("upgrade.revert", revert);
  report_blocker();
  EXPECT_EQ(cluster.call_operation("upgrade.revert", revert).at("is_complete"), false);
  EXPECT_FALSE(cluster.try_operation("upgrade.revert", revert));
  report_conversion();
  EXPECT_EQ(formats.level.value, kTransactionVersion);
  EXPECT_EQ(get_version("events"), kTransactionVersion);
}

TEST_F(LateRevertBlocker, RevertWithoutOneContinuesOnceTheNodesHaveConverted) {
  finalize_version(kTransactionVersion);
  cluster.call_operation("upgrade.revert", revert);
  cluster.report_groups();
  advance_format_change(cluster.view);
  EXPECT_EQ(formats.level.value, kTransactionVersion);
  report_conversion();
  EXPECT_EQ(formats.floor.value, kTransactionVersion - 1);
}

// Bug 4973. No node reports a conversion, because each has a replica of the blocked partition.
// Bug 4231.
TEST_F(LateRevertBlocker, OfARestoredGroupDelaysNoFinalize) {
  finalize_version(kTransactionVersion);
  cluster.call_operation("upgrade.revert", revert);
  report_conversion();
  ASSERT_EQ(formats.floor.value, kTransactionVersion - 1);
  const MetadataVersion converted_version = cluster.get_metadata().version;
  cluster.call_operation("upgrade.finalize");
  cluster.change_report(kFirstGroup, [](GroupReport& report) {
    report.format_version = FormatVersion{kTransactionVersion};
    report.revert_blocker = "transactions";
  });
  for (std::uint32_t node = 1; node <= 3; ++node) {
    cluster.view.merge_reports(NodeId{node}, {.node = {.format_level = formats.level,
                                                       .format_floor = formats.floor,
                                                       .converted_version = converted_version}});
  }
  advance_format_change(cluster.view);
  EXPECT_EQ(formats.level.value, kTransactionVersion);
}

TEST_F(LateRevertBlocker, DelaysNoFinalize) {
  finalize_version(2);
  cluster.call_operation("upgrade.revert");
  report_blocker();
  advance_format_change(cluster.view);
  cluster.call_operation("upgrade.finalize");
  advance_format_change(cluster.view);
  EXPECT_EQ(formats.level.value, 2);
  EXPECT_EQ(get_version("events"), 2);
}

}  // namespace
}  // namespace vrlog::control
