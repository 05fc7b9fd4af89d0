#include "base/log.h"
#include "base/probe.h"
#include "replica/history/replica_archive.h"
#include "replica/lifecycle/replica_set.h"

// The part of ReplicaSet that calls plan_lifecycle_step and performs its steps.
namespace vrlog::replica {
namespace {

void advance_standalone_checkpoint(Checkpointer& checkpointer) {
  if (!checkpointer.is_busy() && !checkpointer.has_standalone_checkpoint())
    checkpointer.write_standalone_checkpoint();
}

ReplicaArchive capture_archive(const ReplicaSlot& slot, bool is_unverified) {
  if (slot.replica) return ReplicaArchive::capture_stopped_replica(slot.replica->get_protocol());
  return ReplicaArchive::capture_surviving_log(slot.unusable_segments->get_log(), is_unverified);
}

}  // namespace

void ReplicaSet::reconcile_replicas() {
  for (const auto& [group, slot] : slots_) reconcile_replica(group);
}

void ReplicaSet::reconcile_replicas_in_sweep() {
  if (running_.size() != slots_.size()) {
    for (const auto& [group, slot] : slots_) {
      if (slot.state != SlotState::kRunning) reconcile_replica(group);
    }
  }
  reconciliation_sweep_.start_sweep([this](GroupId group) { reconcile_replica(group); },
                                    kLocalSweepSpeedup);
}

void ReplicaSet::reconcile_replica(GroupId group) {
  if (!is_started_ || is_closing_) return;
  // The node has admitted those heartbeats under the previous metadata.
  backlog_.flush_group(group);
  const auto found = slots_.find(group);
  if (found == slots_.end())
    return plan_and_perform_step(group,
                                 AbsentCopy{get_founder(group), source_.is_replica_lost(group)});
  ReplicaSlot& slot = found->second;
  const AssignmentFacts assignment = get_assignment_facts(group);
  if (slot.state != SlotState::kChanging && !assignment.is_topic_purged) {
    if (slot.unusable_segments) slot.unusable_segments->survey_members(assignment.membership);
    slot.is_archiving_confirmed &= slot.needs_loss_confirmation();
    if (slot.replica && assignment.membership != nullptr) {
      slot.follower->apply_assignment(*slot.replica);
      slot.update_lost_epoch(*assignment.membership);
    }
  }
  perform_step(group, plan_lifecycle_step(slot.get_facts(context_.options.node_id), assignment,
                                          get_lifecycle_time()));
}

void ReplicaSet::reconcile_removed_replica(GroupId group) {
  slots_.erase(group);
  reconcile_replica(group);
}

void ReplicaSet::observe_stopped_copy(NodeId sender, const vsr::Heartbeat& heartbeat) {
  const GroupId group = heartbeat.group;
  if (running_.contains(group)) {
    observe_heartbeat(slots_.at(group).departure, sender, heartbeat, get_assignment_facts(group),
                      get_lifecycle_time());
    return;
  }
  const auto slot = slots_.find(group);
  const auto* start_view = heartbeat.find_message<vsr::StartView>();
  // Heartbeats arrive while the node still verifies its identity, and has no assignment.
  if (slot == slots_.end() || slot->second.state != SlotState::kUnusable || start_view == nullptr ||
      !start_view->is_serving || is_closing_ || get_assignment_facts(group).membership == nullptr)
    return;
  plan_and_perform_step(
      group,
      UnusableCopy{.serving_primary = sender,
                   .serving_duration = get_unusable_segments(group).measure_serving_duration()});
}

void ReplicaSet::confirm_restore(std::optional<TopicId> topic) {
  for (const auto& [group, slot] : slots_) {
    if (slot.state == SlotState::kRunning && (!topic || group.topic == topic))
      slot.follower->confirm_restore(*slot.replica);
  }
}

std::vector<GroupId> ReplicaSet::confirm_unusable_replicas(std::optional<TopicId> topic) {
  std::vector<GroupId> groups;
  for (auto& [group, slot] : slots_) {
    if (!is_started_ || !slot.needs_loss_confirmation() || (topic && group.topic != topic))
      continue;
    slot.is_archiving_confirmed = true;
    groups.push_back(group);
  }
  for (const GroupId group : groups) reconcile_replica(group);
  return groups;
}

LifecycleTime ReplicaSet::get_lifecycle_time() const {
  return {context_.loop.get_monotonic_time(), context_.options.replica.failure_timeout};
}

void ReplicaSet::plan_and_perform_step(GroupId group, const SlotFacts& facts) {
  perform_step(group,
               plan_lifecycle_step(facts, get_assignment_facts(group), get_lifecycle_time()));
}

void ReplicaSet::perform_step(GroupId group, const LifecycleStep& step) {
  std::visit([&](const auto& alternative) { perform(group, alternative); }, step);
}

void ReplicaSet::perform(GroupId group, step::Found step) {
  // A later founding could get a proof that a rolled-back disk must not have for this replica.
  if (is_window_full(creations_) && source_.is_founding_proven()) {
    hit_probe<"node.founding_deferred">();
    slots_[group].state = SlotState::kChanging;
    return creations_.waiting_groups.push_back(group);
  }
  if (step.is_late) hit_probe<"node.late_founder_created">();
  create_replica(vsr::make_founder_state(
      group, get_founder(group), *get_assignment_facts(group).membership, step.format_version));
}

void ReplicaSet::perform(GroupId group, step::CreateLearner /*step*/) { create_learner(group); }

void ReplicaSet::perform(GroupId group, step::Resume /*step*/) {
  ReplicaSlot& slot = slots_.at(group);
  slot.replica->set_suspended(false);
  slot.departure.removal_time.reset();
}

void ReplicaSet::perform(GroupId group, step::Run /*step*/) {
  const RunningReplica& running = running_.at(group);
  running.replica->set_suspended(false);
  running.slot->follower->confirm_current_epoch(*running.replica);
}

void ReplicaSet::perform(GroupId group, step::ApplyAssignment /*step*/) {
  reconcile_replica(group);
}

void ReplicaSet::perform(GroupId group, step::Suspend step) {
  ReplicaSlot& slot = slots_.at(group);
  slot.replica->set_suspended(true);
  slot.departure.removal_time = step.removal_time;
}

void ReplicaSet::perform(GroupId group, step::VerifyHistory step) {
  if (HostedReplica* replica = find_replica(group)) {
    replica->set_suspended(true);
    return replica->get_fork_monitor().verify_history(step.primary);
  }
  UnusableSegments& segments = get_unusable_segments(group);
  // The leader table has the same effect as a heartbeat: the copy is not orphaned.
  segments.measure_serving_duration();
  segments.compare_records(step.primary);
}

void ReplicaSet::perform(GroupId group, step::ApplyEntries step) {
  HostedReplica& replica = *find_replica(group);
  replica.set_suspended(false);
  if (step.should_checkpoint) advance_standalone_checkpoint(replica.get_checkpointer());
}

void ReplicaSet::perform(GroupId group, step::PrepareReincarnation step) {
  perform(group, step::VerifyHistory{step.primary});
  advance_standalone_checkpoint(find_replica(group)->get_checkpointer());
}

void ReplicaSet::perform(GroupId group, step::Reincarnate /*step*/) {
  hit_probe<"node.replica_reincarnated">();
  HostedReplica& replica = *find_replica(group);
  replica.set_suspended(true);
  const format::DurableState& previous = replica.get_protocol().get_durable_state();
  std::optional<storage::RecoveredCheckpoint> checkpoint;
  if (previous.checkpoint.entry.op > Op{}) checkpoint = capture_checkpoint(replica);
  const format::DurableState state =
      vsr::make_reincarnated_state(previous, Incarnation{context_.loop.generate_random()});
  close_replica(group, [=, this] { create_replica(state, checkpoint); });
}

void ReplicaSet::perform(GroupId group, step::Archive step) {
  const auto on_archived = [this, group] {
    log_info("event=fork_resolved group={} outcome=archived", group);
    ReplicaSlot& slot = slots_.at(group);
    mark_unusable(group);
    const bool is_confirmed = std::exchange(slot.is_archiving_confirmed, false);
    if (!is_closing_)
      plan_and_perform_step(
          group, UnusableCopy{.is_archiving_confirmed = is_confirmed, .is_archived = true});
  };
  close_replica(group, [this, group, on_archived,
                        archive = capture_archive(slots_.at(group), step.is_unverified)] {
    archive.submit_write(store_, group, on_archived);
  });
}

void ReplicaSet::perform(GroupId group, step::Delete step) {
  if (step.should_create_learner) return create_learner(group);
  if (HostedReplica* replica = find_replica(group);
      replica != nullptr && step.proof.get_reason() == DeletionReason::kTopicPurged &&
      is_window_full(deletions_)) {
    hit_probe<"node.purge_deferred">();
    replica->stop_admitting();
    replica->set_deleted(true);
    return deletions_.waiting_groups.push_back(group);
  }
  ++deletions_.running_count;
  source_.record_removal();
  close_replica(group, [this, group, proof = step.proof] {
    if (is_closing_) return;
    delete_copy(group, proof, [this, group] {
      hit_probe<"node.replica_removed">();
      log_info("event=replica_removed group={}", group);
      reconcile_removed_replica(group);
      finish_deletion();
    });
  });
}

void ReplicaSet::finish_creation() {
  --creations_.running_count;
  while (!creations_.waiting_groups.empty() && !is_window_full(creations_)) {
    const GroupId group = creations_.waiting_groups.front();
    creations_.waiting_groups.pop_front();
    reconcile_removed_replica(group);
  }
}

void ReplicaSet::finish_deletion() {
  --deletions_.running_count;
  while (!deletions_.waiting_groups.empty() && !is_window_full(deletions_)) {
    const GroupId group = deletions_.waiting_groups.front();
    deletions_.waiting_groups.pop_front();
    if (slots_.contains(group)) reconcile_replica(group);
  }
}

void ReplicaSet::delete_copy(GroupId group, DeletionProof proof, Task on_deleted) {
  log_debug("event=copy_deleted group={} reason={}", group, get_name(proof.get_reason()));
  store_.remove_replica(group, std::move(on_deleted));
}

void ReplicaSet::delete_superseded_copy(GroupId group, const SupersededCopy& facts,
                                        Task on_deleted) {
  const LifecycleStep step = plan_lifecycle_step(facts);
  CHECK(std::holds_alternative<step::Delete>(step), "group={} step_index={}", group, step.index());
  delete_copy(group, std::get<step::Delete>(step).proof, std::move(on_deleted));
}

format::Member ReplicaSet::get_founder(GroupId group) const {
  return {context_.options.node_id,
          format::derive_founding_incarnation(dependencies_.disk_id, group)};
}

// The learner's record replaces that of any previous copy in the slot.
void ReplicaSet::create_learner(GroupId group) {
  hit_probe<"node.learner_created">();
  const AssignmentFacts assignment = get_assignment_facts(group);
  const format::DurableState state = vsr::make_learner_state(
      group, {context_.options.node_id, Incarnation{context_.loop.generate_random()}},
      *assignment.membership, assignment.format_version);
  close_replica(group, [this, state] { create_replica(state); });
}

UnusableSegments& ReplicaSet::get_unusable_segments(GroupId group) {
  const auto on_verdict = [this, group](UnusableVerdict verdict) {
    plan_and_perform_step(group, UnusableCopy{.verdict = verdict});
  };
  std::unique_ptr<UnusableSegments>& segments = slots_.at(group).unusable_segments;
  if (!segments)
    segments = std::make_unique<UnusableSegments>(context_, source_.get_group_type(group), group,
                                                  on_verdict);
  return *segments;
}

}  // namespace vrlog::replica
