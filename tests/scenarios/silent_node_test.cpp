// Clients and reports beside a node that is paused, or that only some nodes reach.
#include "fault_cluster.h"
#include "known_bug.h"

namespace vrlog::control {
namespace {

// A producer without idempotence of librdkafka, with a connection to each node. Node 1 is its
// partition's primary, and is paused while a batch is in flight.
class SilentPrimary : public testing::Test {
 protected:
  SilentPrimary() {
    for (kafka::TestConnection* connection : {&primary, &second, &third}) {
      connection->call_broker(protocol::ApiVersionsRequest{.software_name = "librdkafka",
                                                           .software_version = "2.16.0"});
      connection->call_broker(make_metadata_request());
    }
    primary.call_broker(make_append("initial"));
    cluster.set_paused({1}, true);
    primary.send_request(make_append("first"));
  }

  FaultCluster cluster;
  kafka::TestConnection primary = cluster.connect_to(1);
  kafka::TestConnection second = cluster.connect_to(2);
  kafka::TestConnection third = cluster.connect_to(3);
};

// Only a response or a closed connection makes the client act before its own timeout of 60 s.
TEST_F(SilentPrimary, ProducerIsNotified) {
  cluster.append_value(2, "other");
  cluster.run_for(8s);
  const auto has_event = [](const kafka::TestConnection& connection) {
    return connection.is_closed || !connection.frames.empty();
  };
  expect_known_bug(
      417, [&] { EXPECT_TRUE(has_event(primary) || has_event(second) || has_event(third)); });
}

// When Metadata omits a broker, librdkafka 2.16 sends that broker's batches in flight again, behind
// those that it has sent to the new leader.
TEST_F(SilentPrimary, ResentBatchOvertakesNoLaterOne) {
  cluster.wait_for_status(2, {{"live_node_count", 2}});
  cluster.run_for(1s);
  const protocol::MetadataResponse metadata =
      cluster.try_request(2, make_metadata_request()).value();
  const int leader = kafka::get_first_partition(metadata).leader_id;
  ASSERT_THAT(leader, testing::AnyOf(2, 3));
  cluster.append_value(leader, "second");
  if (std::ranges::count(metadata.brokers, 1, &protocol::Broker::node_id) == 0)
    cluster.try_append(leader, "first");
  const Values values = cluster.read_values(2);
  expect_known_bug(262, [&] { EXPECT_EQ(values, (Values{"initial", "second"})); });
}

// Bug 458.
TEST(FailedControlLink, PrimaryHandsOverToAMemberThatReports) {
  FaultCluster cluster({.members = {2, 3, 1}});
  cluster.cut_links({1}, {2});
  cluster.wait_for_status(1, {{"live_node_count", 2}});
  const auto append_and_get_health = [&] {
    EXPECT_TRUE(cluster.try_append(3, "value"));
    cluster.run_for(100ms);
    const Json health = cluster.describe_partition(1).at("health");
    EXPECT_NE(health, "unavailable");
    return health;
  };
  for (int count = 0; cluster.describe_partition(1).at("leader") != 3; ++count) {
    ASSERT_LT(count, 150);
    append_and_get_health();
  }
  const Json partition = cluster.describe_partition(1);
  for (int count = 0; count < 300; ++count) ASSERT_EQ(append_and_get_health(), "degraded");
  for (const int node : {1, 2, 3}) {
    const auto has_epoch = [&] {
      return cluster.retry_request(node, make_metadata_request()).leader_epoch ==
             partition.at("leader_epoch");
    };
    cluster.wait_until(has_epoch, "the new leader epoch", 1s);
  }
  cluster.heal_links();
  cluster.wait_until([&] { return cluster.describe_partition(1).at("leader") == 2; },
                     "the return of the primary");
}

// Bug 458.
TEST(FailedControlLink, OtherMemberOfFiveGetsARestartPermit) {
  FaultCluster cluster({.node_count = 8, .members = {4, 5, 6, 7, 8}});
  cluster.cut_links({1}, {4});
  cluster.wait_for_status(1, {{"live_node_count", 7}});
  cluster.poll_admin(1, "node.drain", {{"node_id", 8}});
}

TEST(FailedControlLink, OutageOfTheControlGroupMovesNoPrimary) {
  FaultCluster cluster({.node_count = 6, .members = {4, 5, 6}});
  const Json epoch = cluster.describe_partition(1).at("leader_epoch");
  cluster.set_paused({1, 2}, true);
  cluster.run_for(30s);
  cluster.set_paused({1, 2}, false);
  cluster.wait_until_recovered();
  EXPECT_EQ(cluster.describe_partition(1).at("leader_epoch"), epoch);
}

// Bug 4451.
TEST(IsolatedPrimary, NamesAReplicaOnTheOtherSide) {
  FaultCluster cluster({.node_count = 5, .members = {4, 5, 1, 2, 3}});
  cluster.create_topic("minority", {{4, 1, 5}});
  cluster.cut_links({4, 5}, {1, 2, 3});
  cluster.run_for(5s);
  const auto partition = cluster.retry_request(4, make_metadata_request());
  ASSERT_THAT(partition.leader_id, testing::AnyOf(1, 2, 3));
  EXPECT_TRUE(cluster.try_append(partition.leader_id, "value"));
  EXPECT_EQ(cluster.retry_request(4, make_metadata_request("minority")).leader_id, 4);
}

// Nodes 2 and 3 do not reach each other, and the control primary reaches both.
TEST(FailedBackupLink, ListingOfGroupsIsCompleteOrFails) {
  FaultClusterOptions options;
  options.node_options.slow_node_threshold = 10s;
  FaultCluster cluster(options);
  std::set<std::string> expected_groups;
  for (int index = 0; index < 30; ++index) {
    const std::string group_id = fmt::format("group-{}", index);
    cluster.retry_request(1, make_commit(0, group_id));
    expected_groups.insert(group_id);
  }
  cluster.wait_until_recovered();
  const auto list_brokers = [&](int node, const protocol::MetadataRequest& request) {
    const protocol::MetadataResponse response = cluster.try_request(node, request).value();
    NodeIds brokers;
    for (const protocol::Broker& broker : response.brokers) brokers.push_back(broker.node_id);
    return brokers;
  };
  // Returns whether no broker that source names has answered with an error.
  const auto check_listing = [&](int source) {
    std::set<std::string> groups;
    for (const int broker : list_brokers(source, make_metadata_request())) {
      const auto listing = cluster.try_request(broker, protocol::ListGroupsRequest{}).value();
      if (listing.error != protocol::kNoError) return false;
      for (const protocol::ListedGroup& group : listing.groups) groups.insert(group.group_id);
    }
    EXPECT_EQ(groups, expected_groups);
    return true;
  };

  cluster.cut_links({2}, {3});
  cluster.wait_until(
      [&] {
        return std::ranges::count(list_brokers(2, make_metadata_request()), 3) == 0 &&
               std::ranges::count(list_brokers(3, make_metadata_request()), 2) == 0;
      },
      "the omission of the peers");
  check_listing(2);
  check_listing(3);
  protocol::MetadataRequest request_without_topics;
  request_without_topics.topics.emplace();
  EXPECT_THAT(list_brokers(2, request_without_topics), testing::UnorderedElementsAre(1, 2, 3));
  cluster.wait_until([&] { return check_listing(2); }, "a listing without an error");
}

}  // namespace
}  // namespace vrlog::control
