#include "base/log.h"
#include "base/probe.h"
#include "control/metadata_changes.h"
#include "format/features.h"
#include "kafka/coordinator/coordinator.h"
#include "replica/lifecycle/replica_set.h"
#include "storage/replica_files.h"

// The part of ReplicaSet that opens, creates, replaces and removes replicas.
namespace vrlog::node {
namespace {

// A purged topic stays in the metadata until its groups have stopped. Its files need not wait for
// that, unless a rollback can reach a release that would found its replicas again.
bool is_topic_purged(const control::ClusterMetadata& metadata, TopicId id) {
  const control::Topic* topic = metadata.find_topic(id);
  if (topic == nullptr) return metadata.is_topic_deleted(id);
  return topic->config.deletion && topic->config.deletion->is_purged() &&
         has_feature(topic->format_version, Feature::kEarlyPurge);
}

kafka::TopicStatus get_topic_status(const control::ClusterMetadata& metadata, TopicId id) {
  using enum kafka::TopicStatus;
  if (metadata.is_topic_deleted(id)) return kRemoved;
  const control::Topic* topic = metadata.find_topic(id);
  return topic != nullptr && topic->config.deletion ? kDeleted : kLive;
}

// Returns the later of the commit points in the machine's memory and on the disk.
format::EntryId choose_known_commit(const storage::RecoveredReplica& replica,
                                    format::EntryId hint) {
  const bool is_valid =
      std::ranges::find(replica.entries, hint, &format::Entry::get_id) != replica.entries.end();
  return is_valid ? std::max(hint, replica.known_commit) : replica.known_commit;
}

// Returns true once the replica's own directory holds a durable checkpoint of every applied entry.
// Each call advances one step.
bool checkpoint_applied_entries(const storage::ShardStore& store, HostedReplica& replica) {
  if (replica.get_checkpointer().is_busy()) return false;
  const vsr::Replica& protocol = replica.get_protocol();
  if (protocol.get_durable_state().checkpoint.entry == protocol.get_applied_id() &&
      !store.is_checkpoint_in_log(replica.get_group()))
    return true;
  replica.get_checkpointer().write_standalone_checkpoint();
  return false;
}

}  // namespace

Result<> ReplicaSet::open_replicas(std::vector<storage::RecoveredReplica> recovered) {
  for (storage::RecoveredReplica& replica : recovered) {
    io::Disk& disk = context_.loop.get_disk();
    const std::string path = store_.get_replica_directory(replica.group);
    const std::optional<storage::ForkMarker> marker = TRY(storage::read_fork_marker(disk, path));
    if (!replica.is_usable()) {
      // Its replacement would delete segments of which no peer has a copy.
      if (marker) {
        TRY(SurvivingLog(replica).write_archive(disk, path, false));
        replica = {
            .group = replica.group, .state = format::DurableState{}, .is_moved = replica.is_moved};
      }
      hit_probe<"node.replica_unusable">();
      keep_unusable_replica(replica);
      continue;
    }
    const format::EntryId commit =
        choose_known_commit(replica, store_.get_commit_hint(replica.group));
    vsr::BootState boot{.durable = *replica.state,
                        .entries = std::move(replica.entries),
                        .is_fresh = replica.is_fresh,
                        .is_attested = replica.is_fresh && replica.is_attested,
                        .has_lost_writes = replica.has_lost_writes,
                        .known_commit = commit};
    if (marker) boot.fork = {.peer = marker->peer, .op = marker->op};
    TRY(open_replica(std::move(boot), replica.checkpoint));
  }
  return {};
}

Result<> ReplicaSet::open_replica(vsr::BootState boot,
                                  const std::optional<storage::RecoveredCheckpoint>& checkpoint) {
  const GroupId group = boot.durable.group;
  const bool has_segments = !boot.is_new || checkpoint;
  Slot& slot = slots_[group];
  const auto create_machine =
      [&](vsr::StateMachineHost& host) -> Result<std::unique_ptr<vsr::StateMachine>> {
    if (group == kControlGroup) return dependencies_.node.get_agent().create_state_machine(host);
    if (group.topic == kConsumerGroupTopic) {
      return kafka::create_coordinator(context_.loop, host, [this, &slot](TopicId topic) {
        using enum kafka::TopicStatus;
        if (!metadata_) return kLive;
        if (slot.deletion_survey && slot.deletion_survey->is_deleted(topic, metadata_->version))
          return kDeleted;
        return get_topic_status(*metadata_, topic);
      });
    }
    // A quiescent replica gets one tick in a third of this time.
    const Duration max_tick_interval =
        3 * vsr::kQuiescentIntervalFactor * context_.options.replica.failure_timeout;
    auto partition = partition::create_partition(group, store_.get_segment_directory(group), host,
                                                 segment_cache_, max_tick_interval);
    if (has_segments) TRY(partition->open_segments());
    if (checkpoint) partition->set_carried_runs(checkpoint->runs);
    slot.partition = partition.get();
    return partition;
  };
  slot.replica =
      TRY(HostedReplica::open_replica(context_, std::move(boot), checkpoint, create_machine));
  slot.state = SlotState::kOpened;
  return {};
}

void ReplicaSet::start_replica(Slot& slot) {
  slot.state = SlotState::kRunning;
  running_[slot.replica->get_group()] = {slot.replica.get(), &slot};
  ticks_.set_needs_every_tick(slot.replica->get_group(), true);
  running_groups_.insert(slot.replica->get_group());
  configure_partition(slot);
  const vsr::RecordStore* records = slot.replica->get_machine().get_record_store();
  slot.avoids_leading = records != nullptr && records->find_damaged_range();
  set_needs_repair(slot.replica->get_group(), slot.avoids_leading);
  slot.replica->send_event([&](vsr::Replica& protocol, MonotonicTime now) {
    protocol.start_protocol(now);
    protocol.set_willing_to_lead(is_willing_to_lead(slot), now);
    protocol.set_disk_full(slot.partition != nullptr && store_.is_disk_full(), now);
  });
}

// Beyond the first batch, sweeps and ticks send the first heartbeats, at a rate at which the peers
// can answer them.
void ReplicaSet::start_recovered_replicas() {
  for (auto& [group, slot] : slots_) {
    if (slot.state != SlotState::kOpened) continue;
    const bool is_paced = slot.partition != nullptr && running_.size() >= batch_size_;
    slot.replica->set_suspended(is_paced);
    start_replica(slot);
    slot.replica->set_suspended(false);
    ticks_.set_needs_every_tick(group, !is_paced);
  }
}

void ReplicaSet::apply_metadata(std::shared_ptr<const control::ClusterMetadata> metadata) {
  const bool was_registered = metadata_ && is_process_registered();
  const auto previous = std::exchange(metadata_, std::move(metadata));
  if (is_process_registered()) context_.disk_check_deadline.reset();
  topic_names_.record_topics(*metadata_);
  update_willingness();
  if (!previous && !is_closing_) start_recovered_replicas();
  if (!previous || was_registered != is_process_registered() ||
      control::affects_all_groups(*previous, *metadata_)) {
    for (const auto& [group, slot] : slots_) reconcile_replica(group);
  }
  const auto reconcile_if_local = [this](GroupId group, const control::Assignment* /*assignment*/) {
    if (slots_.contains(group)) reconcile_replica(group);
  };
  control::for_each_changed_group(previous.get(), *metadata_, reconcile_if_local);
  // A primary compares digests when a member has another build, and may have to hand over.
  const auto has_changed = [&](NodeId node) {
    return previous && previous->find_node(node) != metadata_->find_node(node);
  };
  if (std::ranges::any_of(monitor_.list_nodes(), has_changed)) {
    activate_all_replicas();
  }
}

// Only metadata with this process's registration includes every change from before the boot.
bool ReplicaSet::is_process_registered() const {
  const control::NodeInfo* node = metadata_->find_node(context_.options.node_id);
  return node != nullptr && node->process_id == dependencies_.process_id;
}

void ReplicaSet::create_assigned_replica(GroupId group, const control::Assignment& assignment) {
  const format::Member founder{context_.options.node_id,
                               format::derive_founding_incarnation(dependencies_.disk_id, group)};
  const format::Membership& membership = assignment.membership;
  // A late founder missed the founding, or its disk was rolled back. It starts as after a boot.
  const bool is_late = membership.epoch != MembershipEpoch{};
  if (!membership.contains(founder) || founding_proof_.is_replica_lost(group) ||
      (is_late && membership.members.size() == 1))
    return create_learner(group);
  if (is_late) hit_probe<"node.late_founder_created">();
  const FormatVersion version = is_late ? metadata_->find_topic(group.topic)->format_version
                                        : assignment.founding_format_version;
  create_replica(vsr::make_founder_state(group, founder, membership, version));
}

void ReplicaSet::reconcile_replica(GroupId group) {
  if (is_closing_) return;
  const NodeId node_id = context_.options.node_id;
  const control::Assignment* assignment = metadata_->find_assignment(group);
  const auto found = slots_.find(group);
  if (found == slots_.end()) {
    if (assignment != nullptr && !is_topic_purged(*metadata_, group.topic))
      create_assigned_replica(group, *assignment);
    return;
  }

  Slot& slot = found->second;
  if (slot.state == SlotState::kChanging) return;
  if (is_topic_purged(*metadata_, group.topic)) {
    remove_replica(group);
    return;
  }
  if (slot.unusable_segments) {
    slot.unusable_segments->survey_members(assignment != nullptr ? assignment->list_member_nodes()
                                                                 : std::vector<NodeId>());
  }
  slot.is_archiving_confirmed &= needs_loss_confirmation(slot);
  // Only a working control group knows whether the group still exists.
  if (slot.is_archiving_confirmed && (group == kControlGroup || is_process_registered()))
    return archive_unusable_replica(group, true);
  if (assignment == nullptr) return;
  if (slot.replica) {
    apply_assignment(slot, *assignment);
  } else if (assignment->membership.find_member(node_id) == nullptr) {
    // An unusable replica waits for a primary's heartbeat, which only members receive.
    if (const control::LeaderInfo* leader = dependencies_.view.find_leader(group))
      replace_unusable_replica(group, leader->leader);
  }
}

UnusableSegments& ReplicaSet::get_unusable_segments(GroupId group) {
  const auto on_verdict = [this, group](UnusableSegments::Verdict verdict) {
    if (verdict == UnusableSegments::Verdict::kRedundant) return discard_unusable_replica(group);
    archive_unusable_replica(group, verdict == UnusableSegments::Verdict::kUnverified);
  };
  std::unique_ptr<UnusableSegments>& segments = slots_.at(group).unusable_segments;
  if (!segments)
    segments = std::make_unique<UnusableSegments>(context_, segment_cache_, group, on_verdict);
  return *segments;
}

void ReplicaSet::archive_unusable_replica(GroupId group, bool is_unverified) {
  archive_directory(group, [is_unverified, log = find_unusable_segments(group)->get_log()](
                               io::Disk& disk, const std::string& path) {
    return log.write_archive(disk, path, is_unverified);
  });
}

void ReplicaSet::discard_unusable_replica(GroupId group) {
  const control::Assignment* assignment = metadata_->find_assignment(group);
  if (assignment != nullptr && assignment->includes_node(context_.options.node_id))
    return create_learner(group);
  remove_replica(group);
}

bool ReplicaSet::needs_loss_confirmation(const Slot& slot) {
  return slot.state == SlotState::kUnusable && !slot.is_moved && slot.unusable_segments &&
         slot.unusable_segments->needs_loss_confirmation();
}

std::vector<GroupId> ReplicaSet::confirm_unusable_replicas() {
  std::vector<GroupId> groups;
  for (auto& [group, slot] : slots_) {
    if (!metadata_ || !needs_loss_confirmation(slot)) continue;
    slot.is_archiving_confirmed = true;
    groups.push_back(group);
  }
  for (const GroupId group : groups) reconcile_replica(group);
  return groups;
}

void ReplicaSet::keep_unusable_replica(const storage::RecoveredReplica& replica) {
  slots_[replica.group].state = SlotState::kUnusable;
  slots_[replica.group].is_moved = replica.is_moved;
  get_unusable_segments(replica.group).allow_salvage(replica);
}

void ReplicaSet::replace_unusable_replica(GroupId group, NodeId primary) {
  // Heartbeats arrive while the node still verifies its identity.
  if (!metadata_ || is_closing_ || metadata_->find_assignment(group) == nullptr) return;
  UnusableSegments& segments = get_unusable_segments(group);
  // A primary that has lost its majority together with this member serves for failure_timeout.
  const bool is_member = metadata_->find_assignment(group)->membership.find_member(
                             context_.options.node_id) != nullptr;
  if (segments.measure_serving_duration() > 2 * context_.options.replica.failure_timeout ||
      !is_member)
    segments.compare_records(primary);
}

constexpr int kRemovalTimeoutCount = 6;

void ReplicaSet::observe_departed_group(NodeId sender, const vsr::Heartbeat& heartbeat) {
  Slot& slot = slots_.at(heartbeat.group);
  if (!slot.removal_time) return;
  slot.heard_epoch = std::max(slot.heard_epoch, heartbeat.view.epoch);
  const auto* start_view = heartbeat.find_message<vsr::StartView>();
  if (start_view == nullptr || !start_view->is_serving) return;
  // A primary that a restore has left behind the assignment can still count on this replica.
  const control::Assignment* assignment = metadata_->find_assignment(heartbeat.group);
  if (assignment != nullptr && heartbeat.view.epoch < assignment->membership.epoch) return;
  const MonotonicTime now = context_.loop.get_monotonic_time();
  const Duration timeout = context_.options.replica.failure_timeout;
  slot.serving_node = sender;
  if (now - std::exchange(slot.served_time, now) > timeout)
    slot.removal_time = now + (kRemovalTimeoutCount * timeout);
  // Any entry that the primary proposed before it noticed the suspension can name this replica.
  if (now < *slot.removal_time) slot.awaited_commit = start_view->head.op;
  if (slot.awaited_commit <= heartbeat.commit.op || start_view->head == heartbeat.commit)
    slot.awaited_commit.reset();
}

void ReplicaSet::update_format_policy(HostedReplica& replica) const {
  const control::Topic* topic = metadata_->find_topic(replica.get_group().topic);
  if (topic == nullptr) return;
  const FormatVersion floor = dependencies_.view.limit_message_version(metadata_->formats.floor);
  replica.send_event([&](vsr::Replica& protocol, MonotonicTime /*now*/) {
    protocol.set_format_policy({.target = topic->format_version, .floor = floor});
  });
}

void ReplicaSet::apply_assignment(Slot& slot, const control::Assignment& assignment) {
  if (metadata_->is_displaced(slot.replica->get_group(),
                              slot.replica->get_protocol().get_durable_state().identity))
    slot.replica->get_fork_monitor().report_displacement(
        assignment.membership.members.front().node);
  configure_partition(slot);
  update_format_policy(*slot.replica);
  slot.replica->send_event([&](vsr::Replica& protocol, MonotonicTime now) {
    protocol.add_membership_hint(assignment.membership, now);
    if (assignment.is_sealed) protocol.seal_group(now);
  });
  confirm_current_epoch(slot);

  // The replica can be a member of an epoch that no primary has reported yet.
  const NodeId node_id = context_.options.node_id;
  const format::Membership& membership = slot.replica->get_protocol().get_membership();
  // The protocol has no hint while its epoch equals the assignment's.
  slot.is_assigned_epoch_lost =
      slot.replica->get_protocol().is_hinted_epoch_lost() ||
      (slot.is_assigned_epoch_lost && membership.epoch == assignment.membership.epoch &&
       membership != assignment.membership);
  const bool is_needed =
      assignment.includes_node(node_id) || slot.is_assigned_epoch_lost ||
      slot.replica->get_protocol().get_fork() ||
      slot.heard_epoch > std::max(assignment.membership.epoch, membership.epoch) ||
      (membership.epoch > assignment.membership.epoch &&
       membership.find_member(node_id) != nullptr);
  // A reconfiguration to earlier targets can still make it a member. Its files are deleted only
  // after a primary has served without that for several failure timeouts, and has committed its log
  // of that time.
  slot.replica->set_suspended(!is_needed);
  const MonotonicTime now = context_.loop.get_monotonic_time();
  if (is_needed) {
    slot.removal_time.reset();
  } else if (!slot.removal_time) {
    slot.removal_time = now + (kRemovalTimeoutCount * context_.options.replica.failure_timeout);
  } else if (*slot.removal_time <= slot.served_time && !slot.awaited_commit &&
             slot.replica->get_fork_monitor().may_discard_log(slot.serving_node)) {
    remove_replica(slot.replica->get_group());
  }
}

void ReplicaSet::configure_partition(const Slot& slot) const {
  const GroupId group = slot.replica->get_group();
  const control::Assignment* assignment = metadata_->find_assignment(group);
  if (slot.partition == nullptr || assignment == nullptr) return;
  const control::TopicConfig& config = metadata_->find_topic(group.topic)->config;
  slot.partition->set_config(
      {.retention_ms = config.retention_ms,
       .retention_bytes = config.retention_bytes,
       .segment_bytes = config.segment_bytes,
       .segment_ms = config.segment_ms,
       .timestamp_type = config.uses_log_append_time ? partition::TimestampType::kLogAppendTime
                                                     : partition::TimestampType::kCreateTime,
       .deletion_delay_ms = context_.options.control.record_deletion_delay / 1ms,
       .is_deleted = config.deletion.has_value(),
       .is_mirror_target = config.is_mirror_target,
       .may_have_predecessor = topic_names_.has_predecessor(*metadata_->find_topic(group.topic)),
       .has_shared_name = topic_names_.has_shared_name(*metadata_->find_topic(group.topic)),
       .min_leader_epoch = metadata_->find_topic(group.topic)->min_leader_epoch,
       .min_record_epoch = metadata_->find_topic(group.topic)->min_record_epoch});
  slot.replica->set_fenced_nodes(config.deletion ? config.deletion->fenced_nodes
                                                 : std::set<NodeId>());
  slot.replica->set_deleted(config.deletion.has_value());
}

// Returns whether the group of the slot's replica, a sole member, cannot have entered a later
// epoch.
bool ReplicaSet::is_epoch_current(Slot& slot) const {
  const GroupId group = slot.replica->get_group();
  const vsr::Replica& protocol = slot.replica->get_protocol();
  const MembershipEpoch epoch = protocol.get_membership().epoch;
  const bool is_asserted = slot.operator_confirmed_epoch == epoch || protocol.is_loss_confirmed();
  // An old copy has lost the later records, even if its epoch is still the latest.
  if (protocol.is_restored() && !is_asserted) return false;
  const control::Assignment* assignment = metadata_->find_assignment(group);
  EpochSurvey& survey = *slot.epoch_survey;
  // The control group has no other group to ask.
  if (group == kControlGroup) {
    const control::ClusterMetadata& metadata =
        assignment != nullptr ? *metadata_
                              : survey.replay_metadata(slot.replica->get_machine(), protocol);
    return is_asserted || metadata.find_assignment(group) == nullptr ||
           (survey.poll_nodes(context_.caller, metadata, protocol) &&
            survey.poll_seeds(context_.network, metadata, context_.options.seeds));
  }
  if (!is_process_registered() || assignment == nullptr) return false;
  // A primary ends an epoch only after the assignment has had that epoch and other target nodes.
  const bool may_have_ended = assignment->is_moving() || assignment->has_abandoned_move;
  if (assignment->membership.epoch != epoch) return assignment->membership.epoch < epoch;
  if (is_asserted || !may_have_ended) return true;
  if (protocol.is_restored()) return false;
  return survey.poll_nodes(context_.caller, *metadata_, protocol);
}

void ReplicaSet::confirm_current_epoch(Slot& slot) const {
  if (!slot.replica->get_protocol().needs_epoch_confirmation()) return;
  if (!slot.epoch_survey) slot.epoch_survey = std::make_unique<EpochSurvey>();
  const bool is_current = is_epoch_current(slot);
  slot.replica->send_event([&](vsr::Replica& protocol, MonotonicTime now) {
    protocol.set_awaited_epoch_nodes(slot.epoch_survey->get_awaited_nodes());
    if (is_current) protocol.confirm_epoch(now);
  });
}

void ReplicaSet::confirm_restore() {
  for (auto& [group, slot] : slots_) {
    if (slot.state != SlotState::kRunning) continue;
    const vsr::Replica& protocol = slot.replica->get_protocol();
    if (protocol.needs_epoch_confirmation())
      slot.operator_confirmed_epoch = protocol.get_membership().epoch;
  }
}

void ReplicaSet::create_learner(GroupId group) {
  const control::Assignment* assignment = metadata_->find_assignment(group);
  const NodeId node_id = context_.options.node_id;
  if (assignment == nullptr || !assignment->includes_node(node_id) || is_closing_) return;
  hit_probe<"node.learner_created">();
  const format::DurableState state = vsr::make_learner_state(
      group, {node_id, Incarnation{context_.loop.generate_random()}}, assignment->membership,
      metadata_->find_topic(group.topic)->format_version);
  close_replica(group, [this, state] { create_replica(state); });
}

// The new incarnation keeps the checkpoint and the segments. Each call advances one step.
void ReplicaSet::reincarnate_replica(HostedReplica& replica) {
  replica.set_suspended(true);
  const vsr::Replica& protocol = replica.get_protocol();
  const NodeId primary = protocol.get_membership().get_primary(protocol.get_view().view).node;
  const bool is_verified = replica.get_fork_monitor().may_discard_log(primary);
  if (!checkpoint_applied_entries(store_, replica) || !is_verified) return;
  const format::DurableState& previous = protocol.get_durable_state();
  hit_probe<"node.replica_reincarnated">();
  std::optional<storage::RecoveredCheckpoint> checkpoint;
  if (previous.checkpoint.entry.op > Op{}) checkpoint = capture_checkpoint(replica);
  const format::DurableState state =
      vsr::make_reincarnated_state(previous, Incarnation{context_.loop.generate_random()});
  close_replica(state.group, [=, this] { create_replica(state, checkpoint); });
}

// Renames a stopped replica's directory, and refills the replica. Each call advances one step.
void ReplicaSet::archive_replica(HostedReplica& replica) {
  if (!checkpoint_applied_entries(store_, replica)) return;
  format::EntryId head = replica.get_protocol().get_applied_id();
  BufferBuilder frames;
  for (const format::Entry& entry : replica.get_protocol().list_unapplied_entries()) {
    frames.append(entry.frame);
    head = entry.get_id();
  }
  archive_directory(replica.get_group(), [head, entry_frames = frames.finish()](
                                             io::Disk& disk, const std::string& path) {
    return storage::archive_replica(disk, path, head, entry_frames);
  });
}

void ReplicaSet::archive_directory(GroupId group, const ArchiveWriter& archive) {
  close_replica(group, [this, group, archive] {
    store_.submit_replica_work(group, archive, [this, group] {
      log_info("event=fork_resolved group={} outcome=archived", group);
      slots_.at(group).state = SlotState::kUnusable;
      if (std::exchange(slots_.at(group).is_archiving_confirmed, false))
        return discard_unusable_replica(group);
      reconcile_replica(group);
    });
  });
}

void ReplicaSet::create_replica(const format::DurableState& state,
                                std::optional<storage::RecoveredCheckpoint> checkpoint) {
  if (is_closing_) return;
  slots_[state.group].state = SlotState::kChanging;
  // A learner has a new incarnation, which cannot have acted before.
  const bool is_fresh = !state.membership.contains(state.identity) ||
                        founding_proof_.covers_version(metadata_->version);
  if (!is_fresh) founding_proof_.begin_unproven_founding();
  store_.create_replica(state, [this, state, is_fresh, checkpoint = std::move(checkpoint)] {
    if (!is_fresh) founding_proof_.end_unproven_founding();
    if (is_closing_) return;
    log_info("event=replica_created group={} incarnation={:x}", state.group,
             state.identity.incarnation);
    open_and_start_replica({.durable = state, .is_new = true, .is_fresh = is_fresh}, checkpoint);
  });
  if (is_fresh)
    store_.witness_replica(state.group, {.fresh_incarnation = state.identity.incarnation});
}

void ReplicaSet::open_and_start_replica(
    vsr::BootState boot, const std::optional<storage::RecoveredCheckpoint>& checkpoint) {
  const GroupId group = boot.durable.group;
  if (const Result<> opened = open_replica(std::move(boot), checkpoint); !opened)
    return handle_fatal_error(opened.error());
  start_replica(slots_.at(group));
  reconcile_replica(group);
}

void ReplicaSet::reopen_replica(vsr::BootState boot,
                                const std::optional<storage::RecoveredCheckpoint>& checkpoint) {
  if (is_closing_) return;
  const GroupId group = boot.durable.group;
  open_and_start_replica(std::move(boot), checkpoint);
  // The store does not repeat a request that it made while the replica was closed.
  handle_checkpoint_needed(group);
}

void ReplicaSet::start_recovered_replica(storage::RecoveredReplica recovered) {
  const GroupId group = recovered.group;
  if (const Result<> opened = open_replicas({std::move(recovered)}); !opened)
    return handle_fatal_error(opened.error());
  start_replica(slots_.at(group));
  reconcile_replica(group);
  handle_checkpoint_needed(group);
}

void ReplicaSet::close_replica(GroupId group, Task on_closed) {
  Slot& slot = slots_[group];
  slot.state = SlotState::kChanging;
  if (!slot.replica && !slot.unusable_segments) {
    on_closed();
    return;
  }
  ++closing_replica_count_;
  running_.erase(group);
  running_groups_.erase(group);
  ticks_.set_needs_every_tick(group, false);
  cache_budget_.remove_group(group);
  if (slot.replica) {
    slot.replica->close_replica();
    closed_totals_.add_counters(slot.replica->get_protocol().get_statistics());
  }
  Task destroy = [this, &slot, on_closed = std::move(on_closed)]() mutable {
    context_.loop.post_task(
        lifetime_.guard_callback([this, &slot, on_closed = std::move(on_closed)]() mutable {
          slot.reconciler.reset();
          slot.reconciler_view.reset();
          slot.partition = nullptr;
          auto frozen = slot.replica ? slot.replica->get_machine().freeze_state() : nullptr;
          if (is_closing_ && slot.replica) {
            closed_objects_.push_back(std::make_shared<vsr::Log>(slot.replica->take_log()));
            closed_objects_.push_back(frozen);
          }
          slot.unusable_segments.reset();
          slot.deletion_survey.reset();
          slot.replica.reset();
          if (!is_closing_) context_.snapshots.release_in_background(std::move(frozen));
          on_closed();
          --closing_replica_count_;
          finish_closing();
        }));
  };
  if (slot.partition != nullptr) {
    slot.partition->close_segments(std::move(destroy));
  } else if (slot.unusable_segments) {
    slot.unusable_segments->close_segments(std::move(destroy));
  } else {
    destroy();
  }
}

void ReplicaSet::remove_replica(GroupId group) {
  founding_proof_.record_removal(metadata_->version);
  close_replica(group, [this, group] {
    if (is_closing_) return;
    store_.remove_replica(group, [this, group] {
      hit_probe<"node.replica_removed">();
      log_info("event=replica_removed group={}", group);
      reconcile_removed_replica(group);
    });
  });
}

void ReplicaSet::reconcile_removed_replica(GroupId group) {
  slots_.erase(group);
  reconcile_replica(group);
}

std::vector<std::shared_ptr<const void>> ReplicaSet::take_closed_objects() {
  closed_objects_.emplace_back(context_.snapshots.take_release_queue());
  closed_objects_.push_back(store_.take_closed_slots());
  return std::move(closed_objects_);
}

void ReplicaSet::close_replicas(Task on_closed) {
  is_closing_ = true;
  on_replicas_closed_ = [this, on_closed = std::move(on_closed)]() mutable {
    store_.close_store(std::move(on_closed));
  };
  for (const auto& [group, slot] : slots_) {
    if (slot.state == SlotState::kUnusable) close_replica(group, [] {});
  }
  // Requests can be waiting at these replicas, and closing answers them.
  for_each_replica([this](const HostedReplica& replica) {
    if (replica.was_last_to_lead() || replica.get_primary() == NodeId{})
      close_replica(replica.get_group(), [] {});
  });
  closing_sweep_.start_sweep([this](GroupId group) { close_replica(group, [] {}); },
                             kLocalSweepSpeedup);
  finish_closing();
}

void ReplicaSet::abandon_replicas(Task on_closed) {
  is_closing_ = true;
  for (auto& [group, slot] : slots_) {
    if (slot.state == SlotState::kChanging) continue;
    close_replica(group, [] {});
    if (slot.replica) report_group(slot);
  }
  dependencies_.node.call_agent([problems = reported_problems_](control::Agent& agent) {
    for (const auto& [group, reason] : problems) agent.report_replica_problem(group, {});
  });
  on_replicas_closed_ = std::move(on_closed);
  finish_closing();
}

void ReplicaSet::finish_closing() {
  if (on_replicas_closed_ && closing_replica_count_ == 0 && running_.empty())
    std::exchange(on_replicas_closed_, nullptr)();
}

}  // namespace vrlog::node
