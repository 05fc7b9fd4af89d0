#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "control/options.h"
#include "format/version.h"
#include "io/network.h"
#include "kafka/server.h"
#include "net/options.h"
#include "replica/options.h"

namespace vrlog::node {

struct NodeOptions : replica::HostOptions {
  std::string rack;
  // Must exist. An empty directory is formatted.
  std::string data_directory;
  // If it is not empty, it replaces data_directory.
  std::vector<std::string> data_directories;
  // Peer addresses of some nodes of the cluster.
  std::vector<io::Address> seeds;
  io::Address kafka_listen_address;
  io::Address kafka_advertised_address;
  io::Address peer_listen_address;
  io::Address peer_advertised_address;
  io::Address admin_advertised_address;

  // The release version.
  std::string build_version;

  // Only a fallback of the boot sets it. See storage::DirectoryOptions.
  bool may_omit_volumes = false;
  net::PeerOptions peers;
  kafka::ServerOptions kafka;
  control::ControlOptions control;

  // This many of the initial event loops host no replica. They take client connections from
  // saturated loops, and with them the socket, TLS and validation work.
  std::uint32_t frontend_count = 0;
  // The node adds frontends while all loops are saturated, up to one loop for each core.
  bool can_add_frontends = false;
  // The buffers of more loops would not fit in memory.
  std::size_t max_loop_count = SIZE_MAX;
  // The count that a new node would choose on this machine.
  std::uint32_t recommended_shard_count = 1;

  // How long a preferred primary must be caught up before it takes a group back.
  Duration primary_return_delay = 500ms;
  // One of several volumes has failed if a write takes this long while another volume works.
  Duration disk_failure_timeout = 30s;
  // No setting. The data directories that exceeded it when the process started.
  std::vector<std::string> hung_directories;
  // No latency below this makes a node slow.
  Duration slow_node_threshold = 20ms;
  // A process is not slow for this long after its boot, while it catches up.
  Duration slow_node_grace_period = 10s;
  // Limits for the whole node, in bytes a second.
  std::uint64_t transfer_rate = std::uint64_t{256} << 20U;
  std::uint64_t scrub_rate = std::uint64_t{8} << 20U;
  // The replicas of a group compare state digests this often, if its log has grown.
  Duration digest_interval = 60s;

  std::vector<std::string> list_data_directories() const {
    return data_directories.empty() ? std::vector{data_directory} : data_directories;
  }
};

}  // namespace vrlog::node
