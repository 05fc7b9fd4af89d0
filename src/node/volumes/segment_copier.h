#pragma once

#include <deque>

#include "node/options.h"
#include "replica/replica_context.h"

namespace vrlog::node {

// Copies a replica's segment files to the same group's directory in another store, in passes. Each
// store's threads touch only its own disk. After an error, the copier can only be destroyed.
class SegmentCopier {
 public:
  SegmentCopier(GroupId group, replica::ReplicaContext& source, replica::ReplicaContext& target,
                Function<void(const Error&)> on_error)
      : group_(group), source_(source), target_(target), on_error_(std::move(on_error)) {}

  // Copies the files that have changed since the last pass, at the shard's transfer rate. The
  // replica may be running.
  void copy_changed_files(Task on_done);
  // The same at full speed for a closed replica. The target's segments are then equal and durable.
  void finish_copy(Task on_done);

 private:
  struct FileStamp {
    std::uint64_t size = 0;
    io::FileIdentity identity;
    std::int64_t change_time_ns = 0;

    bool operator==(const FileStamp&) const = default;
  };
  using FileStamps = std::map<std::string, FileStamp>;

  // Runs work(disk, the replica's directory) in the store, and then on_done(its value).
  void run_job(replica::ReplicaContext& context, auto work, auto on_done);
  static Result<FileStamps> list_files(io::Disk& disk, const std::string& replica_path);
  void start_files(FileStamps files);
  void continue_pass();
  void read_chunk(replica::TransferLimiter::Permit permit);
  void write_chunk(Buffer chunk, replica::TransferLimiter::Permit permit);
  void install_files();

  GroupId group_;
  replica::ReplicaContext& source_;
  replica::ReplicaContext& target_;
  Function<void(const Error&)> on_error_;
  Task on_done_;
  bool is_last_pass_ = false;
  // A later change of a file whose change time is below this gives it another stamp.
  std::int64_t max_stable_time_ns_ = 0;
  FileStamps listed_files_;
  // The files whose copies are equal for as long as they keep this stamp.
  FileStamps copied_files_;
  std::deque<std::string> pending_names_;
  // In the first pending file.
  std::uint64_t position_ = 0;
  Lifetime lifetime_;
};

}  // namespace vrlog::node
