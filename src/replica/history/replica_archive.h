#pragma once

#include "replica/history/surviving_log.h"
#include "storage/shard_store.h"
#include "vsr/replica.h"

namespace vrlog::replica {

inline constexpr std::string_view kArchivedPartPrefix = "part-";

// What a copy holds outside its directory, and how that becomes an archive. It is the only writer
// of archives, and no node reads or deletes one.
class ReplicaArchive {
 public:
  // These three add a file with the entries above the checkpoint to the copy's directory, and
  // rename that to `<group>.fork-<op>-<checksum>`, after its last entry.
  // The directory must hold a checkpoint of every applied entry.
  static ReplicaArchive capture_stopped_replica(const vsr::Replica& protocol);
  // With is_unverified, the name has `unverified` for `fork`.
  static ReplicaArchive capture_surviving_log(const SurvivingLog& log, bool is_unverified);
  // An empty directory stays as it is.
  static ReplicaArchive capture_superseded_replica(const storage::RecoveredReplica& replica);

  // These two leave the copy's directory unchanged.
  // An unverified archive with only checkpoint.
  static ReplicaArchive capture_checkpoint(const storage::CheckpointFile& checkpoint,
                                           FormatVersion version);
  // The archive `<group>.replaced-<first op>-<last checksum>` with only entries, which are
  // consecutive. The name determines the content, so a second write changes nothing.
  static ReplicaArchive capture_entries(std::span<const format::Entry> entries);

  // Blocks.
  Result<> write_files(io::Disk& disk, const std::string& replica_path) const;
  // Runs write_files in order with the other file work of group. See submit_replica_work.
  void submit_write(storage::ShardStore& store, GroupId group, Task on_durable) const;

 private:
  enum class Kind : std::uint8_t { kRenamed, kRenamedUnlessEmpty, kSeparate };

  ReplicaArchive(Kind kind, std::string suffix) : kind_(kind), suffix_(std::move(suffix)) {}

  void add_entries(std::span<const format::Entry> entries);

  Kind kind_;
  // The archive's path is that of the copy and this suffix.
  std::string suffix_;
  const char* event_name_ = "replica_archived";
  // The names and contents, in the order of their writes.
  std::vector<std::pair<std::string, Buffer>> files_;
};

}  // namespace vrlog::replica
