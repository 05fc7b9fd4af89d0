// The leaders that Metadata names while a node exits and returns.
#include "client_fixture.h"

namespace vrlog::control {
namespace {

using protocol::MetadataRequest;

int query_leader(kafka::TestConnection& connection) {
  return kafka::get_first_partition(connection.call_broker(MetadataRequest{})).leader_id;
}

class MetadataFailover : public ClientFixture, public testing::WithParamInterface<int> {
 protected:
  MetadataFailover() : ClientFixture(GetParam()) {}

  // The rule for polling clients applies only to consumers and idempotent producers.
  kafka::TestConnection& connect_consumer() {
    consumer.emplace(world, client_loop, cluster.get_node(backup).options.kafka_advertised_address);
    consumer->call_broker(protocol::ListOffsetsRequest{});
    return *consumer;
  }

  int query_leader_once() {
    auto connection = connect_to(backup);
    return query_leader(connection);
  }

  // Returns the leader in the second of two responses.
  int poll_leader(kafka::TestConnection& connection, Duration interval) {
    query_leader(connection);
    world.run_for(interval);
    return query_leader(connection);
  }

  // The leader refuses connections for 1 s. Returns 3 s after its boot.
  void restart_leader() {
    cluster.get_node(leader).kill_process();
    world.run_for(1s);
    cluster.get_node(leader).start_process();
    world.run_for(3s);
    EXPECT_EQ(query_leader_once(), leader);
  }

  std::optional<kafka::TestConnection> consumer;
};

TEST_P(MetadataFailover, RequestThatPrecedesTheResetWaitsForIt) {
  auto connection = connect_to(backup);
  cluster.get_node(leader).process->set_paused(true);
  connection.send_request(MetadataRequest{});
  world.run_for(80ms);
  EXPECT_TRUE(connection.frames.empty());
  cluster.get_node(leader).kill_process();
  EXPECT_THAT(kafka::get_first_partition(connection.receive_response<MetadataRequest>()).leader_id,
              testing::AnyOf(backup, (backup % 3) + 1));
}

TEST_P(MetadataFailover, PollingClientIsKeptFromARestartedLeaderForTenSeconds) {
  auto& connection = connect_consumer();
  EXPECT_EQ(poll_leader(connection, 200ms), leader);
  restart_leader();
  EXPECT_EQ(poll_leader(connection, 200ms), backup);
  world.run_for(5s);
  EXPECT_EQ(poll_leader(connection, 200ms), backup);
  world.run_for(1500ms);
  EXPECT_EQ(poll_leader(connection, 200ms), leader);
}

TEST_P(MetadataFailover, ShortAndLongIntervalsAreNotPolling) {
  auto& connection = connect_consumer();
  EXPECT_EQ(query_leader(connection), leader);
  restart_leader();
  EXPECT_EQ(poll_leader(connection, 20ms), leader);
  EXPECT_EQ(poll_leader(connection, 3600ms), leader);
  EXPECT_EQ(poll_leader(connection, 200ms), backup);
}

TEST_P(MetadataFailover, ClientThatStartsAfterARestartIsSentToTheLeaderUntilItPolls) {
  restart_leader();
  auto& connection = connect_consumer();
  EXPECT_EQ(query_leader(connection), leader);
  EXPECT_EQ(poll_leader(connection, 200ms), leader);
  EXPECT_EQ(poll_leader(connection, 850ms), leader);
  EXPECT_EQ(poll_leader(connection, 900ms), backup);
  EXPECT_EQ(query_leader_once(), leader);
}

TEST_P(MetadataFailover, PollingClientThatMayLackIdempotenceIsToldOnlyTheLeader) {
  auto connection = connect_to(backup);
  restart_leader();
  for (const Duration interval : {20ms, 200ms, 1000ms})
    EXPECT_EQ(poll_leader(connection, interval), leader);
}

INSTANTIATE_TEST_SUITE_P(ShardCounts, MetadataFailover, testing::Values(1, 2));

TEST(MetadataWithoutReset, NamesNoLeaderThatIsReportedDown) {
  NodeCluster cluster(3);
  cluster.initialize_cluster(3);
  cluster.poll_admin(1, "cluster.set_control_nodes", {{"control_nodes", {1}}, {"force", true}});
  cluster.get_node(1).accept_clients();
  cluster.world.run_for(1s);
  kafka::TestConnection connection(cluster.world,
                                   cluster.world.add_machine("client").start_process().get_loop(),
                                   cluster.get_node(1).options.kafka_advertised_address);
  const auto count_led_partitions = [&] {
    return std::ranges::count(connection.call_broker(MetadataRequest{}).topics.at(0).partitions, 1,
                              &protocol::MetadataPartition::leader_id);
  };
  EXPECT_EQ(count_led_partitions(), 1);
  // No view change can replace these leaders.
  for (const int index : {2, 3}) cluster.get_node(index).process->set_paused(true);
  cluster.world.run_for(5s);
  EXPECT_EQ(count_led_partitions(), 3);
}

}  // namespace
}  // namespace vrlog::control
