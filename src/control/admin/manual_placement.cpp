#include "control/admin/manual_placement.h"

#include "control/policy/layout.h"
#include "control/policy/placement.h"
#include "control/policy/redundancy.h"

namespace vrlog::control {
namespace {

Result<std::vector<NodeId>> parse_nodes(const ClusterView& view, std::uint32_t replica_count,
                                        const Json& list) {
  const Json object{{"nodes", list}};
  auto nodes =
      TRY(Arguments::parse_object(object, "nodes")->get_value<std::vector<NodeId>>("nodes"));
  if (nodes.size() != replica_count)
    return make_error(ErrorCode::kInvalidArgument, "node count={} differs from replicas={}",
                      nodes.size(), replica_count);
  for (const NodeId id : nodes) {
    const NodeInfo* node = view.get_metadata().find_node(id);
    if (node == nullptr || node->state != NodeState::kActive || view.is_down(id))
      return make_error(ErrorCode::kInvalidArgument, "node {} is unknown, down or decommissioned",
                        id);
  }
  return nodes;
}

// With two racks one has a majority, but the other must still have a copy.
bool has_avoidable_rack_majority(const ClusterMetadata& metadata, const std::vector<NodeId>& nodes,
                                 bool must_survive_rack_loss, std::size_t rack_count) {
  return nodes.size() > 1 && has_majority_in_one_rack(list_racks(metadata, nodes)) &&
         (must_survive_rack_loss || count_racks(metadata, nodes) < rack_count);
}

}  // namespace

Result<std::map<GroupId, Assignment>> parse_assignments(const ClusterView& view,
                                                        const TopicDefinition& topic,
                                                        std::uint32_t first_index,
                                                        std::uint32_t partition_count,
                                                        const Json& node_lists) {
  if (!node_lists.is_array() || node_lists.size() != partition_count - first_index) {
    return make_error(ErrorCode::kInvalidArgument, ErrorCause::kAssignments,
                      "assignments must list the nodes of {} new partitions",
                      partition_count - first_index);
  }
  const ClusterMetadata& metadata = view.get_metadata();
  const std::vector<NodeId> active_nodes = list_active_nodes(metadata);
  const bool must_survive_rack_loss =
      can_survive_rack_loss(list_racks(metadata, active_nodes), topic.replica_count);
  const std::size_t rack_count = count_racks(metadata, active_nodes);
  std::map<GroupId, Assignment> assignments;
  for (GroupId group{topic.id, first_index}; const Json& list : node_lists) {
    Result<std::vector<NodeId>> nodes = parse_nodes(view, topic.replica_count, list);
    if (nodes && has_avoidable_rack_majority(metadata, *nodes, must_survive_rack_loss, rack_count))
      nodes =
          make_error(ErrorCode::kInvalidArgument,
                     "one rack would have too many of the replicas; spread them over the {} racks",
                     rack_count);
    if (!nodes) {
      return make_error(ErrorCode::kInvalidArgument, ErrorCause::kAssignments,
                        "assignments of partition={}: {}", group.partition, nodes.error().message);
    }
    assignments[group] = make_founding_assignment(metadata, group, *nodes, topic.format_version);
    assignments[group].is_pinned = view.can_use_feature(Feature::kAutoBalance);
    ++group.partition;
  }
  TRY(check_founders(view, assignments));
  return assignments;
}

}  // namespace vrlog::control
