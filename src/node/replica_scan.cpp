#include "node/replica_scan.h"

#include <functional>

#include "node/shard_conditions.h"
#include "partition/partition.h"

namespace vrlog::node {
namespace {

constexpr int kMaxStatisticsAttemptCount = 3;

using GroupDescriber = Function<std::string(const replica::ReplicaSet&, GroupId)>;

// Calls visit_group for each of groups, from the last one, until it returns false.
void visit_groups(Shard& shard, std::vector<GroupId> groups, Function<bool(GroupId)> visit_group,
                  Task on_done) {
  auto run_step = [groups = std::move(groups), visit_group = std::move(visit_group),
                   on_done = std::move(on_done)]() mutable {
    if (groups.empty() || !visit_group(groups.back())) {
      on_done();
      return false;
    }
    groups.pop_back();
    return true;
  };
  for (std::size_t count = 0; count <= 2 * shard.get_options().replica_batch_size; ++count) {
    if (!run_step()) return;
  }
  shard.get_loop().start_background_job(std::move(run_step));
}

// Returns the groups of list_groups(set) for all sets of the shard.
std::vector<GroupId> collect_groups(Shard& shard, auto list_groups) {
  std::vector<GroupId> groups;
  if (const ShardReplicas* replicas = shard.get_replicas()) {
    replicas->for_each_set([&](const replica::ReplicaSet& set) {
      std::ranges::copy(std::invoke(list_groups, set), std::back_inserter(groups));
    });
  }
  return groups;
}

void find_group_problem(Shard& shard, std::vector<GroupId> groups, GroupDescriber describe,
                        Function<void(std::string)> on_done) {
  const auto result = std::make_shared<std::string>();
  auto visit_group = [&shard, result, describe = std::move(describe)](GroupId group) mutable {
    if (shard.get_replicas() == nullptr) {
      *result = kReleasedProblem;
      return false;
    }
    shard.get_replicas()->for_each_set([&](const replica::ReplicaSet& set) {
      if (const std::string problem = describe(set, group); !problem.empty())
        *result = describe_problem(shard, group, problem);
    });
    return result->empty();
  };
  visit_groups(shard, std::move(groups), std::move(visit_group),
               [result, on_done = std::move(on_done)]() mutable { on_done(std::move(*result)); });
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
  const auto is_complete = std::make_shared<bool>(true);
  auto visit_group = [&shard, is_complete,
                      visit = std::move(visit_replica)](GroupId group) mutable {
    const auto try_visit = [&](const replica::ReplicaSet& set) {
      replica::HostedReplica* replica = set.find_replica(group);
      if (replica != nullptr) visit(*replica, set);
      return replica != nullptr;
    };
    const ShardReplicas* replicas = shard.get_replicas();
    *is_complete &= replicas != nullptr && replicas->search_sets(try_visit);
    return true;
  };
  std::vector<GroupId> groups = collect_groups(shard, &replica::ReplicaSet::get_running_groups);
  std::ranges::reverse(groups);
  visit_groups(shard, std::move(groups), std::move(visit_group),
               [is_complete, on_done = std::move(on_done)]() mutable { on_done(*is_complete); });
}

void find_replica_problem(Shard& shard,
                          Function<std::string_view(replica::HostedReplica&)> describe,
                          Function<void(std::string)> on_done) {
  find_group_problem(
      shard, collect_groups(shard, &replica::ReplicaSet::get_running_groups),
      [describe = std::move(describe)](const replica::ReplicaSet& set, GroupId group) mutable {
        replica::HostedReplica* replica = set.find_replica(group);
        return std::string(replica != nullptr ? describe(*replica) : "");
      },
      std::move(on_done));
}

void find_nonvoting_group(Shard& shard, Function<bool(GroupId)> is_relevant,
                          Function<void(std::string)> on_done) {
  find_group_problem(
      shard, collect_groups(shard, &replica::ReplicaSet::list_problem_candidates),
      [is_relevant = std::move(is_relevant)](const replica::ReplicaSet& set,
                                             GroupId group) mutable {
        const std::string problem = set.describe_problem(group);
        return !problem.empty() && is_relevant(group) ? problem : "";
      },
      std::move(on_done));
}

void collect_shard_statistics(Shard& shard, Function<void(std::vector<ShardStatistics>)> on_done) {
  try_collect_statistics(shard, 1, std::move(on_done));
}

}  // namespace vrlog::node
