#pragma once

#include <map>

#include "storage/segment/segment_cache.h"
#include "storage/statistics.h"
#include "vsr/state_machine.h"
#include "vsr/status.h"

namespace vrlog::replica {

struct TransferStatistics {
  std::uint64_t state_transfer_count = 0;
  std::uint64_t transferred_bytes = 0;
  std::uint64_t scrub_pass_count = 0;
};

// Sums over the replicas of one shard.
struct ReplicaTotals {
  // Includes replicas that have been removed.
  vsr::ReplicaStatistics counters;
  std::map<vsr::Role, std::uint64_t> counts_by_role;
  std::uint64_t stored_bytes = 0;
  // Entries that are stored or known to be committed, and not applied.
  std::uint64_t unapplied_entry_count = 0;
  // Replicas with a hole in their log or a damaged range of records.
  std::uint64_t damaged_replica_count = 0;
  std::uint64_t forked_replica_count = 0;
  // The replicas that wait because they are not fresh, for each absent member. The key is NodeId{}
  // if every member is present, and one is damaged.
  std::map<NodeId, std::uint64_t> unproven_counts_by_awaited_node{{NodeId{}, 0}};
  std::uint64_t leaderless_replica_count = 0;

  void add_counters(const vsr::ReplicaStatistics& statistics);
  void add_gauges(const vsr::ReplicaStatus& status, const vsr::RecordStore* records);
};

struct ReplicaSetStatistics {
  ReplicaTotals replicas;
  TransferStatistics transfers;
  storage::StorageStatistics storage;
  storage::SegmentStatistics segments;
  bool is_disk_full = false;
};

}  // namespace vrlog::replica
