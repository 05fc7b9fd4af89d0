#include "node/pending_work.h"

#include "node/replica_scan.h"
#include "node/shard_conditions.h"

namespace vrlog::node {
namespace {

// A longer primary_return_delay is a way to turn handovers off.
constexpr Duration kMaxPendingReturnDelay = 1min;

std::string_view find_pending_primary_work(const ClusterView& view, const NodeOptions& options,
                                           const replica::HostedReplica& replica,
                                           const control::Assignment& assignment) {
  const vsr::Replica& protocol = replica.get_protocol();
  const control::LeaderInfo* leader = view.find_leader(replica.get_group());
  if (!replica.is_leading() || leader == nullptr || leader->leader != options.node_id)
    return "the control group has not published this primary";
  const control::NodeInfo* preferred = view.metadata->find_node(assignment.target_nodes.front());
  for (const vsr::ReplicaProgress& peer : protocol.get_progress()) {
    if (peer.identity.node == options.node_id || !peer.is_reachable) continue;
    if (!peer.is_caught_up) return "a member is catching up";
    if (preferred != nullptr && preferred->id == peer.identity.node && preferred->can_lead() &&
        options.primary_return_delay <= kMaxPendingReturnDelay)
      return "a handover to the preferred primary is planned";
  }
  return {};
}

std::string_view find_pending_replica_work(const ClusterView& view, const NodeOptions& options,
                                           replica::HostedReplica& replica) {
  const vsr::ReplicaStatus status = replica.get_protocol().get_status();
  if (replica.is_transferring()) return "a state transfer or a repair is in progress";
  if (status.applied < status.head) return "entries are not applied";
  if (replica.get_checkpointer().is_busy()) return "a checkpoint is in progress";
  const control::Assignment* assignment = view.metadata->find_assignment(replica.get_group());
  if (assignment == nullptr || assignment->target_nodes.empty()) return "its removal is pending";
  if (assignment->is_moving()) return "its members are changing";
  return status.role == vsr::Role::kPrimary
             ? find_pending_primary_work(view, options, replica, *assignment)
             : "";
}

}  // namespace

std::string find_pending_node_work(const control::Agent& agent, const control::NodeReport& report) {
  if (agent.get_control_primary() == NodeId{}) return "the node is not registered";
  if (!agent.is_metadata_stored()) return "the metadata is not stored";
  if (report.converted_version != agent.get_metadata()->version)
    return "the stored formats are being checked, converted or purged";
  return {};
}

void find_pending_shard_work(Shard& shard, Function<void(std::string)> on_done) {
  const ShardReplicas* replicas = shard.get_replicas();
  if (replicas == nullptr) return on_done(kReleasedProblem);
  if (replicas->is_moving_replica()) return on_done("a replica is moving to another disk");
  if (replicas->search_sets(
          [](replica::ReplicaSet& set) { return set.get_context().store.is_purging(); }))
    return on_done("a WAL is being purged");
  const auto is_relevant = [&shard](GroupId group) {
    return shard.get_view().metadata->find_assignment(group) == nullptr ||
           is_in_service(shard, group);
  };
  const auto describe_work = [&shard, is_relevant](replica::HostedReplica& replica) {
    return is_relevant(replica.get_group())
               ? find_pending_replica_work(shard.get_view(), shard.get_options(), replica)
               : "";
  };
  find_nonvoting_group(
      shard, is_relevant,
      [&shard, describe_work, on_done = std::move(on_done)](std::string problem) mutable {
        if (!problem.empty()) return on_done(std::move(problem));
        find_replica_problem(shard, describe_work, std::move(on_done));
      });
}

}  // namespace vrlog::node
