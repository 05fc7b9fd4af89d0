#include "node/process/preflight.h"

#include <set>

#include "net/peer_network.h"
#include "node/directory_check.h"
#include "node/process/certificate_monitor.h"
#include "node/process/upgrade_socket.h"
#include "node/schemas.h"
#include "storage/data_directory.h"

namespace vrlog::node {
namespace {

// Probes use none of the host's callbacks.
struct ProbeHost final : net::PeerHost {
  std::optional<io::Address> find_peer_address(NodeId) override { return std::nullopt; }
  void pass_peer_socket(std::uint32_t, std::unique_ptr<io::Socket>) override {}
  Result<> handle_frame(const net::FrameSource&, const format::Frame&) override { return {}; }
  void handle_connected(const net::PeerIdentity&, net::Lane) override {}
  void handle_disconnected(const net::Disconnection&) override {}
};

// A peer that is down does not fail the check, or a crashing release could not be rolled back.
Result<> check_peers(io::LinuxEventLoop& loop, const net::PeerIdentity& identity,
                     const std::set<io::Address>& addresses) {
  ProbeHost host;
  const auto network = net::PeerNetwork::create_network(identity, {}, {}, loop, host);
  Result<> result;
  std::size_t pending_count = addresses.size();
  for (const io::Address& address : addresses) {
    network->probe_address(address, [&](const Result<net::PeerIdentity>& peer) {
      if (!peer &&
          (is_refusal(peer.error()) || peer.error().code == ErrorCode::kPermissionDenied)) {
        result = make_error(ErrorCode::kRefused, "peer {}: {}", address, peer.error().message);
      }
      if (--pending_count == 0) loop.request_stop();
    });
  }
  if (pending_count > 0) loop.run_until_stopped();
  return result;
}

}  // namespace

storage::DirectoryOptions make_inspection_options(const NodeOptions& options) {
  return {.path = options.data_directory,
          .node_id = options.node_id,
          .support = make_format_support(options.format_versions),
          .should_lock = false,
          .storage = options.storage};
}

Result<> run_preflight(const NodeConfig& config, const PreflightRequest& request) {
  const NodeOptions& options = config.options;
  if (TRY(make_upgrade_socket_name(options.data_directory)) != request.socket_name) {
    return make_error(ErrorCode::kRefused,
                      "data_directory={} is not the directory of the running node; restore the "
                      "setting, or restart the node to change it",
                      options.data_directory);
  }
  const auto loop = TRY(io::create_event_loop(TRY(make_loop_options(config))));
  const storage::DirectoryOptions directory_options = make_inspection_options(options);
  const auto directory = TRY(storage::inspect_directory(loop->get_disk(), directory_options));
  TRY(check_replicas(loop->get_disk(), directory));
  const std::set addresses(request.peer_addresses.begin(), request.peer_addresses.end());
  const net::PeerIdentity identity{.cluster_id = directory.node.cluster_id,
                                   .node_id = options.node_id,
                                   .disk_id = directory.node.disk_id,
                                   .advertised_address = options.peer_advertised_address,
                                   .build_version = options.build_version,
                                   .build_id = options.build_id,
                                   .format_support = directory_options.support};
  return check_peers(*loop, identity, addresses);
}

}  // namespace vrlog::node
