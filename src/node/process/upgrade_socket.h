#pragma once

#include "node/options.h"
#include "node/process/channel.h"

// A node takes upgrade requests on an abstract Unix socket, which leaves no file in the data
// directory. Such a socket has no permissions, so each side checks the other's user ID.
namespace vrlog::node {

// With one data directory, the name is the same for all paths that lead to it. Each of several can
// fail or be replaced, so the name then has the node's ID and peer address.
Result<std::string> make_upgrade_socket_name(const NodeOptions& options);

// Adds the names of a running node whose list of data directories differs from that in options.
std::vector<std::string> list_upgrade_socket_names(const NodeOptions& options);

Result<io::Descriptor> listen_for_upgrades(const NodeOptions& options);
// Any local user can bind the name first. It then gets a random suffix, which
// connect_upgrade_channel finds in /proc/net/unix. Requires the lock of the data directories.
Result<io::Descriptor> listen_under_free_name(const NodeOptions& options);

// Accepts only root and the user of this process.
Result<Channel> accept_upgrade_channel(const io::Descriptor& listener);

// Returns kUnavailable if no process listens, and kPermissionDenied if only other users do.
Result<Channel> connect_upgrade_channel(const NodeOptions& options);

}  // namespace vrlog::node
