#pragma once

#include "base/function.h"
#include "node/config/config.h"
#include "node/process/messages.h"

namespace vrlog::node {

struct UpgradeOptions {
  // If it is empty, the node keeps its binary.
  std::string binary;
  // How long to wait for the node to accept the request and obtain its restart permit.
  Duration permit_timeout = 24h;
  // How long the new process may take to boot and catch up before the node returns to the old one.
  Duration catch_up_timeout = 120s;
};

UpgradeRequest make_upgrade_request(const std::string& binary, const UpgradeOptions& options);

struct UpgradeOutcome {
  BuildInfo build;
  // If false, the node is down and only its binary_link has changed.
  bool was_running = false;
};

// Switches the node of source, on this machine, to another binary. It blocks until the new process
// has caught up. Ending the calling process cancels an upgrade that still waits for its permit.
// kRefused and kUnsupportedVersion mean that the preflight failed and the node was not disturbed.
Result<UpgradeOutcome> upgrade_node(const ConfigSource& source, const UpgradeOptions& options,
                                    Function<void(const std::string&)> on_progress);

// Makes the node of source use path, which its configuration lists: it formats an empty directory,
// and takes back one that has its files. A running node is replaced as by upgrade_node.
Result<UpgradeOutcome> add_disk(const ConfigSource& source, const std::string& path,
                                const UpgradeOptions& options,
                                Function<void(const std::string&)> on_progress);

}  // namespace vrlog::node
