#pragma once

#include <nlohmann/json_fwd.hpp>

#include <memory>
#include <string>
#include <vector>

#include "base/function.h"
#include "base/result.h"
#include "control/roll_order.h"
#include "io/event_loop.h"
#include "node/load/usage.h"
#include "node/options.h"
#include "node/statistics.h"

namespace vrlog::node {

class LoopPool;

class NodeEnvironment {
 public:
  virtual ~NodeEnvironment() = default;

  // Ends the process. Any shard may call it. kRefused and kUnsupportedVersion mean exit status 78.
  // It may return; the shard then acknowledges nothing more.
  virtual void stop_node(const Error& error) = 0;
  virtual io::VolatileMemory& get_volatile_memory() = 0;
  // Returns a view of loop with disk threads of its own, or null if loop has no threads to share.
  virtual Result<std::unique_ptr<io::EventLoop>> create_volume_loop(io::EventLoop& /*loop*/) {
    return nullptr;
  }
  // Without one, client connections stay on the event loop that adopted them.
  virtual LoopPool* get_loop_pool() { return nullptr; }
  // See storage::DirectoryOptions.
  virtual bool has_witnessing_predecessor() const { return false; }
  // The problems of the process and its machine.
  virtual NodeProblems list_problems() { return {}; }
  // These two follow each change of the metadata.
  virtual void publish_roll_order(const std::optional<control::RollOrder>& /*order*/) {}
  virtual void publish_upgrade_permit(bool /*is_held*/) {}
};

// A client connection between two requests, as one process passes it to its successor.
struct ExportedConnection {
  std::unique_ptr<io::Socket> socket;
  Buffer session;
};

// One vrlog node, deterministic given its event loops. Unless a method says otherwise, call it on
// the first loop, where its callback runs too. Destroy the Node only after all its loops have
// stopped.
class Node {
 public:
  using AdminCallback = Function<void(Result<nlohmann::json>)>;

  // Inspects the data directory, and then recovers it, listens and starts one shard on each loop.
  // It blocks, and no loop may run during the call. A refusal changes no byte on disk.
  // kFailedPrecondition means that the data directories have kept another shard count.
  static Result<std::unique_ptr<Node>> boot_node(const NodeOptions& options,
                                                 const std::vector<io::EventLoop*>& loops,
                                                 NodeEnvironment& environment);

  virtual ~Node() = default;

  // Starts to accept Kafka clients. It may also be called before the loops run.
  virtual Result<> start_accepting_clients() = 0;

  // Runs an operation of docs/reference/admin-api.md.
  void call_admin(const std::string& operation, const nlohmann::json& arguments,
                  AdminCallback on_done) {
    call_admin_for_client(operation, arguments, [] { return true; }, std::move(on_done));
  }
  // The same. It undoes no change that is made after is_client_connected has become false.
  virtual void call_admin_for_client(const std::string& operation, const nlohmann::json& arguments,
                                     std::function<bool()> is_client_connected,
                                     AdminCallback on_done) = 0;

  virtual void collect_statistics(Function<void(NodeStatistics)> on_done) = 0;
  virtual void collect_usage(Function<void(NodeUsage)> on_done) = 0;
  // Reports whether this node has returned, and any member of its groups may restart now.
  virtual void check_readiness(Function<void(bool)> on_done) = 0;
  // Whether a client that bootstraps from this node can expect to be served.
  virtual bool is_serving_clients() = 0;

  // Returns the peer addresses of this node and of one live node of each other build.
  virtual std::vector<io::Address> list_preflight_peers() = 0;

  // Opens the request lane from every shard to the nodes that share a group with this one, so that
  // no forwarded request waits for a handshake. A silent node delays on_done by at most 200 ms.
  virtual void prepare_forwarding(Task on_done) = 0;

  // Hands over all primaries, and declines to lead until cancel_drain. Clients are still served, by
  // forwarding. Reports kTimeout if a group that has other members is still led from here.
  virtual void drain_primaries(Duration timeout, Function<void(Result<>)> on_done) = 0;
  virtual void cancel_drain() = 0;

  // See kafka::Server::close_idle_producers.
  virtual void close_idle_producers() = 0;
  // Answers producers that follow leader hints with the current primaries from now on. It precedes
  // an exit that has no successor.
  virtual void redirect_clients() = 0;

  // Takes checkpoints, stops all replicas and the peer listener, and unlocks the data directory for
  // a successor. Clients are still served, by forwarding. It cannot be undone.
  virtual void release_storage(Task on_released) = 0;

  // Stops accepting clients, and passes each connection to on_connection once it has no request in
  // progress. on_done follows the last one.
  virtual void export_connections(Function<void(ExportedConnection)> on_connection,
                                  Task on_done) = 0;
  virtual void import_connection(ExportedConnection connection) = 0;
  // Set while both this process and its predecessor have client connections.
  virtual void set_importing(bool is_importing) = 0;

  // Completes once every replica votes and is caught up. kTimeout names one that is not, and why.
  virtual void wait_until_caught_up(Duration timeout, Function<void(Result<>)> on_done) = 0;
};

}  // namespace vrlog::node
