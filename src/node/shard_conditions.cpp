#include "node/shard_conditions.h"

#include "control/policy/health.h"
#include "node/replica_scan.h"

namespace vrlog::node {

std::string describe_problem(const Shard& shard, GroupId group, std::string_view problem) {
  const control::Topic* topic = shard.get_view().metadata->find_topic(group.topic);
  return fmt::format("topic={:?} partition={}: {}", topic != nullptr ? topic->name : "",
                     group.partition, problem);
}

void check_drained(Shard& shard, Function<void(std::string)> on_done) {
  const auto describe = [&shard](const replica::HostedReplica& replica) {
    const auto is_connected = [&](const format::Member& member) {
      return shard.get_network().is_connected(member.node, net::Lane::kReplication);
    };
    const bool still_leads =
        replica.was_last_to_lead() &&
        std::ranges::any_of(replica.get_protocol().get_membership().members, is_connected);
    return still_leads ? "no other member has taken over as primary" : "";
  };
  find_replica_problem(shard, describe, std::move(on_done));
}

void check_checkpointed(Shard& shard, Function<void(std::string)> on_done) {
  const auto describe = [](replica::HostedReplica& replica) {
    const bool is_busy = replica.get_checkpointer().is_busy() || replica.has_pending_proposals();
    return is_busy ? "a checkpoint or a proposal is in progress" : "";
  };
  find_replica_problem(shard, describe, std::move(on_done));
}

bool is_in_service(Shard& shard, GroupId group) {
  const replica::HostedReplica* replica = shard.get_replicas()->find_replica(group);
  return control::is_in_service(*shard.get_view().metadata, group,
                                replica != nullptr && replica->get_primary() != NodeId{});
}

void check_caught_up(Shard& shard, Function<void(std::string)> on_done) {
  if (shard.get_replicas() == nullptr) return on_done(kReleasedProblem);
  if (shard.get_view().metadata->cluster_id == ClusterId{})
    return on_done("the node has joined no cluster");
  const auto is_relevant = [&shard](GroupId group) {
    if (shard.get_view().metadata->find_assignment(group) != nullptr &&
        !is_in_service(shard, group))
      return false;
    // A learner can copy for hours, and no majority depends on it.
    const replica::HostedReplica* replica = shard.get_replicas()->find_replica(group);
    return replica == nullptr || replica->get_protocol().get_role() != vsr::Role::kLearner;
  };
  find_nonvoting_group(shard, is_relevant, std::move(on_done));
}

}  // namespace vrlog::node
