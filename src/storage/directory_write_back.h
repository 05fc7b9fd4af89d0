#pragma once

#include <deque>

#include "storage/store_context.h"

namespace vrlog::storage {

// Sends the directories of new replicas to the device, one at a time. The kernel would write those
// of a large topic together, 8 KiB for each replica on ext4, and the WAL would wait behind them.
// Nothing relies on these syncs. See journal/design/directory-write-back.md.
class DirectoryWriteBack {
 public:
  // The directories of fewer replicas are left to the kernel.
  static constexpr std::size_t kMinGroupCount = 256;

  explicit DirectoryWriteBack(StoreContext& context) : context_(context) {}

  // The directories of group have been created.
  void add_group(GroupId group);
  FileQueue& get_file_queue() { return queue_; }

 private:
  void sync_next_groups();

  StoreContext& context_;
  FileQueue queue_ = context_.create_file_queue();
  std::deque<GroupId> groups_;
  bool is_syncing_ = false;
};

}  // namespace vrlog::storage
