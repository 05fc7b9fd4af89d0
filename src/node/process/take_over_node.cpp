#include "node/process/connection_transfer.h"
#include "node/process/node_process.h"
#include "node/process/preflight.h"
#include "node/process/restart_permit.h"
#include "node/process/upgrade_socket.h"

namespace vrlog::node {
namespace {

// Clients stay with the predecessor, which knows the primaries, for at most this long after boot.
constexpr Duration kWarmUpTimeout = 300ms;
// The same if its groups were healthy, because thousands of replicas rejoin in batches.
constexpr Duration kHealthyWarmUpTimeout = 5s;
constexpr Duration kCatchUpPollInterval = 100ms;

Result<BootRequest> receive_boot_request(NodeProcess& process, Channel& predecessor) {
  while (wait_until_readable({process.signals.get_descriptor(), predecessor.get_descriptor()},
                             Duration::max()) != predecessor.get_descriptor()) {
    if (process.signals.is_stop_requested()) {
      return make_error(ErrorCode::kFailedPrecondition, "it received a signal to stop");
    }
  }
  BootRequest request = TRY(predecessor.receive_message<BootRequest>());
  auto descriptors = TRY(predecessor.take_descriptors(1 + request.listen_addresses.size()));
  auto descriptor = std::make_move_iterator(descriptors.begin());
  process.upgrade_listener = *descriptor;
  for (const io::Address& address : request.listen_addresses) {
    process.runtime.get_listeners().inherit_listener(address, *++descriptor);
  }
  return request;
}

Result<> take_connections(NodeProcess& process, Channel& predecessor) {
  TRY(predecessor.send_message(StepReport{TakeoverStep::kAcceptingClients}));
  return receive_connections(
      predecessor, process.runtime.get_config().has_kafka_tls(),
      [&process](ExportedConnection connection) {
        process.runtime.post_call([connection = std::move(connection)](Node& node) mutable {
          node.import_connection(std::move(connection));
        });
      });
}

}  // namespace

Result<> take_over_node(NodeProcess& process, Channel& predecessor) {
  NodeRuntime& runtime = process.runtime;
  TRY(run_preflight(runtime.get_config(), TRY(predecessor.receive_message<PreflightRequest>())));
  TRY(predecessor.send_message(StepReport{TakeoverStep::kPreflightPassed}));
  const BootRequest request = TRY(receive_boot_request(process, predecessor));
  // The wait for a restart permit can have lasted a day.
  runtime.probe_disks();
  runtime.record_predecessor();

  // From here on, this process serves the node even if the predecessor dies.
  TRY(runtime.boot_node());
  TRY(runtime.start_admin_server());
  // This fails unless a change of the data directories has changed the socket's name.
  if (auto listener = listen_for_upgrades(runtime.get_config().options))
    process.upgrade_listener = *std::move(listener);
  const Duration warm_up_timeout = request.must_catch_up ? kHealthyWarmUpTimeout : kWarmUpTimeout;
  bool is_caught_up = runtime.wait_until_caught_up(warm_up_timeout).has_value();
  TRY(runtime.prepare_forwarding());
  runtime.post_call([](Node& node) { node.set_importing(true); });
  TRY(runtime.start_accepting_clients());
  runtime.get_listeners().close_unused_listeners();
  publish_process_id(runtime.get_config());
  if (const Result<> result = take_connections(process, predecessor); !result) {
    log_warning("event=predecessor_lost reason={:?}", result.error().message);
  }
  runtime.post_call([](Node& node) { node.set_importing(false); });

  // The predecessor enforces the timeout. It sends nothing more, so input means that it has ended.
  while (request.must_catch_up && !is_caught_up &&
         wait_until_readable({predecessor.get_descriptor()}, {}) < 0) {
    if (process.signals.is_stop_requested()) return {};
    is_caught_up = runtime.wait_until_caught_up(kCatchUpPollInterval).has_value();
  }
  publish_binary(runtime.get_config());
  release_permit(runtime, request.failed_build);
  static_cast<void>(predecessor.send_message(StepReport{TakeoverStep::kCaughtUp}));
  return {};
}

}  // namespace vrlog::node
