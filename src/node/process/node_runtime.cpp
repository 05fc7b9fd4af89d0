#include "node/process/node_runtime.h"

#include <sysexits.h>
#include <unistd.h>
#include <nlohmann/json.hpp>

#include <future>

#include "base/log_output.h"
#include "io/linux/volume_loop.h"
#include "node/process/channel.h"
#include "node/process/environment.h"
#include "node/process/preflight.h"
#include "node/process/successor_process.h"
#include "storage/volume_set.h"

namespace vrlog::node {
namespace {

constexpr Duration kDrainTimeout = 5s;
// The usual time for the new primaries to reach every node's Metadata.
constexpr Duration kLeaderDeliveryDelay = 50ms;
// The interval does not divide the clients' default linger.ms, so it meets each phase of a request.
constexpr Duration kIdleClosePeriod = 100ms;
constexpr Duration kIdleCloseInterval = 3ms;
// The time for the remaining clients to follow their hints before their connections close.
constexpr Duration kRedirectPeriod = 200ms;
// The longest wait for a call that has no timeout of its own.
constexpr Duration kCallTimeout = 30s;
// Short, because the rollback of a crashing release has no control quorum to wait for.
constexpr Duration kAdminTimeout = 3s;

Result<std::unique_ptr<Node>> boot_using_reserves(const NodeOptions& options,
                                                  const std::vector<io::EventLoop*>& loops,
                                                  NodeEnvironment& environment) {
  auto node = Node::boot_node(options, loops, environment);
  // The failed attempt has released the reserves.
  if (!node && node.error().code == ErrorCode::kNoSpace)
    node = Node::boot_node(options, loops, environment);
  if (node || node.error().code != ErrorCode::kNoSpace) return node;
  return make_error(
      ErrorCode::kRefused,
      "data_directory={} is too full to boot: {}; free bytes, inodes or quota on its volume, or "
      "delete the "
      "snapshots and reflink copies of its files, which make overwrites copy-on-write",
      options.data_directory, node.error().message);
}

}  // namespace

NodeRuntime::~NodeRuntime() { stop_threads(); }

void NodeRuntime::stop_threads() {
  admin_server_.reset();
  loops_.stop_threads();
}

Result<> NodeRuntime::start_admin_server() {
  const io::Descriptor listener = TRY(listeners_->open_listener(config_.admin_listen_address));
  admin_server_ = TRY(AdminServer::start_server(config_, listener.get()));
  attach_admin_server();
  return {};
}

Result<std::unique_ptr<io::EventLoop>> NodeRuntime::create_volume_loop(io::EventLoop& loop) {
  return io::create_volume_loop(loop);
}

Result<> NodeRuntime::create_node() {
  const std::vector<io::EventLoop*> loops =
      TRY(loops_.create_loops(loop_options_, config_.shard_count + config_.options.frontend_count));
  node_ = TRY(boot_using_reserves(config_.options, loops, *this));
  return {};
}

void NodeRuntime::probe_disks() { probe_data_directories(config_.options); }

Result<> NodeRuntime::boot_node() {
  loop_options_ = TRY(make_loop_options(config_));
  loop_options_.listeners = listeners_;
  if (Result<> created = create_node(); !created) {
    if (created.error().code != ErrorCode::kFailedPrecondition) return created;
    record_process_problem(NodeProblem::kSetting, created.error().message, Duration::max());
    NodeOptions& options = config_.options;
    for (const storage::ShardCountFallback fallback : storage::list_shard_count_fallbacks(
             io::get_linux_disk(), make_inspection_options(options, {}),
             options.list_data_directories())) {
      config_.shard_count = fallback.shard_count;
      options.may_omit_volumes = fallback.may_omit_volumes;
      created = create_node();
      if (created || created.error().code != ErrorCode::kFailedPrecondition) break;
    }
    if (!created) return created;
  }
  loops_.start_threads();
  attach_admin_server();
  return {};
}

void NodeRuntime::post_call(Function<void(Node&)> call) {
  loops_.get_first_loop().post_task([this, call = std::move(call)]() mutable { call(*node_); });
}

void NodeRuntime::set_loop_class(io::ThreadClass thread_class) {
  loops_.set_thread_class(thread_class);
}

template <typename Value>
Result<Value> NodeRuntime::wait_for_call(Duration timeout, auto start) {
  const auto promise = std::make_shared<std::promise<Result<Value>>>();
  std::future<Result<Value>> future = promise->get_future();
  post_call([promise, start = std::move(start)](Node& node) {
    start(node, [promise](Result<Value> result = {}) { promise->set_value(std::move(result)); });
  });
  if (future.wait_for(timeout) == std::future_status::ready) return future.get();
  return make_error(ErrorCode::kTimeout, "no answer within {} s", timeout / 1s);
}

Result<nlohmann::json> NodeRuntime::call_admin(std::string operation, nlohmann::json arguments) {
  return wait_for_call<nlohmann::json>(kAdminTimeout, [=](Node& node, auto on_done) {
    node.call_admin(operation, arguments, on_done);
  });
}

Result<> NodeRuntime::start_accepting_clients() {
  return wait_for_call<void>(
      kCallTimeout, [](Node& node, auto on_done) { on_done(node.start_accepting_clients()); });
}

Result<std::vector<io::Address>> NodeRuntime::list_preflight_peers() {
  return wait_for_call<std::vector<io::Address>>(
      kCallTimeout, [](Node& node, auto on_done) { on_done(node.list_preflight_peers()); });
}

Result<> NodeRuntime::prepare_forwarding() {
  return wait_for_call<void>(kCallTimeout,
                             [](Node& node, auto on_done) { node.prepare_forwarding(on_done); });
}

Result<> NodeRuntime::drain_primaries() {
  TRY(prepare_forwarding());
  return wait_for_call<void>(
      kCallTimeout, [](Node& node, auto on_done) { node.drain_primaries(kDrainTimeout, on_done); });
}

Result<> NodeRuntime::wait_until_caught_up(Duration timeout) {
  return wait_for_call<void>(timeout + kCallTimeout, [timeout](Node& node, auto on_done) {
    node.wait_until_caught_up(timeout, on_done);
  });
}

Result<> NodeRuntime::release_storage(bool has_successor) {
  admin_server_->stop_accepting();
  // The release can start the first write to a hung disk, and only one of several disks can fail.
  const NodeOptions& options = config_.options;
  const bool awaits_disk_failure = has_successor && options.data_directories.size() > 1;
  return wait_for_call<void>(
      kCallTimeout + (awaits_disk_failure ? options.disk_failure_timeout : Duration{}),
      [](Node& node, auto on_done) { node.release_storage(on_done); });
}

void NodeRuntime::prepare_to_exit() {
  const auto log_failure = [](const Result<>& result) {
    if (!result) log_warning("event=drain_incomplete reason={:?}", result.error().message);
  };
  log_failure(drain_primaries());
  std::this_thread::sleep_for(kLeaderDeliveryDelay);
  for (Duration time{}; time < kIdleClosePeriod; time += kIdleCloseInterval) {
    post_call([](Node& node) { node.close_idle_producers(); });
    std::this_thread::sleep_for(kIdleCloseInterval);
  }
  post_call([](Node& node) { node.redirect_clients(); });
  std::this_thread::sleep_for(kRedirectPeriod);
  listeners_->close_listeners();
  // A connection that closes between requests leaves no append with an unknown outcome.
  log_failure(wait_for_call<void>(kDrainTimeout, [](Node& node, auto on_done) {
    node.export_connections([](ExportedConnection /*connection*/) {}, on_done);
  }));
  log_failure(release_storage(false));
}

// Runs no destructor: freeing the heap would take a core from the successor while its primaries
// return. See journal/design/process-takeover.md.
void NodeRuntime::exit_after_takeover() {
  stop_threads();
  flush_log_output(100ms);
  std::_Exit(EXIT_SUCCESS);
}

void NodeRuntime::attach_admin_server() {
  if (!admin_server_ || !node_) return;
  publish_certificates();
  admin_server_->attach_node(*node_, loops_.get_first_loop());
}

void NodeRuntime::publish_certificates() {
  if (!config_.has_tls()) return;
  const auto expiry = loop_options_.peer_tls->verify_chain();
  if (expiry && !certificate_monitor_.has_refused_files())
    admin_server_->reload_certificates(*expiry);
  admin_server_->set_trust_store(loop_options_.peer_tls->get_trust_store());
}

void NodeRuntime::reload_certificates(bool is_forced) {
  if (!config_.has_tls()) return;
  if (certificate_monitor_.reload_certificates(loop_options_, is_forced)) publish_certificates();
  certificate_monitor_.record_problems(loop_options_);
}

// Exits at once: closed connections make the peers change views, and a failed disk could block any
// orderly shutdown.
void NodeRuntime::stop_node(const Error& error) {
  if (error.code == ErrorCode::kRestartRequired) {
    log_warning("event=process_restarting reason={:?}", error.message);
    flush_log_output(100ms);
    log_error("event=restart_failed reason={:?}", restart_own_process(source_).message);
  }
  log_error("event={} reason={:?}", is_refusal(error) ? "node_refused" : "node_failed",
            error.message);
  flush_log_output(100ms);
  std::_Exit(is_refusal(error) ? EX_CONFIG : EXIT_FAILURE);
}

}  // namespace vrlog::node
