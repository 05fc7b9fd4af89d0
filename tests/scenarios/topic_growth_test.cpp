// Nodes that have missed the growth of a topic, and boot without a control quorum.
#include "fault_cluster.h"
#include "known_bug.h"

namespace vrlog::control {
namespace {

const Json kGrowth{{"name", "events"}, {"partitions", 2}};

// Returns the partition count that node reports, or nothing for an error.
std::optional<std::size_t> find_partition_count(FaultCluster& cluster, int node) {
  const auto topic = cluster.try_request(node, make_metadata_request()).value().topics.at(0);
  return topic.error == protocol::kNoError ? std::optional(topic.partitions.size()) : std::nullopt;
}

TEST(TopicGrowth, NeedsForceWhileMajorityOfPartitionIsDown) {
  FaultCluster cluster({.members = {3}});
  cluster.kill_nodes({3});
  cluster.wait_for_status(1, {{"live_node_count", 2}});
  EXPECT_TRUE(has_error(cluster.try_admin(1, "topic.alter", kGrowth),
                        ErrorCode::kFailedPrecondition, "a majority of events/0 is down"));
  Json forced_growth = kGrowth;
  forced_growth["force"] = true;
  cluster.call_admin(1, "topic.alter", forced_growth);
  cluster.kill_nodes({1, 2});
  cluster.start_nodes({3});
  cluster.run_for(10s);
  const std::optional<std::size_t> count = find_partition_count(cluster, 3);
  expect_known_bug(243, [&] { EXPECT_NE(count, 1); });
}

TEST(TopicGrowth, WaitsForAMajorityThatHasCrashedButIsNotReportedDown) {
  FaultCluster cluster({.node_count = 4, .members = {2, 3, 4}, .control_nodes = {1}});
  cluster.cut_links({1}, {3, 4});
  EXPECT_TRUE(has_error(cluster.try_admin(1, "topic.alter", kGrowth),
                        ErrorCode::kFailedPrecondition, "a majority of events/0 is down"));
  EXPECT_EQ(find_partition_count(cluster, 1), 1);

  // The withdrawn announcement delays no cold start.
  cluster.run_for(15s);
  cluster.kill_nodes({1, 2});
  cluster.start_nodes({2});
  cluster.wait_until([&] { return find_partition_count(cluster, 2) == 1; }, "the count", 10s);
}

TEST(TopicGrowth, MajorityThatHasOnlyTheAnnouncementReportsNoCount) {
  for (const NodeIds& members : {NodeIds{2}, NodeIds{2, 3, 4}}) {
    FaultCluster cluster({.node_count = 4, .members = members, .control_nodes = {1}});
    cluster.kill_nodes({4});
    cluster.wait_for_status(1, {{"live_node_count", 3}});
    // The request fails only after its announcement.
    Json growth = kGrowth;
    growth["assignments"] = {{99}};
    EXPECT_FALSE(cluster.try_admin(1, "topic.alter", growth));
    cluster.kill_nodes({2, 3});
    growth["assignments"] = Json::array({members.size() == 1 ? Json{1} : Json{1, 2, 3}});
    cluster.call_admin(1, "topic.alter", growth);
    cluster.kill_nodes({1});
    cluster.start_nodes(members.size() == 1 ? members : NodeIds{3, 4});
    cluster.run_for(10s);
    for (const int node : members.size() == 1 ? members : NodeIds{3, 4})
      EXPECT_EQ(find_partition_count(cluster, node), std::nullopt);
    cluster.start_nodes({1});
    cluster.wait_until([&] { return find_partition_count(cluster, members.back()) == 2; },
                       "the new count");
  }
}

TEST(TopicGrowth, AnswerOfPeerThatHasMissedItTooConfirmsNothing) {
  FaultCluster cluster({.node_count = 5, .members = {2, 3, 4}, .control_nodes = {1}});
  cluster.kill_nodes({4, 5});
  cluster.wait_for_status(1, {{"live_node_count", 3}});
  cluster.call_admin(1, "topic.alter", kGrowth);
  cluster.wait_until([&] { return find_partition_count(cluster, 2) == 2; }, "the growth");
  cluster.kill_nodes({1, 2, 3});
  cluster.start_nodes({4, 5});
  cluster.run_for(10s);
  EXPECT_EQ(find_partition_count(cluster, 4), std::nullopt);
  cluster.start_nodes({2});
  cluster.run_for(10s);
  EXPECT_EQ(find_partition_count(cluster, 4), std::nullopt);
  EXPECT_EQ(find_partition_count(cluster, 2), 2);
  cluster.start_nodes({1, 3});
  cluster.wait_until([&] { return find_partition_count(cluster, 4) == 2; }, "the new count");
}

TEST(TopicGrowth, UnchangedTopicIsDescribedWithoutControlQuorumOnceMajorityAnswers) {
  FaultCluster cluster({.node_count = 6, .members = {2, 3, 4}, .control_nodes = {1}});
  cluster.kill_nodes({1, 2, 3, 4, 5});
  cluster.start_nodes({5});
  cluster.run_for(10s);
  EXPECT_EQ(find_partition_count(cluster, 5), std::nullopt);
  cluster.start_nodes({3, 4});
  cluster.wait_until([&] { return find_partition_count(cluster, 5) == 1; }, "the count", 10s);
}

}  // namespace
}  // namespace vrlog::control
