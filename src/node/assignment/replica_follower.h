#pragma once

#include "node/assignment/assignment_follower.h"
#include "node/assignment/primary_reconciler.h"
#include "node/freshness/epoch_survey.h"

namespace vrlog::node {

// Applies the cluster metadata to the replicas of one group, and reports them to the control group.
class ReplicaFollower final : public replica::GroupFollower {
 public:
  ReplicaFollower(AssignmentFollower& owner, GroupId group) : owner_(owner), group_(group) {}

  void configure_replica(replica::HostedReplica& replica) override;
  void apply_assignment(replica::HostedReplica& replica) override;
  void confirm_current_epoch(replica::HostedReplica& replica) override;
  void confirm_restore(const replica::HostedReplica& replica) override;
  void run_periodic_tasks(replica::HostedReplica& replica) override;
  bool prepare_leading(replica::HostedReplica& replica) override;
  void handle_primary_change(replica::HostedReplica& replica) override;
  void reconcile_primary(replica::HostedReplica& replica) override;
  bool has_running_timer() const override {
    return reconciler_ && reconciler_->has_running_timer();
  }
  Duration get_idle_duration() const override;
  void report_group(const replica::HostedReplica& replica) override;
  void release_replica() override;

 private:
  const control::ClusterMetadata& get_metadata() const { return *owner_.metadata_; }
  replica::ReplicaContext& get_context() const { return owner_.replicas_.get_context(); }
  bool is_epoch_current(const replica::HostedReplica& replica) const;
  void supply_freshness_evidence(replica::HostedReplica& replica);
  void update_reconciler(replica::HostedReplica& replica);

  AssignmentFollower& owner_;
  GroupId group_;
  // Present while the replica is the primary of reconciler_view_.
  std::optional<PrimaryReconciler> reconciler_;
  std::optional<format::EpochView> reconciler_view_;
  bool is_reported_ = false;
  // The epoch that confirm_restore declared to be the group's latest.
  std::optional<MembershipEpoch> operator_confirmed_epoch_;
  std::unique_ptr<EpochSurvey> epoch_survey_;
};

}  // namespace vrlog::node
