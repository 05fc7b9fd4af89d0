#include "kafka/handlers/coordinator_client.h"

#include "kafka/coordinator/deleted_offsets.h"

namespace vrlog::kafka {
namespace {

using namespace protocol;

constexpr std::size_t kMaxGroupIdSize = 1024;

// Returns the node that lists the groups of partition. It does not depend on the leader, so a
// handover between the answers of two brokers omits no group.
NodeId choose_listing_node(ServerContext& context, GroupId partition) {
  const PartitionInfo info = context.backend.describe_partition(partition);
  if (info.is_primary_disconnected) return info.leader;
  // Until it has handed back, clients may lack the returned replica in their lists of brokers.
  if (info.leader == context.options.node_id && info.can_preferred_replica_lead) return info.leader;
  const auto node = std::ranges::find_if(info.replicas, [&](NodeId replica) {
    return std::ranges::count(info.offline_replicas, replica) == 0 &&
           (!context.migration.get_avoided_nodes().contains(replica) ||
            context.backend.was_peer_silent(replica));
  });
  if (node == info.replicas.end()) return {};
  // This node's Metadata omits a silent replica, but the nodes that hear it leave its groups to it.
  return context.backend.was_peer_silent(*node) ? NodeId{} : *node;
}

}  // namespace

tl::expected<GroupId, KafkaError> locate_group(const Call& call, Right right,
                                               std::string_view group_id) {
  if (is_deleted_copy(group_id)) {
    if (right != Right::kDescribe) return tl::unexpected(kInvalidGroupId);
    group_id = parse_copy_id(group_id).group_id;
    // The stored ID of an earlier copy would bypass the rights of its group.
    if (is_deleted_copy(group_id)) return tl::unexpected(kInvalidGroupId);
  }
  if (!call.has_right(right, ResourceKind::kGroup, group_id)) {
    ++call.context.statistics.denied_access_count;
    return tl::unexpected(kGroupAuthorizationFailed);
  }
  if (call.is_right_unconfirmed(right)) return tl::unexpected(kCoordinatorLoadInProgress);
  if (group_id.size() > kMaxGroupIdSize) return tl::unexpected(kInvalidGroupId);
  const std::uint32_t partition_count = call.context.backend.get_coordinator_partition_count();
  if (partition_count == 0) return tl::unexpected(kCoordinatorNotAvailable);
  return get_coordinator_partition(group_id, partition_count);
}

std::vector<GroupId> select_listed_partitions(ServerContext& context, KafkaError& error) {
  // Another replica may have listed the same partition for this client.
  if (context.backend.has_lost_coordinator_in_pause()) error = kCoordinatorLoadInProgress;
  std::vector<GroupId> partitions;
  for (std::uint32_t index = 0; index < context.backend.get_coordinator_partition_count();
       ++index) {
    const GroupId partition{kConsumerGroupTopic, index};
    const NodeId node = choose_listing_node(context, partition);
    if (node == NodeId{}) error = kCoordinatorNotAvailable;
    if (node == context.options.node_id) partitions.push_back(partition);
  }
  return partitions;
}

}  // namespace vrlog::kafka
