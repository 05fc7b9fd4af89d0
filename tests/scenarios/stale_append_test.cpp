#include <gtest/gtest.h>

#include "client_fixture.h"
#include "partition/record_batch.h"

namespace vrlog::control {
namespace {

using protocol::ProduceRequest;

// A producer with one request in flight on each connection sends its next record to another node
// as soon as its metadata changes.
class StaleAppend : public ClientFixture {
 protected:
  StaleAppend() {
    cluster.poll_admin(1, "upgrade.finalize", Json::object());
    world.run_for(1s);
  }

  static ProduceRequest make_request(const partition::BatchOptions& options = {}) {
    const partition::Record record{.value = "value"};
    return {.topics = {{"events", {{0, partition::build_batch({&record, 1}, options)}}}}};
  }

  static protocol::KafkaError receive_error(kafka::TestConnection& connection) {
    return kafka::get_first_partition(connection.receive_response<ProduceRequest>()).error;
  }

  // Returns the offset of the record.
  std::int64_t append_through(int node) {
    return kafka::get_first_partition(connect_to(node).call_broker(make_request())).base_offset;
  }

  void set_isolated(int node, bool is_isolated) {
    for (const int other : {1, 2, 3}) {
      if (other != node) cluster.set_partitioned(node, other, is_isolated);
    }
  }

  // Sends a record to node during a fault, and then another one through a different node.
  void expect_refusal(int node, Duration duration, absl::FunctionRef<void(bool)> set_fault) {
    // The connection must be newer than every batch of its client ID through another node.
    world.run_for(1100ms);
    kafka::TestConnection connection = connect_to(node);
    const std::int64_t offset =
        kafka::get_first_partition(connection.call_broker(make_request())).base_offset;
    ASSERT_GE(offset, 0);
    set_fault(true);
    connection.send_request(make_request());
    world.run_for(duration);
    const std::int64_t later_offset = append_through((node % 3) + 1);
    ASSERT_GT(later_offset, offset);
    set_fault(false);
    if (later_offset == offset + 1) {
      ASSERT_TRUE(
          world.run_until([&] { return connection.is_closed || !connection.frames.empty(); }));
      EXPECT_TRUE(connection.frames.empty() || receive_error(connection) != protocol::kNoError);
    }
    world.run_for(5s);
    EXPECT_EQ(append_through(node), later_offset + 1);
  }
};

TEST_F(StaleAppend, PausedNodeRefusesIt) {
  for (const int node : {leader, backup}) {
    expect_refusal(node, 3s,
                   [&](bool is_paused) { cluster.get_node(node).process->set_paused(is_paused); });
  }
}

TEST_F(StaleAppend, IsolatedPrimaryRefusesIt) {
  for (const Duration duration : {800ms, 1500ms, 3000ms}) {
    expect_refusal(leader, duration, [&](bool is_active) { set_isolated(leader, is_active); });
  }
}

TEST_F(StaleAppend, PrimaryRefusesItAfterDelayBetweenNodes) {
  for (const Duration duration : {800ms, 1500ms, 3000ms}) {
    expect_refusal(backup, duration, [&](bool is_active) { set_isolated(backup, is_active); });
  }
}

TEST_F(StaleAppend, FormerPrimaryRefusesLateRetransmission) {
  const auto set_client_partitioned = [&](bool is_partitioned) {
    world.get_fabric().set_partitioned(client_machine, cluster.get_node(leader).machine,
                                       is_partitioned);
  };
  expect_refusal(leader, 3s, [&](bool is_active) {
    set_isolated(leader, is_active);
    // The node leads again by then.
    if (!is_active) world.run_for(2s);
    set_client_partitioned(is_active);
  });
}

TEST_F(StaleAppend, FormerPrimaryForwardsUntilTheConnectionFallsSilent) {
  cluster.poll_admin(1, "upgrade.revert", {{"format_version", 6}});
  kafka::TestConnection connection = connect_to(leader);
  cluster.call_admin(1, "node.drain", {{"node_id", leader}});
  for (int index = 0; index < 30; ++index) {
    connection.send_request(make_request());
    ASSERT_EQ(receive_error(connection), protocol::kNoError);
    world.run_for(100ms);
  }
  world.run_for(1s);
  connection.send_request(make_request());
  EXPECT_EQ(receive_error(connection), protocol::kRequestTimedOut);
}

TEST_F(StaleAppend, PausedPrimaryForwardsIdempotentBatch) {
  kafka::TestConnection plain = connect_to(leader);
  kafka::TestConnection idempotent = connect_to(leader);
  cluster.get_node(leader).process->set_paused(true);
  plain.send_request(make_request());
  idempotent.send_request(
      make_request({.producer_id = 1, .producer_epoch = 0, .base_sequence = 0}));
  world.run_for(3s);
  cluster.get_node(leader).process->set_paused(false);
  EXPECT_EQ(receive_error(plain), protocol::kRequestTimedOut);
  EXPECT_EQ(receive_error(idempotent), protocol::kNoError);
}

TEST_F(StaleAppend, ConnectedNodesHoldRequestsThroughSlowViewChange) {
  const int other_backup = (backup % 3) + 1;
  for (const int node : {backup, other_backup}) cluster.get_node(node).machine.stall_disk(2s);
  cluster.get_node(leader).kill_process();
  world.run_for(50ms);
  kafka::TestConnection first = connect_to(backup);
  kafka::TestConnection second = connect_to(other_backup);
  second.client_id = "other";
  first.send_request(make_request());
  second.send_request(make_request());
  world.run_for(1500ms);
  ASSERT_TRUE(first.frames.empty() && second.frames.empty());
  EXPECT_EQ(receive_error(first), protocol::kNoError);
  EXPECT_EQ(receive_error(second), protocol::kNoError);
}

}  // namespace
}  // namespace vrlog::control
