#pragma once

#include <deque>

#include "storage/checkpoint_log_file.h"
#include "storage/store_context.h"

namespace vrlog::storage {

// Append-only files with the checkpoint parts of all groups of a shard. One sync covers a batch. A
// batch starts at a block, so a torn one damages no earlier batch, and each process starts a file.
// The log moves the parts in use out of the emptiest files, and so stays near twice their size.
class CheckpointLog {
 public:
  // While can_delay returns true, a batch waits for the parts of other groups.
  CheckpointLog(StoreContext& context, LogFiles files, Function<bool()> can_delay);

  SharedPart append_part(GroupId group, VersionedContent content,
                         std::optional<Checksum> checksum = {});
  // Directly follows an append_part. Runs task once that part and all earlier ones are durable.
  void run_when_durable(Task task) { queue_.back().on_durable = std::move(task); }
  // Call it after parts were released.
  void schedule_compaction();
  // Reports once the present files with a frame above level are durably deleted.
  void purge_newer_files(FormatVersion level, Task on_done);
  FormatVersion get_newest_version() const;
  // Verifies the next file on the device and marks its damaged parts. Reports a positive byte
  // count, or 0 at the end of a pass.
  void scrub_next_file(Function<void(std::size_t)> on_done);
  std::vector<FileQueue*> list_file_queues() { return {&writes_, &deletions_}; }

 private:
  struct QueuedPart {
    SharedPart part;
    Buffer content;
    Task on_durable;
  };
  struct Purge {
    FormatVersion level;
    std::uint64_t end_number = 0;
    Task on_done;

    bool covers_file(std::uint64_t number, const LogFile& file) const {
      return number < end_number && file.newest_version > level;
    }
  };
  using FileReader = Result<Buffer> (*)(io::Disk&, const std::string&);

  // The active file is closed at this size.
  std::uint64_t get_min_file_size() const;
  void schedule_batch();
  void start_batch();
  void finish_batch(const std::shared_ptr<LogFile>& file, std::uint64_t position);
  void close_active_file() { active_number_ += files_.count(active_number_); }
  // No further part will be added to the file.
  bool is_closed(std::uint64_t number) const {
    return number < active_number_ && (batch_.empty() || number != batch_number_);
  }
  bool is_being_purged(std::uint64_t number, const LogFile& file) const {
    return !purges_.empty() && purges_.front().covers_file(number, file);
  }
  void compact_files();
  void finish_purges();
  std::optional<std::uint64_t> select_compacted_file() const;
  void delete_unused_files();
  void move_parts(std::uint64_t number);
  // Reports the intact parts of the file that are in use, and marks the others as damaged.
  void read_parts(std::uint64_t number, FileReader read_bytes,
                  Function<void(Result<std::vector<QueuedPart>>)> on_done);

  StoreContext& context_;
  Function<bool()> can_delay_;
  std::uint64_t target_file_size_;
  LogFiles files_;
  // The file of the next batch. It need not exist yet.
  std::uint64_t active_number_;
  std::deque<QueuedPart> queue_;
  // The parts that are being written, and their file.
  std::vector<QueuedPart> batch_;
  std::uint64_t batch_number_ = 0;
  std::deque<Purge> purges_;
  // The files that the current pass of scrub_next_file has not read are below this number.
  std::uint64_t scrub_end_number_ = UINT64_MAX;
  bool is_batch_scheduled_ = false;
  bool is_compaction_scheduled_ = false;
  bool is_moving_parts_ = false;
  bool is_deleting_files_ = false;
  FileQueue writes_ = context_.create_file_queue();
  // Deletions must not wait behind a write that has found no space.
  FileQueue deletions_ = context_.create_file_queue();
  std::unique_ptr<io::DiskQueue> reads_;
  std::unique_ptr<io::Timer> batch_timer_;
  std::unique_ptr<io::Timer> retry_timer_;
  Lifetime lifetime_;
};

}  // namespace vrlog::storage
