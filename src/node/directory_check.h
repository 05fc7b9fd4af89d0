#pragma once

#include "storage/data_directory.h"

namespace vrlog::node {

// Returns kUnsupportedVersion or kRefused if this build cannot load a partition's checkpoint, as
// when it retains a newer segment layout. Storage does not interpret checkpoints, so every check of
// a directory calls this after storage::inspect_directory.
Result<> check_checkpoints(const storage::DataDirectory& directory);

}  // namespace vrlog::node
