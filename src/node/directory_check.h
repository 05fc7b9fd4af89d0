#pragma once

#include "storage/data_directory.h"

namespace vrlog::node {

// Returns kUnsupportedVersion or kRefused if this build cannot load a replica, as when it retains a
// newer segment layout or its log sets a newer format. Storage interprets neither checkpoints nor
// entries, so every check of a directory calls this after storage::inspect_directory.
Result<> check_replicas(io::Disk& disk, const storage::DataDirectory& directory);

}  // namespace vrlog::node
