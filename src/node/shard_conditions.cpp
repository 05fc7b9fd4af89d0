#include "node/shard_conditions.h"

#include "control/policy/health.h"
#include "node/replica_scan.h"

namespace vrlog::node {
namespace {

void check_no_replica(Shard& shard, Function<bool(replica::HostedReplica&)> has_problem,
                      std::string_view problem, Function<void(std::string)> on_done) {
  search_replicas(
      shard, std::move(has_problem),
      [&shard, problem, on_done = std::move(on_done)](std::optional<GroupId> group) mutable {
        on_done(group ? describe_problem(shard, *group, problem) : "");
      });
}

}  // namespace

std::string describe_problem(const Shard& shard, GroupId group, std::string_view problem) {
  const control::Topic* topic = shard.get_view().metadata->find_topic(group.topic);
  return fmt::format("topic={:?} partition={}: {}", topic != nullptr ? topic->name : "",
                     group.partition, problem);
}

void check_drained(Shard& shard, Function<void(std::string)> on_done) {
  const auto still_leads = [&](const replica::HostedReplica& replica) {
    return replica.was_last_to_lead() &&
           std::ranges::any_of(
               replica.get_protocol().get_membership().members, [&](const format::Member& member) {
                 return shard.get_network().is_connected(member.node, net::Lane::kReplication);
               });
  };
  check_no_replica(shard, still_leads, "no other member has taken over as primary",
                   std::move(on_done));
}

void check_checkpointed(Shard& shard, Function<void(std::string)> on_done) {
  const auto is_busy = [](replica::HostedReplica& replica) {
    return replica.get_checkpointer().is_busy() || replica.has_pending_proposals();
  };
  check_no_replica(shard, is_busy, "a checkpoint or a proposal is in progress", std::move(on_done));
}

bool is_in_service(Shard& shard, GroupId group) {
  const replica::HostedReplica* replica = shard.get_replicas()->find_replica(group);
  return control::is_in_service(*shard.get_view().metadata, group,
                                replica != nullptr && replica->get_primary() != NodeId{});
}

std::string check_caught_up(Shard& shard) {
  if (shard.get_replicas() == nullptr) return "the node has released its data directory";
  if (shard.get_view().metadata->cluster_id == ClusterId{}) return "the node has joined no cluster";
  const auto problem = shard.get_replicas()->find_problem([&](GroupId group) {
    if (shard.get_view().metadata->find_assignment(group) != nullptr &&
        !is_in_service(shard, group))
      return false;
    // A learner can copy for hours, and no majority depends on it.
    const replica::HostedReplica* replica = shard.get_replicas()->find_replica(group);
    return replica == nullptr || replica->get_protocol().get_role() != vsr::Role::kLearner;
  });
  return problem ? describe_problem(shard, problem->first, problem->second) : "";
}

}  // namespace vrlog::node
