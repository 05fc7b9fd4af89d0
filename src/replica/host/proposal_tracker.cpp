#include "replica/host/proposal_tracker.h"

#include "base/probe.h"

namespace vrlog::replica {

void ProposalTracker::add_proposal(format::EpochView view, format::EntryId entry,
                                   vsr::ProposalCallback on_outcome) {
  for (vsr::ProposalCallback& barrier : barriers_) {
    proposals_.push_back({view, entry, std::move(barrier)});
  }
  barriers_.clear();
  checked_barrier_count_ = 0;
  if (on_outcome) proposals_.push_back({view, entry, std::move(on_outcome)});
}

void ProposalTracker::resolve_proposals(format::EpochView view, format::EntryId applied) {
  while (!proposals_.empty()) {
    const Proposal& first = proposals_.front();
    if (first.entry == applied && applied.op > Op{}) {
      complete_first(vsr::Outcome::kCompleted);
    } else if (first.entry.op <= applied.op || first.view < view) {
      // Views never decrease along a log, so no entry of an earlier view can follow.
      hit_probe<"node.proposal_dropped">();
      complete_first(vsr::Outcome::kNotExecuted);
    } else {
      return;
    }
  }
}

void ProposalTracker::finish_leadership_check(format::EpochView view, format::EntryId applied) {
  const auto end = barriers_.begin() + static_cast<std::ptrdiff_t>(checked_barrier_count_);
  std::vector<vsr::ProposalCallback> later_barriers(std::make_move_iterator(end),
                                                    std::make_move_iterator(barriers_.end()));
  barriers_.erase(end, barriers_.end());
  add_proposal(view, applied, nullptr);
  barriers_ = std::move(later_barriers);
  resolve_proposals(view, applied);
}

void ProposalTracker::abandon_proposals() {
  drop_waiting_barriers();
  while (!proposals_.empty()) complete_first(vsr::Outcome::kUnknown);
}

void ProposalTracker::complete_first(vsr::Outcome outcome) {
  vsr::ProposalCallback on_outcome = std::move(proposals_.front().on_outcome);
  proposals_.pop_front();
  on_outcome(outcome);
}

}  // namespace vrlog::replica
