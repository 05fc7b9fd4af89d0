// How producers without idempotence recover from the refusals that keep their order.
#include <gmock/gmock.h>

#include "fault_cluster.h"

namespace vrlog::control {
namespace {

using kafka::TestConnection;
using protocol::ProduceRequest;
using testing::ElementsAre;

// Stands for a close without a response.
constexpr protocol::KafkaError kClosed{INT16_MIN};

// Node 1 leads "events" and "other". Every connection has the same client ID, for which node 2 is
// not the single leader of KafkaJS producers.
class UnsequencedProducers : public testing::TestWithParam<int> {
 protected:
  UnsequencedProducers() { cluster.create_topic("other", {{1, 2, 3}}); }

  TestConnection& connect_to(int node, const std::string& software_name = "") {
    TestConnection& connection =
        connections.emplace_back(cluster.world, cluster.get_client_loop(),
                                 cluster.get_node(node).options.kafka_advertised_address);
    connection.client_id = "producer";
    if (!software_name.empty())
      connection.call_broker(protocol::ApiVersionsRequest{software_name, "2.0.2"});
    cluster.run_for(20ms);
    return connection;
  }

  protocol::KafkaError read_error(TestConnection& connection) {
    const auto response = cluster.read_response<ProduceRequest>(connection);
    return response ? kafka::get_first_partition(*response).error : kClosed;
  }

  protocol::KafkaError append_value(TestConnection& connection, const std::string& value,
                                    const std::string& topic = "events") {
    connection.send_request(make_append(value, topic));
    const protocol::KafkaError error = read_error(connection);
    cluster.run_for(20ms);
    return error;
  }

  static int query_leader(TestConnection& connection) {
    return kafka::get_first_partition(connection.call_broker(make_metadata_request())).leader_id;
  }

  void move_primary(std::string_view operation, bool is_led_by_first_node) {
    cluster.poll_admin(3, std::string(operation), {{"node_id", 1}});
    cluster.wait_until(
        [&] { return (cluster.describe_partition(3).at("leader") == 1) == is_led_by_first_node; },
        "the handover");
    cluster.wait_until_idle();
  }

  FaultCluster cluster{{.format_version = FormatVersion(GetParam())}};
  std::deque<TestConnection> connections;
};

TEST_P(UnsequencedProducers, MisdirectedConnectionGetsKafkasErrorAndKeepsItsOtherPartitions) {
  TestConnection& misdirected = connect_to(2);
  ASSERT_EQ(append_value(misdirected, "first"), protocol::kNoError);
  ASSERT_EQ(append_value(connect_to(1), "direct"), protocol::kNoError);
  EXPECT_EQ(append_value(misdirected, "refused"), protocol::kNotLeaderOrFollower);
  EXPECT_EQ(append_value(misdirected, "unrelated", "other"), protocol::kNoError);
  EXPECT_EQ(append_value(misdirected, "successor"), protocol::kNotLeaderOrFollower);
  cluster.run_for(4s);
  EXPECT_EQ(append_value(misdirected, "late"), kClosed);
  EXPECT_EQ(append_value(connect_to(2), "last"), protocol::kNoError);
  EXPECT_THAT(cluster.read_values(1), ElementsAre("first", "direct", "last"));
}

TEST_P(UnsequencedProducers, RefusedConnectionStoresNoSuccessorAfterAChangeOfPrimary) {
  TestConnection& direct = connect_to(1);
  TestConnection& misdirected = connect_to(2);
  ASSERT_EQ(append_value(misdirected, "first"), protocol::kNoError);
  // Only the primary's memory has this attempt, for which it refuses the other connection.
  ASSERT_EQ(append_value(direct, "attempt"), kClosed);
  ASSERT_EQ(append_value(misdirected, "refused"), protocol::kNotLeaderOrFollower);
  move_primary("node.drain", false);
  EXPECT_NE(append_value(misdirected, "successor"), protocol::kNoError);
  EXPECT_THAT(cluster.read_values(3), ElementsAre("first"));
}

TEST_P(UnsequencedProducers, ProducerThatIgnoresMetadataCausesNoRefusalAtTheLeader) {
  TestConnection& direct = connect_to(1);
  for (int index = 0; index < 20; ++index) {
    ASSERT_EQ(append_value(direct, "direct"), protocol::kNoError) << "index=" << index;
    append_value(connect_to(2), "misdirected");
    cluster.run_for(500ms);
  }
}

TEST_P(UnsequencedProducers, StoppingNodeClosesTheirConnectionsOnlyBetweenRequests) {
  TestConnection& idle = connect_to(1, "librdkafka");
  TestConnection& busy = connect_to(1, "librdkafka");
  TestConnection& consumer = connect_to(1, "librdkafka");
  consumer.call_broker(make_fetch(0), kFetchVersion);
  ASSERT_EQ(append_value(idle, "idle"), protocol::kNoError);
  cluster.run_for(1s);
  TestConnection& returned = connect_to(1, "librdkafka");
  ASSERT_EQ(append_value(returned, "returned"), protocol::kNoError);
  cluster.set_paused({2, 3}, true);
  busy.send_request(make_append("busy"));
  cluster.run_for(10ms);
  cluster.get_node(1).node->close_idle_producers();
  EXPECT_TRUE(idle.wait_until_closed(10ms));
  cluster.set_paused({2, 3}, false);
  EXPECT_EQ(read_error(busy), protocol::kNoError);
  cluster.get_node(1).node->close_idle_producers();
  EXPECT_TRUE(busy.wait_until_closed(10ms));
  EXPECT_FALSE(returned.is_closed);
  EXPECT_FALSE(consumer.is_closed);
}

TEST_P(UnsequencedProducers, EachOldConnectionOfAPoolCostsOneAttempt) {
  TestConnection& first = connect_to(1);
  TestConnection& second = connect_to(1);
  ASSERT_EQ(append_value(connect_to(2), "forwarded"), protocol::kNoError);
  first.send_request(make_append("moved"));
  // A client can send a request before it reads an earlier response.
  EXPECT_FALSE(first.wait_until_closed(40ms));
  EXPECT_EQ(read_error(first), kClosed);
  EXPECT_EQ(append_value(second, "moved"), kClosed);
  EXPECT_EQ(append_value(connect_to(1), "moved"), protocol::kNoError);
  EXPECT_THAT(cluster.read_values(1), ElementsAre("forwarded", "moved"));
}

TEST_P(UnsequencedProducers, ClientThatSendsWithoutWaitingGetsItsErrorsBeforeTheClose) {
  TestConnection& connection = connect_to(1);
  ASSERT_EQ(append_value(connect_to(2), "forwarded"), protocol::kNoError);
  connection.send_request(make_append("refused"));
  cluster.world.run_for(10ms);
  connection.send_request(make_append("successor"));
  EXPECT_EQ(read_error(connection), protocol::kRequestTimedOut);
  EXPECT_EQ(read_error(connection), protocol::kNotLeaderOrFollower);
  EXPECT_EQ(read_error(connection), kClosed);
  EXPECT_THAT(cluster.read_values(1), ElementsAre("forwarded"));
}

// kafka-python discards the responses that it reads together with the end of the stream.
TEST_P(UnsequencedProducers, StoredBatchOfARefusedRequestIsAcknowledgedWellBeforeTheClose) {
  TestConnection& connection = connect_to(1);
  ASSERT_EQ(append_value(connect_to(2), "forwarded"), protocol::kNoError);
  ProduceRequest request = make_append("refused");
  request.topics.push_back(make_append("stored", "other").topics.front());
  const protocol::ProduceResponse response = connection.call_broker(request);
  EXPECT_EQ(response.topics.at(0).partitions.at(0).error, protocol::kRequestTimedOut);
  EXPECT_EQ(response.topics.at(1).partitions.at(0).error, protocol::kNoError);
  EXPECT_FALSE(connection.wait_until_closed(40ms));
  EXPECT_EQ(read_error(connection), kClosed);
  EXPECT_THAT(cluster.read_values(1), ElementsAre("forwarded"));
  EXPECT_THAT(cluster.read_values(1, "other"), ElementsAre("stored"));
}

TEST_P(UnsequencedProducers, LibrdkafkaGetsOnlyCountedErrorsAndOneResponseWithoutALeader) {
  TestConnection& direct = connect_to(1, "librdkafka");
  TestConnection& stuck = connect_to(2, "librdkafka");
  ASSERT_EQ(append_value(stuck, "first"), protocol::kNoError);
  ASSERT_EQ(append_value(direct, "attempt"), kClosed);
  ASSERT_EQ(append_value(connect_to(1, "librdkafka"), "direct"), protocol::kNoError);
  EXPECT_EQ(append_value(stuck, "refused"), kClosed);
  TestConnection& returned = connect_to(2, "librdkafka");
  EXPECT_EQ(append_value(returned, "refused"), protocol::kStorageError);
  EXPECT_EQ(query_leader(returned), -1);
  EXPECT_EQ(query_leader(returned), 1);
  EXPECT_EQ(append_value(connect_to(2, "unknown-wrapper"), "refused"), kClosed);
}

// The cluster sees the same as when a producer follows Metadata to the returned primary.
TEST_P(UnsequencedProducers, BatchThatIsDelayedUntilItsPrimaryReturnsIsRefused) {
  TestConnection& delayed = connect_to(1);
  ASSERT_EQ(append_value(delayed, "first"), protocol::kNoError);
  move_primary("node.drain", false);
  ASSERT_EQ(append_value(connect_to(query_leader(connect_to(3))), "third"), protocol::kNoError);
  move_primary("node.undrain", true);
  EXPECT_EQ(append_value(delayed, "second"), kClosed);
  EXPECT_THAT(cluster.read_values(1), ElementsAre("first", "third"));
}

// Bug 523.
TEST_P(UnsequencedProducers, HandoversKeepTheAgeOfTheBatchesOfAnIdlePartition) {
  ASSERT_EQ(append_value(connect_to(3), "old"), protocol::kNoError);
  cluster.run_for(1s);
  TestConnection& connection = connect_to(1);
  cluster.run_for(20s);
  move_primary("node.drain", false);
  cluster.run_for(20s);
  move_primary("node.undrain", true);
  EXPECT_EQ(append_value(connection, "new"), protocol::kNoError);
}

TEST_P(UnsequencedProducers, MetadataNamesOnlyTheNextPrimaryAfterACrash) {
  cluster.create_topic("events-2", {{2, 3, 1}});
  TestConnection& connection = connect_to(3, "librdkafka");
  ASSERT_EQ(append_value(connection, "value"), protocol::kNoError);
  cluster.kill_nodes({2});
  std::set<int> leaders;
  for (int index = 0; index < 100; ++index) {
    leaders.insert(
        kafka::get_first_partition(connection.call_broker(make_metadata_request("events-2")))
            .leader_id);
    cluster.run_for(5ms);
  }
  EXPECT_THAT(leaders, ElementsAre(cluster.describe_partition(3, "events-2").at("leader")));
}

INSTANTIATE_TEST_SUITE_P(Formats, UnsequencedProducers, testing::Values(7, 8));

}  // namespace
}  // namespace vrlog::control
