#pragma once

#include <deque>
#include <functional>
#include <set>

#include "storage/node_store.h"
#include "storage/volume_set.h"

namespace vrlog::storage {

// The operations of NodeStore, applied to every volume. A write completes once each volume has it,
// or is durably marked as stale on the others. A failed, full or hung volume thus delays writes
// only briefly, and the next boot knows which volumes have all completed ones.
class MirroredNodeStore {
 public:
  using ErrorHandler = Function<void(const std::string& path, const Error&)>;

  // volumes has been started. After on_error, the caller must call remove_volume or stop the node.
  MirroredNodeStore(const VolumeSet& volumes,
                    absl::FunctionRef<io::EventLoop&(const std::string& path)> get_loop,
                    ErrorHandler on_error);

  // Only the fields that all volumes share are meaningful.
  const NodeRecord& get_record() const { return get_first_store().get_record(); }
  format::VersionRange get_supported_versions() const {
    return get_first_store().get_supported_versions();
  }

  // Whether the volume works, and has every completed write.
  bool is_volume_current(std::uint64_t directory_id) const;

  void set_cluster_id(ClusterId cluster_id, Task on_durable);
  void set_format_levels(FormatVersion level, FormatVersion floor, Task on_durable);
  void mark_restored(Task on_durable);
  void write_file(const std::string& name, VersionedContent content, Task on_durable);
  void write_unversioned_file(const std::string& name, Buffer content, Task on_durable);
  void remove_file(const std::string& name, Task on_durable);
  void adopt_unversioned_file(const std::string& name, const VersionedContent& file);
  void start_scrubbing(Duration interval);
  // No write may follow. on_closed may destroy this object.
  void close_store(Task on_closed);

  // Closes the files of a failed volume. Another volume must remain.
  void remove_volume(const std::string& path);

 private:
  using Write = std::function<void(NodeStore&, Task on_durable)>;

  struct Mirror {
    std::string path;
    std::uint64_t directory_id = 0;
    // Null after remove_volume.
    std::unique_ptr<NodeStore> store;
    std::set<std::uint64_t> pending_write_ids;
    // It gets their newest content when its pending writes have completed.
    std::set<std::string> skipped_files;
    bool is_closed = false;
  };

  // Without content, the result removes the file.
  static Write make_file_write(const std::string& name, std::optional<VersionedContent> content);
  NodeStore& get_first_store() const;
  bool is_stale(const Mirror& mirror) const;
  // Returns the mirrors that a write must reach.
  std::vector<const Mirror*> list_awaited_mirrors() const;
  // file_name is empty for a write of the record.
  void submit_write(const std::string& file_name, const Write& write, Task on_durable);
  void start_write(Mirror& mirror, std::uint64_t write_id, const Write& write);
  void catch_up(Mirror& mirror);
  void set_stale(const Mirror& mirror, bool is_now_stale);
  void mark_lagging_mirrors();
  void complete_writes();
  void finish_closing();

  io::EventLoop& loop_;
  ErrorHandler on_error_;
  VolumeList volumes_;
  std::deque<Mirror> mirrors_;
  // The last write of each file, by name.
  std::map<std::string, Write> file_writes_;
  std::map<std::uint64_t, Task> completions_;
  Task on_closed_;
  std::uint64_t last_write_id_ = 0;
  // The last write that changed which mirrors are stale.
  std::uint64_t stale_write_id_ = 0;
  // Set while lag_timer_ runs: the last write at its start.
  std::optional<std::uint64_t> timed_write_id_;
  std::unique_ptr<io::Timer> lag_timer_ = loop_.create_timer([this] { mark_lagging_mirrors(); });
};

}  // namespace vrlog::storage
