#include "node/replica_scan.h"

#include "partition/partition.h"

namespace vrlog::node {
namespace {

constexpr int kMaxStatisticsAttemptCount = 3;

struct Scan {
  // Returns false once the scan has ended.
  bool run_step() {
    if (groups.empty()) {
      on_done(is_complete);
      return false;
    }
    const GroupId group = groups.back();
    groups.pop_back();
    const auto try_visit = [&](const replica::ReplicaSet& set) {
      replica::HostedReplica* replica = set.find_replica(group);
      if (replica != nullptr && is_last(*replica, set)) groups.clear();
      return replica != nullptr;
    };
    const ShardReplicas* replicas = shard->get_replicas();
    is_complete &= replicas != nullptr && replicas->search_sets(try_visit);
    return true;
  }

  Shard* shard = nullptr;
  // The next one is the last.
  std::vector<GroupId> groups;
  // Visits a replica, and returns whether the scan ends with it.
  Function<bool(replica::HostedReplica&, const replica::ReplicaSet&)> is_last;
  Function<void(bool)> on_done;
  bool is_complete = true;
};

std::vector<GroupId> list_running_groups(Shard& shard) {
  std::vector<GroupId> groups;
  if (const ShardReplicas* replicas = shard.get_replicas()) {
    replicas->for_each_set([&](const replica::ReplicaSet& set) {
      std::ranges::copy(set.get_running_groups(), std::back_inserter(groups));
    });
  }
  return groups;
}

void start_scan(Scan scan) {
  Shard& shard = *scan.shard;
  for (std::size_t count = 0; count <= 2 * shard.get_options().replica_batch_size; ++count) {
    if (!scan.run_step()) return;
  }
  shard.get_loop().start_background_job(
      [scan = std::move(scan)]() mutable { return scan.run_step(); });
}

Duration get_transaction_age(const replica::HostedReplica& replica) {
  if (!replica.is_leading() || !replica.get_type().has_records()) return {};
  return dynamic_cast<const partition::Partition&>(replica.get_machine())
      .get_statistics()
      .transaction_age;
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
      shard,
      [statistics](const replica::HostedReplica& replica, const replica::ReplicaSet& /*set*/) {
        add_replica(replica, statistics->front().replicas);
        Duration& oldest_age = statistics->front().oldest_transaction_age;
        oldest_age = std::max(oldest_age, get_transaction_age(replica));
      },
      [&shard, attempt_number, statistics, on_done = std::move(on_done)](bool is_complete) mutable {
        // The counters would lack a replica that has stopped, and so appear to have been reset.
        if (!is_complete && attempt_number < kMaxStatisticsAttemptCount)
          return try_collect_statistics(shard, attempt_number + 1, std::move(on_done));
        on_done(std::move(*statistics));
      });
}

}  // namespace

void scan_replicas(Shard& shard, ReplicaVisitor visit_replica, Function<void(bool)> on_done) {
  auto is_last = [visit = std::move(visit_replica)](replica::HostedReplica& replica,
                                                    const replica::ReplicaSet& set) mutable {
    visit(replica, set);
    return false;
  };
  std::vector<GroupId> groups = list_running_groups(shard);
  std::ranges::reverse(groups);
  start_scan({&shard, std::move(groups), std::move(is_last), std::move(on_done)});
}

void search_replicas(Shard& shard, Function<bool(replica::HostedReplica&)> predicate,
                     Function<void(std::optional<GroupId>)> on_done) {
  const auto found = std::make_shared<std::optional<GroupId>>();
  auto is_last = [found, predicate = std::move(predicate)](
                     replica::HostedReplica& replica, const replica::ReplicaSet& /*set*/) mutable {
    if (predicate(replica)) *found = replica.get_group();
    return found->has_value();
  };
  start_scan(
      {&shard, list_running_groups(shard), std::move(is_last),
       [found, on_done = std::move(on_done)](bool /*is_complete*/) mutable { on_done(*found); }});
}

void collect_shard_statistics(Shard& shard, Function<void(std::vector<ShardStatistics>)> on_done) {
  try_collect_statistics(shard, 1, std::move(on_done));
}

}  // namespace vrlog::node
