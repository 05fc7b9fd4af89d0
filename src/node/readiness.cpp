#include "node/readiness.h"

#include "control/policy/health.h"
#include "node/replica_scan.h"
#include "node/shard_conditions.h"

namespace vrlog::node {
namespace {

struct ShardReadiness {
  std::string waiting_for;
  std::string restart_blocker;
  std::optional<GroupId> group_without_spare;
};

// Approximates control::find_readiness_blocker for a control primary whose release lacks it.
bool has_spare_member(const ClusterView& view, const vsr::Replica& protocol, GroupId group) {
  const NodeId local_node = protocol.get_durable_state().identity.node;
  const format::Membership& membership = view.metadata->find_assignment(group)->membership;
  if (membership.members.size() == 1) return true;
  const control::LeaderInfo* leader = view.find_leader(group);
  if (leader == nullptr) return false;
  std::vector<NodeId> nodes = leader->in_sync_nodes;
  std::erase_if(nodes, [&](NodeId node) {
    const control::NodeInfo* info = view.metadata->find_node(node);
    return view.down_nodes.contains(node) || info == nullptr || info->permit;
  });
  const std::size_t full_count = group == kControlGroup ? 0 : protocol.count_full_peers();
  return nodes.size() > membership.get_majority_size() + full_count &&
         (membership.find_member(local_node) == nullptr ||
          std::ranges::count(nodes, local_node) > 0);
}

void check_replica(Shard& shard, const replica::HostedReplica& replica,
                   const replica::ReplicaSet& set, ShardReadiness& readiness) {
  const ClusterView& view = shard.get_view();
  const GroupId group = replica.get_group();
  if (!readiness.waiting_for.empty() || !is_in_service(shard, group)) return;
  const NodeId node = replica.get_protocol().get_durable_state().identity.node;
  if (!replica.is_voting() &&
      view.metadata->find_assignment(group)->membership.find_member(node) != nullptr) {
    readiness.waiting_for = describe_problem(shard, group, "peers are refilling it");
  } else if (set.needs_repair(group)) {
    readiness.restart_blocker = describe_problem(shard, group, replica::ReplicaSet::kRepairProblem);
  } else if (!has_spare_member(view, replica.get_protocol(), group)) {
    readiness.group_without_spare = group;
  }
}

void check_caught_up_shard(Shard& shard, Function<void(ShardReadiness)> on_done) {
  if (shard.get_replicas() == nullptr) return on_done({.waiting_for = kReleasedProblem});
  if (shard.get_replicas()->are_all_disks_full())
    return on_done({.waiting_for = "the disk is full"});
  const auto readiness = std::make_shared<ShardReadiness>();
  scan_replicas(
      shard,
      [&shard, readiness](const replica::HostedReplica& replica, const replica::ReplicaSet& set) {
        check_replica(shard, replica, set, *readiness);
      },
      [&shard, readiness, on_done = std::move(on_done)](bool /*is_complete*/) mutable {
        if (shard.get_replicas() == nullptr) readiness->waiting_for = kReleasedProblem;
        on_done(std::move(*readiness));
      });
}

void check_shard(Shard& shard, Function<void(ShardReadiness)> on_done) {
  check_caught_up(shard, [&shard, on_done = std::move(on_done)](std::string problem) mutable {
    if (!problem.empty()) return on_done({.waiting_for = std::move(problem)});
    check_caught_up_shard(shard, std::move(on_done));
  });
}

// The leader table can be arbitrarily old, and says nothing about the disks of other nodes.
void ask_control_primary(control::Agent& agent, std::string table_blocker,
                         Function<void(Readiness)> on_done) {
  agent.request_readiness_blocker([table_blocker = std::move(table_blocker),
                                   on_done = std::move(on_done)](
                                      const Result<std::string>& blocker) mutable {
    if (blocker || blocker.error().code == ErrorCode::kNotFound)
      return on_done({.restart_blocker = blocker.value_or(table_blocker)});
    on_done({.restart_blocker = "no control primary confirms that its groups have spare members: " +
                                blocker.error().message});
  });
}

}  // namespace

void ReadinessChecker::check_readiness(control::Agent& agent, Function<void(Readiness)> on_done) {
  auto merge_results = [this, &agent, on_done = std::move(on_done)](
                           const std::vector<ShardReadiness>& results) mutable {
    Readiness readiness{.waiting_for = problems_.describe_append_problem()};
    std::string table_blocker;
    for (const ShardReadiness& result : results) {
      if (readiness.waiting_for.empty()) readiness.waiting_for = result.waiting_for;
      if (!result.restart_blocker.empty()) readiness.restart_blocker = result.restart_blocker;
      if (!result.group_without_spare) continue;
      table_blocker = describe_problem(
          *shards_.shards.front(), *result.group_without_spare,
          "too few members are caught up and without a restart permit for another one to restart");
    }
    if (const auto problem = problems_.get_problems().find(NodeProblem::kNewAddress);
        problem != problems_.get_problems().end())
      readiness.restart_blocker = problem->second;
    if (!readiness.waiting_for.empty()) readiness.restart_blocker = readiness.waiting_for;
    if (!readiness.restart_blocker.empty()) return on_done(std::move(readiness));
    ask_control_primary(agent, std::move(table_blocker), std::move(on_done));
  };
  shards_.collect_from_all<ShardReadiness>(&check_shard, std::move(merge_results));
}

}  // namespace vrlog::node
