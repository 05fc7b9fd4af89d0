#include "replica/statistics.h"

namespace vrlog::replica {

void ReplicaTotals::add_counters(const vsr::ReplicaStatistics& statistics) {
  using Counters = vsr::ReplicaStatistics;
  for (const auto counter :
       {&Counters::proposed_entry_count, &Counters::committed_entry_count,
        &Counters::fetched_entry_count, &Counters::truncated_entry_count,
        &Counters::state_write_count, &Counters::offset_reservation_count,
        &Counters::view_change_count, &Counters::handover_count, &Counters::reconfiguration_count,
        &Counters::checksum_mismatch_count}) {
    counters.*counter += statistics.*counter;
  }
}

void ReplicaTotals::add_gauges(const vsr::ReplicaStatus& status, const vsr::RecordStore* records) {
  ++counts_by_role[status.role];
  if (status.awaits_freshness) {
    if (status.awaited_nodes.empty()) ++unproven_counts_by_awaited_node[NodeId{}];
    for (const NodeId node : status.awaited_nodes) ++unproven_counts_by_awaited_node[node];
  }
  unapplied_entry_count += std::max({status.head, status.commit, status.applied}) - status.applied;
  if (records != nullptr) stored_bytes += records->get_stored_size();
  if (status.has_holes || (records != nullptr && records->has_damage())) {
    ++damaged_replica_count;
  }
}

}  // namespace vrlog::replica
