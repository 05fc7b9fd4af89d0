#include "node/readiness.h"

#include "control/policy/health.h"
#include "node/shard_conditions.h"

namespace vrlog::node {
namespace {

struct ShardReadiness {
  std::string waiting_for;
  std::string restart_blocker;
  std::vector<GroupId> groups_without_spare;
};

bool has_spare_member(const ClusterView& view, GroupId group, NodeId local_node) {
  const format::Membership& membership = view.metadata->find_assignment(group)->membership;
  if (membership.members.size() == 1) return true;
  const control::LeaderInfo* leader = view.find_leader(group);
  if (leader == nullptr) return false;
  std::vector<NodeId> nodes = leader->in_sync_nodes;
  std::erase_if(nodes, [&](NodeId node) { return view.down_nodes.contains(node); });
  return nodes.size() > membership.get_majority_size() &&
         (membership.find_member(local_node) == nullptr ||
          std::ranges::count(nodes, local_node) > 0);
}

ShardReadiness check_shard(Shard& shard, bool should_check_peers) {
  ShardReadiness readiness{.waiting_for = check_caught_up(shard)};
  if (!readiness.waiting_for.empty()) return readiness;
  if (shard.get_replicas()->are_all_disks_full()) return {.waiting_for = "the disk is full"};
  const ClusterView& view = shard.get_view();
  shard.get_replicas()->for_each_replica([&](const replica::HostedReplica& replica) {
    const GroupId group = replica.get_group();
    if (!readiness.waiting_for.empty() || !is_in_service(shard, group)) return;
    const NodeId node = replica.get_protocol().get_durable_state().identity.node;
    if (!replica.is_voting() &&
        view.metadata->find_assignment(group)->membership.find_member(node) != nullptr) {
      readiness.waiting_for = describe_problem(shard, group, "peers are refilling it");
    } else if (should_check_peers && !has_spare_member(view, group, node)) {
      readiness.groups_without_spare.push_back(group);
    } else if (should_check_peers &&
               shard.get_replicas()->search_sets(
                   [=](const replica::ReplicaSet& set) { return set.needs_repair(group); })) {
      readiness.restart_blocker =
          describe_problem(shard, group, replica::ReplicaSet::kRepairProblem);
    }
  });
  return readiness;
}

// Unlike check_shard, it reads no replica, and so leaves sealed groups to that.
bool has_group_without_spare(Shard& shard) {
  const ClusterView& view = shard.get_view();
  const auto check_set = [&](replica::ReplicaSet& set) {
    return std::ranges::any_of(std::views::reverse(set.get_running_groups()), [&](GroupId group) {
      return control::is_in_service(*view.metadata, group) &&
             !has_spare_member(view, group, set.get_context().options.node_id);
    });
  };
  return shard.get_replicas() != nullptr && shard.get_replicas()->search_sets(check_set);
}

}  // namespace

void ReadinessChecker::check_readiness(control::Agent& agent, Function<void(Readiness)> on_done) {
  auto merge_results = [this, &agent, on_done = std::move(on_done)](
                           const std::vector<ShardReadiness>& results) mutable {
    Readiness readiness{.waiting_for = problems_.describe_append_problem()};
    for (const ShardReadiness& result : results) {
      if (readiness.waiting_for.empty()) readiness.waiting_for = result.waiting_for;
      if (!result.restart_blocker.empty()) readiness.restart_blocker = result.restart_blocker;
      // Without a control session, the leader table changes only on request.
      for (const GroupId group : result.groups_without_spare) agent.refresh_leader(group);
      if (result.groups_without_spare.empty()) continue;
      readiness.restart_blocker =
          describe_problem(*shards_.shards.front(), result.groups_without_spare.front(),
                           "too few members are caught up for another one to restart");
    }
    if (!readiness.waiting_for.empty()) readiness.restart_blocker = readiness.waiting_for;
    has_had_spare_members_ |= readiness.restart_blocker.empty();
    on_done(std::move(readiness));
  };
  shards_.query_all([should_check_peers = !has_had_spare_members_](
                        Shard& shard) { return check_shard(shard, should_check_peers); },
                    std::move(merge_results));
}

void ReadinessChecker::poll_groups(control::Agent& agent) {
  // A node whose groups change sends many reports, and a check visits every replica.
  constexpr Duration kMinPollInterval = 400ms;
  const MonotonicTime now = shards_.loop.get_monotonic_time();
  if (has_had_spare_members_ || now < next_poll_time_) return;
  next_poll_time_ = now + kMinPollInterval;
  shards_.query_all([](Shard& shard) { return static_cast<int>(has_group_without_spare(shard)); },
                    [this, &agent](const std::vector<int>& results) {
                      // Without a control session, only the full check refreshes the leaders of all
                      // such groups.
                      if (std::ranges::max(results) == 0 ||
                          shards_.shards.front()->get_backend().get_metadata_state() !=
                              kafka::MetadataState::kCurrent)
                        check_readiness(agent, [](const Readiness&) {});
                    });
}

}  // namespace vrlog::node
