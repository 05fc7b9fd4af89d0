#pragma once

#include <string>
#include <vector>

#include "format/entry.h"
#include "io/event_loop.h"
#include "storage/read_errors.h"

namespace vrlog::storage {

// Returns the content of a shard's file of hints, which is empty if the file is missing. Blocks.
Result<Buffer> read_commit_hints(io::Disk& disk, const std::string& shard_path, ReadErrors& errors);

// The last applied entry of each slot of a shard's record table, written in the background.
//
// A durable record's commit point is usually much older. Without a hint, a replica that lost power
// takes the later entries for uncommitted, and lets another history replace them. An EntryId
// identifies its entry, so a lost, torn or stale hint is harmless, and write errors are ignored.
class CommitHints {
 public:
  // content is the result of read_commit_hints.
  CommitHints(io::EventLoop& loop, std::string shard_path, Bytes content);

  format::EntryId get_hint(std::uint32_t slot_index) const;
  void set_hint(std::uint32_t slot_index, format::EntryId id);
  // Blocks to write the hints at once.
  Result<> write_hints(io::Disk& disk) const;
  // Starts no further write, and reports when the one in flight has ended.
  void stop_writing(Task on_stopped);

 private:
  void start_write();
  void handle_write_done();

  std::string directory_;
  std::vector<std::uint8_t> image_;
  // image_ has changed since the last write began.
  bool is_dirty_ = false;
  bool is_writing_ = false;
  bool is_name_durable_ = false;
  Task on_stopped_;
  // Null after stop_writing.
  std::unique_ptr<io::Timer> timer_;
  std::unique_ptr<io::DiskQueue> queue_;
};

}  // namespace vrlog::storage
