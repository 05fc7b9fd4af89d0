#pragma once

#include "environment/machine.h"
#include "log_checker.h"
#include "storage/data_directory.h"

namespace vrlog::simulation {

// Returns the last op up to the recorded head whose entry the replica lacks.
std::optional<Op> find_missing_op(const storage::RecoveredReplica& replica);

// The replicas that a boot does not run at first, by the path of their volume and their group.
using InactiveReplicas = std::map<std::pair<std::string, GroupId>, storage::RecoveredReplica>;

// Decodes one node's WAL and record writes as they complete, and reports them to a LogChecker.
class DiskObserver {
 public:
  DiskObserver(NodeId node, LogChecker& logs) : node_(node), logs_(logs) {}

  void observe_operation(const environment::DiskOperation& operation,
                         const environment::FileSystem& files);
  // Adds the writes that completed during a crash. An intact disk must have lost nothing.
  void observe_boot(const storage::DataDirectory& directory, InactiveReplicas inactive_replicas);
  // The boot has synced the records of directory. Until then, a power loss can undo the last write.
  void observe_boot_end(const storage::DataDirectory& directory);
  // A fault has changed or lost durable bytes.
  void mark_damaged() { is_intact_ = false; }
  void observe_restore() { logs_.record_restore(node_); }
  bool is_intact() const { return is_intact_; }
  // Returns the file position of the last write with entries to the WAL at path.
  std::uint64_t get_last_wal_position(const std::string& path) { return last_wal_positions_[path]; }

 private:
  struct PartialWrite {
    BufferBuilder payload;
    std::size_t sector_count = 0;
  };

  void observe_removal(std::string_view path, const environment::FileSystem& files);
  void observe_wal_sectors(const environment::DiskOperation& operation);
  void observe_record_slots(const environment::DiskOperation& operation,
                            const environment::FileSystem& files);
  void observe_replica(const std::string& volume, const storage::RecoveredReplica& replica);
  void check_recorded_log(const storage::RecoveredReplica& replica);
  // Returns false for the placeholder that a move creates on its target volume, and for an inactive
  // replica.
  bool record_location(std::string_view path, const format::DurableState& state);
  void observe_tombstone(std::string_view path, GroupId group);
  void observe_state(const format::DurableState& state);
  void record_durable_view(const format::DurableState& state);

  NodeId node_;
  LogChecker& logs_;
  bool is_intact_ = true;
  // The identity of each group's replica on each volume.
  std::map<GroupId, std::map<std::string, format::Member>> locations_;
  // One runs after all if it is a standby, or if the volume of the other replica fails in the boot.
  InactiveReplicas inactive_replicas_;
  std::map<std::pair<GroupId, format::Member>, format::EpochView> durable_views_;
  std::map<std::string, std::uint64_t> last_wal_positions_;
  // A write that wraps around the ring arrives in two parts.
  std::map<std::pair<std::string, storage::WalPosition>, PartialWrite> partial_writes_;
};

}  // namespace vrlog::simulation
