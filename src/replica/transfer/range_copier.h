#pragma once

#include <set>
#include <vector>

#include "base/lifetime.h"
#include "replica/replica_context.h"
#include "vsr/range_store.h"

namespace vrlog::replica {

// Copies one range file at a time from other replicas. The copies are identical, so where one donor
// fails, the next continues at the same position. Where all fail, their damaged bytes may combine.
class RangeCopier {
 public:
  RangeCopier(ReplicaContext& context, TransferLimiter& limiter, GroupId group,
              vsr::RangeStore& store)
      : context_(context), limiter_(limiter), group_(group), store_(store) {}

  // donors is not empty. on_done never runs inside this call, and may destroy the copier.
  void copy_file(const format::RangeFile& file, std::vector<NodeId> donors,
                 vsr::RangeStore::Callback on_done, bool should_combine = false);
  // Returns the donors that have reported damage at the position where the last copy failed.
  const std::set<NodeId>& get_damaged_donors() const { return damaged_donors_; }

 private:
  void request_blocks();
  void handle_donor_error(const Error& error);
  // Adds the damaged bytes of each of donors to copies, and combines them.
  void collect_damaged_bytes(std::set<NodeId> donors, std::vector<Buffer> copies, Error error);
  void import_blocks(const Buffer& blocks);
  void finish_copy(Result<> result);

  ReplicaContext& context_;
  TransferLimiter& limiter_;
  GroupId group_;
  vsr::RangeStore& store_;
  format::RangeFile file_;
  std::uint64_t position_ = 0;
  // The first one is in use.
  std::vector<NodeId> donors_;
  // The donors that have failed at position_.
  std::size_t failure_count_ = 0;
  std::set<NodeId> damaged_donors_;
  bool should_combine_ = false;
  TransferLimiter::Permit permit_;
  vsr::RangeStore::Callback on_done_;
  Lifetime lifetime_;
};

}  // namespace vrlog::replica
