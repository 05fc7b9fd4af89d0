#pragma once

#include <set>

#include "replica/history/history_verifier.h"
#include "replica/replica_context.h"

namespace vrlog::replica {

// The records of an unusable replica at the offsets that the primary has compacted. They may be
// deleted once the primary has read each of its range files for those offsets. Until then the
// directory is a donor. A file's name has its checksum, so no other history can supply it.
class UnusableRanges {
 public:
  UnusableRanges(ReplicaContext& context, GroupId group, io::DiskQueue& queue)
      : context_(context), group_(group), queue_(queue) {}

  // Reports false if the primary cannot read a file of which the directory has only a part or the
  // predecessors. Fails while the directory has that file intact, and if the primary does not
  // answer.
  void check_primary(NodeId primary, Function<void(Result<bool>)> on_done);
  void serve_read(const ReadRangeFile& call, CallCallback on_done);
  // Drops the callback of check_primary. The object can then only be destroyed.
  void stop_checking();

 private:
  void list_primary_files(Offset stored_start);
  void verify_next_file();
  void verify_own_file(const format::RangeFile& file);
  void finish_check(Result<bool> result);

  ReplicaContext& context_;
  GroupId group_;
  io::DiskQueue& queue_;
  std::optional<HistoryVerifier> verifier_{std::in_place, context_.caller, group_};
  NodeId primary_;
  // The primary's files that remain in this check.
  std::vector<format::RangeFile> pending_files_;
  std::set<std::pair<NodeId, format::RangeFile>> verified_files_;
  // The result of reading each of the directory's files that the primary has failed to read.
  std::map<format::RangeFile, bool> own_files_;
  bool has_unreadable_file_ = false;
  TransferLimiter::Permit permit_;
  Function<void(Result<bool>)> on_done_;
  std::optional<Lifetime> lifetime_{std::in_place};
};

}  // namespace vrlog::replica
