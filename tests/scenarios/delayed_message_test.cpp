// Requests and replies that the network delays beyond later ones.
#include "fault_cluster.h"

namespace vrlog::control {
namespace {

using protocol::FetchRequest;
using protocol::ProduceRequest;
using testing::ElementsAre;

FetchRequest make_long_poll(std::int64_t offset) {
  FetchRequest request = make_fetch(offset);
  request.max_wait_ms = 500;
  request.min_bytes = 1;
  return request;
}

// Node 4 forwards the consumer's requests to node 1. The parameter is how long the reply is late.
class DelayedFetchReply : public testing::TestWithParam<int> {};

TEST_P(DelayedFetchReply, HasNoRecordThatWasDeletedBeforeTheFetch) {
  FaultCluster cluster({.node_count = 4});
  kafka::TestConnection consumer = cluster.connect_to(4);
  for (int index = 0; index < 2; ++index) consumer.call_broker(make_long_poll(0), kFetchVersion);
  cluster.world.get_fabric().set_link_blocked(cluster.get_node(1).machine,
                                              cluster.get_node(4).machine, true);
  cluster.append_value(1, "deleted");
  cluster.append_value(1, "retained");
  cluster.retry_request(1, make_deletion(1));
  cluster.run_for(GetParam() * 1ms);
  consumer.send_request(make_long_poll(0), kFetchVersion);
  cluster.run_for(1ms);
  cluster.heal_links();
  const auto result = kafka::get_first_partition(
      cluster.read_response<FetchRequest>(consumer, kFetchVersion).value());
  EXPECT_EQ(result.error, protocol::kOffsetOutOfRange);
  EXPECT_EQ(result.high_watermark, 2);
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, DelayedFetchReply, testing::Values(5, 200));

TEST(UnavailablePartition, DelaysAFetchWithoutRecordsForOneSecond) {
  FaultCluster cluster({.node_count = 4});
  cluster.create_topic("single", {{4}});
  cluster.set_paused({4}, true);
  FetchRequest request = make_long_poll(0);
  request.topics.push_back(make_fetch(0, "single").topics.at(0));
  kafka::TestConnection consumer = cluster.connect_to(1);
  consumer.send_request(request, kFetchVersion);
  cluster.run_for(1200ms);
  ASSERT_FALSE(consumer.frames.empty());
  const auto response = consumer.receive_response<FetchRequest>(kFetchVersion);
  EXPECT_EQ(response.topics.at(0).partitions.at(0).error, protocol::kNoError);
  EXPECT_EQ(response.topics.at(1).partitions.at(0).error, protocol::kNotLeaderOrFollower);
}

TEST(CutOffCoordinator, AcceptsNoCommitAfterAConfirmedDeletion) {
  FaultCluster cluster;
  const int control_primary = cluster.call_admin(1, "cluster.status").at("control_primary");
  std::string group_id = "group";
  int coordinator = control_primary;
  while (coordinator == control_primary) {
    group_id += '+';
    cluster.retry_request(1, make_commit(0, group_id));
    coordinator =
        cluster.try_request(1, protocol::FindCoordinatorRequest{.key = group_id}).value().node_id;
  }
  cluster.wait_until_idle();
  cluster.cut_links({control_primary}, {coordinator});
  const auto deletion = cluster.try_request(
      control_primary, protocol::DeleteTopicsRequest{.names = {"events"}, .timeout_ms = 30'000}, 4);
  ASSERT_EQ(deletion.value().results.at(0).error, protocol::kNoError);
  const auto commit = cluster.try_request(coordinator, make_commit(0, group_id));
  const protocol::KafkaError error = kafka::get_first_partition(commit.value()).error;
  EXPECT_NE(error, protocol::kNoError);
}

// The old connection of a producer without idempotence has a network path of its own.
class ReconnectedProducer : public testing::Test {
 protected:
  ReconnectedProducer() { old_connection.call_broker(make_append("1")); }

  void set_old_path_blocked(bool is_blocked) {
    cluster.world.get_fabric().set_partitioned(machine, cluster.get_node(1).machine, is_blocked);
  }

  FaultCluster cluster;
  environment::Machine& machine = cluster.world.add_machine("producer");
  kafka::TestConnection old_connection{cluster.world, machine.start_process().get_loop(),
                                       cluster.get_node(1).options.kafka_advertised_address};
};

TEST_F(ReconnectedProducer, AbandonedBatchIsNotStoredBehindALaterOne) {
  set_old_path_blocked(true);
  // The close arrives long after the first request.
  machine.get_options().link_bytes_per_second = 100'000;
  old_connection.send_request(make_append("2"));
  cluster.run_for(1ms);
  old_connection.send_request(make_append(make_filler(8000)));
  cluster.run_for(1s);
  old_connection.stream.reset();
  cluster.append_value(1, "3");
  set_old_path_blocked(false);
  cluster.run_for(2s);
  EXPECT_THAT(cluster.read_values(1), ElementsAre("1", "3"));
}

TEST_F(ReconnectedProducer, IdleProducerWithTheSameClientIdGetsNoError) {
  for (std::int64_t offset = 2; offset < 8; offset += 2) {
    cluster.run_for(1s);
    cluster.append_value(1, "other");
    const auto result = kafka::get_first_partition(old_connection.call_broker(make_append("own")));
    EXPECT_EQ(result.error, protocol::kNoError);
    EXPECT_EQ(result.base_offset, offset);
  }
}

TEST_F(ReconnectedProducer, DelayedBatchWithoutAcksIsStoredAfterTheClose) {
  set_old_path_blocked(true);
  ProduceRequest request = make_append("2");
  request.acks = 0;
  old_connection.send_request(request);
  cluster.run_for(1s);
  old_connection.stream.reset();
  set_old_path_blocked(false);
  cluster.run_for(2s);
  EXPECT_THAT(cluster.read_values(1), ElementsAre("1", "2"));
}

}  // namespace
}  // namespace vrlog::control
