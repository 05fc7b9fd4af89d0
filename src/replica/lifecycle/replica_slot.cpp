#include "replica/lifecycle/replica_slot.h"

namespace vrlog::replica {

SlotFacts ReplicaSlot::get_facts(NodeId node_id) const {
  if (state == SlotState::kChanging) return ChangingCopy{};
  if (state == SlotState::kUnusable) return get_unusable_facts();
  const vsr::Replica& protocol = replica->get_protocol();
  return AssignedCopy{.epoch = protocol.get_membership().epoch,
                      .is_member = protocol.get_membership().find_member(node_id) != nullptr,
                      .is_assigned_epoch_lost = is_assigned_epoch_lost,
                      .is_forked = protocol.get_fork().has_value(),
                      .is_history_verified = replica->get_fork_monitor().is_history_verified(),
                      .departure = departure};
}

TickedCopy ReplicaSlot::get_tick_facts() const {
  const vsr::Replica& protocol = replica->get_protocol();
  if (protocol.get_leading_view())
    return {.is_primary = true, .awaits_assignment_change = protocol.is_hinted_epoch_lost()};
  TickedCopy facts{.awaits_assignment_change = departure.removal_time || is_assigned_epoch_lost,
                   .is_forked = protocol.get_fork().has_value(),
                   .needs_new_incarnation = protocol.needs_new_incarnation()};
  if (!facts.is_forked && !facts.needs_new_incarnation) return facts;
  if (facts.needs_new_incarnation)
    facts.view_primary = protocol.get_membership().get_primary(protocol.get_view().view).node;
  facts.is_fork_resolved = replica->get_fork_monitor().should_archive();
  facts.is_history_verified = replica->get_fork_monitor().is_history_verified();
  facts.is_checkpointed = replica->get_checkpointer().has_standalone_checkpoint();
  return facts;
}

UnusableCopy ReplicaSlot::get_unusable_facts() const {
  return {.is_archiving_confirmed = is_archiving_confirmed && needs_loss_confirmation()};
}

void ReplicaSlot::update_lost_epoch(const format::Membership& assigned) {
  const format::Membership& membership = replica->get_protocol().get_membership();
  // The protocol has no hint while its epoch equals the assignment's.
  is_assigned_epoch_lost =
      replica->get_protocol().is_hinted_epoch_lost() ||
      (is_assigned_epoch_lost && membership.epoch == assigned.epoch && membership != assigned);
}

bool ReplicaSlot::needs_loss_confirmation() const {
  return state == SlotState::kUnusable && !is_moved && unusable_segments &&
         unusable_segments->needs_loss_confirmation();
}

ProblemReport ReplicaSlot::describe_problem() const {
  if (state == SlotState::kUnusable && is_moved)
    return {"its move between disks was interrupted, and it waits for the other disk or a primary"};
  if (state == SlotState::kUnusable) {
    std::string reason = "its durable record or checkpoint is lost, and it waits for a primary";
    if (needs_loss_confirmation()) {
      reason +=
          "; if it is newer than a restored backup, `vrlog node confirm-restore` on this node "
          "makes it an archive";
    } else if (unusable_segments && unusable_segments->needs_salvage()) {
      reason +=
          "; it has records that no running member has, which `vrlog partition salvage` copies";
    }
    return {std::move(reason), ReplicaProblem::kUnusable};
  }
  if (state != SlotState::kRunning) return {"its files are being created or removed"};
  const vsr::Replica& protocol = replica->get_protocol();
  if (const std::optional<vsr::Fork>& fork = protocol.get_fork())
    return {describe_fork(*fork), ReplicaProblem::kForked};
  if (replica->is_voting()) return {};
  const vsr::ReplicaStatus status = protocol.get_status();
  return {status.wait_reason.empty() ? "it is a learner" : status.wait_reason, status.problem};
}

}  // namespace vrlog::replica
