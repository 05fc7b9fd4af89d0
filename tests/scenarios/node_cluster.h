#pragma once

#include <deque>

#include "control_model/assertions.h"
#include "environment/world.h"
#include "node/node.h"
#include "node/statistics.h"

namespace vrlog::control {

// A production node on a simulated machine.
struct TestNode final : node::NodeEnvironment {
  explicit TestNode(environment::Machine& initial_machine) : machine(initial_machine) {}
  ~TestNode() override { machine.kill_processes(); }

  void start_process();
  void accept_clients() const;
  void kill_process() const { machine.kill_processes(); }
  void wipe_disk() const { machine.get_file_system().wipe_directory(options.data_directory); }
  void stop_node(const Error& error) override;
  io::VolatileMemory& get_volatile_memory() override { return *memory; }

  environment::Machine& machine;
  io::VolatileMemory* memory = &machine.get_memory();
  node::NodeOptions options;
  std::size_t shard_count = 1;
  environment::Process* process = nullptr;
  node::Node* node = nullptr;
  // The error with which the last process stopped.
  std::optional<Error> exit_error;
};

// Node n is in rack (n - 1) mod rack_count, and the first three nodes, or the only one, are the
// seeds.
class NodeCluster {
 public:
  // Starts the nodes, and does not initialize the cluster.
  explicit NodeCluster(std::uint32_t node_count, std::uint32_t rack_count = 3,
                       node::NodeOptions options = {}, std::size_t shard_count = 1);

  // Adds a machine for node_id, and starts no process on it.
  TestNode& add_machine(std::uint32_t node_id);
  // Machines count from 1.
  TestNode& get_node(std::uint32_t index) { return nodes_.at(index - 1); }
  int count_nodes() const { return static_cast<int>(nodes_.size()); }
  void set_partitioned(std::uint32_t first, std::uint32_t second, bool is_partitioned) {
    world.get_fabric().set_partitioned(get_node(first).machine, get_node(second).machine,
                                       is_partitioned);
  }
  // Lets the node take its checkpoints, and then kills it.
  void stop_node(std::uint32_t index);

  Result<Json> try_admin(std::uint32_t index, const std::string& operation,
                         const Json& arguments = {});
  Json call_admin(std::uint32_t index, const std::string& operation, const Json& arguments = {}) {
    return require_value(try_admin(index, operation, arguments));
  }
  // Repeats the call until the response has each member of expected, or ends the test.
  Json poll_admin(std::uint32_t index, const std::string& operation, const Json& arguments,
                  const Json& expected = {{"is_complete", true}});
  Json wait_until_healthy(std::uint32_t index = 1);
  // Returns an empty string if the running nodes have the same metadata and no pending work.
  std::string find_pending_work();
  void wait_until_idle();
  // Returns the node's `node.status` element for partition 0 of topic, or null.
  Json find_replica(std::uint32_t index, std::string_view topic = "events");
  node::NodeStatistics get_statistics(std::uint32_t index);

  // Creates the cluster on nodes 1 to 3 with the topic "events", and waits until it is healthy.
  void initialize_cluster(std::uint32_t partition_count = 6);

  environment::World world;

 private:
  std::uint32_t rack_count_;
  node::NodeOptions options_;
  std::size_t shard_count_;
  std::deque<TestNode> nodes_;
};

}  // namespace vrlog::control
