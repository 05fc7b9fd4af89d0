#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/lifetime.h"
#include "partition/compaction/range_inventory.h"
#include "storage/segment/range_file.h"
#include "storage/segment/segment_log.h"
#include "vsr/state_machine.h"

namespace vrlog::partition {

class RangeRebuilder;

// Reads, writes and deletes the range files in the segment directory of one replica, and limits the
// deletion of its segments, as its RangeInventory decides.
//
// A file with a revision that neither the replica nor its donor has applied stays, because the
// primary may have counted it toward a majority.
class RangeFileStore final : public vsr::RangeStore {
 public:
  using ReadCallback = Function<void(Result<Buffer>)>;

  RangeFileStore(storage::SegmentLog& segments, const LogState& log, storage::SegmentCache& cache,
                 vsr::StateMachineHost& host)
      : segments_(segments), log_(log), cache_(cache), host_(host) {}

  // Lists the directory, blocking.
  Result<> open_files();
  // Starts no more writes, and reports when those in flight have ended.
  void close_files(Task on_closed);
  // Follows each change of the applied ranges.
  void handle_state_change();
  // Replaces that call after a snapshot has been loaded.
  void handle_snapshot();
  void start_leading();
  void handle_checkpoint_start() { inventory_.start_checkpoint(); }
  void handle_checkpoint_durable();
  // Deletes the records that only a state transfer has kept, if the disk now lacks space.
  void review_space();
  // Runs after each repair.
  void set_repair_listener(Task listener) { repair_listener_ = std::move(listener); }

  bool has_missing_file() const { return !inventory_.get_missing_files().empty(); }
  std::uint64_t get_stored_size() const { return inventory_.get_intact_size(); }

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
  std::function<Result<>(io::Disk&, std::uint64_t)> make_space_check(bool is_urgent = false) const;

  std::vector<format::RangeFile> list_files() const override {
    return inventory_.list_applied_files();
  }
  std::pair<Offset, std::uint64_t> get_end_and_revision() const override {
    return {log_.compaction.end_offset, log_.compaction.revision};
  }
  std::vector<format::RangeFile> list_missing_files() const override {
    return inventory_.get_missing_files();
  }
  bool has_file(const format::RangeFile& file) const override { return inventory_.has_file(file); }
  bool is_obsolete(const format::RangeFile& file) const override {
    return inventory_.is_obsolete(file);
  }
  bool is_empty() const override { return inventory_.is_empty(); }
  std::vector<format::RangeFile> list_stored_files() const override {
    return inventory_.list_complete_files();
  }
  std::optional<Offset> find_kept_segment_start() const override {
    return inventory_.find_kept_segment_start();
  }
  Result<> check_offer(const format::RangeFile& file) const override;
  bool adopt_donor_ranges(vsr::CommittedRanges ranges) override;
  void sync_replaced_records(Task on_synced) override;
  void export_damaged_bytes(const format::RangeFile& file, std::uint64_t position,
                            ReadCallback on_done) override;
  void combine_blocks(std::vector<Buffer> copies, ReadCallback on_done) override;
  bool can_rebuild_file(const format::RangeFile& file) const override {
    return log_.compaction.has_file(file) && inventory_.has_predecessor(file);
  }
  void rebuild_file(const format::RangeFile& file, Callback on_done) override;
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
  void handle_inventory_change();
  void delete_replaced_files();
  void handle_import(const format::RangeFile& file);
  void start_rebuild(const format::RangeFile& file, Offset start, Callback on_done);
  void continue_rebuild(std::shared_ptr<RangeRebuilder> rebuilder, ReadCallback on_done);
  io::DiskQueue& get_read_queue();
  io::DiskQueue& get_write_queue();
  Result<Buffer> accept_read(const format::RangeFile& file, Result<storage::RangeFileRead> read);
  Error report_damage(const format::RangeFile& file);
  void verify_blocks(const Verification& start, std::size_t max_size,
                     Function<void(Result<Verification>)> on_done);
  void continue_verification(const Verification& start, Callback on_done);

  storage::SegmentLog& segments_;
  GroupId group_ = segments_.get_table().get_group();
  const std::string& directory_ = segments_.get_table().get_directory();
  const LogState& log_;
  storage::SegmentCache& cache_;
  vsr::StateMachineHost& host_;
  Task repair_listener_;
  RangeInventory inventory_{log_, segments_.get_table()};
  // Oldest first.
  std::vector<CachedIndex> indexes_;
  Verification scrub_;
  // Since when a committed file has lacked space.
  std::optional<MonotonicTime> shortage_time_;
  // An import has seen a full disk since the replica last had all committed files.
  bool was_disk_full_ = false;
  // Each is created by its first job.
  std::unique_ptr<io::DiskQueue> rebuild_queue_;
  std::unique_ptr<io::DiskQueue> read_queue_;
  std::unique_ptr<io::DiskQueue> write_queue_;
  bool is_closed_ = false;
  Lifetime lifetime_;
};

}  // namespace vrlog::partition
