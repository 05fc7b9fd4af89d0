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

TEST(FailedControlLink, ServingPartitionIsNeverReportedUnavailable) {
  FaultCluster cluster({.members = {2, 3, 1}});
  cluster.cut_links({1}, {2});
  cluster.wait_for_status(1, {{"live_node_count", 2}});
  std::set<std::string> reported_states;
  for (int count = 0; count < 50; ++count) {
    ASSERT_TRUE(cluster.try_append(3, "value"));
    reported_states.insert(cluster.describe_partition(1).at("health").get<std::string>());
    cluster.run_for(100ms);
  }
  expect_known_bug(
      458, [&] { EXPECT_THAT(reported_states, testing::Not(testing::Contains("unavailable"))); });
}

}  // namespace
}  // namespace vrlog::control
