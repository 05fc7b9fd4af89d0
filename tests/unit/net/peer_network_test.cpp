#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "base/log.h"
#include "net/connection.h"
#include "test_peer.h"

namespace vrlog::net {
namespace {

using environment::Machine;
using testing::HasSubstr;
using testing::IsEmpty;

class PeerNetworkTest : public testing::Test {
 protected:
  explicit PeerNetworkTest(std::uint64_t seed = 1) : world(seed) { set_log_level(LogLevel::kOff); }

  TestPeer& start_peer(Machine& machine, PeerIdentity identity, std::uint32_t shard_count = 1) {
    environment::Process& process = machine.start_process(shard_count);
    identity.process_id = ++last_process_id;
    TestPeer* peer = nullptr;
    for (std::uint32_t index = shard_count; index-- > 0;) {
      TestPeer& shard = process.own_object(std::make_unique<TestPeer>(
          identity, process.get_loop(index), options, PeerNetwork::Shard{index, shard_count}));
      shard.second_shard = std::exchange(peer, &shard);
    }
    return *peer;
  }

  Result<PeerIdentity> probe_node(TestPeer& peer, std::uint32_t node) {
    std::optional<Result<PeerIdentity>> result;
    peer.network->probe_address(make_address(NodeId{node}), [&](auto value) { result = value; });
    CHECK(world.run_until([&] { return result.has_value(); }));
    return *result;
  }

  // Returns the reason for which a default node 1 and identity refuse each other.
  Error get_mutual_refusal(const PeerIdentity& identity) {
    TestPeer& first = start_peer(machine1, make_identity(1));
    TestPeer& second = start_peer(machine2, identity);
    first.send_next(2);
    world.run_for(1s);
    EXPECT_THAT(second.frames, IsEmpty());
    EXPECT_FALSE(first.disconnections.at(0).was_connected);
    EXPECT_EQ(first.network->get_statistics().refusal_count, 1);
    EXPECT_EQ(second.network->get_statistics().refusal_count, 1);
    Error reason = probe_node(first, 2).error();
    EXPECT_EQ(probe_node(second, 1).error().code, reason.code);
    return reason;
  }

  std::size_t count_connections() { return world.get_fabric().list_open_connections().size(); }

  environment::World world;
  Machine& machine1 = world.add_machine("host-1");
  Machine& machine2 = world.add_machine("host-2");
  PeerOptions options;
  ProcessId last_process_id;
};

TEST_F(PeerNetworkTest, SharesOneConnectionAfterSimultaneousConnect) {
  world.get_fabric().get_options() = {.latency = {.min = 1ms, .max = 1ms},
                                      .fragment_probability = 0};
  TestPeer& first = start_peer(machine1, make_identity(1));
  TestPeer& second = start_peer(machine2, make_identity(2));
  first.send_next(2);
  second.send_next(1);
  world.run_for(30s);
  EXPECT_EQ(first.frames.size(), 1);
  EXPECT_EQ(second.frames.size(), 1);
  EXPECT_THAT(first.disconnections, IsEmpty());
  EXPECT_THAT(second.disconnections, IsEmpty());
  EXPECT_EQ(count_connections(), 1);
}

TEST_F(PeerNetworkTest, DeliversToMatchingShard) {
  TestPeer& first = start_peer(machine1, make_identity(1), 2);
  TestPeer& second = start_peer(machine2, make_identity(2), 2);
  first.second_shard->send_next(2, Lane::kBulk, 3'000'000);
  ASSERT_TRUE(world.run_until([&] { return !second.second_shard->frames.empty(); }));
  EXPECT_THAT(second.frames, IsEmpty());
}

TEST_F(PeerNetworkTest, RefusesOtherCluster) {
  const Error reason = get_mutual_refusal(make_identity(2, 8));
  EXPECT_EQ(reason.code, ErrorCode::kRefused);
  EXPECT_THAT(reason.message, HasSubstr("cluster 0000000000000008"));
}

TEST_F(PeerNetworkTest, RefusesDisjointRange) {
  PeerIdentity identity = make_identity(2);
  identity.format_support.versions = {FormatVersion{2}, FormatVersion{3}};
  const Error reason = get_mutual_refusal(identity);
  EXPECT_EQ(reason.code, ErrorCode::kUnsupportedVersion);
  EXPECT_THAT(reason.message, HasSubstr("[2, 3]"));
}

TEST_F(PeerNetworkTest, RefusesChangedFingerprint) {
  PeerIdentity identity = make_identity(2);
  identity.format_support.fingerprints[format::kFormat1] = Checksum{12};
  EXPECT_THAT(get_mutual_refusal(identity).message, HasSubstr("fingerprint"));
}

TEST_F(PeerNetworkTest, NodesWithoutClusterMeetUntilTheyJoinDifferentOnes) {
  TestPeer& first = start_peer(machine1, make_identity(1, 0));
  TestPeer& second = start_peer(machine2, make_identity(2, 0));
  first.send_next(2);
  world.run_for(1s);
  first.network->set_cluster_id(ClusterId{7});
  first.send_next(2);
  world.run_for(1s);
  EXPECT_EQ(second.last_sender.cluster_id, ClusterId{7});
  EXPECT_EQ(probe_node(second, 1)->cluster_id, ClusterId{7});

  second.network->set_cluster_id(ClusterId{8});
  first.send_next(2);
  world.run_for(1s);
  EXPECT_EQ(second.frames.size(), 2);
  EXPECT_EQ(second.network->get_statistics().refusal_count, 1);
}

TEST_F(PeerNetworkTest, ReportsResetAndNegotiatesAgainAfterRestart) {
  TestPeer& first = start_peer(machine1, make_identity(1));
  start_peer(machine2, make_identity(2)).send_next(1);
  world.run_for(1s);
  machine2.kill_processes();
  world.run_for(10ms);
  ASSERT_EQ(first.disconnections.size(), 1);
  EXPECT_TRUE(first.disconnections[0].was_reset);
  EXPECT_EQ(probe_node(first, 2).error().code, ErrorCode::kUnavailable);

  PeerIdentity identity = make_identity(2);
  identity.build_version = "older";
  TestPeer& second = start_peer(machine2, identity);
  first.send_next(2);
  ASSERT_TRUE(world.run_until([&] { return !second.frames.empty(); }));
  EXPECT_EQ(first.peers.back().build_version, "older");
}

TEST_F(PeerNetworkTest, SilenceAndIdlenessAreNotResets) {
  TestPeer& first = start_peer(machine1, make_identity(1));
  TestPeer& second = start_peer(machine2, make_identity(2));
  first.send_next(2);
  world.run_for(options.idle_timeout + 2s);
  EXPECT_EQ(count_connections(), 0);
  first.send_next(2);
  world.run_for(1s);
  world.get_fabric().set_partitioned(machine1, machine2, true);
  world.run_for(options.receive_timeout + 1s);
  for (const TestPeer* peer : {&first, &second}) {
    ASSERT_EQ(peer->disconnections.size(), 2);
    EXPECT_THAT(peer->disconnections,
                testing::Each(testing::Field(&Disconnection::was_reset, false)));
  }
}

TEST_F(PeerNetworkTest, BoundsQueueToUnresponsivePeer) {
  options.max_queued_size = 1'000'000;
  world.get_fabric().get_options().window_size = 8192;
  TestPeer& first = start_peer(machine1, make_identity(1));
  start_peer(machine2, make_identity(2)).send_next(1);
  world.run_for(1s);
  world.get_fabric().set_partitioned(machine1, machine2, true);
  for (int count = 0; count < 100; ++count) {
    first.send_next(2, Lane::kReplication, 100'000);
    world.run_for(1ms);
    // The queue holds at most the frames that were sent since the last disconnection.
    ASSERT_LE(first.next_index, 11);
  }
  ASSERT_GT(first.disconnections.size(), 2);
  EXPECT_EQ(first.network->get_statistics().queue_overflow_count, first.disconnections.size());
  // Only the first overflow ends an established connection.
  EXPECT_EQ(first.network->get_statistics().disconnection_count, 1);
}

TEST_F(PeerNetworkTest, NeverSendsToSecondProcessThatClaimsNodeId) {
  TestPeer& first = start_peer(machine1, make_identity(1));
  TestPeer& second = start_peer(machine2, make_identity(2));
  PeerIdentity identity = make_identity(2);
  identity.advertised_address.port = 9999;
  TestPeer& duplicate = start_peer(machine2, identity);
  duplicate.send_next(1);
  world.run_for(1s);
  first.send_next(2);
  world.run_for(1s);
  EXPECT_THAT(duplicate.frames, IsEmpty());
  EXPECT_EQ(second.frames.size(), 1);
}

TEST_F(PeerNetworkTest, PredecessorKeepsRequestLaneBesideSuccessor) {
  TestPeer& predecessor = start_peer(machine1, make_identity(1));
  TestPeer& other = start_peer(machine2, make_identity(2));
  other.should_echo = true;
  predecessor.send_next(2, Lane::kRequest);
  other.send_next(1);
  world.run_for(1s);
  predecessor.frames.clear();
  predecessor.network->stop_serving();
  TestPeer& successor = start_peer(machine1, make_identity(1));
  world.run_for(1s);

  other.send_next(1);
  predecessor.send_next(2, Lane::kRequest);
  predecessor.send_next(1, Lane::kRequest);
  predecessor.send_next(2);
  world.run_for(1s);
  EXPECT_EQ(predecessor.frames.size(), 1);
  EXPECT_EQ(successor.frames.size(), 2);
  EXPECT_THAT(predecessor.disconnections, IsEmpty());

  other.disconnections.clear();
  predecessor.network.reset();
  world.run_for(1s);
  EXPECT_THAT(other.disconnections, IsEmpty());
  EXPECT_THAT(other.closed_requesters, testing::ElementsAre(other.last_connection));
}

TEST_F(PeerNetworkTest, ClosesConnectionOnUnreadableFrame) {
  TestPeer& first = start_peer(machine1, make_identity(1));
  TestPeer& second = start_peer(machine2, make_identity(2));
  for (const Buffer& frame : {format::encode_frame(NumberedFrame{}, FormatVersion{2}),
                              Buffer::copy_from(to_bytes("GET / HTTP/1.1\r\nHost: a\r\n\r\n"))}) {
    first.network->send_frame(NodeId{2}, Lane::kReplication, frame);
    first.send_next(2);
    world.run_for(1s);
  }
  EXPECT_THAT(second.frames, IsEmpty());
  EXPECT_EQ(second.network->get_statistics().invalid_frame_count, 2);
  EXPECT_EQ(first.disconnections.size(), 2);
}

TEST(CheckPeer, BindsCertificateToClaimedNode) {
  EXPECT_TRUE(check_peer(make_identity(1), make_identity(2), NodeId{}, "node-2"));
  for (const char* name : {"node-3", "node-22", "admin:node-2", ""}) {
    const Result<> result = check_peer(make_identity(1), make_identity(2), NodeId{}, name);
    ASSERT_FALSE(result) << name;
    EXPECT_EQ(result.error().code, ErrorCode::kRefused);
  }
}

class OrderingTest : public PeerNetworkTest, public testing::WithParamInterface<int> {
 protected:
  OrderingTest() : PeerNetworkTest(GetParam()) {}
};

TEST_P(OrderingTest, DeliversPrefixOfEachSessionInOrder) {
  options = {.handshake_timeout = 200ms, .keepalive_interval = 40ms, .receive_timeout = 100ms};
  TestPeer& first = start_peer(machine1, make_identity(1));
  // The receiver keeps connections that the sender has abandoned.
  options.receive_timeout = 10s;
  options.max_queued_size = 20'000;
  TestPeer& second = start_peer(machine2, make_identity(2));
  environment::Fabric& fabric = world.get_fabric();
  fabric.get_options() = {
      .latency = {.min = 100us, .max = 10ms}, .reset_probability = 0.001, .window_size = 8192};
  std::mt19937 random(GetParam());
  for (int step = 0; step < 3000; ++step) {
    if (random() % 200 == 0) fabric.set_link_blocked(machine1, machine2, true);
    if (random() % 200 == 0) fabric.set_link_blocked(machine2, machine1, true);
    if (random() % 30 == 0) fabric.heal_partitions();
    first.send_next(2, Lane::kReplication, random() % 3000);
    second.send_next(1, Lane::kReplication, random() % 3000);
    world.run_for(5ms);
  }
  for (const TestPeer* peer : {&first, &second}) {
    ASSERT_GT(peer->frames.size(), 100);
    ASSERT_GT(peer->frames.back().session, 1);
    NumberedFrame expected;
    for (const NumberedFrame& frame : peer->frames) {
      ASSERT_GE(frame.session, expected.session);
      ASSERT_EQ(frame.index, frame.session == expected.session ? expected.index : 0);
      expected = {frame.session, frame.index + 1};
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, OrderingTest, testing::Range(1, 41));

}  // namespace
}  // namespace vrlog::net
