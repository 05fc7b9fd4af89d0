#include <absl/strings/match.h>

#include "client_fixture.h"
#include "partition/record_batch.h"

namespace vrlog::control {
namespace {

// Nodes 1 to 3 are the control group. Nodes 4 to 6 hold "events", which has one record and whose
// primary is node 4.
class TopicDeletionTest : public testing::TestWithParam<int> {
 protected:
  TopicDeletionTest() {
    cluster.call_admin(1, "cluster.init",
                       {{"control_nodes", {1, 2, 3}}, {"format_version", GetParam()}});
    cluster.poll_admin(1, "cluster.status", {}, {{"live_node_count", 6}});
    cluster.call_admin(1, "topic.create", events);
    cluster.poll_admin(1, "partition.move",
                       {{"topic", "events"}, {"partition", 0}, {"nodes", {4, 5, 6}}});
    for (int node = 1; node <= 6; ++node) cluster.get_node(node).accept_clients();
    world.run_for(10s);
    EXPECT_EQ(append_record(4), 0);
  }

  static node::NodeOptions make_options() {
    node::NodeOptions options;
    options.control.topic_purge_delay = 100s;
    options.control.record_deletion_delay = 20s;
    return options;
  }

  kafka::TestConnection connect_to(int node) {
    return {world, client_loop, cluster.get_node(node).options.kafka_advertised_address};
  }

  auto call_broker(int node, const auto& request, auto... version) {
    return connect_to(node).call_broker(request, version...);
  }

  static protocol::ProduceRequest make_append_request() {
    const partition::Record record{.value = "payload"};
    return {.topics = {{"events", {{0, partition::build_batch({&record, 1}, {})}}}}};
  }

  static auto receive_append_result(kafka::TestConnection& connection) {
    return kafka::get_first_partition(connection.receive_response<protocol::ProduceRequest>());
  }

  // Returns the offset, or -1 if the record was not acknowledged.
  std::int64_t append_record(int node) {
    return kafka::get_first_partition(call_broker(node, make_append_request())).base_offset;
  }

  bool can_read_first_record(int node, const std::string& topic = "events") {
    protocol::FetchRequest request;
    request.topics.push_back({.name = topic});
    request.topics[0].partitions.push_back({.fetch_offset = 0, .max_bytes = 1000});
    const auto result = kafka::get_first_partition(call_broker(node, request, 12));
    return result.high_watermark > 0 && result.log_start_offset == 0;
  }

  bool has_replica_files(int node) {
    const Json status = cluster.call_admin(node, "node.status");
    return !status.at("replicas").empty() ||
           std::ranges::any_of(
               cluster.get_node(node).machine.get_file_system().list_files(),
               [](const std::string& path) { return absl::StrContains(path, "/segments/"); });
  }

  void set_cut_from_control(std::initializer_list<int> nodes, bool is_cut) {
    for (const int node : nodes) {
      for (const int control_node : {1, 2, 3}) cluster.set_partitioned(node, control_node, is_cut);
    }
  }

  const Json events{{"name", "events"}};
  NodeCluster cluster{6, 3, make_options()};
  environment::World& world = cluster.world;
  io::EventLoop& client_loop = world.add_machine("client").start_process().get_loop();
};

TEST_P(TopicDeletionTest, UndeleteRestoresRecordsAfterARestartOfAllNodes) {
  cluster.call_admin(1, "topic.delete", events);
  world.run_for(5s);
  EXPECT_EQ(append_record(4), -1);
  EXPECT_TRUE(cluster.call_admin(1, "topic.list").at("topics").empty());
  for (int node = 1; node <= 6; ++node) cluster.get_node(node).kill_process();
  for (int node = 1; node <= 6; ++node) {
    cluster.get_node(node).start_process();
    cluster.get_node(node).accept_clients();
  }
  EXPECT_EQ(cluster.wait_until_healthy().at("topic_count"), 0);
  cluster.call_admin(4, "topic.undelete", events);
  EXPECT_EQ(append_record(4), 1);
  world.run_for(110s);
  EXPECT_TRUE(can_read_first_record(1));
}

TEST_P(TopicDeletionTest, PurgesAfterTheDelay) {
  cluster.call_admin(1, "topic.delete", events);
  world.run_for(95s);
  EXPECT_TRUE(has_replica_files(5));
  world.run_for(10s);
  EXPECT_FALSE(has_replica_files(5));
  EXPECT_TRUE(has_error(cluster.try_admin(1, "topic.undelete", events), ErrorCode::kNotFound));
}

TEST_P(TopicDeletionTest, KafkaClientsReuseTheNameAtOnce) {
  const MonotonicTime start_time = client_loop.get_monotonic_time();
  EXPECT_EQ(call_broker(2, protocol::DeleteTopicsRequest{.topics = {{.name = "events"}}})
                .results.at(0)
                .error,
            protocol::KafkaError{});
  EXPECT_EQ(call_broker(5, protocol::CreateTopicsRequest{.topics = {{.name = "events"}}})
                .results.at(0)
                .error,
            protocol::KafkaError{});
  EXPECT_LT(client_loop.get_monotonic_time() - start_time,
            cluster.get_node(1).options.control.heartbeat_interval);
  EXPECT_EQ(append_record(5), 0);
  EXPECT_TRUE(has_error(cluster.try_admin(1, "topic.undelete", events), ErrorCode::kAlreadyExists));
  cluster.call_admin(1, "topic.undelete", {{"name", "events"}, {"new_name", "old"}});
  EXPECT_TRUE(can_read_first_record(1, "old"));
}

TEST_P(TopicDeletionTest, NameIsReservedWhileACutOffMajorityCanAcknowledge) {
  set_cut_from_control({4, 5}, true);
  EXPECT_TRUE(has_error(cluster.try_admin(1, "topic.delete", {{"name", "events"}, {"purge", true}}),
                        ErrorCode::kTimeout, "nodes [4, 5] have not confirmed"));
  EXPECT_TRUE(has_error(cluster.try_admin(1, "topic.create", events), ErrorCode::kUnavailable,
                        "nodes [4, 5] have not confirmed"));
  EXPECT_EQ(append_record(4), 1);
  EXPECT_EQ(has_replica_files(6), GetParam() < 4);
  set_cut_from_control({4, 5}, false);
  cluster.call_admin(4, "topic.create", events);
  EXPECT_EQ(append_record(4), 0);
}

TEST_P(TopicDeletionTest, CutOffPrimaryIsFencedBeforeTheNameIsReused) {
  set_cut_from_control({4}, true);
  cluster.call_admin(1, "topic.delete", events);
  cluster.call_admin(1, "topic.create", events);
  EXPECT_FALSE(can_read_first_record(4));
  EXPECT_EQ(append_record(4), -1);
  set_cut_from_control({4}, false);
  cluster.call_admin(4, "topic.undelete", {{"name", "events"}, {"new_name", "old"}});
  cluster.wait_until_healthy();
  EXPECT_EQ(cluster.find_replica(4, "old").at("end_offset"), 1);
}

TEST_P(TopicDeletionTest, FencedPrimaryAcknowledgesNoAppendWhenItLearnsOfTheDeletion) {
  set_cut_from_control({4}, true);
  cluster.call_admin(1, "topic.delete", events);
  kafka::TestConnection connection = connect_to(4);
  connection.send_request(make_append_request());
  world.run_for(10ms);
  set_cut_from_control({4}, false);
  EXPECT_NE(receive_append_result(connection).error, protocol::kNoError);
}

TEST_P(TopicDeletionTest, DemotionWaitsForPendingAppends) {
  cluster.poll_admin(1, "upgrade.finalize", Json::object());
  kafka::TestConnection connection = connect_to(4);
  for (const int node : {5, 6}) cluster.set_partitioned(4, node, true);
  connection.send_request(make_append_request());
  world.run_for(10ms);
  cluster.call_admin(1, "topic.demote", events);
  world.run_for(200ms);
  EXPECT_EQ(cluster.call_admin(1, "topic.demote", events).at("is_complete"), false);
  for (const int node : {5, 6}) cluster.set_partitioned(4, node, false);
  EXPECT_EQ(receive_append_result(connection).base_offset, 1);
  cluster.poll_admin(1, "topic.demote", events);
}

TEST_P(TopicDeletionTest, PrimaryWithoutMajorityAcknowledgesNoAppendAfterADemotion) {
  cluster.poll_admin(1, "upgrade.finalize", Json::object());
  kafka::TestConnection connection = connect_to(4);
  cluster.set_partitioned(5, 6, true);
  for (const int node : {5, 6}) cluster.set_partitioned(4, node, true);
  connection.send_request(make_append_request());
  world.run_for(10ms);
  cluster.poll_admin(1, "topic.demote", events);
  for (const int node : {5, 6}) cluster.set_partitioned(4, node, false);
  EXPECT_NE(receive_append_result(connection).error, protocol::kNoError);
}

TEST_P(TopicDeletionTest, ProducerContinuesAfterItsOtherTopicWasPurgedAndThePrimaryHasRestarted) {
  const auto append_sequence = [&](std::int32_t sequence) {
    const partition::Record record{.value = "payload"};
    const Buffer batch = partition::build_batch(
        {&record, 1}, {.producer_id = 7, .producer_epoch = 0, .base_sequence = sequence});
    protocol::KafkaError error = protocol::kRequestTimedOut;
    for (int attempt = 0; attempt < 40 && error != protocol::kNoError; ++attempt) {
      world.run_for(1s);
      const protocol::ProduceRequest request{.topics = {{"events", {{0, batch}}}}};
      error = kafka::get_first_partition(call_broker(4, request)).error;
    }
    return error;
  };
  cluster.poll_admin(1, "upgrade.finalize", Json::object());
  ASSERT_EQ(append_sequence(0), protocol::kNoError);
  cluster.call_admin(1, "topic.delete", events);
  const Json other_id = cluster.call_admin(1, "topic.create", events).at("topic_id");
  ASSERT_EQ(append_sequence(1), protocol::kNoError);
  cluster.call_admin(1, "topic.delete", events);
  cluster.call_admin(1, "topic.delete",
                     {{"name", "events"}, {"topic_id", other_id}, {"purge", true}});
  world.run_for(5s);
  for (const int node : {4, 5, 6}) {
    cluster.get_node(node).kill_process();
    cluster.get_node(node).start_process();
    cluster.get_node(node).accept_clients();
  }
  cluster.call_admin(1, "topic.undelete", events);
  EXPECT_EQ(append_sequence(2), protocol::kNoError);
}

TEST_P(TopicDeletionTest, ForcedPurgeFreesTheNameOfALostTopic) {
  for (const int node : {4, 5, 6}) cluster.get_node(node).kill_process();
  EXPECT_TRUE(has_error(cluster.try_admin(1, "topic.delete", events), ErrorCode::kTimeout));
  EXPECT_EQ(cluster.call_admin(1, "cluster.status").at("unhealthy_group_count"), 1);
  cluster.call_admin(1, "topic.delete", {{"name", "events"}, {"purge", true}, {"force", true}});
  EXPECT_EQ(cluster.call_admin(1, "cluster.status").at("unhealthy_group_count"), 0);
  cluster.call_admin(1, "topic.create", events);
  EXPECT_EQ(append_record(1), 0);
}

TEST_P(TopicDeletionTest, DeletedTopicSurvivesARevertAndADecommission) {
  cluster.get_node(4).kill_process();
  cluster.call_admin(1, "topic.delete", events);
  for (const int node : {4, 5, 6}) cluster.poll_admin(1, "node.decommission", {{"node_id", node}});
  cluster.poll_admin(1, "upgrade.revert", {{"format_version", GetParam() - 1}});
  cluster.call_admin(1, "topic.undelete", events);
  EXPECT_TRUE(can_read_first_record(1));
}

TEST_P(TopicDeletionTest, ShorterRetentionIsAnnouncedAndCanBeCancelled) {
  const auto set_retention = [&](const char* value) {
    return cluster.call_admin(1, "topic.alter",
                              {{"name", "events"}, {"config", {{"retention.ms", value}}}});
  };
  EXPECT_EQ(set_retention("7d").at("expiring").at("record_count"), 0);
  EXPECT_EQ(set_retention("30").at("expiring").at("record_count"), 1);
  world.run_for(15s);
  EXPECT_FALSE(set_retention("30d").contains("retention_delay_ms"));
  world.run_for(15s);
  set_retention("30");
  world.run_for(15s);
  EXPECT_TRUE(can_read_first_record(1));
  world.run_for(10s);
  EXPECT_FALSE(can_read_first_record(1));
}

INSTANTIATE_TEST_SUITE_P(Format, TopicDeletionTest, testing::Values(3, 4),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace vrlog::control
