#include "replica/lifecycle/standby_replicas.h"

#include "base/log.h"
#include "replica/history/replica_archive.h"

namespace vrlog::replica {
namespace {

// Whether an uncommitted kReconfigure entry can still promote a learner. It is the last entry of
// its log. A member that is absent can hold one until a majority has the log of the present view.
bool may_commit_reconfiguration(const vsr::Replica& protocol) {
  const vsr::ReplicaStatus status = protocol.get_status();
  if (protocol.get_durable_state().log_view != status.view) return true;
  // The cache drops only applied entries.
  const format::Entry* committed = protocol.find_entry(status.commit);
  if (committed != nullptr && committed->prepared_in != status.view) return true;
  if (status.role == vsr::Role::kPrimary && !protocol.get_leading_view()) return true;
  return status.head > status.commit &&
         protocol.find_entry(status.head)->kind == format::EntryKind::kReconfigure;
}

}  // namespace

void StandbyReplicas::add_standby(ReplicaSet& set, storage::RecoveredReplica learner) {
  const GroupId group = learner.group;
  log_info("event=standby_kept group={} disk={:?}", group, set.get_volume().get_path());
  CHECK(standbys_.emplace(group, Standby{set, std::move(learner)}).second, "group={}", group);
}

std::vector<GroupId> StandbyReplicas::list_groups() const {
  const auto groups = std::views::keys(standbys_);
  return {groups.begin(), groups.end()};
}

void StandbyReplicas::reconcile_standby(GroupId group, ReplicaSet& active_set) {
  Standby& standby = standbys_.at(group);
  const HostedReplica* active = active_set.find_replica(group);
  if (active == nullptr || active_set.is_closing() || standby.is_being_removed) return;
  const vsr::Replica& protocol = active->get_protocol();
  const LifecycleStep step = plan_lifecycle_step(
      ContestedCopy{.membership = &protocol.get_membership(),
                    .standby = standby.learner.state->identity,
                    .is_forked = protocol.get_fork().has_value(),
                    .is_fresh_voter = active->is_voting() && protocol.is_fresh() &&
                                      !may_commit_reconfiguration(protocol)},
      active_set.get_assignment_facts(group));
  if (const auto* deletion = std::get_if<step::Delete>(&step)) {
    remove_active_replica(group, active_set, deletion->proof);
  } else if (std::holds_alternative<step::SupersedeStandby>(step)) {
    remove_standby(standby);
  }
}

void StandbyReplicas::remove_active_replica(GroupId group, ReplicaSet& active_set,
                                            DeletionProof proof) {
  const auto on_removed = [this, group, &active_set] {
    if (active_set.is_closing()) return;
    const auto standby = standbys_.find(group);
    // The standby's volume has failed since.
    if (standby == standbys_.end()) return active_set.reconcile_removed_replica(group);
    active_set.transfer_group(group, standby->second.set);
    start_standby(group);
  };
  active_set.close_replica(group, [group, &active_set, proof, on_removed] {
    if (!active_set.is_closing()) active_set.delete_copy(group, proof, on_removed);
  });
}

bool StandbyReplicas::start_standby(GroupId group) {
  const auto found = standbys_.find(group);
  if (found == standbys_.end()) return false;
  if (found->second.is_being_removed || found->second.set.is_closing()) return true;
  Standby standby = std::move(standbys_.extract(found).mapped());
  log_info("event=standby_started group={}", group);
  standby.set.start_recovered_replica(std::move(standby.learner));
  return true;
}

void StandbyReplicas::remove_standby(Standby& standby) {
  standby.is_being_removed = true;
  const GroupId group = standby.learner.group;
  ReplicaSet& set = standby.set;
  const auto on_removed = [this, group, &set] {
    if (set.is_closing()) return;
    standbys_.erase(group);
    on_removed_(group);
  };
  ReplicaArchive::capture_superseded_replica(standby.learner)
      .submit_write(set.get_context().store, group, [group, &set, on_removed] {
        if (!set.is_closing()) set.delete_superseded_copy(group, {.is_archived = true}, on_removed);
      });
}

bool StandbyReplicas::is_changing_files() const {
  return std::ranges::any_of(std::views::values(standbys_), &Standby::is_being_removed);
}

void StandbyReplicas::handle_volume_failure(const ReplicaSet& set) {
  for (const GroupId group : list_groups()) {
    if (&standbys_.at(group).set != &set) continue;
    standbys_.erase(group);
    on_removed_(group);
  }
}

}  // namespace vrlog::replica
