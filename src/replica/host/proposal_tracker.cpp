#include "replica/host/proposal_tracker.h"

#include "base/probe.h"

namespace vrlog::replica {
namespace {

using Callbacks = std::vector<vsr::ProposalCallback>;

Callbacks take_first_callbacks(Callbacks& callbacks, std::size_t count) {
  if (count == callbacks.size()) return std::exchange(callbacks, {});
  const auto end = callbacks.begin() + static_cast<std::ptrdiff_t>(count);
  Callbacks taken(std::make_move_iterator(callbacks.begin()), std::make_move_iterator(end));
  callbacks.erase(callbacks.begin(), end);
  return taken;
}

}  // namespace

void ProposalTracker::add_proposal(format::EpochView view, format::EntryId entry,
                                   vsr::ProposalCallback on_outcome) {
  last_view_ = view;
  last_entry_ = entry;
  for (vsr::ProposalCallback& barrier : barriers_) {
    proposals_.push_element({view, entry, std::move(barrier)});
  }
  barriers_.clear();
  checked_barrier_count_ = 0;
  if (on_outcome) proposals_.push_element({view, entry, std::move(on_outcome)});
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

void ProposalTracker::start_leadership_check() {
  checked_barrier_count_ = barriers_.size();
  checked_read_count_ = reads_.size();
}

void ProposalTracker::finish_leadership_check(format::EpochView view, format::EntryId applied) {
  const bool is_applied = last_view_ != view || last_entry_.op <= applied.op;
  for (auto& barrier : take_first_callbacks(barriers_, std::exchange(checked_barrier_count_, 0)))
    proposals_.push_element({view, is_applied ? applied : last_entry_, std::move(barrier)});
  for (auto& read : take_first_callbacks(reads_, std::exchange(checked_read_count_, 0)))
    read(vsr::Outcome::kCompleted);
  resolve_proposals(view, applied);
}

void ProposalTracker::drop_waiting_barriers() {
  for (auto& barrier : std::exchange(barriers_, {}))
    proposals_.push_element({.on_outcome = std::move(barrier)});
  for (auto& read : std::exchange(reads_, {}))
    proposals_.prepend_element({.on_outcome = std::move(read)});
  checked_barrier_count_ = checked_read_count_ = 0;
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
