// The upper half of a process ID is the version of the metadata on its disk at boot. Peers can then
// tell a disk that has moved from the copy that stayed behind, with the messages of format 1.
#pragma once

#include "control/metadata.h"
#include "net/identity.h"

namespace vrlog::node {

net::ProcessId make_process_id(const Buffer& metadata_file, format::VersionRange versions,
                               std::uint64_t random_value);

// Whether the disk ID of peer is retired, or has been registered at another address by a process
// that the disk of peer did not know at boot.
bool is_disk_replaced(const net::PeerIdentity& peer, const control::ClusterMetadata& metadata);

}  // namespace vrlog::node
