#include "node/process/preflight.h"

#include <set>

#include "format/features.h"
#include "net/peer_network.h"
#include "node/directory_check.h"
#include "node/process/certificate_monitor.h"
#include "node/process/disk_probe.h"
#include "node/process/upgrade_socket.h"
#include "node/schemas.h"
#include "storage/data_directory.h"
#include "storage/volume_set.h"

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

// The running process has answered at previous_address, so this machine can reach its own address.
// A wrong one would cut other nodes off, and so block the permit for its correction.
Result<> check_changed_address(io::LinuxEventLoop& loop, net::PeerNetwork& network,
                               const net::PeerIdentity& identity, const io::Address& listen_address,
                               const io::Address& previous_address) {
  // This fails if the running process has the port, and that one must then answer.
  const bool has_new_port = network.start_listening(listen_address).has_value();
  if (!has_new_port && identity.advertised_address == previous_address) return {};
  std::string problem;
  network.probe_address(identity.advertised_address, [&](const Result<net::PeerIdentity>& peer) {
    if (!peer) {
      problem = peer.error().message;
    } else if (peer->node_id != identity.node_id ||
               (has_new_port && peer->process_id != identity.process_id)) {
      problem = fmt::format("it leads to the current port of node {}", peer->node_id);
    }
    loop.request_stop();
  });
  loop.run_until_stopped();
  if (problem.empty()) return {};
  return make_error(ErrorCode::kRefused,
                    "peer_advertised_address={} does not reach peer_listen_address={}: {}; correct "
                    "the setting, or restart the node to change it",
                    identity.advertised_address, listen_address, problem);
}

// A peer that is down does not fail the check, or a crashing release could not be rolled back.
Result<> check_peers(io::LinuxEventLoop& loop, const net::PeerIdentity& identity,
                     const io::Address& listen_address, const std::set<io::Address>& addresses) {
  ProbeHost host;
  const auto network = net::PeerNetwork::create_network(identity, {}, {}, loop, host);
  Result<> result;
  std::optional<io::Address> previous_address;
  std::size_t pending_count = addresses.size();
  for (const io::Address& address : addresses) {
    network->probe_address(address, [&](const Result<net::PeerIdentity>& peer) {
      if (!peer &&
          (is_refusal(peer.error()) || peer.error().code == ErrorCode::kPermissionDenied)) {
        result = make_error(ErrorCode::kRefused, "peer {}: {}", address, peer.error().message);
      }
      if (peer && peer->node_id == identity.node_id) previous_address = peer->advertised_address;
      if (--pending_count == 0) loop.request_stop();
    });
  }
  if (pending_count > 0) loop.run_until_stopped();
  if (!result || !previous_address) return result;
  return check_changed_address(loop, *network, identity, listen_address, *previous_address);
}

Result<> check_volumes(io::Disk& disk, const storage::VolumeSet& volumes) {
  const storage::DataDirectory& first = volumes.directories.front();
  const bool has_several_paths = volumes.directories.size() + volumes.failures.size() > 1;
  if (has_several_paths && first.node.cluster_id != ClusterId{} &&
      !has_feature(first.node.format_level, Feature::kVolumes)) {
    return make_error(ErrorCode::kRefused,
                      "several data_directories need format version {}, and the node is at {}; run "
                      "`vrlog upgrade finalize` first",
                      get_first_version(Feature::kVolumes), first.node.format_level);
  }
  for (const storage::DataDirectory& directory : volumes.directories) {
    // The boot continues without a volume that it cannot read.
    if (Result<> checked = check_replicas(disk, directory);
        !checked &&
        (volumes.directories.size() == 1 || checked.error().code == ErrorCode::kUnsupportedVersion))
      return checked;
    if (const Result<> checked = storage::check_shard_count_change(disk, directory); !checked) {
      return make_error(ErrorCode::kRefused, "shard_count={} cannot be applied: {}",
                        directory.options.shard_count, checked.error().message);
    }
  }
  return {};
}

}  // namespace

storage::DirectoryOptions make_inspection_options(const NodeOptions& options, std::string path) {
  return {.path = std::move(path),
          .node_id = options.node_id,
          .support = make_format_support(options.format_versions),
          .should_lock = false,
          .storage = options.storage};
}

Result<> check_earlier_release(const NodeOptions& options, const BuildInfo& successor) {
  if (successor.id == options.build_id ||
      (successor.version != "1.5.0" && successor.version != "1.6.0"))
    return {};
  const std::vector<std::string> paths = options.list_data_directories();
  const std::vector<std::string> hung_paths =
      paths.size() > 1 ? find_hung_directories(paths, options.disk_failure_timeout)
                       : std::vector<std::string>{};
  for (const std::string& path : paths) {
    if (std::ranges::count(hung_paths, path) > 0) continue;
    TRY(storage::check_tables_are_portable(io::get_linux_disk(),
                                           make_inspection_options(options, path)));
  }
  return {};
}

Result<> run_preflight(const NodeConfig& config, const PreflightRequest& request) {
  const NodeOptions& options = config.options;
  if (std::ranges::count(list_upgrade_socket_names(options), request.socket_name) == 0) {
    return make_error(ErrorCode::kRefused,
                      "data_directory={} is not the directory of the running node; restore the "
                      "setting, or restart the node to change it",
                      options.list_data_directories().front());
  }
  const auto loop = TRY(io::create_event_loop(TRY(make_loop_options(config))));
  storage::DirectoryOptions directory_options = make_inspection_options(options);
  directory_options.shard_count = config.shard_count;
  const storage::VolumeSet volumes = TRY(storage::inspect_volumes(
      loop->get_disk(), directory_options, options.list_data_directories()));
  TRY(check_volumes(loop->get_disk(), volumes));
  const storage::DataDirectory& directory = volumes.directories.front();
  const std::set addresses(request.peer_addresses.begin(), request.peer_addresses.end());
  const net::PeerIdentity identity{.cluster_id = directory.node.cluster_id,
                                   .node_id = options.node_id,
                                   .disk_id = directory.node.disk_id,
                                   .advertised_address = options.peer_advertised_address,
                                   .build_version = options.build_version,
                                   .build_id = options.build_id,
                                   .format_support = directory_options.support};
  return check_peers(*loop, identity, options.peer_listen_address, addresses);
}

}  // namespace vrlog::node
