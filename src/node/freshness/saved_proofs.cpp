#include "node/freshness/saved_proofs.h"

namespace vrlog::node {
namespace {

// Every boot from one state of the disk makes the same choice. The primary ran at the shutdown.
NodeId choose_arbiter(const format::DurableState& state) {
  const format::Member& primary = state.membership.get_primary(state.view);
  return (primary != state.identity ? primary : state.membership.get_primary(state.view + 1)).node;
}

}  // namespace

SavedProofs::SavedProofs(const storage::RecoveredShard& shard) {
  for (const storage::RecoveredReplica& replica : shard.replicas) {
    if (replica.group == kControlGroup) save_time_ = replica.witness_save_time;
    if (!replica.has_saved_proof) continue;
    const format::DurableState& state = *replica.state;
    // Of five members, an earlier boot can have become fresh unheard by any one.
    if (state.membership.members.size() != 3) continue;
    proofs_[replica.group] = {
        .identity = state.identity,
        .epoch = state.membership.epoch,
        .arbiter = replica.group == kControlGroup ? choose_arbiter(state) : NodeId{}};
  }
}

void SavedProofs::record_shutdown_processes(const control::ClusterMetadata& metadata) {
  if (proofs_.empty()) return;
  for (const auto& [id, node] : metadata.nodes) shutdown_processes_[id] = node->process_id;
}

// A clock that is behind the time of the shutdown says nothing about the age of the proof.
Duration SavedProofs::get_remaining_duration(WallTime now) const {
  constexpr Duration kDuration = vsr::kProofLeaseDuration + vsr::kProofLeaseMargin;
  if (!save_time_ || now < *save_time_ ||
      *save_time_ <= now - std::chrono::ceil<std::chrono::milliseconds>(kDuration))
    return {};
  return kDuration - (now - *save_time_);
}

bool SavedProofs::claim_proof(const vsr::Replica& protocol,
                              const control::ClusterMetadata& metadata, const ClusterView& view,
                              bool is_registered, WallTime now) {
  const format::DurableState& state = protocol.get_durable_state();
  const auto found = proofs_.find(state.group);
  if (found == proofs_.end()) return false;
  const Proof& proof = found->second;
  if (protocol.is_fresh() || state.identity != proof.identity ||
      protocol.get_membership().epoch != proof.epoch) {
    proofs_.erase(found);
    return false;
  }
  const auto has_accepted_boot = [&](NodeId node) {
    const auto process = view.peer_processes.find(node);
    const auto shutdown_process = shutdown_processes_.find(node);
    return protocol.has_report_of_fresh_member(node) && process != view.peer_processes.end() &&
           shutdown_process != shutdown_processes_.end() &&
           process->second == shutdown_process->second;
  };
  if (proof.arbiter != NodeId{}) {
    const bool has_expired =
        save_time_ &&
        *save_time_ <= now - std::chrono::ceil<std::chrono::milliseconds>(vsr::kProofLeaseDuration);
    if (has_expired || !has_accepted_boot(proof.arbiter)) return false;
  } else {
    // An earlier boot that never registered has been heard by both other members, which refuse
    // this one. A node that a move adds need not have heard it.
    const control::Assignment* assignment = metadata.find_assignment(state.group);
    if (!is_registered || assignment == nullptr || assignment->membership.epoch != proof.epoch ||
        assignment->is_moving() || assignment->has_abandoned_move ||
        std::ranges::none_of(state.membership.members, has_accepted_boot, &format::Member::node))
      return false;
  }
  proofs_.erase(found);
  return true;
}

}  // namespace vrlog::node
