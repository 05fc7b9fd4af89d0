#include "node/freshness/wait_logger.h"

#include "base/log.h"
#include "control/text.h"
#include "node/volumes/shard_replicas.h"

namespace vrlog::node {
namespace {

// Members that run have reported within this time of a boot.
constexpr Duration kCheckInterval = 3s;
constexpr Duration kRepetitionInterval = 30s;

}  // namespace

void FreshnessWaitLogger::handle_tick(NodeId local_node, const ShardReplicas& replicas,
                                      MonotonicTime now) {
  if (!next_check_time_) next_check_time_ = now + kCheckInterval;
  if (now < *next_check_time_) return;
  std::size_t replica_count = 0;
  std::set<NodeId> awaited_nodes;
  replicas.for_each_active_replica([&](const replica::HostedReplica& replica) {
    const vsr::Replica& protocol = replica.get_protocol();
    if (protocol.is_fresh() && !protocol.get_durable_state().pairing.has_partner()) return;
    const vsr::ReplicaStatus status = protocol.get_status();
    if (!status.awaits_freshness) return;
    ++replica_count;
    awaited_nodes.insert(status.awaited_nodes.begin(), status.awaited_nodes.end());
  });
  next_check_time_ = now + (replica_count == 0 ? kCheckInterval : kRepetitionInterval);
  if (replica_count == 0) return;
  log_warning(
      "event=freshness_awaited replica_count={} awaited_nodes={} next_step=\"start those nodes, or "
      "run `vrlog node attest-disk {}` if this disk was not restored\"",
      replica_count, control::join_values(awaited_nodes, ","), local_node);
}

}  // namespace vrlog::node
