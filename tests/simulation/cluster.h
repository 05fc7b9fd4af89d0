#pragma once

#include <nlohmann/json.hpp>

#include <deque>

#include "message_faults.h"
#include "plan.h"
#include "simulated_node.h"

namespace vrlog::simulation {

// The nodes of a Plan, with the checkers attached to their disks and to the network.
class Cluster {
 public:
  // Cuts power during the disk mutation with crash_index, if there is one.
  Cluster(environment::World& world, const Plan& plan, std::optional<std::uint64_t> crash_index);

  std::deque<SimulatedNode>& get_nodes() { return nodes_; }
  SimulatedNode& choose_node() { return world_.get_random().choose_element(nodes_); }
  std::vector<io::Address> list_kafka_addresses();
  LogChecker& get_logs() { return logs_; }
  MessageFaults& get_message_faults() { return message_faults_; }
  Checksum get_trace() const { return trace_; }
  std::uint64_t get_mutation_count() const { return mutation_count_; }

  // Calls a random node. on_done is dropped if that node is down or stops.
  void post_admin_call(const std::string& operation, const nlohmann::json& arguments,
                       node::Node::AdminCallback on_done = nullptr);
  // Runs the world until a call has a result that is_done accepts. Aborts after the timeout.
  void repeat_admin_call(const std::string& operation, const nlohmann::json& arguments,
                         absl::FunctionRef<bool(const Result<nlohmann::json>&)> is_done);
  // Repeats an operation until it is complete on every node.
  void poll_admin_call(const std::string& operation, const nlohmann::json& arguments);
  // Asks for automatic balancing with the shortest delay. An older format refuses that.
  void request_auto_balance();
  // Calls trigger soon after each of the next count batches of durable records, with their node.
  void watch_record_writes(std::uint32_t count, std::function<void(SimulatedNode&)> trigger);

 private:
  void add_to_trace(Bytes bytes);
  environment::DiskFault observe_disk(SimulatedNode& node,
                                      const environment::DiskOperation& operation);

  environment::World& world_;
  std::optional<std::uint64_t> crash_index_;
  std::uint64_t mutation_count_ = 0;
  Checksum trace_;
  std::uint32_t trigger_count_ = 0;
  std::function<void(SimulatedNode&)> trigger_;
  LogChecker logs_;
  MessageChecker messages_;
  MessageFaults message_faults_{world_.get_random()};
  std::deque<SimulatedNode> nodes_;
};

// How long the cluster may take for each step once no fault is active.
inline constexpr Duration kProgressTimeout = 90s;

}  // namespace vrlog::simulation
