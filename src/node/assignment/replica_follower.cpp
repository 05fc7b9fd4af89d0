#include "node/assignment/replica_follower.h"

#include "node/assignment/lost_epochs.h"
#include "partition/partition.h"

namespace vrlog::node {

void ReplicaFollower::configure_replica(replica::HostedReplica& replica) {
  const control::Assignment* assignment = get_metadata().find_assignment(group_);
  if (!replica.get_type().has_records() || assignment == nullptr) return;
  const control::Topic& topic = *get_metadata().find_topic(group_.topic);
  const control::TopicConfig& config = topic.config;
  dynamic_cast<partition::Partition&>(replica.get_machine())
      .set_config(
          {.retention_ms = config.retention_ms,
           .retention_bytes = config.retention_bytes,
           .segment_bytes = config.segment_bytes,
           .segment_ms = config.segment_ms,
           .timestamp_type = config.uses_log_append_time ? partition::TimestampType::kLogAppendTime
                                                         : partition::TimestampType::kCreateTime,
           .deletion_delay_ms = owner_.dependencies_.options.control.record_deletion_delay / 1ms,
           .is_deleted = config.deletion.has_value(),
           .is_mirror_target = config.is_mirror_target,
           .may_have_predecessor = owner_.topic_names_.has_predecessor(topic),
           .has_shared_name = owner_.topic_names_.has_shared_name(topic),
           .has_successor = owner_.topic_names_.has_successor(topic),
           .is_renamed = topic.state.previous_name.has_value(),
           .min_leader_epoch = topic.min_leader_epoch,
           .min_record_epoch = topic.min_record_epoch,
           .compaction = config.compaction});
  replica.set_fenced_nodes(config.deletion ? config.deletion->fenced_nodes : std::set<NodeId>());
  replica.set_deleted(config.deletion.has_value());
}

void ReplicaFollower::apply_assignment(replica::HostedReplica& replica) {
  const control::Assignment& assignment = *get_metadata().find_assignment(group_);
  if (get_metadata().is_displaced(group_, replica.get_protocol().get_durable_state().identity))
    replica.get_fork_monitor().report_displacement(assignment.membership.members.front().node);
  configure_replica(replica);
  owner_.update_format_policy(replica);
  replica.send_event([&](vsr::Replica& protocol, MonotonicTime now) {
    protocol.add_membership_hint(assignment.membership, now);
    if (assignment.is_sealed) protocol.seal_group(now);
  });
  confirm_current_epoch(replica);
}

// Returns whether the group of replica, a sole member, cannot have entered a later
// epoch.
bool ReplicaFollower::is_epoch_current(const replica::HostedReplica& replica) const {
  const vsr::Replica& protocol = replica.get_protocol();
  const MembershipEpoch epoch = protocol.get_membership().epoch;
  const bool is_asserted = operator_confirmed_epoch_ == epoch || protocol.is_loss_confirmed();
  // An old copy has lost the later records, even if its epoch is still the latest.
  if (protocol.is_restored() && !is_asserted) return false;
  const control::Assignment* assignment = get_metadata().find_assignment(group_);
  EpochSurvey& survey = *epoch_survey_;
  // The control group has no other group to ask.
  if (group_ == kControlGroup) {
    const control::ClusterMetadata& metadata =
        assignment != nullptr ? get_metadata()
                              : survey.replay_metadata(replica.get_machine(), protocol);
    return is_asserted || metadata.find_assignment(group_) == nullptr ||
           (survey.poll_nodes(get_context().caller, metadata, protocol) &&
            survey.poll_seeds(get_context().network, metadata, owner_.dependencies_.options.seeds));
  }
  if (!owner_.is_process_registered() || assignment == nullptr) return false;
  // A primary ends an epoch only after the assignment has had that epoch and other target nodes.
  const bool may_have_ended = assignment->is_moving() || assignment->has_abandoned_move;
  if (assignment->membership.epoch != epoch) return assignment->membership.epoch < epoch;
  if (is_asserted || !may_have_ended) return true;
  if (protocol.is_restored()) return false;
  return survey.poll_nodes(get_context().caller, get_metadata(), protocol);
}

void ReplicaFollower::confirm_current_epoch(replica::HostedReplica& replica) {
  if (!replica.get_protocol().needs_epoch_confirmation()) return;
  if (!epoch_survey_) epoch_survey_ = std::make_unique<EpochSurvey>();
  const bool is_current = is_epoch_current(replica);
  replica.send_event([&](vsr::Replica& protocol, MonotonicTime now) {
    protocol.set_awaited_epoch_nodes(epoch_survey_->get_awaited_nodes());
    if (is_current) protocol.confirm_epoch(now);
  });
}

void ReplicaFollower::confirm_restore(const replica::HostedReplica& replica) {
  const vsr::Replica& protocol = replica.get_protocol();
  if (protocol.needs_epoch_confirmation())
    operator_confirmed_epoch_ = protocol.get_membership().epoch;
}

void ReplicaFollower::supply_freshness_evidence(replica::HostedReplica& replica) {
  const vsr::Replica& protocol = replica.get_protocol();
  if (owner_.saved_proofs_.claim_proof(protocol, get_metadata(), owner_.dependencies_.view,
                                       owner_.is_process_registered(),
                                       get_context().loop.get_wall_time()))
    replica.send_event(std::mem_fn(&vsr::Replica::accept_freshness_proof));
  const NodeId third_member = group_ == kControlGroup ? NodeId{} : protocol.find_third_member();
  if (third_member == NodeId{}) return;
  const control::NodeInfo* node = get_metadata().find_node(third_member);
  const vsr::Registration registration{
      .node = third_member,
      .version = node != nullptr ? node->registration_version.value : 0,
      .is_current = node != nullptr && owner_.is_process_registered()};
  if (registration == protocol.get_registration()) return;
  replica.send_event(
      [&](vsr::Replica& target, MonotonicTime now) { target.set_registration(registration, now); });
}

void ReplicaFollower::run_periodic_tasks(replica::HostedReplica& replica) {
  supply_freshness_evidence(replica);
  if (replica.get_protocol().is_loss_confirmed() && owner_.is_process_registered()) {
    replica.send_event(
        [&](vsr::Replica& protocol, MonotonicTime /*now*/) { protocol.set_hint_outdated(false); });
  }
  update_reconciler(replica);
  owner_.check_producer_table(replica);
}

Duration ReplicaFollower::get_idle_duration() const {
  if (!reconciler_) return Duration::max();
  const vsr::Replica& protocol = owner_.replicas_.find_replica(group_)->get_protocol();
  return std::min(reconciler_->get_idle_duration(),
                  protocol.get_pairing_delay(get_context().loop.get_monotonic_time()));
}

bool ReplicaFollower::prepare_leading(replica::HostedReplica& replica) {
  if (group_.topic != kConsumerGroupTopic) return true;
  return owner_.deletion_surveys_
      .try_emplace(group_, get_context(), owner_.dependencies_.node, replica,
                   owner_.dependencies_.options.control.session_timeout)
      .first->second.poll_members();
}

void ReplicaFollower::handle_primary_change(replica::HostedReplica& replica) {
  owner_.dependencies_.router.handle_primary_hint(group_, replica.get_primary());
  update_reconciler(replica);
  report_group(replica);
}

void ReplicaFollower::reconcile_primary(replica::HostedReplica& replica) {
  update_reconciler(replica);
  if (!reconciler_) return;
  reconciler_->reconcile_group(get_metadata(), owner_.dependencies_.view.find_leader(group_),
                               get_context().loop.get_monotonic_time());
  report_group(replica);
}

void ReplicaFollower::update_reconciler(replica::HostedReplica& replica) {
  const std::optional<format::EpochView> view = replica.get_protocol().get_leading_view();
  if (std::exchange(reconciler_view_, view) == view) return;
  reconciler_.reset();
  if (!view) return;
  reconciler_.emplace(owner_.dependencies_.options, get_context(), replica);
  // A restart permit waits for its first report on digests.
  get_context().owner.schedule_reconciliation(
      group_,
      get_context().loop.get_monotonic_time() + owner_.dependencies_.options.heartbeat_interval);
}

void ReplicaFollower::report_group(const replica::HostedReplica& replica) {
  if (!replica.is_leading() || !reconciler_) {
    if (!std::exchange(is_reported_, false)) return;
    if (reconciler_) reconciler_->reset_report();
    owner_.dependencies_.node.call_agent(
        [group = group_](control::Agent& agent) { agent.withdraw_group(group); });
    return;
  }
  std::optional<control::GroupReport> report =
      reconciler_->take_report(get_context().loop.get_monotonic_time());
  if (!report) return;
  is_reported_ = true;
  owner_.dependencies_.node.call_agent(
      [report = *std::move(report)](control::Agent& agent) mutable {
        agent.report_group(std::move(report));
      });
}

void ReplicaFollower::release_replica() {
  reconciler_.reset();
  reconciler_view_.reset();
  owner_.deletion_surveys_.erase(group_);
}

}  // namespace vrlog::node
