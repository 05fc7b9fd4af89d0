#include "replica/lifecycle/superseded_copy.h"

#include "base/log.h"
#include "replica/history/replica_archive.h"
#include "replica/lifecycle/lifecycle_policy.h"
#include "storage/replica_files.h"

namespace vrlog::replica {

Result<> release_superseded_copy(io::Disk& disk, const std::string& path,
                                 const storage::RecoveredReplica& replica,
                                 const storage::SupersededReplica& evidence) {
  SupersededCopy copy{.is_empty = evidence.is_empty,
                      .is_replaced = evidence.is_replaced,
                      .is_forked = TRY(storage::read_fork_marker(disk, path)).has_value()};
  const bool should_archive = std::holds_alternative<step::Archive>(plan_lifecycle_step(copy));
  const bool is_archived = should_archive && !TRY(storage::list_names(disk, path)).empty();
  log_info("event=replica_superseded path={:?} is_archived={}", path, is_archived);
  if (should_archive) {
    TRY(ReplicaArchive::capture_superseded_replica(replica).write_files(disk, path));
    copy.is_archived = true;
  }
  CHECK(std::holds_alternative<step::Delete>(plan_lifecycle_step(copy)), "path={}", path);
  return {};
}

}  // namespace vrlog::replica
