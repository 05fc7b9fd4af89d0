#pragma once

#include "replica/history/history_source.h"
#include "storage/data_directory.h"

namespace vrlog::replica {

// What the WAL and the checkpoint log still have of a replica that cannot run.
class SurvivingLog final : public HistorySource {
 public:
  SurvivingLog() = default;
  explicit SurvivingLog(const storage::RecoveredReplica& replica);

  // kShared covers every entry, and kForked takes one that is known to be committed.
  Ancestry compare_lineage(const Lineage& other) const override;

  bool has_state() const { return has_state_; }
  // It is DurableState{} if the record is lost.
  const format::DurableState& get_state() const { return state_; }
  // The last entry that is known to be committed.
  format::EntryId get_commit() const { return commit_; }
  format::EntryId get_head() const { return head_; }
  // In op order. There can be gaps.
  const std::vector<format::Entry>& get_entries() const { return entries_; }
  const std::vector<Buffer>& get_checkpoint_parts() const { return checkpoint_parts_; }

 private:
  Lineage make_lineage(format::EntryId head) const;

  bool has_state_ = true;
  format::DurableState state_;
  std::vector<format::Entry> entries_;
  std::vector<Buffer> checkpoint_parts_;
  format::EntryId commit_;
  format::EntryId head_;
};

}  // namespace vrlog::replica
