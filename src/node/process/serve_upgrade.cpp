#include <sys/wait.h>
#include <unistd.h>

#include "node/process/connection_transfer.h"
#include "node/process/node_process.h"
#include "node/process/restart_permit.h"
#include "node/process/successor_process.h"
#include "node/process/upgrade_socket.h"

namespace vrlog::node {
namespace {

constexpr Duration kHealthCheckTimeout = 500ms;
// The successor of every release waits 30 s for a message.
constexpr Duration kTransferTimeout = 25s;
constexpr Duration kFallbackTimeout = 120s;
constexpr Duration kStopGracePeriod = 60s;

// One upgrade, as the predecessor performs it.
class Upgrade {
 public:
  Upgrade(NodeProcess& process, Channel& command)
      : process_(process), runtime_(process.runtime), command_(command), permit_(process.runtime) {}

  // Runs the steps after whose failure this process continues to serve the node.
  Result<> prepare_takeover() {
    TRY(command_.negotiate_version());
    request_ = TRY(command_.receive_message<UpgradeRequest>());
    if (request_.binary.empty()) request_.binary = find_own_binary().value_or(kOwnBinary);
    if (process_.can_end_container) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the node is process 1 of its container or a child of it, so the container "
                        "would end with it; use `vrlog node drain` and replace the container. If "
                        "process 1 is a supervisor, set pid_file");
    }
    const NodeOptions& options = runtime_.get_config().options;
    preflight_ = {.peer_addresses = TRY(runtime_.list_preflight_peers()),
                  .socket_name = TRY(make_upgrade_socket_name(options))};
    report_progress("running the preflight of " + request_.binary);
    TRY(start_successor(request_.binary));
    TRY(wait_for_permit());
    was_caught_up_ = runtime_.wait_until_caught_up(kHealthCheckTimeout).has_value();
    report_progress("handing over primaries");
    if (const Result<> result = runtime_.drain_primaries(); !result) {
      report_progress("continuing with a view change: " + result.error().message);
    }
    return check_not_cancelled().or_else([this](const Error& /*error*/) {
      runtime_.post_call([](Node& node) { node.cancel_drain(); });
    });
  }

  void cancel_takeover() { permit_.withdraw_request(); }

  // Returns an error only if the node has ended up with no process although it should run.
  Result<> perform_takeover() {
    report_progress("starting the new process");
    TRY(runtime_.release_storage(true));
    const BuildInfo build = successor_->get_hello().build;
    const Result<> result =
        hand_over_node(was_caught_up_, std::chrono::milliseconds(request_.catch_up_timeout_ms));
    if (result) {
      static_cast<void>(command_.send_message(UpgradeProgress{.serving_build = build}));
      return {};
    }
    if (TRY(stop_successor())) {
      command_.send_failure(
          {ErrorCode::kFailedPrecondition, "the node was stopped during the upgrade"});
      return {};
    }
    const std::string failure =
        fmt::format("{} failed to boot or catch up: {}", request_.binary, result.error().message);
    log_error("event=upgrade_failed build={:?} reason={:?}", build.id, failure);
    if (build.id != runtime_.get_config().options.build_id)
      failed_build_ = FailedBuild{build, failure};
    if (const Result<> fallback = return_to_own_binary(); !fallback && !TRY(stop_successor())) {
      return make_error(fallback.error().code, "{}; the previous binary failed too: {}", failure,
                        fallback.error().message);
    }
    command_.send_failure({ErrorCode::kFailedPrecondition,
                           failure + "; the node has returned to its previous binary"});
    return {};
  }

 private:
  void report_progress(const std::string& text) {
    if (std::exchange(last_progress_, text) == text) return;
    log_info("event=upgrade_progress step={:?}", text);
    static_cast<void>(command_.send_message(UpgradeProgress{.text = text}));
  }

  Result<> start_successor(const std::string& binary,
                           const std::optional<std::string>& config_content = {}) {
    successor_ = TRY(SuccessorProcess::start_process(binary, runtime_.get_source(), preflight_,
                                                     &process_.signals, config_content));
    return {};
  }

  // Neither the command nor the waiting successor sends anything, so input means that it has ended.
  Result<> check_not_cancelled(Duration wait_time = {}) {
    const int successor = successor_ ? successor_->get_channel().get_descriptor() : -1;
    const int ready = wait_until_readable(
        {command_.get_descriptor(), successor, process_.signals.get_descriptor()}, wait_time);
    const auto cancel_because = [](const char* reason) {
      return make_error(ErrorCode::kFailedPrecondition, "the upgrade is cancelled: {}", reason);
    };
    if (process_.signals.is_stop_requested()) return cancel_because("the node is stopping");
    if (ready == command_.get_descriptor()) return cancel_because("the command has ended");
    if (successor_ && ready == successor) return cancel_because("the new process has ended");
    return {};
  }

  Result<> wait_for_permit() {
    const MonotonicTime deadline =
        get_current_time() + std::chrono::milliseconds(request_.permit_timeout_ms);
    while (const auto obstacle = TRY(permit_.request_permit(successor_->get_hello()))) {
      if (get_current_time() >= deadline) {
        return make_error(ErrorCode::kTimeout, "no restart permit was granted in time: {}",
                          *obstacle);
      }
      report_progress("waiting for a restart permit: " + *obstacle);
      TRY(check_not_cancelled(permit_.get_poll_interval()));
      runtime_.reload_certificates(process_.signals.take_reload_request());
    }
    // A node that saw the handovers before the permit would send producers to the new primaries.
    return check_not_cancelled(permit_.get_delivery_delay());
  }

  Result<> send_boot_request(bool must_catch_up) {
    io::ListenerTable& listeners = runtime_.get_listeners();
    const BootRequest request{listeners.get_addresses(), must_catch_up, failed_build_};
    std::vector<io::Descriptor> sockets;
    std::vector<int> descriptors{process_.upgrade_listener.get()};
    for (const io::Address& address : request.listen_addresses) {
      descriptors.push_back(sockets.emplace_back(TRY(listeners.open_listener(address))).get());
    }
    return successor_->get_channel().send_message(request, descriptors);
  }

  Result<> hand_over_node(bool must_catch_up, Duration timeout) {
    MonotonicTime deadline = get_current_time() + timeout;
    TRY(send_boot_request(must_catch_up));
    TRY(successor_->wait_for_step(TakeoverStep::kAcceptingClients, deadline));
    if (!connections_) {
      connections_ = std::make_shared<ConnectionSender>();
      runtime_.post_call([sender = connections_](Node& node) {
        node.export_connections(
            [sender](ExportedConnection connection) {
              sender->add_connection(std::move(connection));
            },
            [sender] { sender->finish_connections(); });
      });
    }
    const MonotonicTime transfer_start_time = get_current_time();
    TRY(connections_->send_connections(successor_->get_channel(),
                                       transfer_start_time + kTransferTimeout));
    // A client's long request is no fault of the successor.
    deadline += get_current_time() - transfer_start_time;
    report_progress("the new process has the clients and is catching up");
    TRY(successor_->wait_for_step(TakeoverStep::kCaughtUp, deadline));
    // Until now systemd watched this process, so a failed successor did not end the service.
    notify_systemd(fmt::format("MAINPID={}", successor_->get_process_id()));
    log_info("event=takeover_completed successor_pid={}", successor_->get_process_id());
    successor_->detach_process();
    return {};
  }

  // Returns whether an operator has stopped either process, so that the node must stay down.
  // A successor that cannot exit keeps its locks, so no other can boot and this process must fail.
  Result<bool> stop_successor() {
    if (process_.signals.is_stop_requested()) {
      successor_->request_stop();
      static_cast<void>(successor_->wait_for_exit(kStopGracePeriod));
      remove_own_pid_file(runtime_.get_config().pid_file);
      return true;
    }
    return TRY(successor_->wait_for_exit({})) == 0;
  }

  // Released storage can only be recovered from disk, so the return is another takeover.
  Result<> return_to_own_binary() {
    report_progress("returning to the previous binary");
    publish_process_id(runtime_.get_config());
    // The peers have accepted this binary until now.
    preflight_.peer_addresses.clear();
    // A change of node.toml may have caused the failure, or the old one may name a file that has
    // moved. A failed preflight changes nothing.
    const std::string binary = find_own_binary().value_or(kOwnBinary);
    if (!start_successor(binary, runtime_.get_config().file_content)) TRY(start_successor(binary));
    return hand_over_node(false, kFallbackTimeout);
  }

  NodeProcess& process_;
  NodeRuntime& runtime_;
  Channel& command_;
  RestartPermit permit_;
  UpgradeRequest request_;
  PreflightRequest preflight_;
  std::string last_progress_;
  bool was_caught_up_ = false;
  std::optional<FailedBuild> failed_build_;
  std::unique_ptr<SuccessorProcess> successor_;
  std::shared_ptr<ConnectionSender> connections_;
};

}  // namespace

Result<bool> serve_upgrade(NodeProcess& process, Channel command) {
  // The loops serve the clients while the successor starts on the same cores.
  process.runtime.set_loop_class(io::ThreadClass::kUrgentLoop);
  Upgrade upgrade(process, command);
  if (const Result<> result = upgrade.prepare_takeover(); !result) {
    log_warning("event=upgrade_not_started reason={:?}", result.error().message);
    process.runtime.set_loop_class(io::ThreadClass::kDefault);
    upgrade.cancel_takeover();
    command.send_failure(result.error());
    return false;
  }
  TRY(upgrade.perform_takeover().or_else([&](const Error& error) { command.send_failure(error); }));
  return true;
}

}  // namespace vrlog::node
