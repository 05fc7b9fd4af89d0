#include "node/process/run_node.h"

#include <sys/auxv.h>

#include "base/heap_pages.h"
#include "base/log_output.h"
#include "base/memory.h"
#include "io/linux/client_endpoints.h"
#include "node/config/stored_settings.h"
#include "node/process/address_monitor.h"
#include "node/process/environment.h"
#include "node/process/node_process.h"
#include "node/process/roll_follower.h"
#include "node/process/successor_process.h"
#include "node/process/upgrade_socket.h"

namespace vrlog::node {
namespace {

// How often certificates are polled and idle buffers are released.
constexpr Duration kMaintenanceInterval = 2s;

// A boot makes the saved witness void, so it must not precede a failure to listen. The sockets are
// closed again, because peers and clients must be refused during the boot, and not left waiting.
Result<> check_listen_addresses(const NodeOptions& options) {
  for (const io::Address& address : {options.peer_listen_address, options.kafka_listen_address})
    TRY(io::ListenerTable().open_listener(address));
  return {};
}

Result<> boot_first_process(NodeProcess& process) {
  const NodeConfig& config = process.runtime.get_config();
  // Before the boot, so that `node upgrade` does not take a booting node for one that is down.
  auto upgrade_listener = listen_for_upgrades(config.options);
  const Result<> admin_result = process.runtime.start_admin_server();
  // A second process for a running node fails to listen too, but must report the refusal.
  if (upgrade_listener) {
    TRY(admin_result);
    TRY(check_listen_addresses(config.options));
  }
  TRY(process.runtime.boot_node());
  TRY(admin_result);
  TRY(process.runtime.start_accepting_clients());
  if (!upgrade_listener) upgrade_listener = listen_under_free_name(config.options);
  if (upgrade_listener) {
    process.upgrade_listener = *std::move(upgrade_listener);
  } else {
    log_warning("event=upgrades_unavailable reason={:?}", upgrade_listener.error().message);
  }
  publish_binary(config);
  publish_process_id(config);
  notify_systemd("READY=1");
  return {};
}

void exit_if_replaced(NodeRuntime& runtime, const Result<bool>& must_exit) {
  if (!must_exit) runtime.stop_node(must_exit.error());
  if (*must_exit) runtime.exit_after_takeover();
}

Result<> serve_until_stopped(NodeProcess& process, AddressMonitor& address_monitor) {
  const NodeOptions& options = process.runtime.get_config().options;
  log_info("event=process_serving node={} version={} build={}", options.node_id,
           options.build_version, options.build_id);
  RollFollower roll(process);
  while (!process.signals.is_stop_requested()) {
    process.runtime.reload_certificates(process.signals.take_reload_request());
    release_idle_memory();
    collapse_heap_pages();
    poll_environment();
    address_monitor.poll_address(process.runtime.get_listeners().get_client_count() > 0);
    if (!process.upgrade_listener) {
      if (auto listener = listen_under_free_name(options)) {
        process.upgrade_listener = *std::move(listener);
      }
    }
    const int ready =
        wait_until_readable({process.signals.get_descriptor(), process.upgrade_listener.get(),
                             process.runtime.get_roll_mailbox().get_descriptor()},
                            kMaintenanceInterval);
    if (ready == process.signals.get_descriptor()) continue;
    if (ready < 0 || ready != process.upgrade_listener.get()) {
      exit_if_replaced(process.runtime, roll.follow_order());
    } else if (Result<Channel> command = accept_upgrade_channel(process.upgrade_listener)) {
      exit_if_replaced(process.runtime, serve_upgrade(process, *std::move(command)));
    } else {
      log_warning("event=upgrade_refused reason={:?}", command.error().message);
    }
  }
  log_info("event=process_draining");
  notify_systemd("STOPPING=1");
  roll.announce_stop();
  process.runtime.prepare_to_exit();
  remove_own_pid_file(process.runtime.get_config().pid_file);
  log_info("event=process_stopped");
  return {};
}

Result<> run_process(const ConfigSource& source, std::optional<Channel>& predecessor) {
  if (predecessor) TRY(predecessor->negotiate_takeover());
  SignalQueue signals;
  NodeConfig config = TRY(load_config(source, take_config_content()));
  const BuildInfo build = get_build_info();
  config.options.build_version = build.version;
  config.options.build_id = build.id;
  set_log_level(config.log_level);
  TRY(prepare_environment(config));
  if (Result<> result = check_cluster_settings(config); !result) {
    // Another node's setting can have fixed the value, which must not keep this one down.
    if (predecessor) return result;
    record_process_problem(NodeProblem::kSetting, result.error().message, Duration::max());
  }
  if (predecessor) prefetch_peer_addresses(config.options);

  NodeProcess process{signals, NodeRuntime(source, std::move(config))};
  // The container of a successor has survived the exit of its predecessor.
  process.can_end_container =
      !predecessor && is_main_process_of_container(process.runtime.get_config().pid_file);
  const NodeOptions& options = process.runtime.get_config().options;
  io::ClientEndpoints client_endpoints(choose_data_directory(options) + "/client-endpoints",
                                       process.runtime.get_listeners(),
                                       options.kafka_listen_address, !predecessor);
  AddressMonitor address_monitor(process.runtime.get_config());
  TRY(predecessor ? take_over_node(process, *predecessor) : boot_first_process(process));
  client_endpoints.start_tracking();
  predecessor.reset();
  return serve_until_stopped(process, address_monitor);
}

}  // namespace

Result<> run_node(const ConfigSource& source) {
  std::optional<Channel> predecessor = take_predecessor_channel();
  Result<> result = run_process(source, predecessor);
  if (!result && predecessor) predecessor->send_failure(result.error());
  flush_log_output(1s);
  return result;
}

void publish_process_id(const NodeConfig& config) {
  if (const Result<> result = write_pid_file(config.pid_file); !result) {
    log_error("event=pid_file_not_written reason={:?}", result.error().message);
    record_process_problem(NodeProblem::kSetting,
                           "pid_file was not written: " + result.error().message, Duration::max());
  }
}

void publish_binary(const NodeConfig& config) {
  // A process that was started through the link must not undo a change made during its boot.
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the kernel reports the address as an integer.
  if (config.binary_link == reinterpret_cast<const char*>(::getauxval(AT_EXECFN))) return;
  const std::optional<std::string> binary = find_own_binary();
  if (!binary) return;
  if (const Result<> result = update_binary_link(config.binary_link, *binary); !result) {
    log_error("event=binary_link_not_written reason={:?}", result.error().message);
    record_process_problem(NodeProblem::kSetting,
                           "binary_link was not written: " + result.error().message,
                           Duration::max());
  }
}

}  // namespace vrlog::node
