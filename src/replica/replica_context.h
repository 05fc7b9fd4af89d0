#pragma once

#include "io/running_clock.h"
#include "replica/checkpoint/snapshot_scheduler.h"
#include "replica/options.h"
#include "replica/schedule/rejoin_tracker.h"
#include "replica/schedule/return_pacer.h"
#include "replica/settings_barrier.h"
#include "replica/statistics.h"
#include "replica/transfer/replica_caller.h"
#include "replica/transfer/transfer_limiter.h"
#include "storage/shard_store.h"

namespace vrlog::replica {

class HostedReplica;

class ReplicaOwner {
 public:
  virtual ~ReplicaOwner() = default;

  // Must call handle_wal_progress on the group's replica once sequence is durable.
  virtual void watch_wal_sequence(GroupId group, storage::WalSequence sequence) = 0;
  // Returns whether the replica, which is the primary, may start to serve requests.
  virtual bool prepare_leading(HostedReplica& replica) = 0;
  // The replica's primary changed, or it started or stopped leading.
  virtual void handle_primary_change(HostedReplica& replica) = 0;
  // Resumes the ticks and heartbeats of a quiescent replica.
  virtual void activate_replica(GroupId group) = 0;
  // node is about to become the primary of a group that this node leads.
  virtual void prepare_handover(NodeId node) = 0;
  // Runs GroupFollower::reconcile_primary at time, without waiting for the group's next tick.
  virtual void schedule_reconciliation(GroupId group, MonotonicTime time) = 0;
  // Runs it inside the call.
  virtual void reconcile_primary(GroupId group) = 0;
  // Must call continue_replay on the group's replica in a background job.
  virtual void schedule_background_advance(GroupId group) = 0;
  // Whether node has connected so recently that some replicas have not contacted it yet, or
  // ReplicaContext::rejoins has groups for it.
  virtual bool is_peer_rejoining(NodeId node) const = 0;
  // Whether the group's replica has damaged records that another member may still supply. It sends
  // no event to the replica inside the call.
  virtual void set_needs_repair(GroupId group, bool needs_repair) = 0;
  virtual bool has_node_failed(NodeId node) = 0;
  // Fails the volume if it has caused error, and otherwise stops the node.
  virtual void handle_replica_error(const Error& error) = 0;
};

// What the replicas of one shard share.
struct ReplicaContext {
  const HostOptions& options;
  io::EventLoop& loop;
  net::PeerNetwork& network;
  ReplicaCaller& caller;
  storage::ShardStore& store;
  storage::SegmentCache& segment_cache;
  TransferLimiter& limiter;
  ReplicaOwner& owner;
  // Each replica's share of HostOptions::entry_cache_size.
  std::size_t entry_cache_share = 0;
  // The lowest limit of any node in the cluster.
  std::size_t max_command_size = 0;
  // Until this time, the topic settings count as confirmed by the control group.
  MonotonicTime settings_deadline = MonotonicTime::min();
  SettingsBarrier settings_barrier{loop};
  // Each tick of the shard reads it, so it also runs for the replicas that get none.
  io::RunningClock running_clock{loop, 3 * options.replica.get_quiescent_interval()};
  SnapshotScheduler snapshots{loop};
  ReturnPacer handovers;
  RejoinTracker rejoins;
  // The running replicas, as of the last tick.
  std::size_t replica_count = 0;
  // Counts the failures and returns of nodes. A replica that has missed one takes a tick first.
  std::uint32_t liveness_generation = 0;
  // Set while the disk may be an old copy that the control group has not checked. Until this time,
  // only the control group's replica may lead.
  std::optional<MonotonicTime> disk_check_deadline;
  // Set while a rebalance has a rate. It replaces limiter for the learners of moves.
  TransferLimiter* rebalance_limiter = nullptr;
  // Set with rebalance_limiter. Returns whether that limiter does not apply to the group's learner.
  std::function<bool(GroupId)> is_urgent_move;
  TransferStatistics statistics;
  // The sum of vsr::Replica::get_staged_size.
  std::size_t staged_size = 0;
  // The sum of the entries that primaries keep for absent members beyond their shares.
  std::size_t retained_size = 0;
  // Until this time, backups take turns with the primaries at the limit of the WAL queue.
  MonotonicTime shared_queue_end_time = MonotonicTime::min();
};

}  // namespace vrlog::replica
