#pragma once

#include "storage/superseded_replicas.h"

namespace vrlog::replica {

// For storage::DirectoryOptions::release_superseded. It returns once plan_lifecycle_step permits
// the deletion of the copy at path, which may take an archive. Blocks.
Result<> release_superseded_copy(io::Disk& disk, const std::string& path,
                                 const storage::RecoveredReplica& replica,
                                 const storage::SupersededReplica& evidence);

}  // namespace vrlog::replica
