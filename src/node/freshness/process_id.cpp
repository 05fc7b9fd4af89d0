#include "node/freshness/process_id.h"

#include "control/stored_types.h"

namespace vrlog::node {
namespace {

constexpr unsigned kRandomBitCount = 32;
// The process IDs of builds without this version are wholly random.
constexpr FormatVersion kFirstStructuredVersion{4};

}  // namespace

net::ProcessId make_process_id(const Buffer& metadata_file, format::VersionRange versions,
                               std::uint64_t random_value) {
  const auto file = control::parse_node_file<control::MetadataFile>(metadata_file, versions);
  const std::uint64_t version = file ? file->snapshot.version.value : 0;
  return net::ProcessId{(version << kRandomBitCount) | (random_value >> kRandomBitCount)};
}

bool is_disk_replaced(const net::PeerIdentity& peer, const control::ClusterMetadata& metadata) {
  const control::NodeInfo* registered = metadata.find_node(peer.node_id);
  if (registered != nullptr && registered->process_id == peer.process_id) return false;
  if (metadata.lineage->is_disk_retired(peer.disk_id)) return true;
  const std::uint64_t boot_version = peer.process_id.value >> kRandomBitCount;
  return registered != nullptr && registered->disk_id == peer.disk_id &&
         registered->peer_address != peer.advertised_address &&
         peer.format_support.versions.max >= kFirstStructuredVersion &&
         boot_version < registered->registration_version.value;
}

}  // namespace vrlog::node
