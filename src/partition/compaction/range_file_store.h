#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "base/lifetime.h"
#include "partition/partition_state.h"
#include "storage/segment/range_file.h"
#include "storage/segment/segment_cache.h"
#include "vsr/state_machine.h"

namespace vrlog::partition {

// The range files in the segment directory of one replica.
//
// A file is deleted only after a durable checkpoint has made it obsolete. One with a revision that
// the replica has not applied yet stays, because the primary may have counted it toward a majority.
class RangeFileStore final : public vsr::RangeStore {
 public:
  using ReadCallback = Function<void(Result<Buffer>)>;

  RangeFileStore(GroupId group, const std::string& directory, const LogState& log,
                 storage::SegmentCache& cache, vsr::StateMachineHost& host)
      : group_(group), directory_(directory), log_(log), cache_(cache), host_(host) {}

  // Lists the directory, blocking.
  Result<> open_files();
  // Starts no more writes, and reports when those in flight have ended.
  void close_files(Task on_closed);
  // Follows each change of the applied ranges.
  void handle_state_change();
  void handle_checkpoint_start() { releasable_files_ = obsolete_files_; }
  void handle_checkpoint_durable();
  // Runs after each repair.
  void set_repair_listener(Task listener) { repair_listener_ = std::move(listener); }

  bool has_missing_file() const { return !missing_files_.empty(); }
  std::uint64_t get_stored_size() const;

  // See storage::read_range_batches. Returns kCorruption if the first batch is damaged.
  void read_batches(const format::RangeFile& file, const storage::BatchQuery& query,
                    ReadCallback on_done);
  // Verifies about max_size more bytes, and reports the count, or 0 at the end of a pass.
  void scrub_files(std::size_t max_size, Function<void(std::size_t)> on_done);
  // Reports a new file without a name, whose space is freed when it is closed.
  void open_scratch_file(Function<void(Result<std::unique_ptr<io::File>>)> on_done);
  // Deletes a file that no command names or will name.
  void discard_file(const format::RangeFile& file);
  // Returns a check for disk jobs, which fails unless size more bytes may be written.
  std::function<Result<>(io::Disk&, std::uint64_t)> make_space_check() const;

  std::vector<format::RangeFile> list_files() const override;
  std::pair<Offset, std::uint64_t> get_end_and_revision() const override {
    return {log_.compaction.end_offset, log_.compaction.revision};
  }
  std::vector<format::RangeFile> list_missing_files() const override { return missing_files_; }
  bool has_file(const format::RangeFile& file) const override {
    return intact_files_.contains(file) &&
           (file != last_found_file_ || log_.compaction.has_file(file));
  }
  bool is_obsolete(const format::RangeFile& file) const override;
  void export_blocks(const format::RangeFile& file, std::uint64_t position, std::size_t max_size,
                     ReadCallback on_done) override;
  void import_blocks(const format::RangeFile& file, std::uint64_t position, Buffer blocks,
                     Callback on_done) override;
  void verify_file(const format::RangeFile& file, Callback on_done) override;

 private:
  // The part of a file that has been read from the device.
  struct Verification {
    format::RangeFile file;
    std::uint64_t position = 0;
    Checksum checksum;
  };
  using CachedIndex = std::pair<format::RangeFile, std::shared_ptr<const storage::RangeFileIndex>>;

  storage::RangeFileName make_name(const format::RangeFile& file) const {
    return {directory_, group_, file};
  }
  io::DiskQueue& get_read_queue();
  io::DiskQueue& get_write_queue();
  Result<Buffer> accept_read(const format::RangeFile& file, Result<storage::RangeFileRead> read);
  Error report_damage(const format::RangeFile& file);
  void verify_blocks(const Verification& start, std::size_t max_size,
                     Function<void(Result<Verification>)> on_done);
  void continue_verification(const Verification& start, Callback on_done);

  GroupId group_;
  const std::string& directory_;
  const LogState& log_;
  storage::SegmentCache& cache_;
  vsr::StateMachineHost& host_;
  Task repair_listener_;
  // Includes the damaged and the incomplete ones.
  std::set<format::RangeFile> known_files_;
  std::set<format::RangeFile> intact_files_;
  // The previous process may have ended before it synced this name. Unless a command has named the
  // file already, it counts toward a majority only after another import.
  std::optional<format::RangeFile> last_found_file_;
  std::vector<format::RangeFile> missing_files_;
  std::vector<format::RangeFile> obsolete_files_;
  // Those that were obsolete when the last checkpoint started.
  std::vector<format::RangeFile> releasable_files_;
  // Oldest first.
  std::vector<CachedIndex> indexes_;
  Verification scrub_;
  // Both are created by their first job.
  std::unique_ptr<io::DiskQueue> read_queue_;
  std::unique_ptr<io::DiskQueue> write_queue_;
  bool is_closed_ = false;
  Lifetime lifetime_;
};

}  // namespace vrlog::partition
