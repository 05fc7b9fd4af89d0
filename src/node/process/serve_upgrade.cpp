#include <sys/wait.h>
#include <unistd.h>

#include "node/process/connection_transfer.h"
#include "node/process/node_process.h"
#include "node/process/preflight.h"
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

class CommandRequester final : public UpgradeRequester {
 public:
  explicit CommandRequester(Channel& command) : command_(command) {}

  int get_descriptor() const override { return command_.get_descriptor(); }
  bool is_still_requested() override { return true; }
  bool requires_control_group() const override { return false; }
  void report_progress(const UpgradeProgress& progress) override {
    static_cast<void>(command_.send_message(progress));
  }
  void report_failure(const Error& error) override { command_.send_failure(error); }

 private:
  Channel& command_;
};

Result<PreflightRequest> make_preflight_request(NodeProcess& process) {
  if (process.can_end_container) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the node is process 1 of its container or a child of it, so the container "
                      "would end with it; use `vrlog node drain` and replace the container. If "
                      "process 1 is a supervisor, set pid_file");
  }
  return PreflightRequest{
      .peer_addresses = TRY(process.runtime.list_preflight_peers()),
      .socket_name = TRY(make_upgrade_socket_name(process.runtime.get_config().options))};
}

tl::unexpected<Error> make_cancellation(std::string_view reason) {
  return make_error(ErrorCode::kFailedPrecondition, ErrorCause::kEndedProcess,
                    "the upgrade is cancelled: {}", reason);
}

// One upgrade, as the predecessor performs it.
class Upgrade {
 public:
  Upgrade(NodeProcess& process, UpgradeRequester& requester, UpgradeRequest request)
      : process_(process),
        runtime_(process.runtime),
        requester_(requester),
        permit_(process.runtime, requester.requires_control_group()),
        request_(std::move(request)) {}

  // Runs the steps after whose failure this process continues to serve the node.
  Result<> prepare_takeover() {
    if (request_.binary.empty()) request_.binary = find_own_binary().value_or(kOwnBinary);
    preflight_ = TRY(make_preflight_request(process_));
    report_progress("running the preflight of " + request_.binary);
    TRY(start_successor(request_.binary));
    TRY(check_earlier_release(runtime_.get_config().options, successor_->get_hello().build));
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
      requester_.report_progress({.serving_build = build});
      return {};
    }
    if (TRY(stop_successor())) {
      requester_.report_failure(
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
    requester_.report_failure({ErrorCode::kFailedPrecondition,
                               failure + "; the node has returned to its previous binary"});
    return {};
  }

 private:
  void report_progress(const std::string& text) {
    if (std::exchange(last_progress_, text) == text) return;
    log_info("event=upgrade_progress step={:?}", text);
    requester_.report_progress({.text = text});
  }

  Result<> start_successor(const std::string& binary,
                           const std::optional<std::string>& config_content = {}) {
    successor_ = TRY(SuccessorProcess::start_process(binary, runtime_.get_source(), preflight_,
                                                     &process_.signals, config_content));
    return {};
  }

  // Neither the command nor the waiting successor sends anything, so input means that it has ended.
  // Input on wakeup_descriptor only ends the wait.
  Result<> check_not_cancelled(Duration wait_time = {}, int wakeup_descriptor = -1) {
    const int successor = successor_ ? successor_->get_channel().get_descriptor() : -1;
    const int ready = wait_until_readable({requester_.get_descriptor(), successor,
                                           process_.signals.get_descriptor(), wakeup_descriptor},
                                          wait_time);
    if (process_.signals.is_stop_requested()) return make_cancellation("the node is stopping");
    if (!requester_.is_still_requested()) return make_cancellation("the roll has withdrawn it");
    if (ready < 0) return {};
    if (ready == requester_.get_descriptor()) return make_cancellation("the command has ended");
    if (ready != successor) return {};
    return make_error(ErrorCode::kFailedPrecondition,
                      "the upgrade is cancelled: the new process has ended");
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
      // The control primary of a large cluster reserves the permit between two requests.
      Mailbox<bool>& reservation = runtime_.get_permit_mailbox();
      TRY(check_not_cancelled(permit_.get_poll_interval(), reservation.get_descriptor()));
      reservation.take_value();
      runtime_.reload_certificates(process_.signals.take_reload_request());
    }
    // A peer that saw the handovers before the permit would send producers to the new primaries.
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
  UpgradeRequester& requester_;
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

Result<bool> perform_upgrade(NodeProcess& process, UpgradeRequester& requester,
                             UpgradeRequest request) {
  // The loops serve the clients while the successor starts on the same cores.
  process.runtime.set_loop_class(io::ThreadClass::kUrgentLoop);
  Upgrade upgrade(process, requester, std::move(request));
  if (const Result<> result = upgrade.prepare_takeover(); !result) {
    log_warning("event=upgrade_not_started reason={:?}", result.error().message);
    process.runtime.set_loop_class(io::ThreadClass::kDefault);
    upgrade.cancel_takeover();
    requester.report_failure(result.error());
    return false;
  }
  TRY(upgrade.perform_takeover().or_else(
      [&](const Error& error) { requester.report_failure(error); }));
  return true;
}

Result<bool> serve_upgrade(NodeProcess& process, Channel command) {
  Result<UpgradeRequest> request = command.negotiate_version().and_then(
      [&](const ChannelHello& /*hello*/) { return command.receive_message<UpgradeRequest>(); });
  if (!request) {
    log_warning("event=upgrade_not_started reason={:?}", request.error().message);
    command.send_failure(request.error());
    return false;
  }
  CommandRequester requester(command);
  return perform_upgrade(process, requester, *std::move(request));
}

Result<BuildInfo> check_upgrade(NodeProcess& process, const std::string& binary) {
  const PreflightRequest request = TRY(make_preflight_request(process));
  BuildInfo build = TRY(SuccessorProcess::start_process(binary, process.runtime.get_source(),
                                                        request, &process.signals))
                        ->get_hello()
                        .build;
  TRY(check_earlier_release(process.runtime.get_config().options, build));
  return build;
}

}  // namespace vrlog::node
