#pragma once

#include "node/process/channel.h"

// A node takes upgrade requests on an abstract Unix socket, which leaves no file in the data
// directory. Such a socket has no permissions, so each side checks the other's user ID.
namespace vrlog::node {

// The name is the same for all paths that lead to one directory.
Result<std::string> make_upgrade_socket_name(const std::string& data_directory);

Result<io::Descriptor> listen_for_upgrades(const std::string& data_directory);

// Accepts only root and the user of this process.
Result<Channel> accept_upgrade_channel(const io::Descriptor& listener);

// Returns kUnavailable if no process listens.
Result<Channel> connect_upgrade_channel(const std::string& data_directory);

}  // namespace vrlog::node
