// Requests that arrive after their client has made a later change through another node.
#include "fault_cluster.h"

namespace vrlog::control {
namespace {

enum class Delay : std::uint8_t {
  // Requests wait in the node's client sockets.
  kPause,
  // Requests wait in the node's router or in its connections to peers.
  kBlockedOutput,
};

// Node 4 is in no group.
class AbandonedRequest : public testing::TestWithParam<Delay> {
 protected:
  void start_delay(int node) {
    if (GetParam() == Delay::kPause) return cluster.set_paused({node}, true);
    for (const int other : {1, 2, 3, 4}) {
      if (other == node) continue;
      cluster.world.get_fabric().set_link_blocked(cluster.get_node(node).machine,
                                                  cluster.get_node(other).machine, true);
    }
  }

  // Returns once every delayed request has had its effect.
  void end_delay(int node) {
    cluster.set_paused({node}, false);
    cluster.heal_links();
    cluster.run_for(2s);
    cluster.wait_until_recovered();
  }

  void abandon_request(int node, const auto& request, protocol::ApiVersion version) {
    kafka::TestConnection connection = cluster.connect_to(node);
    connection.send_request(request, version);
    // A running node forwards the request before the connection closes.
    cluster.run_for(100ms);
  }

  FaultCluster cluster{{.node_count = 4}};
};

TEST_P(AbandonedRequest, UndoesNoLaterCommit) {
  cluster.retry_request(1, make_commit(1));
  cluster.wait_until_recovered();
  for (const int node : {1, 2, 3, 4}) {
    start_delay(node);
    abandon_request(node, make_commit(8), 2);
    abandon_request(node, protocol::DeleteGroupsRequest{{"group"}}, 0);
    cluster.retry_request((node % 4) + 1, make_commit(100 + node));
    end_delay(node);
    EXPECT_EQ(cluster.fetch_committed_offset(node), 100 + node);
  }
}

TEST_P(AbandonedRequest, SparesRecreatedTopic) {
  start_delay(4);
  abandon_request(4, protocol::DeleteTopicsRequest{.names = {"events"}}, 0);
  cluster.call_admin(1, "topic.delete", {{"name", "events"}});
  const Json expected = cluster.call_admin(1, "topic.create", {{"name", "events"}}).at("topic_id");
  end_delay(4);
  EXPECT_EQ(cluster.call_admin(1, "topic.describe", {{"name", "events"}}).at("topic_id"), expected);
}

TEST_P(AbandonedRequest, SparesLaterRecords) {
  const auto request = make_deletion(protocol::DeleteRecordsPartition::kHighWatermark);
  for (const int node : {1, 2, 3, 4}) {
    start_delay(node);
    abandon_request(node, request, 0);
    cluster.retry_request((node % 4) + 1, request);
    cluster.append_value((node % 4) + 1, "value");
    end_delay(node);
    EXPECT_THAT(cluster.read_values(node), testing::Contains("value")) << node;
  }
}

INSTANTIATE_TEST_SUITE_P(, AbandonedRequest, testing::Values(Delay::kPause, Delay::kBlockedOutput),
                         [](const auto& entry) {
                           return entry.param == Delay::kPause ? "Pause" : "BlockedOutput";
                         });

// A member's first request on a connection commits offset 28, and is delayed by a pause.
void check_delayed_first_commit(std::int64_t later_offset, Duration pause_duration) {
  FaultCluster cluster;
  cluster.retry_request(1, make_commit(0, "other"));
  cluster.wait_until_recovered();
  const int coordinator = cluster.find_coordinator();
  const int paused_node = (coordinator % 3) + 1;
  kafka::TestConnection connection = cluster.connect_to(coordinator);
  const auto joined =
      connection.call_broker(protocol::JoinGroupRequest{.group_id = "group",
                                                        .session_timeout_ms = 30'000,
                                                        .protocol_type = "consumer",
                                                        .protocols = {{"range"}}},
                             2);
  connection.call_broker(protocol::SyncGroupRequest{"group", joined.generation, joined.member_id},
                         1);
  const auto make_member_commit = [&](std::int64_t offset) {
    protocol::OffsetCommitRequest request = make_commit(offset);
    request.generation = joined.generation;
    request.member_id = joined.member_id;
    return request;
  };
  kafka::TestConnection delayed_connection = cluster.connect_to(paused_node);
  cluster.run_for(10ms);
  cluster.set_paused({paused_node}, true);
  delayed_connection.send_request(make_member_commit(28));
  cluster.run_for(pause_duration);
  ASSERT_EQ(
      kafka::get_first_partition(connection.call_broker(make_member_commit(later_offset))).error,
      protocol::kNoError);
  cluster.set_paused({paused_node}, false);
  ASSERT_TRUE(cluster.read_response<protocol::OffsetCommitRequest>(delayed_connection));
  EXPECT_EQ(cluster.fetch_committed_offset(coordinator), later_offset);
}

TEST(DelayedFirstCommit, KeepsLaterHigherOffset) { check_delayed_first_commit(29, 100ms); }

TEST(DelayedFirstCommit, KeepsLaterLowerOffset) { check_delayed_first_commit(5, 100ms); }

TEST(DelayedFirstCommit, KeepsLaterLowerOffsetAfterLongPause) { check_delayed_first_commit(5, 2s); }

}  // namespace
}  // namespace vrlog::control
