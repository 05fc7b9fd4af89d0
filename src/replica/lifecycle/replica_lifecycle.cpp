#include "base/log.h"
#include "base/probe.h"
#include "replica/history/replica_archive.h"
#include "replica/lifecycle/replica_set.h"
#include "storage/replica_files.h"

// The part of ReplicaSet that opens, creates and closes replicas.
namespace vrlog::replica {
namespace {

// Returns the later of the commit points in the machine's memory and on the disk.
format::EntryId choose_known_commit(const storage::RecoveredReplica& replica,
                                    format::EntryId hint) {
  const bool is_valid =
      std::ranges::find(replica.entries, hint, &format::Entry::get_id) != replica.entries.end();
  return is_valid ? std::max(hint, replica.known_commit) : replica.known_commit;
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
        TRY(ReplicaArchive::capture_surviving_log(SurvivingLog(replica), /*is_unverified=*/false)
                .write_files(disk, path));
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
  ReplicaSlot& slot = slots_[group];
  if (!slot.follower) slot.follower = source_.create_group_follower(group);
  slot.replica = TRY(HostedReplica::open_replica(context_, source_.get_group_type(group),
                                                 std::move(boot), checkpoint));
  slot.state = SlotState::kOpened;
  return {};
}

void ReplicaSet::keep_unusable_replica(const storage::RecoveredReplica& replica) {
  mark_unusable(replica.group);
  slots_[replica.group].is_moved = replica.is_moved;
  get_unusable_segments(replica.group).allow_salvage(replica);
}

void ReplicaSet::start_replica(ReplicaSlot& slot) {
  slot.state = SlotState::kRunning;
  running_[slot.replica->get_group()] = {slot.replica.get(), &slot};
  ticks_.set_needs_every_tick(slot.replica->get_group(), true);
  running_groups_.insert(slot.replica->get_group());
  slot.follower->configure_replica(*slot.replica);
  const vsr::RecordStore* records = slot.replica->get_machine().get_record_store();
  slot.avoids_leading = records != nullptr && records->has_damage();
  set_needs_repair(slot.replica->get_group(), slot.avoids_leading);
  slot.replica->send_event([&](vsr::Replica& protocol, MonotonicTime now) {
    protocol.start_protocol(now);
    protocol.set_willing_to_lead(is_willing_to_lead(slot), now);
    protocol.set_disk_full(records != nullptr && store_.is_disk_full(), now);
  });
}

// Beyond the first batch, sweeps and ticks send the first heartbeats, at a rate at which the peers
// can answer them.
void ReplicaSet::start_replicas() {
  is_started_ = true;
  if (is_closing_) return;
  for (auto& [group, slot] : slots_) {
    if (slot.state != SlotState::kOpened) continue;
    const bool is_paced = slot.replica->get_type().has_records() && running_.size() >= batch_size_;
    if (is_paced) slot.replica->postpone_replay();
    slot.replica->set_suspended(is_paced);
    start_replica(slot);
    slot.replica->set_suspended(false);
    ticks_.set_needs_every_tick(group, !is_paced);
  }
}

void ReplicaSet::create_replica(const format::DurableState& state,
                                std::optional<storage::RecoveredCheckpoint> checkpoint) {
  if (is_closing_) return;
  slots_[state.group].state = SlotState::kChanging;
  // A learner has a new incarnation, which cannot have acted before.
  const bool is_fresh = !state.membership.contains(state.identity) || source_.begin_founding();
  ++creations_.running_count;
  store_.create_replica(state, [this, state, is_fresh, checkpoint = std::move(checkpoint)] {
    if (!is_fresh) source_.end_unproven_founding();
    if (is_closing_) return;
    log_info("event=replica_created group={} incarnation={:x}", state.group,
             state.identity.incarnation);
    open_and_start_replica({.durable = state, .is_new = true, .is_fresh = is_fresh}, checkpoint);
    finish_creation();
  });
  if (is_fresh)
    store_.witness_replica(state.group, {.fresh_incarnation = state.identity.incarnation});
}

void ReplicaSet::open_and_start_replica(
    vsr::BootState boot, const std::optional<storage::RecoveredCheckpoint>& checkpoint) {
  const GroupId group = boot.durable.group;
  if (const Result<> opened = open_replica(std::move(boot), checkpoint); !opened)
    return handle_replica_error(opened.error());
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
    return handle_replica_error(opened.error());
  start_replica(slots_.at(group));
  reconcile_replica(group);
  handle_checkpoint_needed(group);
}

void ReplicaSet::close_replica(GroupId group, Task on_closed) {
  ReplicaSlot& slot = slots_[group];
  slot.state = SlotState::kChanging;
  if (!slot.replica && !slot.unusable_segments) {
    on_closed();
    return;
  }
  ++closing_replica_count_;
  running_.erase(group);
  running_groups_.erase(group);
  ticks_.set_needs_every_tick(group, false);
  backlog_.remove_group(group);
  cache_budget_.remove_group(group);
  activity_.remove_group(group);
  watch_members(slot, {});
  if (slot.replica) {
    slot.replica->close_replica();
    closed_totals_.add_counters(slot.replica->get_protocol().get_statistics());
  }
  Task destroy = [this, &slot, on_closed = std::move(on_closed)]() mutable {
    context_.loop.post_task(
        lifetime_.guard_callback([this, &slot, on_closed = std::move(on_closed)]() mutable {
          if (slot.follower) slot.follower->release_replica();
          auto frozen = slot.replica ? slot.replica->get_machine().freeze_state() : nullptr;
          if (is_closing_ && slot.replica) {
            closed_objects_.push_back(std::make_shared<vsr::Log>(slot.replica->take_log()));
            closed_objects_.push_back(frozen);
          }
          slot.unusable_segments.reset();
          slot.replica.reset();
          if (!is_closing_) context_.snapshots.release_in_background(std::move(frozen));
          on_closed();
          --closing_replica_count_;
          finish_closing();
        }));
  };
  if (slot.replica) {
    slot.replica->get_type().close_machine(slot.replica->get_machine(), std::move(destroy));
  } else {
    slot.unusable_segments->close_segments(std::move(destroy));
  }
}

std::vector<std::shared_ptr<const void>> ReplicaSet::take_closed_objects() {
  // A replica that never started was not closed, and must not outlive the segment cache.
  for (auto& [group, slot] : slots_) slot.replica.reset();
  closed_objects_.emplace_back(context_.snapshots.take_release_queue());
  closed_objects_.push_back(std::make_shared<decltype(slots_)>(std::exchange(slots_, {})));
  closed_objects_.push_back(store_.take_closed_slots());
  return std::move(closed_objects_);
}

void ReplicaSet::close_replicas(Task on_closed) {
  is_closing_ = true;
  on_replicas_closed_ = [this, on_closed = std::move(on_closed)]() mutable {
    store_.close_store(std::move(on_closed));
  };
  if (running_.size() != slots_.size()) {
    for (const auto& [group, slot] : slots_) {
      if (slot.state == SlotState::kUnusable) close_replica(group, [] {});
    }
  }
  // Requests can be waiting at these replicas, and closing answers them.
  const auto may_hold_requests = [this](GroupId group) {
    const HostedReplica& replica = *find_replica(group);
    return replica.was_last_to_lead() || replica.get_primary() == NodeId{};
  };
  closing_sweep_.start_sweep(
      [this](GroupId group) { close_replica(group, [] {}); }, kLocalSweepSpeedup,
      {.groups = {running_groups_.begin(), running_groups_.end()}, .filter = may_hold_requests});
  finish_closing();
}

void ReplicaSet::abandon_replicas(Task on_closed) {
  is_closing_ = true;
  for (auto& [group, slot] : slots_) {
    if (slot.state == SlotState::kChanging) continue;
    close_replica(group, [] {});
    if (slot.replica) slot.follower->report_group(*slot.replica);
  }
  for (auto& [group, problem] : reported_problems_) problem = {};
  source_.report_problems(std::exchange(reported_problems_, {}));
  on_replicas_closed_ = std::move(on_closed);
  finish_closing();
}

void ReplicaSet::finish_closing() {
  if (on_replicas_closed_ && closing_replica_count_ == 0 && running_.empty())
    std::exchange(on_replicas_closed_, nullptr)();
}

}  // namespace vrlog::replica
