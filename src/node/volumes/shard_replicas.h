#pragma once

#include "node/assignment/assignment_follower.h"
#include "node/statistics.h"
#include "node/volumes/disk_meter.h"
#include "node/volumes/volume_balancer.h"
#include "replica/lifecycle/replica_set.h"
#include "replica/lifecycle/standby_replicas.h"
#include "replica/transfer/scrubber.h"

namespace vrlog::node {

// One shard's part of a started volume.
struct ShardVolume {
  replica::Volume& volume;
  // The shard's loop, with the volume's disk scheduler.
  io::EventLoop& loop;
  storage::RecoveredShard& recovered;
};

// One shard's replicas, in one ReplicaSet for each usable volume. At most one set has a group.
// Methods without a comment combine those of ReplicaSet.
class ShardReplicas {
 public:
  ShardReplicas(const AssignmentFollower::Dependencies& dependencies,
                const std::vector<ShardVolume>& volumes);

  Result<> open_replicas(const std::vector<ShardVolume>& volumes);
  // Also creates each newly assigned replica, on the volume with the most space for it.
  void apply_metadata(std::shared_ptr<const control::ClusterMetadata> metadata);
  // Stops the volume's replicas, and creates learners for them on the others, of which there is
  // one.
  void abandon_volume(const replica::Volume& volume);
  // Reports whether storage::ShardStore::purge_newer_formats has succeeded on every volume.
  void purge_newer_formats(FormatVersion level, Function<void(bool)> on_done);
  void close_replicas(Task on_closed);
  std::vector<std::shared_ptr<const void>> take_closed_objects();

  void for_each_set(auto callback) const {
    for (const auto& part : parts_) callback(part->replicas);
  }
  void for_each_replica(auto callback) const {
    for (const auto& part : parts_) part->replicas.for_each_replica(std::ref(callback));
  }
  void for_each_active_replica(auto callback) const {
    for (const auto& part : parts_) part->replicas.for_each_active_replica(std::ref(callback));
  }
  void broadcast_event(auto event) const {
    for_each_replica([&](replica::HostedReplica& replica) { replica.send_event(event); });
  }

  // Returns the first result of search(set) that converts to true.
  template <typename Search, typename Found = std::invoke_result_t<Search, replica::ReplicaSet&>>
  Found search_sets(Search search) const {
    for (const auto& part : parts_) {
      if (Found found = search(part->replicas)) return found;
    }
    return {};
  }
  replica::HostedReplica* find_replica(GroupId group) const {
    return search_sets([group](const replica::ReplicaSet& set) { return set.find_replica(group); });
  }
  replica::UnusableSegments* find_unusable_segments(GroupId group) const {
    return search_sets(
        [group](const replica::ReplicaSet& set) { return set.find_unusable_segments(group); });
  }
  std::optional<GroupId> find_full_producer_table() const;
  // See SavedProofs::get_remaining_duration.
  Duration get_remaining_saved_proof_duration() const;
  void update_format_policies() const;
  bool are_all_disks_full() const {
    return !search_sets(
        [](replica::ReplicaSet& set) { return !set.get_context().store.is_disk_full(); });
  }
  bool is_moving_replica() const { return balancer_.is_moving_replica(); }
  bool is_isolated() const { return search_sets(std::mem_fn(&replica::ReplicaSet::is_isolated)); }

  replica::ReplicaSet::HeartbeatsByNode handle_tick(MonotonicTime now);
  void record_message(NodeId sender) {
    for (const auto& part : parts_) part->replicas.record_message(sender);
  }
  void handle_heartbeat(const replica::ReceivedHeartbeat& received) {
    for (const auto& part : parts_) part->replicas.handle_heartbeat(received);
  }
  Result<> handle_frame(NodeId sender, GroupId group, const format::Frame& frame) {
    for (const auto& part : parts_) TRY(part->replicas.handle_frame(sender, group, frame));
    return {};
  }

  // The sum over all volumes of this process, so that it never decreases.
  storage::WalPosition get_wal_position() const;
  FoundingProof& get_founding_proof() { return founding_proof_; }
  // Returns one element for each volume, and the final counters of the abandoned ones.
  std::vector<ShardStatistics> list_statistics() const;

 private:
  struct Part {
    Part(ShardReplicas& owner, const ShardVolume& source, std::uint64_t scrub_rate);

    replica::Volume& volume;
    AssignmentFollower follower;
    replica::ReplicaSet& replicas = follower.get_replicas();
    std::optional<replica::Scrubber> scrubber;
    // This shard's share of VolumeStatus::replica_count.
    std::int64_t published_replica_count = 0;
    DiskMeter disk_meter;
    // For how many ticks one write has been incomplete.
    std::int64_t stalled_tick_count = 0;
    // In how many of those ticks a volume has worked.
    std::int64_t failing_tick_count = 0;
    // The completions of run_on_all that the volume still owes.
    std::list<Task> pending_completions;
  };

  // Calls action(set, on_set_done), and on_done once every set has called on_set_done or has
  // failed.
  void run_on_all(absl::FunctionRef<void(replica::ReplicaSet&, Task)> action, Task on_done);
  void place_replica(GroupId group, const control::Assignment* assignment);
  void publish_status(Part& part) const;
  void release_urgent_moves();
  void reconcile_standbys();
  void detect_stalls(MonotonicTime now);

  AssignmentFollower::Dependencies dependencies_;
  replica::TransferLimiter limiter_;
  replica::TransferLimiter rebalance_limiter_{dependencies_.loop, 0};
  // The transfers that rebalance_limiter_ did not apply to at the last tick.
  std::set<GroupId> urgent_moves_;
  FoundingProof founding_proof_;
  std::shared_ptr<const control::ClusterMetadata> metadata_;
  std::vector<std::unique_ptr<Part>> parts_;
  // Each is destroyed, which closes its files, once its running disk jobs have ended.
  std::vector<std::unique_ptr<Part>> abandoned_parts_;
  std::vector<ShardStatistics> abandoned_statistics_;
  storage::WalPosition abandoned_wal_position_ = 0;
  VolumeBalancer balancer_;
  replica::StandbyReplicas standbys_{[this](GroupId group) {
    if (metadata_) place_replica(group, metadata_->find_assignment(group));
  }};
  Lifetime lifetime_;
};

}  // namespace vrlog::node
