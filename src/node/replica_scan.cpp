#include "node/replica_scan.h"

namespace vrlog::node {
namespace {

// At up to 2 us each.
constexpr std::size_t kStatisticsBatchSize = 256;
constexpr int kMaxStatisticsAttemptCount = 3;

struct Scan {
  // The next one is the last.
  std::vector<GroupId> groups;
  std::size_t batch_size = 0;
  ReplicaVisitor visit_replica;
  Function<void(bool)> on_done;
  bool is_complete = true;
};

void continue_scan(Shard& shard, Scan scan) {
  const ShardReplicas* replicas = shard.get_replicas();
  for (std::size_t count = 0; count < scan.batch_size && !scan.groups.empty(); ++count) {
    const auto try_visit = [&](const replica::ReplicaSet& set) {
      replica::HostedReplica* replica = set.find_replica(scan.groups.back());
      if (replica != nullptr) scan.visit_replica(*replica, set);
      return replica != nullptr;
    };
    scan.is_complete &= replicas != nullptr && replicas->search_sets(try_visit);
    scan.groups.pop_back();
  }
  if (scan.groups.empty()) return scan.on_done(scan.is_complete);
  shard.post_task(
      [scan = std::move(scan)](Shard& target) mutable { continue_scan(target, std::move(scan)); });
}

void add_replica(const replica::HostedReplica& replica, replica::ReplicaTotals& totals) {
  const vsr::Replica& protocol = replica.get_protocol();
  if (protocol.get_fork()) ++totals.forked_replica_count;
  if (replica.get_group() != kControlGroup && !replica.is_voting() &&
      !protocol.get_durable_state().is_sealed && protocol.get_role() != vsr::Role::kLearner) {
    ++totals.leaderless_replica_count;
  }
  totals.add_counters(protocol.get_statistics());
  totals.add_gauges(protocol.get_status(), replica.get_machine().get_record_store());
}

void try_collect_statistics(Shard& shard, int attempt_number,
                            Function<void(std::vector<ShardStatistics>)> on_done) {
  const auto statistics = std::make_shared<std::vector<ShardStatistics>>(shard.list_statistics());
  scan_replicas(
      shard, kStatisticsBatchSize,
      [statistics](const replica::HostedReplica& replica, const replica::ReplicaSet& /*set*/) {
        add_replica(replica, statistics->front().replicas);
      },
      [&shard, attempt_number, statistics, on_done = std::move(on_done)](bool is_complete) mutable {
        // The counters would lack a replica that has stopped, and so appear to have been reset.
        if (!is_complete && attempt_number < kMaxStatisticsAttemptCount)
          return try_collect_statistics(shard, attempt_number + 1, std::move(on_done));
        on_done(std::move(*statistics));
      });
}

}  // namespace

void scan_replicas(Shard& shard, std::size_t batch_size, ReplicaVisitor visit_replica,
                   Function<void(bool)> on_done) {
  Scan scan{.batch_size = batch_size,
            .visit_replica = std::move(visit_replica),
            .on_done = std::move(on_done)};
  if (const ShardReplicas* replicas = shard.get_replicas()) {
    replicas->for_each_set([&](const replica::ReplicaSet& set) {
      std::ranges::copy(set.get_running_groups(), std::back_inserter(scan.groups));
    });
  }
  std::ranges::reverse(scan.groups);
  continue_scan(shard, std::move(scan));
}

void collect_shard_statistics(Shard& shard, Function<void(std::vector<ShardStatistics>)> on_done) {
  try_collect_statistics(shard, 1, std::move(on_done));
}

}  // namespace vrlog::node
