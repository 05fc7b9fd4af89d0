#pragma once

#include <unistd.h>
#include <nlohmann/json_fwd.hpp>

#include "io/linux/linux_event_loop.h"
#include "io/linux/listener_table.h"
#include "io/linux/thread_class.h"
#include "io/linux/tmpfs_memory.h"
#include "node/admin/admin_server.h"
#include "node/config/config.h"
#include "node/node.h"
#include "node/process/certificate_monitor.h"
#include "node/process/loop_threads.h"
#include "node/process/mailbox.h"
#include "node/process/witness_directory.h"

namespace vrlog::node {

using RollMailbox = Mailbox<std::optional<control::RollOrder>>;

// A Node with its shard threads and admin server. The main thread drives it with blocking calls.
class NodeRuntime final : private NodeEnvironment {
 public:
  NodeRuntime(ConfigSource source, NodeConfig config)
      : source_(std::move(source)), config_(std::move(config)) {}
  ~NodeRuntime() override;

  // In either order. Until the node has booted, the admin server reports that it is not ready.
  Result<> start_admin_server();
  Result<> boot_node();
  // Precedes boot_node. See storage::DirectoryOptions.
  void record_predecessor() { has_predecessor_ = true; }
  // Makes boot_node omit the disks that have begun to hang since prepare_environment.
  void probe_disks();

  void set_loop_class(io::ThreadClass thread_class);
  void post_call(Function<void(Node&)> call);
  Result<nlohmann::json> call_admin(std::string operation, nlohmann::json arguments);
  Result<> start_accepting_clients();
  Result<std::vector<io::Address>> list_preflight_peers();
  Result<> prepare_forwarding();
  Result<> drain_primaries();
  Result<> wait_until_caught_up(Duration timeout);
  // Also stops accepting admin connections. With has_successor, it waits until a hung disk has
  // failed.
  Result<> release_storage(bool has_successor);
  // Moves primaries and clients to other nodes before an exit that has no successor.
  void prepare_to_exit();
  // Requires that a successor has the storage and the clients.
  [[noreturn]] void exit_after_takeover();
  [[noreturn]] void stop_node(const Error& error) override;

  // Loads the TLS files again if they have changed, or if is_forced.
  void reload_certificates(bool is_forced);

  const ConfigSource& get_source() const { return source_; }
  const NodeConfig& get_config() const { return config_; }
  io::ListenerTable& get_listeners() { return *listeners_; }
  RollMailbox& get_roll_mailbox() { return roll_mailbox_; }
  // Has whether the node holds the permit of an upgrade.
  Mailbox<bool>& get_permit_mailbox() { return permit_mailbox_; }

 private:
  io::VolatileMemory& get_volatile_memory() override { return volatile_memory_; }
  LoopPool* get_loop_pool() override { return &loops_; }
  bool has_witnessing_predecessor() const override { return has_predecessor_; }
  NodeProblems list_problems() override { return list_process_problems(); }
  void publish_roll_order(const std::optional<control::RollOrder>& order) override {
    roll_mailbox_.publish_value(order);
  }
  void publish_upgrade_permit(bool is_held) override { permit_mailbox_.publish_value(is_held); }
  Result<std::unique_ptr<io::EventLoop>> create_volume_loop(io::EventLoop& loop) override;
  Result<> create_node();
  void stop_threads();

  // Runs start(node, on_done) on the first shard, and returns what it passes to on_done.
  template <typename Value>
  Result<Value> wait_for_call(Duration timeout, auto start);
  void attach_admin_server();
  void publish_certificates();

  ConfigSource source_;
  NodeConfig config_;
  io::TmpfsMemory volatile_memory_{get_witness_directory(::geteuid())};
  bool has_predecessor_ = false;
  std::shared_ptr<io::ListenerTable> listeners_ = std::make_shared<io::ListenerTable>();
  io::LoopOptions loop_options_;
  CertificateMonitor certificate_monitor_{config_};
  RollMailbox roll_mailbox_;
  Mailbox<bool> permit_mailbox_;
  LoopThreads loops_;
  std::unique_ptr<Node> node_;
  std::unique_ptr<AdminServer> admin_server_;
};

}  // namespace vrlog::node
