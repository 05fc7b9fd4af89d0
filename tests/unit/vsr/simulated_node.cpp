#include "simulated_node.h"

#include "simulated_group.h"

namespace vrlog::vsr {
namespace {

constexpr int kStateCopyCount = 4;

format::CheckpointId make_checkpoint_id(const Replica& replica) {
  return {.entry = replica.get_applied_id(), .end_offset = replica.get_applied_end_offset()};
}

}  // namespace

void SimulatedNode::start_process(bool is_new) {
  if (is_running_) return;
  is_running_ = true;
  monitor_.emplace(group_.options.replica.failure_timeout / kTickInterval);
  boot_id_ = group_.draw_integer();
  schedule_event(group_.get_time() + group_.draw_duration(1ms, kTickInterval),
                 [this] { handle_tick(0); });
  if (!disk_) return;
  checkpoint_files_ = {{disk_->state.checkpoint.entry.op, disk_->checkpoint_content}};
  BootState boot{.durable = disk_->state,
                 .entries = {disk_->wal.rbegin(), disk_->wal.rend()},
                 .applied = disk_->checkpoint_content,
                 .is_new = is_new,
                 .is_fresh = is_new ? disk_->get_view() == format::EpochView{} : witness_.is_fresh,
                 .known_commit = witness_.commit,
                 .fork = disk_->fork,
                 .boot_id = boot_id_};
  group_.set_current_node(id_);
  replica_ = std::make_unique<Replica>(group_.options.replica, static_cast<Effects&>(*this),
                                       std::move(boot));
  call_replica([](Replica& replica, MonotonicTime now) { replica.start_protocol(now); });
  confirm_current_epoch();
}

// The fault injector restores a sole member's disk only detectably, and only to an ended epoch.
void SimulatedNode::confirm_current_epoch() {
  if (replica_ && replica_->needs_epoch_confirmation() && !replica_->is_restored())
    call_replica([](Replica& replica, MonotonicTime now) { replica.confirm_epoch(now); });
}

void SimulatedNode::crash_process(bool keeps_witness) {
  if (replica_) witness_ = {.is_fresh = replica_->is_fresh(), .commit = replica_->get_commit_id()};
  if (!keeps_witness) discard_witness();
  persist_entries(durable_entry_count_ + group_.draw_integer(pending_entries_.size() + 1));
  if (pending_state_ && pending_state_->entry_count <= durable_entry_count_ &&
      group_.draw_percent(50)) {
    persist_state(pending_state_->state);
  }
  pending_entries_.clear();
  pending_state_.reset();
  replica_.reset();
  is_running_ = is_transferring_ = false;
  boot_id_ = 0;
  resume_time_ = {};
}

void SimulatedNode::pause_process(Duration duration) {
  if (is_running_) resume_time_ = std::max(resume_time_, group_.get_time() + duration);
}

void SimulatedNode::stall_disk(Duration duration) {
  stall_end_time_ = group_.get_time() + duration;
}

void SimulatedNode::schedule_event(MonotonicTime time, std::function<void()> event) {
  if (!is_running_) return;
  group_.schedule_event(time, [this, boot_id = boot_id_, event = std::move(event)] {
    if (boot_id != boot_id_) return;
    if (group_.get_time() < resume_time_) {
      schedule_event(resume_time_, event);
    } else {
      event();
    }
  });
}

void SimulatedNode::call_replica(absl::FunctionRef<void(Replica&, MonotonicTime)> action) {
  if (!replica_ || group_.get_time() < resume_time_) return;
  group_.set_current_node(id_);
  is_active_ = true;
  action(*replica_, group_.get_time());
  disk_->fork = replica_->get_fork();
  if (disk_->fork) group_.checker.check_fork(id_, *disk_->fork);
  while (!is_transferring_ && !group_.draw_percent(group_.options.apply_pause_percent)) {
    const format::Entry* entry = replica_->take_committed_entry();
    if (entry == nullptr) break;
    group_.checker.check_applied_entry(id_, *entry);
  }
  replica_->trim_cache(group_.is_transferring() ? SIZE_MAX : group_.options.cache_size);
}

void SimulatedNode::send_frame(NodeId node, const Buffer& frame) {
  const format::Frame parsed = format::parse_frame(frame, {}).value();
  group_.checker.check_frame(*disk_, boot_id_, parsed);
  group_.send_frame(id_, node, parsed);
}

void SimulatedNode::receive_frame(NodeId sender, const format::Frame& frame, bool is_bundled) {
  monitor_->record_message(sender);
  if (frame.bytes.empty()) return;
  call_replica([&, was_active = is_active_](Replica& replica, MonotonicTime now) {
    const Result<> result = replica.handle_frame(sender, frame, now);
    CHECK(result, "{}", result.error().message);
    is_active_ = was_active || !is_bundled || !replica.is_quiescent();
  });
}

MonotonicTime SimulatedNode::draw_write_time(MonotonicTime earliest, int write_count) {
  const GroupOptions& options = group_.options;
  return std::max({earliest, group_.get_time(), stall_end_time_}) +
         (write_count * group_.draw_duration(options.min_write_time, options.max_write_time));
}

void SimulatedNode::write_entry(const format::Entry& entry) {
  SafetyChecker::check_entry_write(*disk_, entry);
  pending_entries_.push_back(entry);
  const MonotonicTime time = draw_write_time({}, 1);
  last_entry_time_ = std::max(last_entry_time_, time);
  // A write that completes early includes the entries before it, as a group commit does.
  schedule_event(time, [this, total_count = durable_entry_count_ + pending_entries_.size()] {
    if (total_count <= durable_entry_count_) return;
    const std::size_t entry_count = total_count - durable_entry_count_;
    persist_entries(total_count);
    call_replica([&](Replica& replica, MonotonicTime now) {
      replica.handle_entries_durable(entry_count, now);
    });
  });
}

void SimulatedNode::write_state(const format::DurableState& state) {
  CHECK(!pending_state_, "node={}", id_);
  SafetyChecker::check_state_write(*disk_, state);
  pending_state_ = {.state = state, .entry_count = durable_entry_count_ + pending_entries_.size()};
  schedule_event(draw_write_time(last_entry_time_, kStateCopyCount), [this] {
    persist_state(std::exchange(pending_state_, std::nullopt)->state);
    call_replica([](Replica& replica, MonotonicTime now) { replica.handle_state_durable(now); });
  });
  if (group_.on_state_write) group_.on_state_write(id_, state);
}

void SimulatedNode::persist_entries(std::uint64_t total_count) {
  for (; durable_entry_count_ < total_count; ++durable_entry_count_) {
    group_.checker.record_durable_entry(disk_->state.identity, pending_entries_.front().get_id());
    disk_->wal.push_back(std::move(pending_entries_.front()));
    pending_entries_.pop_front();
  }
}

void SimulatedNode::persist_state(const format::DurableState& state) {
  const Op checkpoint_op = state.checkpoint.entry.op;
  disk_->state = state;
  disk_->checkpoint_content = checkpoint_files_.at(checkpoint_op);
  std::erase_if(disk_->wal, [&](const format::Entry& entry) { return entry.op <= checkpoint_op; });
}

void SimulatedNode::write_checkpoint() {
  call_replica([this](Replica& replica, MonotonicTime now) {
    const format::CheckpointId checkpoint = make_checkpoint_id(replica);
    checkpoint_files_[checkpoint.entry.op] = replica.get_applied_state();
    // Storage puts the checkpoint into the last durable record by itself when the WAL is full.
    if (!pending_state_ && group_.draw_percent(30)) {
      format::DurableState state = disk_->state;
      state.checkpoint = checkpoint;
      persist_state(state);
    }
    replica.record_checkpoint(checkpoint, now);
  });
}

void SimulatedNode::request_state_transfer(NodeId donor) {
  const Replica* source = group_.get_node(donor).get_replica();
  if (is_transferring_ || source == nullptr || !group_.checker.share_history(id_, donor) ||
      source->get_applied_id().op <= replica_->get_applied_id().op) {
    return;
  }
  is_transferring_ = true;
  const format::CheckpointId checkpoint = make_checkpoint_id(*source);
  checkpoint_files_[checkpoint.entry.op] = source->get_applied_state();
  const MonotonicTime end_time = group_.get_time() + group_.draw_duration(1ms, 200ms);
  group_.suspend_trimming(end_time + 200ms);
  schedule_event(end_time, [this, checkpoint] {
    is_transferring_ = false;
    call_replica([&](Replica& replica, MonotonicTime now) {
      replica.install_checkpoint(checkpoint, checkpoint_files_.at(checkpoint.entry.op), now);
    });
  });
}

void SimulatedNode::handle_tick(std::uint64_t tick_index) {
  schedule_event(group_.get_time() + kTickInterval, [=, this] { handle_tick(tick_index + 1); });
  const bool should_send = tick_index % (kHeartbeatInterval / kTickInterval) == 0;
  const Duration interval = kQuiescentIntervalFactor * group_.options.replica.failure_timeout;
  is_active_ |= monitor_->handle_tick() || tick_index % (interval / kTickInterval) == 0;
  std::map<NodeId, format::Frame> bundles;
  if (is_active_) {
    call_replica([&](Replica& replica, MonotonicTime now) {
      replica.handle_tick(now);
      replica.add_membership_hint(group_.reported_membership, now);
      if (group_.supports_pairings()) supply_metadata(replica, now);
      if (replica.get_leading_view()) reconcile_membership(replica, now);
      if (!should_send) return;
      replica.collect_heartbeats(now, [&](NodeId node, const Heartbeat& heartbeat) {
        const auto version = group_.supports_pairings() ? kPairingVersion : format::kFormat1;
        bundles[node] = *format::parse_frame(format::encode_frame(heartbeat, version));
        group_.checker.check_frame(*disk_, boot_id_, bundles[node]);
      });
      is_active_ = !replica.is_quiescent();
    });
  }
  if (should_send) {
    for (const NodeId node : monitor_->list_nodes()) bundles.try_emplace(node);
  }
  for (const auto& [node, frame] : bundles) group_.send_frame(id_, node, frame, true);
  reconcile_replica();
}

void SimulatedNode::supply_metadata(Replica& replica, MonotonicTime now) {
  const FormatVersion old_version = kPairingVersion - 1;
  replica.set_format_policy(has_missed_finalize
                                ? FormatPolicy{.target = old_version, .floor = old_version}
                                : FormatPolicy{.target = group_.target_version});
  const NodeId node = replica.find_third_member();
  if (node == NodeId{}) return;
  const bool is_current = !group_.has_outdated_metadata;
  replica.set_registration({node, is_current ? group_.registration_versions[node] : 0, is_current},
                           now);
}

// Creates, deletes and replaces the replica as a node does from the control group's metadata.
void SimulatedNode::reconcile_replica() {
  const format::Membership& membership = group_.reported_membership;
  confirm_current_epoch();
  const bool is_target = std::ranges::count(group_.target_nodes, id_) > 0;
  if (!disk_) {
    if (!is_target) return;
    const format::Member identity{.node = id_, .incarnation = Incarnation{group_.draw_integer()}};
    replace_disk(
        DiskImage{.state = make_learner_state(kTestGroup, identity, membership, format::kFormat1)});
  } else if (group_.allows_new_incarnations && replica_->needs_new_incarnation()) {
    const Incarnation incarnation{group_.draw_integer()};
    replace_disk(DiskImage{.state = make_reincarnated_state(disk_->state, incarnation),
                           .checkpoint_content = disk_->checkpoint_content});
  } else if (!is_target && membership.find_member(id_) == nullptr) {
    replace_disk(std::nullopt);
  }
}

void SimulatedNode::replace_disk(std::optional<DiskImage> disk) {
  crash_process();
  disk_ = std::move(disk);
  start_process(true);
}

void SimulatedNode::reconcile_membership(Replica& replica, MonotonicTime now) {
  const format::Membership& membership = replica.get_membership();
  if (membership.epoch > group_.reported_membership.epoch) group_.reported_membership = membership;
  const std::vector<ReplicaProgress> progress = replica.get_progress();
  std::vector<format::Member> members;
  for (const NodeId node : group_.target_nodes) {
    const auto found = std::ranges::find_if(progress, [&](const ReplicaProgress& element) {
      return element.identity.node == node && element.is_caught_up;
    });
    if (found == progress.end()) return;
    members.push_back(found->identity);
  }
  if (replica.can_propose() && !std::ranges::is_permutation(members, membership.members)) {
    const Result<format::EntryId> result = replica.propose_reconfiguration(members, now);
    CHECK(result, "{}", result.error().message);
  }
}

}  // namespace vrlog::vsr
