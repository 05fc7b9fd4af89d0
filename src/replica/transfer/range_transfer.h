#pragma once

#include <set>

#include "replica/history/history_verifier.h"
#include "replica/transfer/range_copier.h"
#include "vsr/replica.h"

namespace vrlog::replica {

// The part of a state transfer that copies the donor's range files. It goes by increasing offset,
// and on a nearly full disk deletes what each file replaces before it copies the next, so it needs
// as much space as a compaction pass. It lists the files again after each, because the donor goes
// on compacting.
class RangeTransfer {
 public:
  RangeTransfer(ReplicaContext& context, TransferLimiter& limiter, const vsr::Replica& protocol,
                vsr::RecordStore& records, NodeId donor);

  // donor_start is where the donor's segments started before this call. on_done never runs inside
  // this call, and may destroy the transfer.
  void copy_files(Offset donor_start, vsr::RangeStore::Callback on_done);

 private:
  void read_revision();
  void list_files(std::uint64_t revision);
  void copy_next_file(vsr::CommittedRanges ranges);
  void handle_copy_result(const format::RangeFile& file, const Result<>& result);
  void finish_transfer(Result<> result) { std::exchange(on_done_, nullptr)(std::move(result)); }

  ReplicaContext& context_;
  const vsr::Replica& protocol_;
  vsr::RecordStore& records_;
  vsr::RangeStore& store_ = records_.get_range_store();
  GroupId group_ = protocol_.get_durable_state().group;
  NodeId donor_;
  HistoryVerifier verifier_{context_.caller, group_};
  RangeCopier copier_;
  Offset donor_start_;
  // Whether the store keeps what a skipped file has replaced.
  bool are_ranges_adopted_ = false;
  // The last failed copy. It ends the transfer unless the donor has replaced the file meanwhile.
  std::optional<std::pair<format::RangeFile, Error>> failure_;
  std::set<format::RangeFile> skipped_files_;
  vsr::RangeStore::Callback on_done_;
  Lifetime lifetime_;
};

}  // namespace vrlog::replica
