#pragma once

#include <cstdint>
#include <string>

#include "base/ids.h"
#include "format/schema.h"
#include "format/support.h"
#include "io/network.h"

namespace vrlog::net {

// Random at each boot, and equal on all shards of a process.
using ProcessId = StrongInteger<struct ProcessIdTag, std::uint64_t>;
// Names one connection of one PeerNetwork, and is never reused by it.
using ConnectionId = StrongInteger<struct ConnectionIdTag, std::uint64_t>;

// Each lane has its own connection, so that it cannot delay another.
enum class Lane : std::uint8_t {
  kReplication,
  kBulk,
  // The sender always opens the connection, and replies return on it through send_reply. It
  // therefore works for a process that does not own its node's address: one that has released its
  // storage to a successor, or one that is not registered yet.
  kRequest,
};
BOOST_DESCRIBE_ENUM(Lane, kReplication, kBulk, kRequest)

// What a process declares about itself on every connection.
struct PeerIdentity {
  // ClusterId{} until the node has joined a cluster.
  ClusterId cluster_id;
  NodeId node_id;
  DiskId disk_id;
  ProcessId process_id;
  io::Address advertised_address;
  std::string build_version;
  std::string build_id;
  format::FormatSupport format_support;

  bool operator==(const PeerIdentity&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("cluster_id", self.cluster_id);
    field("node_id", self.node_id);
    field("disk_id", self.disk_id);
    field("process_id", self.process_id);
    field("advertised_address", self.advertised_address);
    field("build_version", self.build_version);
    field("build_id", self.build_id);
    field("format_support", self.format_support);
  }
};

// The common name that a node's certificate must have. Each cluster has its own authority.
inline std::string make_certificate_name(NodeId node) { return fmt::format("node-{}", node); }

}  // namespace vrlog::net
