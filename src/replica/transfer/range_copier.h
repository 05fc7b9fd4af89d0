#pragma once

#include <vector>

#include "base/lifetime.h"
#include "replica/history/history_verifier.h"
#include "replica/replica_context.h"
#include "vsr/range_store.h"

namespace vrlog::replica {

// Copies one range file at a time from other replicas. The copies are identical, so where one donor
// fails, the next continues at the same position.
class RangeCopier {
 public:
  RangeCopier(ReplicaContext& context, TransferLimiter& limiter, GroupId group,
              vsr::RangeStore& store)
      : context_(context), limiter_(limiter), group_(group), store_(store) {}

  // donors is not empty. on_done never runs inside this call, and may destroy the copier.
  void copy_file(const format::RangeFile& file, std::vector<NodeId> donors,
                 vsr::RangeStore::Callback on_done);
  // Copies the files that the applied state of donor names.
  void copy_all_files(NodeId donor, vsr::RangeStore::Callback on_done);

 private:
  void copy_listed_files(std::vector<format::RangeFile> files, NodeId donor,
                         vsr::RangeStore::Callback on_done);
  void request_blocks();
  void import_blocks(const Buffer& blocks);
  void finish_copy(Result<> result);

  ReplicaContext& context_;
  TransferLimiter& limiter_;
  GroupId group_;
  vsr::RangeStore& store_;
  HistoryVerifier verifier_{context_.caller, group_};
  format::RangeFile file_;
  std::uint64_t position_ = 0;
  // The first one is in use.
  std::vector<NodeId> donors_;
  // The donors that have failed at position_.
  std::size_t failure_count_ = 0;
  TransferLimiter::Permit permit_;
  vsr::RangeStore::Callback on_done_;
  Lifetime lifetime_;
};

}  // namespace vrlog::replica
