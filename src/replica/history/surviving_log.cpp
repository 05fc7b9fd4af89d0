#include "replica/history/surviving_log.h"

#include "vsr/staged_entries.h"

namespace vrlog::replica {

SurvivingLog::SurvivingLog(const storage::RecoveredReplica& replica)
    : has_state_(replica.state.has_value()),
      state_(replica.state.value_or(format::DurableState{})),
      checkpoint_parts_(replica.orphaned_contents),
      commit_(state_.checkpoint.entry),
      head_(std::max(commit_, state_.log_head)) {
  vsr::StagedEntries staged;
  format::EpochView log_view = state_.log_view;
  for (const format::Entry& entry : replica.entries) {
    staged.add_entry(entry);
    if (!has_state_) log_view = std::max(log_view, entry.prepared_in);
  }
  entries_ = staged.list_branch(state_.log_head, log_view, state_.checkpoint.entry.op);
  for (const format::Entry& entry : entries_) {
    head_ = std::max(head_, entry.get_id());
    if (entry.op <= state_.commit || entry.get_id() == replica.known_commit)
      commit_ = entry.get_id();
  }
}

Lineage SurvivingLog::make_lineage(format::EntryId head) const {
  Lineage lineage{.base = state_.checkpoint.entry.op, .head = state_.checkpoint.entry};
  if (const auto& [checkpoint_op, view_start] = state_.view_start;
      checkpoint_op == lineage.head.op && view_start.op > Op{}) {
    lineage.base = view_start.op - 1;
    lineage.view_starts = {{.id = view_start, .is_unique = true}};
  }
  for (const format::Entry& entry : entries_) {
    if (entry.op > head.op) break;
    if (entry.op != lineage.head.op + 1) lineage = {.base = entry.op - 1};
    lineage.add_entry(entry);
  }
  if (lineage.head != head) return {.base = head.op, .head = head};
  return lineage;
}

Ancestry SurvivingLog::compare_lineage(const Lineage& other) const {
  if (compare_lineages(make_lineage(commit_), other) == Ancestry::kForked) return Ancestry::kForked;
  // Without the durable record, a checkpoint can lie beyond every entry.
  const bool is_shared =
      has_state_ && compare_lineages(make_lineage(head_), other) == Ancestry::kShared;
  return is_shared && head_.op <= other.head.op ? Ancestry::kShared : Ancestry::kUnknown;
}

}  // namespace vrlog::replica
