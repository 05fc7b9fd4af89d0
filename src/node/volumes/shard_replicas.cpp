#include "node/volumes/shard_replicas.h"

#include "base/completion.h"
#include "control/metadata_changes.h"
#include "storage/sharding.h"

namespace vrlog::node {
namespace {

// Returns whether the move of group replaces a member whose node is down or is being removed.
bool replaces_lost_member(const control::ClusterMetadata& metadata,
                          const std::set<NodeId>& down_nodes, GroupId group) {
  const control::Assignment* assignment = metadata.find_assignment(group);
  if (assignment == nullptr) return false;
  return std::ranges::any_of(assignment->list_member_nodes(), [&](NodeId node) {
    const control::NodeInfo* info = metadata.find_node(node);
    return !assignment->has_target(node) && (down_nodes.contains(node) || info == nullptr ||
                                             info->state != control::NodeState::kActive);
  });
}

}  // namespace
namespace {

// A volume with a write of this age gets no new replica, and does not count as a working one.
constexpr Duration kMinStallDuration = 1s;

}  // namespace

ShardReplicas::Part::Part(ShardReplicas& owner, const ShardVolume& source, std::uint64_t scrub_rate)
    : volume(source.volume),
      follower(owner.dependencies_,
               {source.volume, source.loop, owner.limiter_, owner.founding_proof_},
               source.recovered),
      scrubber(std::in_place, replicas.get_context(), replicas, scrub_rate) {}

ShardReplicas::ShardReplicas(const AssignmentFollower::Dependencies& dependencies,
                             const std::vector<ShardVolume>& volumes)
    : dependencies_(dependencies),
      limiter_(dependencies.loop, dependencies.options.transfer_rate / dependencies.shard_count) {
  const std::uint64_t scrub_rate = std::max<std::uint64_t>(
      dependencies.options.scrub_rate / dependencies.shard_count / volumes.size(), 1);
  for (const ShardVolume& volume : volumes) {
    Part& part = *parts_.emplace_back(std::make_unique<Part>(*this, volume, scrub_rate));
    founding_proof_.add_witness(part.replicas.get_context().store.get_witness());
  }
}

Result<> ShardReplicas::open_replicas(const std::vector<ShardVolume>& volumes) {
  absl::flat_hash_map<GroupId, std::size_t> replica_counts;
  for (const ShardVolume& volume : volumes) {
    for (const auto& replica : volume.recovered.replicas) ++replica_counts[replica.group];
  }
  for (std::size_t index = 0; index < volumes.size(); ++index) {
    std::vector<storage::RecoveredReplica> replicas;
    for (auto& replica : std::exchange(volumes[index].recovered.replicas, {})) {
      if (replica_counts[replica.group] > 1 &&
          !replica.state->membership.contains(replica.state->identity)) {
        standbys_.add_standby(parts_[index]->replicas, std::move(replica));
      } else {
        replicas.push_back(std::move(replica));
      }
    }
    TRY(parts_[index]->replicas.open_replicas(std::move(replicas)));
    publish_status(*parts_[index]);
  }
  return {};
}

void ShardReplicas::apply_metadata(std::shared_ptr<const control::ClusterMetadata> metadata) {
  const auto previous = std::exchange(metadata_, std::move(metadata));
  const std::uint64_t rebalance_rate = metadata_->rebalance.bytes_per_second;
  if (previous && previous->rebalance.bytes_per_second != rebalance_rate)
    rebalance_limiter_.discard_charges();
  if (rebalance_rate > 0) rebalance_limiter_.set_rate(rebalance_rate / dependencies_.shard_count);
  for (const auto& part : parts_) {
    replica::ReplicaContext& context = part->replicas.get_context();
    context.rebalance_limiter = rebalance_rate > 0 ? &rebalance_limiter_ : nullptr;
    context.is_urgent_move = [this](GroupId group) {
      return replaces_lost_member(*metadata_, dependencies_.view.down_nodes, group);
    };
    part->follower.apply_metadata(metadata_);
  }
  control::for_each_changed_group(previous.get(), *metadata_,
                                  std::bind_front(&ShardReplicas::place_replica, this));
  const Part& first = *parts_.front();
  if (first.follower.is_process_registered() && !first.replicas.is_closing())
    founding_proof_.establish_proof(metadata_->version);
}

void ShardReplicas::update_format_policies() const {
  for (const auto& part : parts_) {
    part->replicas.for_each_replica(
        [&](replica::HostedReplica& replica) { part->follower.update_format_policy(replica); });
  }
}

std::optional<GroupId> ShardReplicas::find_full_producer_table() const {
  for (const auto& part : parts_) {
    if (const std::optional<GroupId> group = part->follower.find_full_producer_table())
      return group;
  }
  return std::nullopt;
}

Duration ShardReplicas::get_remaining_saved_proof_duration() const {
  const WallTime now = dependencies_.loop.get_wall_time();
  Duration duration{};
  for (const auto& part : parts_)
    duration = std::max(duration, part->follower.get_saved_proofs().get_remaining_duration(now));
  return duration;
}

void ShardReplicas::place_replica(GroupId group, const control::Assignment* assignment) {
  if (assignment == nullptr || !assignment->includes_node(dependencies_.options.node_id) ||
      storage::get_shard_index(group, dependencies_.shard_count) != dependencies_.shard_index ||
      search_sets([group](const replica::ReplicaSet& set) { return set.has_group(group); }) ||
      standbys_.start_standby(group)) {
    return;
  }
  // New replicas are empty, so the available bytes alone would put a whole topic on one volume.
  const auto get_rank = [this](const std::unique_ptr<Part>& part) {
    const storage::ShardStore& store = part->replicas.get_context().store;
    return std::tuple(
        !store.is_disk_full(),
        part->stalled_tick_count * dependencies_.options.tick_interval < kMinStallDuration,
        store.get_disk_space().available_bytes / (part->volume.get_status().replica_count + 1));
  };
  Part& part = **std::ranges::max_element(parts_, {}, get_rank);
  balancer_.check_source();
  part.replicas.reconcile_replica(group);
  publish_status(part);
}

void ShardReplicas::publish_status(Part& part) const {
  const auto replica_count = static_cast<std::int64_t>(part.replicas.count_groups());
  const storage::ShardStore& store = part.replicas.get_context().store;
  part.volume.update_status([&](replica::VolumeStatus& status) {
    status.replica_count +=
        replica_count - std::exchange(part.published_replica_count, replica_count);
    if (dependencies_.shard_index != 0) return;
    status.is_full = store.is_disk_full();
    status.space = store.get_disk_space();
    status.report = part.disk_meter.make_report(status.space, dependencies_.options.storage,
                                                dependencies_.shard_count,
                                                dependencies_.loop.get_monotonic_time());
  });
}

void ShardReplicas::abandon_volume(const replica::Volume& volume) {
  const auto found =
      std::ranges::find_if(parts_, [&](auto& part) { return &part->volume == &volume; });
  Part& part = *abandoned_parts_.emplace_back(std::move(*found));
  parts_.erase(found);
  balancer_.handle_volume_failure(part.replicas);
  standbys_.handle_volume_failure(part.replicas);
  storage::ShardStore& store = part.replicas.get_context().store;
  abandoned_wal_position_ += store.get_wal_position();
  std::vector<GroupId> groups = part.replicas.list_groups();
  founding_proof_.record_lost_volume(store.get_witness(), groups);
  part.scrubber.reset();
  io::EventLoop& loop = dependencies_.loop;
  part.replicas.abandon_replicas([this, &loop, &part] {
    loop.post_task(lifetime_.guard_callback([this, &part] {
      std::erase_if(abandoned_parts_, [&](const auto& other) { return other.get() == &part; });
    }));
  });
  ShardStatistics& statistics = abandoned_statistics_.emplace_back();
  part.replicas.add_statistics(statistics);
  statistics.is_disk_full = false;
  statistics.replicas = {.counters = statistics.replicas.counters};
  for (Task& completion : part.pending_completions)
    loop.post_task(lifetime_.guard_callback(std::exchange(completion, [] {})));
  // This follows the task that destroys the control group's state machine.
  loop.post_task(lifetime_.guard_callback([this, groups = std::move(groups)] {
    if (!metadata_) return;
    for (const GroupId group : groups) place_replica(group, metadata_->find_assignment(group));
  }));
}

void ShardReplicas::run_on_all(absl::FunctionRef<void(replica::ReplicaSet&, Task)> action,
                               Task on_done) {
  const Completion completion(std::move(on_done));
  for (const auto& part : parts_) {
    std::list<Task>& pending = part->pending_completions;
    action(part->replicas,
           [&pending, position = pending.insert(pending.end(), completion.add_part())] {
             Task on_set_done = std::move(*position);
             pending.erase(position);
             on_set_done();
           });
  }
  completion.seal_parts();
}

void ShardReplicas::purge_newer_formats(FormatVersion level, Function<void(bool)> on_done) {
  const auto is_purged = std::make_shared<bool>(true);
  run_on_all(
      [&](replica::ReplicaSet& set, Task on_set_done) {
        set.get_context().store.purge_newer_formats(
            level,
            [is_purged, on_set_done = std::move(on_set_done)](const Result<>& result) mutable {
              *is_purged &= result.has_value();
              on_set_done();
            });
      },
      [is_purged, on_done = std::move(on_done)]() mutable { on_done(*is_purged); });
}

void ShardReplicas::close_replicas(Task on_closed) {
  run_on_all(std::mem_fn(&replica::ReplicaSet::close_replicas), std::move(on_closed));
}

std::vector<std::shared_ptr<const void>> ShardReplicas::take_closed_objects() {
  std::vector<std::shared_ptr<const void>> objects;
  for (const auto& part : parts_)
    std::ranges::move(part->replicas.take_closed_objects(), std::back_inserter(objects));
  return objects;
}

replica::ReplicaSet::HeartbeatsByNode ShardReplicas::handle_tick(MonotonicTime now) {
  replica::ReplicaSet::HeartbeatsByNode heartbeats;
  for (const auto& part : parts_) {
    replica::ReplicaSet::HeartbeatsByNode added = part->replicas.handle_tick(now);
    heartbeats.merge(added);
    for (auto& [node, others] : added)
      std::ranges::move(others, std::back_inserter(heartbeats[node]));
    publish_status(*part);
  }
  if (parts_.size() > 1) detect_stalls(now);
  reconcile_standbys();
  release_urgent_moves();
  if (dependencies_.options.data_directories.size() > 1 && !standbys_.is_changing_files()) {
    std::vector<replica::ReplicaSet*> sets;
    for_each_set([&](replica::ReplicaSet& set) { sets.push_back(&set); });
    balancer_.handle_tick(sets, now);
  }
  return heartbeats;
}

// A transfer selects its limiter for each chunk, and at a low rate it can wait for hours before
// that.
void ShardReplicas::release_urgent_moves() {
  if (!metadata_ || metadata_->rebalance.bytes_per_second == 0) return urgent_moves_.clear();
  std::set<GroupId> groups;
  for_each_active_replica([&](const replica::HostedReplica& replica) {
    if (replica.is_transferring() &&
        replaces_lost_member(*metadata_, dependencies_.view.down_nodes, replica.get_group()))
      groups.insert(replica.get_group());
  });
  if (!std::ranges::includes(urgent_moves_, groups)) rebalance_limiter_.discard_charges();
  urgent_moves_ = std::move(groups);
}

void ShardReplicas::reconcile_standbys() {
  if (!metadata_) return;
  for (const GroupId group : standbys_.list_groups()) {
    if (replica::ReplicaSet* active_set = search_sets(
            [group](replica::ReplicaSet& set) { return set.has_group(group) ? &set : nullptr; })) {
      standbys_.reconcile_standby(group, *active_set);
    } else if (abandoned_parts_.empty()) {
      // The member was removed, so the standby's set will remove it too.
      standbys_.start_standby(group);
    }
  }
}

// It counts ticks, because a pause of the process must not look like a hung disk.
void ShardReplicas::detect_stalls(MonotonicTime now) {
  const NodeOptions& options = dependencies_.options;
  const auto get_stall_duration = [&](const std::unique_ptr<Part>& part) {
    return part->stalled_tick_count * options.tick_interval;
  };
  bool has_working_volume = false;
  bool is_test_write_due = false;
  for (const auto& part : parts_) {
    const bool is_stalled =
        part->replicas.get_context().store.has_write_older_than(now - get_stall_duration(part));
    part->stalled_tick_count = is_stalled ? part->stalled_tick_count + 1 : 0;
    has_working_volume |= get_stall_duration(part) < kMinStallDuration;
    is_test_write_due |=
        is_stalled && get_stall_duration(part) % kMinStallDuration < options.tick_interval;
  }
  for (const auto& part : parts_) {
    // A volume without a pending write would count as working throughout a stall of all.
    if (is_test_write_due && part->stalled_tick_count == 0)
      part->replicas.get_context().store.start_test_write();
    // The volumes do not resume in the same tick after a stall of all, so its ticks do not count.
    part->failing_tick_count =
        part->stalled_tick_count == 0 ? 0 : part->failing_tick_count + (has_working_volume ? 1 : 0);
    if (part->failing_tick_count * options.tick_interval < options.disk_failure_timeout) continue;
    part->volume.report_failure(
        make_error(ErrorCode::kTimeout,
                   "a write has not completed within disk_failure_timeout={}ms",
                   options.disk_failure_timeout / 1ms)
            .value());
  }
}

storage::WalPosition ShardReplicas::get_wal_position() const {
  storage::WalPosition position = abandoned_wal_position_;
  for (const auto& part : parts_) position += part->replicas.get_context().store.get_wal_position();
  return position;
}

std::vector<ShardStatistics> ShardReplicas::list_statistics() const {
  std::vector<ShardStatistics> statistics = abandoned_statistics_;
  for (const auto& part : parts_) part->replicas.add_statistics(statistics.emplace_back());
  return statistics;
}

}  // namespace vrlog::node
