#include "node/kafka_backend.h"

#include <gmock/gmock.h>

#include "environment/world.h"

namespace vrlog::node {
namespace {

struct UnusedServices : NodeServices {
  Shard& get_shard(std::size_t /*index*/) override { std::abort(); }
  void post_to_all_loops(const std::function<void(Shard&)>& /*action*/) override {}
  control::Agent& get_agent() override { std::abort(); }
  void call_agent(Function<void(control::Agent&)> /*task*/) override {}
  void stop_node(const Error& /*error*/) override {}
  void report_disk_rollback(std::string /*reason*/) override {}
  void record_peer_generation(net::PeerIdentity /*peer*/) override {}
  void open_request_lanes(std::vector<NodeId> /*nodes*/, Task /*on_done*/) override {}
  void announce_bootstrap_client(const kafka::BootstrapClient& /*client*/) override {}
  void list_data_directories(
      Function<void(std::vector<kafka::DirectoryUsage>)> /*on_done*/) override {}
};

TEST(KafkaBackend, NamesLastSuccessorWhileLeaderHasJustExited) {
  const GroupId group{kFirstUserTopic, 0};
  const auto assignment = std::make_shared<control::Assignment>();
  assignment->membership.members = {{NodeId(1)}, {NodeId(2)}, {NodeId(3)}};
  assignment->target_nodes = assignment->list_member_nodes();
  const auto topic = std::make_shared<control::Topic>();
  topic->partitions.set_element(0, assignment);
  const auto metadata = std::make_shared<control::ClusterMetadata>();
  metadata->topics.set_value(group.topic, topic);
  ClusterView view{.metadata = metadata};
  view.leaders[group].leader = NodeId(2);

  environment::World world;
  io::EventLoop& loop = world.add_machine("node-1").start_process().get_loop();
  const NodeOptions options{{.node_id = NodeId(1)}};
  UnusedServices services;
  KafkaBackend backend(options, loop, view, services, [](Task on_done) { on_done(); });

  view.reset_times[NodeId(2)] = loop.get_monotonic_time();
  EXPECT_EQ(backend.describe_partition(group).leader, NodeId(1));
  view.down_nodes = {NodeId(1)};
  EXPECT_EQ(backend.describe_partition(group).leader, NodeId(3));
  world.run_for(3s);
  EXPECT_EQ(backend.describe_partition(group).leader, NodeId(2));
}

TEST(KafkaBackend, KeepsItsGenerationOnlyWhileNoResponseDependsOnTheTime) {
  ClusterView view{.metadata = std::make_shared<control::ClusterMetadata>()};
  environment::World world;
  io::EventLoop& loop = world.add_machine("node-1").start_process().get_loop();
  const NodeOptions options{{.node_id = NodeId(1)}};
  UnusedServices services;
  KafkaBackend backend(options, loop, view, services, [](Task on_done) { on_done(); });
  const auto changes_within = [&](Duration duration, bool is_confirmed = true) {
    const std::uint64_t generation = backend.get_metadata_generation();
    world.run_for(duration);
    if (is_confirmed)
      backend.confirm_metadata(loop.get_monotonic_time() + options.control.session_timeout);
    return backend.get_metadata_generation() != generation;
  };

  EXPECT_FALSE(changes_within(1min));
  EXPECT_TRUE(changes_within(1s, false));
  view.reset_times[NodeId(2)] = loop.get_monotonic_time();
  EXPECT_TRUE(changes_within(1min));
  EXPECT_FALSE(changes_within(1s));
  view.refusal_times[NodeId(2)] = loop.get_monotonic_time();
  EXPECT_TRUE(changes_within(9s));
  EXPECT_TRUE(changes_within(1min));
  EXPECT_FALSE(changes_within(1s));
}

}  // namespace
}  // namespace vrlog::node
