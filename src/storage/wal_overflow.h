#pragma once

#include "storage/replica_catalog.h"
#include "storage/wal_overflow_file.h"

namespace vrlog::storage {

// Extends the log that state names over the replica's entries in overflow files. A boot that does
// not read such a file, because it is damaged or the release is older than 1.5.0, then finds a hole
// in the log instead of a shorter log.
void record_overflow_head(const LiveReplica& replica, format::DurableState& state);

// Moves the unapplied entries of stalled groups from the WAL ring to overflow files, so that they
// block no other group. See "Progress" in docs/internals/protocol.md.
class WalOverflow {
 public:
  struct Callbacks {
    // Writes the slot's last submitted state again, without waiting for its queued entries.
    Function<void(ReplicaSlot&, Task on_durable)> rewrite_state;
    // Follows each request_space, whether or not it has freed space.
    Task on_checked;
  };

  WalOverflow(StoreContext& context, ReplicaCatalog& catalog, Callbacks callbacks);

  // Adds the entries of files to the indexes. Precedes the addition of the ring's entries.
  void open_files(const std::vector<ScannedOverflowFile>& files);
  // A write or a group waits for space. If the entries that stay unapplied for stall_timeout exceed
  // a quarter of the ring, or the ring has no space to relocate them, all of them leave it.
  void request_space();
  // Whether boot would use an entry of an overflow file with a version outside range.
  bool has_version_outside(format::VersionRange range) const;
  // Verifies one more file, and reports its size, or 0 at the end of a pass. The unapplied entries
  // that it has lost are written to a new file. A checkpoint of the applied ones is already due.
  void scrub_next_file(Function<void(std::size_t)> on_done);
  bool has_files() const { return !files_.empty(); }
  FileQueue& get_file_queue() { return file_queue_; }

 private:
  static constexpr Duration kCleanupInterval = 1s;

  struct PendingFile {
    std::vector<WalEntry> entries;
    std::size_t size = 0;
  };

  std::uint64_t get_max_stalled_size() const {
    return context_.options.should_always_overflow ? 0 : context_.record.wal.size / 4;
  }
  bool is_relocation_blocked() const;
  std::vector<WalEntry> list_ring_entries() const;
  // Returns null if entry has been applied or abandoned, or its replica has been replaced.
  const WalEntry* find_current_entry(const WalEntry& entry) const;
  void move_stalled_entries();
  void write_files(const std::vector<WalEntry>& entries);
  void write_file(PendingFile pending);
  void release_entries(const std::vector<WalEntry>& entries);
  void repair_file(const OverflowFile& file, const std::set<StoredEntryId>& intact_ids);
  void add_file(OverflowFile file);
  void delete_unused_files();

  StoreContext& context_;
  ReplicaCatalog& catalog_;
  Callbacks callbacks_;
  // A file is unused once this is its only reference.
  std::vector<OverflowFile> files_;
  // A later boot may read more of these. They stay until each group has applied its awaited op.
  std::vector<OverflowFile> damaged_files_;
  std::map<GroupId, Op> awaited_ops_;
  // During a pass of scrub_next_file, the files that it has not read yet.
  std::optional<std::vector<OverflowFile::weak_type>> unscrubbed_files_;
  // The unapplied entries of the ring when stall_timer_ started.
  std::vector<WalEntry> candidates_;
  // The tail at that time.
  WalPosition stalled_tail_ = 0;
  // From request_space until on_checked.
  bool is_busy_ = false;
  FileQueue file_queue_ = context_.create_file_queue();
  std::unique_ptr<io::Timer> stall_timer_ =
      context_.loop.create_timer([this] { move_stalled_entries(); });
  std::unique_ptr<io::Timer> cleanup_timer_ =
      context_.loop.create_timer([this] { delete_unused_files(); });
};

}  // namespace vrlog::storage
