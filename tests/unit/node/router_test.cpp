#include "node/routing/router.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "environment/world.h"
#include "format/features.h"
#include "node/assignment/group_types.h"
#include "partition/requests.h"
#include "replica/host/admission_queue.h"

namespace vrlog::node {
namespace {

using testing::ElementsAre;
using vsr::Outcome;

constexpr GroupId kGroup{.topic = kFirstUserTopic, .partition = 0};
constexpr std::uint32_t kNodeCount = 3;

io::Address make_address(NodeId node) { return {fmt::format("node-{}", node), 9093}; }

// The production router and admission queue on a real peer network. The test acts as the primary.
struct RoutingNode final : net::PeerHost, RequestHandler {
  RoutingNode(environment::World& world, NodeId id)
      : options{{.node_id = id}},
        process(world.add_machine(make_address(id).host).start_process()),
        network(net::PeerNetwork::create_network(
            {.cluster_id = ClusterId{1}, .node_id = id, .process_id = net::ProcessId{id.value}}, {},
            {}, process.get_loop(), *this)),
        peers{*network, format::kFormat1},
        exchange(id, process.get_loop(), peers, *this),
        router({options, process.get_loop(), exchange,
                [](GroupId) { return std::vector{NodeId{1}, NodeId{2}, NodeId{3}}; }}),
        admission(id, group_type) {
    exchange.connect_shards({&exchange});
    CHECK(network->start_listening(make_address(id)));
  }

  std::optional<io::Address> find_peer_address(NodeId node) override { return make_address(node); }
  void pass_peer_socket(std::uint32_t /*index*/, std::unique_ptr<io::Socket> socket) override {
    network->adopt_socket(std::move(socket));
  }
  Result<> handle_frame(const net::FrameSource& source, const format::Frame& frame) override {
    if (frame.envelope.type == replica::ForwardedRequests::kFrameType) {
      exchange.handle_forwarded_requests(
          source.connection, format::decode_frame<replica::ForwardedRequests>(frame).value());
    } else {
      exchange.handle_forwarded_replies(
          source.peer.node_id, format::decode_frame<replica::ForwardedReplies>(frame).value());
    }
    return {};
  }
  void handle_connected(const net::PeerIdentity& /*peer*/, net::Lane /*lane*/) override {}
  void handle_disconnected(const net::Disconnection& disconnection) override {
    router.handle_disconnection(disconnection);
  }
  void execute_request(replica::RoutedRequest& request, replica::ReplyAddress address) override {
    admission.add_request(request, std::move(address));
  }
  void handle_replies(std::vector<replica::RoutedReply>& replies) override {
    router.handle_replies(replies);
  }

  NodeOptions options;
  PartitionGroupType group_type;
  environment::Process& process;
  std::unique_ptr<net::PeerNetwork> network;
  net::PeerSender peers;
  RequestExchange exchange;
  Router router;
  replica::AdmissionQueue admission;
};

struct RoutingCluster {
  explicit RoutingCluster(std::uint64_t seed = 1) : world(seed) {
    for (std::uint32_t id = 1; id <= kNodeCount; ++id) nodes.emplace_back(world, NodeId{id});
  }

  // Node 1 submits an ordered request whose offset_count is its index.
  void submit_request(Buffer body = {}, vsr::Requester requester = {}) {
    nodes[0].router.submit_request(
        kGroup,
        {.offset_count = submitted_count++,
         .is_ordered = true,
         .body = std::move(body),
         .requester = requester},
        [this](const vsr::Reply& reply) { outcomes.push_back(reply.outcome); });
  }

  void elect_primary(std::uint32_t id) {
    ++leader_epoch;
    for (RoutingNode& node : nodes) {
      replica::PrimaryLocation location{.node = NodeId{id}};
      if (node.options.node_id == location.node) {
        location = {location.node, leader_epoch, replica::AdmissionToken(leader_epoch.value)};
      }
      node.admission.set_location(location);
    }
  }

  void execute_requests(std::size_t max_count) {
    for (RoutingNode& node : nodes) {
      auto& requests = node.admission.get_requests();
      for (; max_count > 0 && !requests.empty(); --max_count) {
        executed.push_back(requests.front().request.offset_count);
        requests.front().reply_address({});
        requests.pop_front();
      }
    }
  }

  environment::World world;
  std::deque<RoutingNode> nodes;
  LeaderEpoch leader_epoch;
  std::uint32_t submitted_count = 0;
  std::vector<std::uint32_t> executed;
  std::vector<Outcome> outcomes;
};

// Node 1 forwards more than PeerOptions::max_queued_size to or from node 2.
struct Forwarding : testing::Test {
  static constexpr std::size_t kRequestCount = 100;

  Forwarding() { cluster.elect_primary(2); }

  // Returns how many reads were answered before an append whose reply followed theirs.
  std::size_t exchange_large_replies() {
    std::size_t reply_count = 0;
    for (std::size_t index = 0; index < kRequestCount; ++index) {
      cluster.nodes[0].router.submit_request(
          kGroup, partition::make_request(partition::FetchRequest{}),
          [&, index](const vsr::Reply& reply) {
            EXPECT_TRUE(to_string_view(reply.data) == to_string_view(payloads.at(index % 2)));
            ++reply_count;
          });
    }
    cluster.submit_request();
    cluster.world.run_for(50ms);
    EXPECT_EQ(primary.admission.get_requests().size(), 1);
    for (std::size_t index = 0; auto& read : std::exchange(primary.admission.get_reads(), {})) {
      read.reply_address({.data = payloads.at(index++ % 2)});
    }
    cluster.world.run_for(1ms);
    cluster.execute_requests(1);
    EXPECT_TRUE(cluster.world.run_until([&] { return !cluster.outcomes.empty(); }));
    const std::size_t earlier_count = reply_count;
    EXPECT_TRUE(cluster.world.run_until([&] { return reply_count == kRequestCount; }));
    EXPECT_THAT(cluster.outcomes, ElementsAre(Outcome::kCompleted));
    EXPECT_EQ(primary.network->get_statistics().queue_overflow_count, 0);
    return earlier_count;
  }

  void submit_large_appends() {
    cluster.submit_request();
    cluster.world.run_for(50ms);
    for (std::size_t index = 1; index < kRequestCount; ++index) {
      cluster.submit_request(payloads[0]);
      cluster.world.run_for(10us);
    }
  }

  RoutingCluster cluster;
  RoutingNode& primary = cluster.nodes[1];
  const std::array<Buffer, 2> payloads{Buffer::copy_from(to_bytes(std::string(900'000, 'a'))),
                                       Buffer::copy_from(to_bytes(std::string(900'000, 'b')))};
};

TEST_F(Forwarding, LargeRepliesDelayNoOtherAndOverflowNoQueue) {
  EXPECT_LT(exchange_large_replies(), 10);
}

TEST_F(Forwarding, SendsEqualDataOnce) {
  primary.peers.format_level = get_first_version(Feature::kSharedReplyData);
  exchange_large_replies();
  EXPECT_LT(primary.network->get_statistics().sent_bytes, 2'000'000);
}

TEST_F(Forwarding, LargeAppendsKeepTheirOrderAndOverflowNoQueue) {
  submit_large_appends();
  ASSERT_TRUE(cluster.world.run_until(
      [&] { return primary.admission.get_requests().size() == kRequestCount; }));
  cluster.execute_requests(kRequestCount);
  EXPECT_TRUE(std::ranges::is_sorted(cluster.executed));
  EXPECT_EQ(cluster.nodes[0].network->get_statistics().queue_overflow_count, 0);
}

TEST_F(Forwarding, RequestThatWasQueuedWithADeadlineIsSentAfterARevert) {
  RoutingNode& sender = cluster.nodes[0];
  sender.peers.format_level = get_first_version(Feature::kRequestDeadlines);
  sender.exchange.send_request(
      NodeId{2},
      {.group = kGroup, .token = primary.admission.get_location().token, .deadline_ms = INT64_MAX});
  sender.peers.format_level = get_first_version(Feature::kRequestDeadlines) - 1;
  cluster.world.run_for(50ms);
  EXPECT_EQ(primary.admission.get_requests().size(), 1);
}

TEST_F(Forwarding, DisconnectionDiscardsWaitingRequests) {
  submit_large_appends();
  cluster.world.run_for(1ms);
  cluster.nodes[0].router.handle_disconnection({.node = NodeId{2}, .was_connected = true});
  cluster.world.run_for(2s);
  EXPECT_EQ(cluster.outcomes.size(), kRequestCount);
  EXPECT_LT(primary.admission.get_requests().size(), 20);
}

TEST_F(Forwarding, DisconnectionDiscardsRequestsOfTheSameIteration) {
  for (const bool was_connected : {true, false}) {
    cluster.submit_request();
    cluster.world.run_for(50ms);
    cluster.execute_requests(1);
    cluster.world.run_for(50ms);
    cluster.submit_request();
    cluster.nodes[0].router.handle_disconnection(
        {.node = NodeId{2}, .was_connected = was_connected});
    cluster.world.run_for(50ms);
    cluster.execute_requests(SIZE_MAX);
  }
  // Request 1 has failed, and request 3 was resubmitted.
  EXPECT_THAT(cluster.executed, ElementsAre(0, 2, 3));
}

struct LivenessCheck : testing::Test {
  LivenessCheck() {
    cluster.elect_primary(2);
    check_nodes();
    cluster.world.run_for(50ms);
    EXPECT_EQ(std::exchange(completed_count, 0), 1);
  }

  void check_nodes() {
    cluster.nodes[0].router.get_liveness_checker().check_nodes({NodeId{2}, NodeId{3}},
                                                               [this] { ++completed_count; });
  }

  RoutingCluster cluster;
  int completed_count = 0;
};

TEST_F(LivenessCheck, WaitsForEveryNode) {
  cluster.nodes[2].process.set_paused(true);
  check_nodes();
  check_nodes();
  cluster.world.run_for(40ms);
  EXPECT_EQ(completed_count, 0);
  cluster.nodes[2].process.set_paused(false);
  cluster.world.run_for(40ms);
  EXPECT_EQ(completed_count, 2);
}

TEST_F(LivenessCheck, WaitsOnlyOnceForASilentNode) {
  cluster.nodes[2].process.set_paused(true);
  check_nodes();
  cluster.world.run_for(150ms);
  EXPECT_EQ(completed_count, 1);
  check_nodes();
  cluster.world.run_for(40ms);
  EXPECT_EQ(completed_count, 2);
}

TEST(Router, FailsCancelledRequestsAndTheirSuccessorsInsteadOfResubmitting) {
  RoutingCluster cluster;
  cluster.elect_primary(2);
  cluster.submit_request();
  cluster.world.run_for(100ms);
  cluster.nodes[0].router.cancel_resubmissions(kGroup);
  cluster.submit_request();
  cluster.elect_primary(3);
  cluster.world.run_for(100ms);
  cluster.submit_request();
  cluster.world.run_for(100ms);
  cluster.execute_requests(3);
  EXPECT_THAT(cluster.outcomes, ElementsAre(Outcome::kNotExecuted, Outcome::kNotExecuted));
  EXPECT_THAT(cluster.executed, ElementsAre(2));
}

TEST(Router, RemovedRouteFailsItsRequestsAndIgnoresLateReplies) {
  RoutingCluster cluster;
  cluster.elect_primary(2);
  cluster.submit_request();
  cluster.world.run_for(100ms);
  cluster.nodes[0].router.remove_routes([](GroupId group) { return group != kGroup; });
  EXPECT_THAT(cluster.outcomes, ElementsAre());
  cluster.nodes[0].router.remove_routes([](GroupId group) { return group == kGroup; });
  cluster.submit_request();
  cluster.world.run_for(100ms);
  cluster.execute_requests(1);
  cluster.world.run_for(100ms);
  EXPECT_THAT(cluster.outcomes, ElementsAre(Outcome::kUnknown));
  cluster.execute_requests(1);
  cluster.world.run_for(100ms);
  EXPECT_THAT(cluster.outcomes, ElementsAre(Outcome::kUnknown, Outcome::kCompleted));
}

TEST(Router, TimesOutLongPollOnlyAfterItLosesItsPrimary) {
  RoutingCluster cluster;
  cluster.elect_primary(2);
  cluster.nodes[0].router.submit_request(
      kGroup, {}, [&](const vsr::Reply& reply) { cluster.outcomes.push_back(reply.outcome); });
  cluster.world.run_for(10s);
  EXPECT_THAT(cluster.outcomes, ElementsAre());
  for (RoutingNode& node : cluster.nodes) node.admission.set_location({});
  cluster.world.run_for(6s);
  EXPECT_THAT(cluster.outcomes, ElementsAre(Outcome::kUnknown));
}

TEST(Router, ExecutesEachRequestOnceAndInOrderThroughHandovers) {
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    RoutingCluster cluster(seed);
    std::mt19937_64 random(seed);
    cluster.elect_primary(1);
    for (int step = 0; step < 300; ++step) {
      cluster.submit_request();
      if (random() % 20 == 0) cluster.elect_primary(1 + (random() % kNodeCount));
      cluster.execute_requests(random() % 4);
      cluster.world.run_for(std::chrono::microseconds(random() % 300));
    }
    for (int step = 0; step < 100; ++step) {
      cluster.execute_requests(SIZE_MAX);
      cluster.world.run_for(5ms);
    }
    std::vector<std::uint32_t> expected(cluster.submitted_count);
    std::iota(expected.begin(), expected.end(), 0);
    ASSERT_EQ(cluster.executed, expected) << "seed=" << seed;
    ASSERT_EQ(cluster.outcomes, std::vector(expected.size(), Outcome::kCompleted));
  }
}

TEST(Router, ReportsNotExecutedWhenNoPrimaryAppears) {
  RoutingCluster cluster;
  cluster.submit_request();
  cluster.world.run_for(4s);
  cluster.submit_request();
  EXPECT_THAT(cluster.outcomes, ElementsAre());
  cluster.world.run_for(2s);
  EXPECT_THAT(cluster.outcomes, ElementsAre(Outcome::kNotExecuted, Outcome::kNotExecuted));
}

// The parameter is the primary, which is node 1 itself or another node.
class SlowPrimary : public testing::TestWithParam<std::uint32_t> {
 protected:
  SlowPrimary() { cluster.elect_primary(GetParam()); }

  void complete_requests() {
    cluster.world.run_for(100ms);
    cluster.execute_requests(SIZE_MAX);
    cluster.world.run_for(100ms);
  }

  RoutingCluster cluster;
};

TEST_P(SlowPrimary, RequestWaitsForItsOwnTimeoutAlsoThroughAHandover) {
  cluster.submit_request({}, {1, 30s});
  cluster.world.run_for(20s);
  cluster.elect_primary(3);
  cluster.world.run_for(9s);
  complete_requests();
  EXPECT_THAT(cluster.outcomes, ElementsAre(Outcome::kCompleted));
}

TEST_P(SlowPrimary, ExpiryFailsOnlyTheLaterRequestsOfItsConnection) {
  cluster.submit_request({}, {1, 10s});
  cluster.submit_request({}, {2, 30s});
  cluster.submit_request({}, {1, 30s});
  cluster.world.run_for(9900ms);
  EXPECT_THAT(cluster.outcomes, ElementsAre());
  cluster.world.run_for(300ms);
  EXPECT_THAT(cluster.outcomes, ElementsAre(Outcome::kUnknown, Outcome::kUnknown));
  complete_requests();
  EXPECT_THAT(cluster.outcomes,
              ElementsAre(Outcome::kUnknown, Outcome::kUnknown, Outcome::kCompleted));
}

TEST_P(SlowPrimary, ExpiredRequestIsNotResubmitted) {
  cluster.submit_request({}, {1, 10s});
  cluster.submit_request({}, {2, 30s});
  cluster.world.run_for(11s);
  cluster.elect_primary(3);
  complete_requests();
  EXPECT_THAT(cluster.outcomes, ElementsAre(Outcome::kUnknown, Outcome::kCompleted));
  EXPECT_THAT(cluster.executed, ElementsAre(1));
}

TEST_P(SlowPrimary, ExpiredRequestLeavesThePrimarysQueue) {
  cluster.submit_request({}, {1, 10s});
  cluster.submit_request({}, {2, 30s});
  cluster.submit_request({}, {1, 30s});
  cluster.world.run_for(11s);
  cluster.submit_request({}, {1, 30s});
  complete_requests();
  EXPECT_THAT(cluster.executed, ElementsAre(1, 3));
}

TEST_P(SlowPrimary, WithdrawalSparesAnotherSendersRequestWithTheSameId) {
  cluster.submit_request({}, {1, 10s});
  cluster.nodes[2].router.submit_request(
      kGroup, {.offset_count = 7, .is_ordered = true, .requester = {1, 30s}},
      [](const vsr::Reply& /*reply*/) {});
  cluster.world.run_for(11s);
  complete_requests();
  EXPECT_THAT(cluster.executed, ElementsAre(7));
}

TEST_P(SlowPrimary, AdmittedRequestCompletesAfterItsTimeout) {
  cluster.submit_request({}, {1, 10s});
  cluster.world.run_for(9s);
  const auto admitted = cluster.nodes[GetParam() - 1].admission.get_requests().pop_element();
  cluster.world.run_for(2s);
  admitted.reply_address({});
  complete_requests();
  EXPECT_THAT(cluster.outcomes, ElementsAre(Outcome::kCompleted));
}

TEST_P(SlowPrimary, RequestOfAClientThatHasLeftIsNotExecuted) {
  struct Connection : vsr::RequesterConnection {
    bool has_client_left() override { return has_left; }
    bool has_left = false;
  } connection;
  cluster.submit_request({}, {1, 30s, &connection});
  cluster.submit_request({}, {2, 30s});
  cluster.world.run_for(1s);
  connection.has_left = true;
  cluster.world.run_for(400ms);
  complete_requests();
  EXPECT_THAT(cluster.executed, ElementsAre(1));
}

TEST_P(SlowPrimary, RequestWithoutAResponseNeverExpires) {
  cluster.submit_request({}, {1, vsr::Requester::kNoTimeout});
  cluster.world.run_for(100s);
  complete_requests();
  EXPECT_THAT(cluster.outcomes, ElementsAre(Outcome::kCompleted));
}

INSTANTIATE_TEST_SUITE_P(Primaries, SlowPrimary, testing::Values(1, 2));

TEST(Router, RequestWaitsOnlyTheHoldTimeoutForASilentPrimary) {
  RoutingCluster cluster;
  cluster.elect_primary(2);
  cluster.submit_request({}, {1, 30s});
  cluster.world.run_for(8s);
  cluster.nodes[1].process.set_paused(true);
  cluster.world.run_for(5100ms);
  EXPECT_THAT(cluster.outcomes, ElementsAre(Outcome::kUnknown));
}

TEST(Router, NeverResubmitsRequestWhosePrimaryDied) {
  RoutingCluster cluster;
  cluster.elect_primary(2);
  cluster.submit_request();
  cluster.world.run_for(100ms);
  ASSERT_EQ(cluster.nodes[1].admission.get_requests().size(), 1U);
  cluster.nodes[1].process.kill_process();
  cluster.world.run_for(100ms);
  EXPECT_THAT(cluster.outcomes, ElementsAre(Outcome::kUnknown));

  cluster.elect_primary(3);
  cluster.submit_request();
  cluster.world.run_for(100ms);
  cluster.execute_requests(SIZE_MAX);
  EXPECT_THAT(cluster.executed, ElementsAre(1));
}

}  // namespace
}  // namespace vrlog::node
