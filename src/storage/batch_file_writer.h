#pragma once

#include <absl/functional/function_ref.h>

#include <list>

#include "storage/batch_file_format.h"
#include "storage/segment/batch_file.h"
#include "storage/store_context.h"

namespace vrlog::storage {

// What an entry appends to the segments.
struct EntryBatches {
  // A slice of the entry's frame, or empty.
  Buffer batches;
  bool starts_segment = false;
};

// Writes one replica's large entries to batch files, one job at a time, and then gives the WAL
// their references. An entry whose write fails goes to the WAL in full.
//
// A file keeps its name until no boot can need an entry of it: the durable checkpoint covers them
// all, or the WAL's tail has passed their references.
class BatchFileWriter {
 public:
  BatchFileWriter(StoreContext& context, GroupId group, Op checkpoint);

  void add_recovered_file(BatchFileName name, const RecoveredBatchFile& recovered);
  // Queues the entry in the WAL, and writes its batches to a file if it qualifies.
  WalSequence append_entry(const format::Entry& entry, WalIndex& index,
                           absl::FunctionRef<EntryBatches()> find_batches);
  // Call it once for each entry, in order, before it is applied. Returns its file, or null.
  std::shared_ptr<BatchFile> take_entry_file(format::EntryId id);
  void advance_checkpoint(Op op);

  // The bytes of applied entries that a checkpoint would free, or 0 if one has been requested.
  std::uint64_t get_releasable_size() const { return is_checkpoint_requested_ ? 0 : applied_size_; }
  std::uint64_t get_requested_size() const { return is_checkpoint_requested_ ? applied_size_ : 0; }
  void request_checkpoint();
  // Gives up all entries. The WAL must discard them too, or write nothing more.
  void drop_entries();
  // Requires that the WAL has no reference that a boot would use.
  void remove_files();
  // Follows drop_entries, once the record of a new replica with checkpoint is durable.
  void start_replica(Op checkpoint) {
    checkpoint_ = checkpoint;
    is_retired_ = false;
    remove_files();
  }
  // Runs task once the jobs that have been submitted have ended.
  void wait_for_jobs(Task task) { run_after_jobs(*queue_, std::move(task)); }

 private:
  // Only jobs touch it.
  struct OpenFile {
    std::unique_ptr<io::File> file;
    std::uint64_t size = 0;
    CompressionBackoff backoff;
  };

  struct File {
    BatchFileName name;
    std::shared_ptr<BatchFile> shared;
    // Null once the file takes no more entries.
    std::shared_ptr<OpenFile> open_file;
    Permit permit;
    format::EpochView view;
    Offset end_offset;
    Op last_op;
    WalSequence last_sequence = 0;
    // The end of its references in the WAL, once they are durable and the file is closed.
    WalPosition wal_end = kNoWalPosition;
    bool may_truncate = true;
  };

  struct PendingEntry {
    format::Entry entry;
    Buffer batches;
    WalSequence sequence = 0;
    BatchFileName name;
    std::shared_ptr<BatchFile> shared;
    std::shared_ptr<OpenFile> open_file;
  };

  // An entry above the checkpoint.
  struct StoredEntry {
    format::EntryId id;
    std::size_t size = 0;
    std::shared_ptr<BatchFile> shared;
  };

  struct Job;
  struct JobResult;

  // Returns the file that takes the entry, or null.
  File* select_file(const format::Entry& entry, const EntryBatches& content);
  bool update_credit(const format::Entry& entry, Bytes batches);
  bool has_open_file() const { return !files_.empty() && files_.back().open_file; }
  void close_file();
  // Later entries go to the WAL until they have earned the credit again.
  void deactivate_writer();
  void schedule_job();
  void start_job();
  void finish_job(const Job& job, const Result<JobResult>& result);
  // Stops counting the entries up to op.
  void release_entries(Op op);
  void start_timer();
  void handle_timer();
  void remove_unneeded_files();
  void remove_file(const File& file);

  StoreContext& context_;
  GroupId group_;
  std::string replica_path_;
  Op checkpoint_;
  std::unique_ptr<io::DiskQueue> queue_;
  std::list<File> files_;
  std::deque<PendingEntry> pending_entries_;
  std::deque<StoredEntry> unapplied_entries_;
  std::deque<StoredEntry> applied_entries_;
  std::uint64_t applied_size_ = 0;
  // See StorageOptions::batch_file_credit.
  std::int64_t credit_ = 0;
  bool is_active_ = false;
  // From drop_entries until start_replica.
  bool is_retired_ = false;
  bool is_writing_ = false;
  bool is_checkpoint_requested_ = false;
  bool has_recent_entry_ = false;
  bool is_timer_running_ = false;
  std::unique_ptr<io::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace vrlog::storage
