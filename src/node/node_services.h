#pragma once

#include "control/agent.h"
#include "kafka/backend.h"

namespace vrlog::node {

class Shard;

// What a shard needs from its node. Any shard may call a method unless it says otherwise.
class NodeServices {
 public:
  virtual ~NodeServices() = default;

  // Only Shard::post_task may be called on another shard's object.
  virtual Shard& get_shard(std::size_t index) = 0;
  // Runs a copy of action on each shard and frontend. Only for shard 0.
  virtual void post_to_all_loops(const std::function<void(Shard&)>& action) = 0;
  // Only for shard 0.
  virtual control::Agent& get_agent() = 0;
  // Runs task on shard 0, in a later iteration.
  virtual void call_agent(Function<void(control::Agent&)> task) = 0;
  virtual void stop_node(const Error& error) = 0;
  // A peer has proved that the disk lost completed writes. The node boots again as a restored one.
  virtual void report_disk_rollback(std::string reason) = 0;
  // Stores the generation of the peer's disk, and then calls Shard::apply_peer_generations.
  virtual void record_peer_generation(net::PeerIdentity peer) = 0;
  // Opens the request lane from every shard to each of nodes. on_done runs on shard 0.
  virtual void open_request_lanes(std::vector<NodeId> nodes, Task on_done) = 0;
  // See kafka::Backend.
  virtual void announce_bootstrap_client(const kafka::BootstrapClient& client) = 0;
  // on_done runs on shard 0.
  virtual void list_data_directories(
      Function<void(std::vector<kafka::DirectoryUsage>)> on_done) = 0;
};

}  // namespace vrlog::node
