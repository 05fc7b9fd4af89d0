#include "storage/directory_write_back.h"

#include "storage/files.h"

namespace vrlog::storage {
namespace {

// Closing the store waits for one job.
constexpr std::size_t kGroupsPerJob = 8;

}  // namespace

void DirectoryWriteBack::add_group(GroupId group) {
  groups_.push_back(group);
  if (!is_syncing_ && groups_.size() >= kMinGroupCount) sync_next_groups();
}

void DirectoryWriteBack::sync_next_groups() {
  is_syncing_ = !groups_.empty() && !context_.is_closing;
  if (!is_syncing_) return;
  std::vector<std::string> paths;
  for (; !groups_.empty() && paths.size() < kGroupsPerJob; groups_.pop_front())
    paths.push_back(get_segment_path(get_replica_path(context_.path, groups_.front())));
  queue_.submit_work(
      [paths = std::move(paths)](io::Disk& disk) -> Result<> {
        for (const std::string& path : paths) {
          // ext4 also writes the parent of a new directory. The replica may have been deleted.
          Result<> synced = disk.sync_directory(path);
          if (!synced && synced.error().code != ErrorCode::kNotFound) return synced;
        }
        return {};
      },
      [this] { sync_next_groups(); });
}

}  // namespace vrlog::storage
