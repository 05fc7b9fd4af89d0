#pragma once

#include "node/options.h"

namespace vrlog::node {

// Returns kUnavailable if the node would boot as a new one, although /etc/fstab has an optional
// mount for one of its data directories that is not mounted. That boot would retire its disks.
Result<> check_optional_mounts(const NodeOptions& options);

}  // namespace vrlog::node
