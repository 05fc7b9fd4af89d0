#pragma once

#include "cli/mirror/context.h"
#include "cli/mirror/copy_progress.h"
#include "cli/mirror/source_history.h"
#include "cli/mirror/source_verifier.h"

namespace vrlog::cli {

// Decides for one session whether the source's logs continue their copies, or were truncated. It
// asks the leader epochs first, then the ends of the copies, and compares whole partitions only if
// a doubt remains.
class HistoryCheck {
 public:
  using TargetRanges = std::map<PartitionId, PartitionRange>;

  explicit HistoryCheck(MirrorContext& context) : context_(context) {}

  // Precedes prove_histories, so that a truncation after the proof ends these epochs.
  MirrorResult<> fetch_current_epochs(const TopicSizes& topics);
  // Returns whether the source's leaders still answer on the connections of fetch_current_epochs.
  Result<bool> has_initial_connections();
  MirrorResult<VerifiedAnchors> verify_records(Anchors records);
  MirrorResult<VerifiedAnchors> verify_anchors(const ProgressMap& progress);
  // For the start of the session. The progress of stored_ids is the target's own, so their stored
  // histories apply. anchors are those of progress, and get the records that a comparison finds.
  MirrorResult<> prove_histories(const ProgressMap& progress,
                                 const std::set<PartitionId>& stored_ids,
                                 const TargetRanges& ranges, VerifiedAnchors& anchors);
  // For the rest of the session, which a doubt ends.
  MirrorResult<> check_histories(const ProgressMap& progress, const TargetRanges& ranges,
                                 const VerifiedAnchors& anchors);
  // Returns what is stored after prove_histories.
  SourceHistory make_history(const PartitionId& id, const CopyProgress& progress) const;
  // Returns the offsets at the end of a copy in which the source must have no record.
  PartitionRange find_gap(const PartitionId& id, const CopyProgress& progress,
                          PartitionRange target_range) const;

 private:
  // A copy that has passed compare_copy.
  struct ComparedCopy {
    std::int64_t source_end = 0;
    // It stands for the copy's anchor, which the source may lack.
    std::optional<RecordIdentity> last_common_record;
  };

  Result<SourceVerifier*> get_verifier();
  MirrorResult<std::map<PartitionId, HistoryDoubt>> find_doubts(const ProgressMap& progress,
                                                                const TargetRanges& ranges,
                                                                const SourceHistories& histories,
                                                                const VerifiedAnchors& anchors);
  // Removes the epochs that are those of an earlier topic with the same name. Returns whether there
  // was one.
  Result<bool> remove_foreign_epochs(const std::map<PartitionId, HistoryDoubt>& doubts,
                                     SourceHistories& histories);
  MirrorResult<> resolve_doubt(const PartitionId& id, const CopyProgress& progress,
                               const HistoryDoubt& doubt, bool has_diverged,
                               VerifiedAnchors& anchors);

  MirrorContext& context_;
  std::optional<SourceVerifier> verifier_;
  EpochMap current_epochs_;
  // That of verifier_ after fetch_current_epochs.
  std::optional<std::uint64_t> initial_connection_count_;
  std::map<PartitionId, ComparedCopy> compared_copies_;
  // The last prove_histories has succeeded.
  bool is_proven_ = false;
};

}  // namespace vrlog::cli
