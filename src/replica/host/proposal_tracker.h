#pragma once

#include <vector>

#include "base/ring_queue.h"
#include "vsr/state_machine.h"

namespace vrlog::replica {

// Finds the outcome of each entry that a replica proposed, also after its view has ended.
// Only resolve_proposals, finish_leadership_check and abandon_proposals run callbacks.
class ProposalTracker {
 public:
  // on_outcome may be null. The entry also serves every barrier that still waits for one.
  void add_proposal(format::EpochView view, format::EntryId entry,
                    vsr::ProposalCallback on_outcome);

  // on_outcome shares the outcome of the last proposal. Requires has_proposals().
  void add_follower(vsr::ProposalCallback on_outcome) {
    proposals_.push_element(
        {proposals_.back().view, proposals_.back().entry, std::move(on_outcome)});
  }

  // on_outcome shares the outcome of the next proposal.
  void add_barrier(vsr::ProposalCallback on_outcome) { barriers_.push_back(std::move(on_outcome)); }
  // on_outcome gets the outcome of the next leadership check, and waits for no proposal.
  void add_read(vsr::ProposalCallback on_outcome) { reads_.push_back(std::move(on_outcome)); }
  bool has_waiting_barriers() const { return !barriers_.empty() || !reads_.empty(); }
  // A leadership check serves the reads and barriers that wait at its start. A proposal that comes
  // first serves the barriers instead.
  void start_leadership_check();
  bool has_leadership_check() const { return checked_barrier_count_ + checked_read_count_ > 0; }
  // Completes those reads. Those barriers complete once the last proposal is applied.
  void finish_leadership_check(format::EpochView view, format::EntryId applied);
  // The replica will propose nothing more: waiting barriers end with the proposals before them.
  void drop_waiting_barriers();

  // Reports the outcomes that follow from the applied entry, which was prepared in view.
  void resolve_proposals(format::EpochView view, format::EntryId applied);
  bool has_proposals() const { return !proposals_.empty(); }
  // Reports kUnknown for all.
  void abandon_proposals();
  // Frees what a burst of proposals has left.
  void release_memory() { proposals_.shrink_if_empty(); }

 private:
  struct Proposal {
    format::EpochView view;
    format::EntryId entry;
    vsr::ProposalCallback on_outcome;
  };

  void complete_first(vsr::Outcome outcome);

  RingQueue<Proposal> proposals_;
  std::vector<vsr::ProposalCallback> barriers_;
  std::vector<vsr::ProposalCallback> reads_;
  std::size_t checked_barrier_count_ = 0;
  std::size_t checked_read_count_ = 0;
  format::EpochView last_view_;
  format::EntryId last_entry_;
};

}  // namespace vrlog::replica
