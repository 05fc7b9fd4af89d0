#include <gtest/gtest.h>

#include "../unit/kafka/test_connection.h"
#include "environment/gray_failure.h"
#include "kafka/protocol/requests.h"
#include "node_cluster.h"
#include "partition/record_batch.h"

namespace vrlog::control {
namespace {

using environment::GrayFailure;
using environment::kDelayedLink;
using environment::kLimitedLink;
using environment::kSlowDisk;
using kafka::protocol::ProduceRequest;
using Nodes = std::set<int>;

// Each node leads one partition, and node 1 also the control group. Appends enter at the last node.
class SlowNodeCluster : public NodeCluster {
 public:
  explicit SlowNodeCluster(int node_count = 3, const Nodes& distant_nodes = {},
                           const Nodes& third_rack_nodes = {})
      : NodeCluster(node_count), node_count_(node_count) {
    for (int node = 1; node <= node_count; ++node) {
      get_node(node).kill_process();
      get_node(node).wipe_disk();
      get_node(node).options.storage.wal_size = 8 << 20;
      if (third_rack_nodes.contains(node)) get_node(node).options.rack = get_node(3).options.rack;
      get_node(node).start_process();
    }
    inject_failure(kDelayedLink, distant_nodes);
    // It bounds the queue of a limited link, as TCP's congestion window does.
    world.get_fabric().get_options().window_size = 64 << 10;
    initialize_cluster(node_count);
    poll_admin(1, "upgrade.finalize", {{"format_version", 5}});
    for (int node = 1; node <= node_count; ++node) get_node(node).accept_clients();
    world.run_for(10s);
  }

  void inject_failure(const GrayFailure& failure, const Nodes& nodes) {
    for (const int node : nodes) failure.change_options(get_node(node).machine.get_options());
  }

  void end_failure(int node) { get_node(node).machine.get_options() = {}; }

  // Appends to each partition every 20 ms, and returns the longest latency after warmup.
  Duration run_load(Duration duration, Duration warmup = {}) {
    const std::string value(value_size, 'x');
    const partition::Record record{.value = value};
    ProduceRequest request{.topics = {{"events", {}}}};
    for (int partition = 0; partition < active_partition_count.value_or(node_count_); ++partition)
      request.topics[0].partitions.push_back({partition, partition::build_batch({&record, 1}, {})});
    std::optional<kafka::TestConnection> connection;
    std::deque<Duration> send_times;
    Duration max_latency{};
    for (Duration time{}; time < duration || !send_times.empty(); time += 1ms) {
      CHECK(time < duration + 60s, "{} appends are unanswered", send_times.size());
      if (!connection || connection->is_closed) {
        for (const Duration send_time : std::exchange(send_times, {})) EXPECT_LT(send_time, warmup);
        connection.emplace(world, client_loop_,
                           get_node(node_count_).options.kafka_advertised_address);
      }
      if (time < duration && time % 20ms == Duration{}) {
        connection->send_request(request);
        send_times.push_back(time);
      }
      world.run_for(1ms);
      for (; !connection->frames.empty(); send_times.pop_front()) {
        const auto response = connection->receive_response<ProduceRequest>();
        if (send_times.front() < warmup) continue;
        max_latency = std::max(max_latency, time + 1ms - send_times.front());
        for (const auto& partition : response.topics.at(0).partitions)
          EXPECT_EQ(partition.error, kafka::protocol::kNoError);
      }
    }
    return max_latency;
  }

  Nodes list_slow_nodes() {
    Nodes nodes;
    for (int node = 1; node <= node_count_; ++node) {
      if (get_statistics(node).problems.contains(NodeProblem::kSlow)) nodes.insert(node);
    }
    return nodes;
  }

  std::ptrdiff_t count_primaries(int node) {
    const Json status = call_admin(node, "node.status");
    return std::ranges::count_if(
        status.at("replicas"), [](const Json& replica) { return replica.at("role") == "primary"; });
  }

  std::uint64_t count_view_changes() {
    std::uint64_t count = 0;
    for (int node = 1; node <= node_count_; ++node)
      count += get_statistics(node).shards.front().replicas.counters.view_change_count;
    return count;
  }

  void expect_no_view_change(Duration load_duration, Duration idle_duration = {}) {
    const std::uint64_t initial_count = count_view_changes();
    run_load(load_duration, load_duration);
    world.run_for(idle_duration);
    EXPECT_EQ(count_view_changes(), initial_count);
  }

  std::size_t value_size = 100;
  std::optional<int> active_partition_count;

 private:
  int node_count_;
  io::EventLoop& client_loop_ = world.add_machine("client").start_process().get_loop();
};

class EachGrayFailure : public testing::TestWithParam<std::size_t> {
 protected:
  // The peer traffic of a node exceeds a limited link.
  void choose_value_size(SlowNodeCluster& cluster) const {
    if (failure.change_options == kLimitedLink.change_options) cluster.value_size = 16'000;
  }

  const GrayFailure& failure = environment::kGrayFailures.at(GetParam());
};

INSTANTIATE_TEST_SUITE_P(SlowNode, EachGrayFailure,
                         testing::Range<std::size_t>(0, environment::kGrayFailures.size()),
                         [](const auto& test) {
                           return environment::kGrayFailures.at(test.param).name;
                         });

TEST_P(EachGrayFailure, NodeHandsOverAndReturns) {
  SlowNodeCluster cluster;
  choose_value_size(cluster);
  const Duration steady_latency = cluster.run_load(1s);
  ASSERT_EQ(cluster.count_primaries(1), 2);
  cluster.inject_failure(failure, {1});
  EXPECT_LE(cluster.run_load(4s, 3s) / 1ms, 2 * steady_latency / 1ms);
  EXPECT_EQ(cluster.list_slow_nodes(), Nodes{1});
  cluster.world.run_for(8s);
  EXPECT_EQ(cluster.count_primaries(1), 0);
  EXPECT_NE(cluster.call_admin(2, "cluster.status").at("warnings").dump().find("far slower"),
            std::string::npos);

  // Only probes show that the failure lasts.
  cluster.expect_no_view_change({}, 30s);
  cluster.end_failure(1);
  cluster.world.run_for(14s);
  EXPECT_EQ(cluster.list_slow_nodes(), Nodes{});
  EXPECT_EQ(cluster.count_primaries(1), 2);
}

TEST_P(EachGrayFailure, RackHandsOver) {
  SlowNodeCluster cluster(6);
  choose_value_size(cluster);
  const Duration steady_latency = cluster.run_load(1s);
  cluster.inject_failure(failure, {1, 4});
  EXPECT_LE(cluster.run_load(4s, 3s) / 1ms, 2 * steady_latency / 1ms);
  EXPECT_EQ(cluster.list_slow_nodes(), (Nodes{1, 4}));
}

TEST_P(EachGrayFailure, SlowMajorityChangesNoView) {
  for (const Nodes& nodes : {Nodes{1, 2}, Nodes{1, 2, 3}}) {
    SlowNodeCluster cluster;
    choose_value_size(cluster);
    cluster.inject_failure(failure, nodes);
    cluster.expect_no_view_change(5s);
    EXPECT_EQ(cluster.list_slow_nodes(), Nodes{});
  }
}

// Node 1 needs the reports of all three peers, and its connections carry only heartbeats.
TEST(SlowNode, LossIsDetectedOnIdleConnections) {
  SlowNodeCluster cluster(6);
  cluster.inject_failure(environment::kLossyLink, {1});
  cluster.world.run_for(6s);
  EXPECT_EQ(cluster.list_slow_nodes(), Nodes{1});
}

TEST(SlowNode, DistantNodeIsNotSlow) {
  SlowNodeCluster cluster(3, {2});
  cluster.expect_no_view_change(10s);
  EXPECT_EQ(cluster.count_primaries(2), 1);
}

TEST(SlowNode, SaturatedNodeIsNotSlow) {
  SlowNodeCluster cluster;
  for (const int node : {1, 2, 3})
    cluster.get_node(node).machine.get_options().link_bytes_per_second = 12'500'000;
  cluster.active_partition_count = 1;
  cluster.value_size = 160'000;
  const std::uint64_t initial_count = cluster.count_view_changes();
  EXPECT_GT(cluster.run_load(4s), 5 * cluster.get_node(1).options.slow_node_threshold);
  EXPECT_EQ(cluster.count_view_changes(), initial_count);
  EXPECT_EQ(cluster.list_slow_nodes(), Nodes{});
}

// Bug 414. The simulated processor takes no time, so the test adds that of the changes.
TEST(SlowNode, LoadedControlPrimaryIsNotSlow) {
  SlowNodeCluster cluster;
  const std::uint64_t initial_count = cluster.count_view_changes();
  cluster.get_node(1).machine.get_options().iteration_time = {35ms, 35ms};
  for (int index = 0; index < 60; ++index)
    cluster.call_admin(2, "topic.create",
                       {{"name", fmt::format("topic-{}", index)}, {"partitions", 1}});
  EXPECT_EQ(cluster.list_slow_nodes(), Nodes{});
  EXPECT_EQ(cluster.count_view_changes(), initial_count);

  // Without the changes, the same latency shows a slow processor.
  cluster.world.run_for(6s);
  EXPECT_EQ(cluster.list_slow_nodes(), Nodes{1});
}

TEST(SlowNode, OnlyMinorityHandsOver) {
  for (const Duration interval : {0s, 4s}) {
    SlowNodeCluster cluster;
    cluster.run_load(1s);
    cluster.inject_failure(kSlowDisk, {2});
    cluster.run_load(interval);
    cluster.inject_failure(kDelayedLink, {1});
    cluster.run_load(5s, 5s);
    EXPECT_EQ(cluster.list_slow_nodes().size(), 1);
    cluster.expect_no_view_change(15s);
  }
}

// Each node of the third rack has only the peers 1 and 2.
TEST(SlowNode, OnlyMinorityOfClusterHandsOver) {
  SlowNodeCluster cluster(5, {}, {4, 5});
  cluster.inject_failure(kSlowDisk, {3, 4, 5});
  cluster.run_load(8s);
  // The order in which nodes 4 and 5 detect their failures depends on the schedule.
  const bool is_node_4_slow = cluster.list_slow_nodes().contains(4);
  EXPECT_EQ(cluster.list_slow_nodes(), (Nodes{3, is_node_4_slow ? 4 : 5}));
  EXPECT_EQ(cluster.count_primaries(is_node_4_slow ? 5 : 4), 1);
  cluster.expect_no_view_change({}, 15s);

  cluster.end_failure(3);
  cluster.run_load(15s);
  EXPECT_EQ(cluster.list_slow_nodes(), (Nodes{4, 5}));
}

TEST(SlowNode, HighestIdReturnsIfTooManyBecomeSlowAtOnce) {
  SlowNodeCluster cluster(6, {}, {4, 5, 6});
  cluster.inject_failure(kSlowDisk, {3, 6});
  cluster.run_load(4s);
  cluster.inject_failure(kSlowDisk, {4, 5});
  cluster.expect_no_view_change(4s);
  ASSERT_EQ(cluster.list_slow_nodes(), (Nodes{3, 6}));

  // The return of node 6 starts the detection delays of nodes 4 and 5 together.
  const auto count_node_5_view_changes = [&] {
    return cluster.get_statistics(5).shards.front().replicas.counters.view_change_count;
  };
  const std::uint64_t initial_count = count_node_5_view_changes();
  cluster.end_failure(6);
  cluster.run_load(16s);
  EXPECT_EQ(cluster.list_slow_nodes(), (Nodes{3, 4}));
  EXPECT_EQ(cluster.count_primaries(5), 1);
  // Node 5 has handed over its partition and taken it back.
  EXPECT_EQ(count_node_5_view_changes(), initial_count + 2);
  cluster.expect_no_view_change({}, 15s);
}

TEST(SlowNode, SingleStallIsNotSlow) {
  SlowNodeCluster cluster;
  TestNode& node = cluster.get_node(1);
  const std::function<void(bool)> stalls[] = {
      [&](bool is_active) { node.process->set_paused(is_active); },
      [&](bool is_active) { node.machine.stall_disk(is_active ? 1h : 0s); },
      [&](bool is_active) { cluster.world.get_fabric().set_isolated(node.machine, is_active); }};
  for (const auto& set_stalled : stalls) {
    for (const Duration duration : {400ms, 700ms, 3000ms}) {
      set_stalled(true);
      cluster.world.schedule_event(duration, [&] { set_stalled(false); });
      cluster.run_load(duration + 3s, duration + 3s);
      ASSERT_EQ(cluster.list_slow_nodes(), Nodes{})
          << &set_stalled - stalls << " " << duration / 1ms;
    }
  }
}

TEST(SlowNode, RollMakesNoNodeSlow) {
  SlowNodeCluster cluster;
  for (const int node : {1, 2}) {
    cluster.stop_node(node);
    cluster.run_load(2s, 2s);
    // Catch-up keeps the disk busy.
    cluster.inject_failure(kSlowDisk, {node});
    cluster.get_node(node).start_process();
    cluster.run_load(5s, 5s);
    cluster.end_failure(node);
    cluster.expect_no_view_change(7s);
    EXPECT_EQ(cluster.list_slow_nodes(), Nodes{});
  }
}

TEST(SlowNode, IntermittentFailureDoesNotFlap) {
  SlowNodeCluster cluster;
  const std::uint64_t initial_count = cluster.count_view_changes();
  for (int cycle = 0; cycle < 6; ++cycle) {
    cluster.inject_failure(kDelayedLink, {2});
    cluster.world.run_for(3s);
    cluster.end_failure(2);
    cluster.world.run_for(15s);
  }
  // The three replicas see a handover, one return and a second handover.
  EXPECT_EQ(cluster.count_view_changes() - initial_count, 3 * 3);
}

TEST(SlowNode, NextProcessKeepsTheVerdict) {
  SlowNodeCluster cluster;
  cluster.inject_failure(kDelayedLink, {2});
  cluster.world.run_for(3s);
  ASSERT_EQ(cluster.list_slow_nodes(), Nodes{2});
  const auto count_peer_view_changes = [&] {
    return cluster.get_statistics(1).shards.front().replicas.counters.view_change_count;
  };
  const std::uint64_t initial_count = count_peer_view_changes();
  cluster.get_node(2).start_process();
  cluster.world.run_for(15s);
  EXPECT_EQ(cluster.list_slow_nodes(), Nodes{2});
  EXPECT_EQ(count_peer_view_changes(), initial_count);
  cluster.end_failure(2);
  cluster.world.run_for(14s);
  EXPECT_EQ(cluster.count_primaries(2), 1);
}

TEST(SlowNode, DrainHandsOverToSlowMembers) {
  SlowNodeCluster cluster(5);
  cluster.call_admin(1, "topic.create", {{"name", "all"}, {"replicas", 5}});
  cluster.call_admin(1, "topic.create", {{"name", "shared"}, {"assignments", {{3, 4, 5}}}});
  cluster.wait_until_healthy();
  cluster.inject_failure(kSlowDisk, {4, 5});
  // Partitions with a majority on those disks cannot follow this load.
  cluster.run_load(5s, 5s);
  ASSERT_EQ(cluster.list_slow_nodes(), (Nodes{4, 5}));
  ASSERT_EQ(cluster.find_replica(3, "shared").at("role"), "primary");
  cluster.poll_admin(1, "node.drain", {{"node_id", 3}});
  cluster.expect_no_view_change({}, 5s);
  EXPECT_EQ(cluster.count_primaries(3), 0);
}

TEST(SlowNode, RevertEndsSlowState) {
  SlowNodeCluster cluster;
  cluster.inject_failure(kDelayedLink, {2});
  cluster.world.run_for(3s);
  ASSERT_EQ(cluster.list_slow_nodes(), Nodes{2});
  cluster.poll_admin(1, "upgrade.revert", {{"format_version", 4}});
  cluster.world.run_for(15s);
  EXPECT_EQ(cluster.count_primaries(2), 1);
}

}  // namespace
}  // namespace vrlog::control
