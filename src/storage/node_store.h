#pragma once

#include "storage/data_directory.h"
#include "storage/file_queue.h"
#include "storage/record_writer.h"

namespace vrlog::storage {

DiskId generate_disk_id(io::EventLoop& loop);

// Returns support without the versions above floor, which no byte of the directory uses.
format::FormatSupport limit_support(format::FormatSupport support, FormatVersion floor);

// One directory's node record and small node-wide files. Each kind becomes durable in call order.
// After a failed write it calls on_fatal_error once and completes nothing more.
class NodeStore {
 public:
  // directory has been started.
  NodeStore(io::EventLoop& loop, const DataDirectory& directory,
            Function<void(const Error&)> on_fatal_error);

  // Includes changes that are not durable yet.
  const NodeRecord& get_record() const { return record_; }
  format::VersionRange get_supported_versions() const { return options_.support.versions; }

  void set_cluster_id(ClusterId cluster_id, Task on_durable);
  // Requires level <= floor, both in this build's range. Before lowering the floor, rewrite every
  // node file and complete ShardStore::purge_newer_formats on every shard.
  void set_format_levels(FormatVersion level, FormatVersion floor, Task on_durable);
  // For a rollback that a peer detected. disk_id is new; the next boot sets
  // LogDamage::is_restored in all replicas.
  void mark_restored(DiskId disk_id, Task on_durable);
  void set_volumes(VolumeList volumes, Task on_durable);

  // Replaces a file atomically. name is a constant of the program, such as "metadata". While the
  // disk has no space the write waits.
  void write_file(const std::string& name, VersionedContent content, Task on_durable);

  // The same for a file whose content is equal in all format versions. Its frame follows the format
  // level from now on.
  void write_unversioned_file(const std::string& name, Buffer content, Task on_durable);

  // In order with the writes. A missing file is no error.
  void remove_file(const std::string& name, Task on_durable);
  // Declares that a file which boot found is such a file.
  void adopt_unversioned_file(const std::string& name, const VersionedContent& file);

  // Verifies the node record and the files once in each interval, and rewrites what is damaged.
  void start_scrubbing(Duration interval);
  // Drops the waiting writes and all completions, and reports once no write is in flight.
  void close_store(Task on_closed);

 private:
  void scrub_files();
  void write_record(Task on_durable);
  void handle_error(const Error& error);

  io::EventLoop& loop_;
  DirectoryOptions options_;
  std::shared_ptr<io::DirectoryLock> lock_;
  NodeRecord record_;
  // Null once it has been called.
  Function<void(const Error&)> on_fatal_error_;
  StorageStatistics statistics_;
  RecordWriter records_;
  FileQueue files_;
  // The content of each file as of the last write that was submitted, by file name.
  std::map<std::string, Buffer> frames_;
  std::map<std::string, Buffer> unversioned_contents_;
  std::unique_ptr<io::Timer> scrub_timer_;
};

}  // namespace vrlog::storage
