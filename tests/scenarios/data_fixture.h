#pragma once

#include "../unit/kafka/test_connection.h"
#include "kafka/protocol/requests.h"
#include "node_cluster.h"
#include "partition/record_batch.h"

namespace vrlog::control {

// Six nodes: the control group is on nodes 1 to 3, and the partition of "events" on nodes 4 to 6.
// The parameter is the format version.
class DataFixture : public testing::TestWithParam<int> {
 protected:
  using RestoreLevel = environment::RestoreLevel;
  using Nodes = std::vector<int>;

  DataFixture() : cluster(6, 6, make_options()) {
    cluster.call_admin(1, "cluster.init",
                       {{"control_nodes", {1, 2, 3}}, {"format_version", GetParam()}});
    cluster.poll_admin(1, "cluster.status", {}, {{"live_node_count", 6}});
    for (int node = 1; node <= 6; ++node) cluster.get_node(node).accept_clients();
    create_topic("events", {4, 5, 6});
  }

  // The weaker setting, so that the freshness rule hides no defect.
  static node::NodeOptions make_options() {
    node::NodeOptions options;
    options.replica.cold_start_quorum = vsr::ColdStartQuorum::kMajority;
    return options;
  }

  static Json make_move(const std::string& topic, const Nodes& nodes) {
    return {{"topic", topic}, {"partition", 0}, {"nodes", nodes}};
  }

  // Returns the topic's ID.
  Json create_topic(const std::string& name, const Nodes& nodes) {
    const Json topic =
        cluster.call_admin(1, "topic.create", {{"name", name}, {"replicas", nodes.size()}});
    cluster.poll_admin(1, "partition.move", make_move(name, nodes));
    world.run_for(10s);
    return topic.at("topic_id");
  }

  // Returns the offset, or -1 if the record is refused.
  std::int64_t append_record(int node, const std::string& topic, const std::string& value) {
    const partition::Record record{.value = value};
    const kafka::protocol::ProduceRequest request{
        .topics = {{topic, {{0, partition::build_batch({&record, 1}, {})}}}}};
    kafka::TestConnection connection(world, client_loop,
                                     cluster.get_node(node).options.kafka_advertised_address);
    return kafka::get_first_partition(connection.call_broker(request)).base_offset;
  }

  void kill_nodes(const Nodes& nodes) {
    for (const int node : nodes) cluster.get_node(node).machine.power_off();
  }

  void start_nodes(const Nodes& nodes) {
    for (const int node : nodes) {
      cluster.get_node(node).start_process();
      cluster.get_node(node).accept_clients();
    }
  }

  void copy_disks(const Nodes& nodes) {
    for (const int node : nodes) images_[node] = get_files(node).capture_image();
  }

  void restore_disks(const Nodes& nodes, RestoreLevel level) {
    kill_nodes(nodes);
    for (const int node : nodes) get_files(node).restore_image(images_.at(node), level);
    start_nodes(nodes);
  }

  // Runs the cluster, and boots each node again that finds that its disk was restored.
  void supervise_nodes(Duration duration) {
    for (; duration > Duration{}; duration -= 100ms) {
      world.run_for(100ms);
      for (int node = 1; node <= 6; ++node) {
        const std::optional<Error>& error = cluster.get_node(node).exit_error;
        if (error && error->code == ErrorCode::kRestartRequired) start_nodes({node});
      }
    }
  }

  environment::FileSystem& get_files(int node) {
    return cluster.get_node(node).machine.get_file_system();
  }

  NodeCluster cluster;
  environment::World& world = cluster.world;
  io::EventLoop& client_loop = world.add_machine("client").start_process().get_loop();

 private:
  std::map<int, environment::DiskImage> images_;
};

}  // namespace vrlog::control
