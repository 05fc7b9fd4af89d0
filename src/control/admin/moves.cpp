#include "control/admin/handlers.h"
#include "control/policy/health.h"
#include "control/policy/layout.h"
#include "control/policy/permits.h"
#include "control/policy/placement.h"
#include "control/policy/redundancy.h"
#include "control/policy/repair.h"
#include "control/text.h"

namespace vrlog::control {
namespace {

Result<GroupId> get_group(const ClusterView& view, const Arguments& arguments) {
  const auto topic = TRY(get_topic(view, TRY(arguments.get_value<std::string>("topic"))));
  const std::uint32_t partition = TRY(arguments.get_value<std::uint32_t>("partition"));
  if (partition >= topic->partitions.size()) {
    return make_error(ErrorCode::kNotFound,
                      "partition={} does not exist: topic {:?} has {} partitions", partition,
                      topic->name, topic->partitions.size());
  }
  return GroupId{topic->id, partition};
}

Result<> check_redundancy(const ClusterView& view, GroupId group,
                          const std::vector<NodeId>& targets) {
  const ClusterMetadata& metadata = view.get_metadata();
  const std::vector<NodeId>& old_targets = metadata.find_assignment(group)->target_nodes;
  const auto refuse_targets = [&](std::string_view effect) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "nodes {} would put {} {}; use force (--force) to allow it",
                      join_values(targets, ", "), view.format_group(group), effect);
  };
  if (targets.size() < old_targets.size() && check_node_count(metadata, old_targets.size()))
    return refuse_targets("on fewer nodes");
  if (count_racks(metadata, targets) < std::min(targets.size(), count_racks(metadata, old_targets)))
    return refuse_targets("in fewer racks");
  const Racks racks = list_racks(metadata, targets);
  if (targets.size() > 1 && has_majority_in_one_rack(racks) &&
      !has_majority_in_one_rack(list_racks(metadata, old_targets)))
    return refuse_targets("in one rack with a majority of its replicas");
  if (group != kControlGroup || targets.size() <= old_targets.size()) return {};
  return check_control_layout(racks, list_racks(metadata, list_active_nodes(metadata)));
}

Result<> check_targets(const ClusterView& view, GroupId group, const std::vector<NodeId>& targets,
                       bool is_forced) {
  const ClusterMetadata& metadata = view.get_metadata();
  const Assignment& assignment = *metadata.find_assignment(group);
  if (assignment.is_sealed)
    return make_error(ErrorCode::kFailedPrecondition, "{} is sealed", view.format_group(group));
  for (const NodeId target : targets) {
    const auto node = TRY(get_node(view, target));
    if (!assignment.has_target(target) &&
        (node->state != NodeState::kActive || view.is_down(target))) {
      return make_error(ErrorCode::kFailedPrecondition, "node {} is down or decommissioned",
                        target);
    }
    if (!assignment.has_target(target) && !view.is_up(target))
      return make_error(ErrorCode::kUnavailable, "node {} has not reported", target);
  }
  if (!is_forced) TRY(check_redundancy(view, group, targets));
  TRY(check_move_space(view, group, targets));
  if (const std::string blocker =
          find_move_blocker(view, {group, assignment.target_nodes, targets});
      !blocker.empty())
    return make_error(ErrorCode::kUnavailable, "{}", blocker);
  if (!can_change_targets(view, assignment, targets)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} is moving to nodes {}; wait until that move has finished",
                      view.format_group(group), join_values(assignment.target_nodes, ", "));
  }
  return {};
}

Result<Json> move_group(ClusterView& view, GroupId group, const std::vector<NodeId>& targets,
                        const Arguments& arguments) {
  const std::vector<NodeId> old_targets = view.get_metadata().find_assignment(group)->target_nodes;
  if (targets != old_targets) {
    TRY(check_may_start(arguments, "move"));
    TRY(check_targets(view, group, targets, TRY(arguments.get_value("force", false))));
    view.change_targets({{group, old_targets, targets, /*is_pinned=*/group != kControlGroup}});
  }
  const Assignment& assignment = *view.get_metadata().find_assignment(group);
  std::string waiting_for;
  if (assignment.is_moving()) {
    waiting_for =
        fmt::format("{} is moving from nodes {} to nodes {}", view.format_group(group),
                    join_values(assignment.list_member_nodes(), ", "), join_values(targets, ", "));
    if (const std::string reason = get_group_health(view, group).reason; !reason.empty())
      waiting_for += "; " + reason;
  } else if (assignment.has_abandoned_move) {
    waiting_for = fmt::format("{} has not reported the outcome of its cancelled move",
                              view.format_group(group));
  }
  Json json = make_progress_json(waiting_for);
  json["has_started"] = true;
  json["target_nodes"] = targets;
  return json;
}

Result<std::vector<NodeId>> get_requested_targets(const Assignment& assignment,
                                                  const Arguments& arguments) {
  if (arguments.find_json("nodes") != nullptr) {
    if (arguments.find_json("from") != nullptr || arguments.find_json("to") != nullptr) {
      return make_error(ErrorCode::kInvalidArgument, "give either nodes, or from and to");
    }
    return arguments.get_value<std::vector<NodeId>>("nodes");
  }
  const NodeId source = TRY(arguments.get_value<NodeId>("from"));
  const NodeId sink = TRY(arguments.get_value<NodeId>("to"));
  std::vector<NodeId> targets = assignment.target_nodes;
  // If only sink is a target, this repeats an earlier call.
  if (assignment.has_target(source) == assignment.has_target(sink)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "from={} must be, and to={} must not be, among the partition's nodes {}",
                      source, sink, join_values(targets, ", "));
  }
  std::ranges::replace(targets, source, sink);
  return targets;
}

// Changes one partition, or without that argument every partition of the topic.
Result<Json> set_pins(ClusterView& view, const Arguments& arguments, bool is_pinned) {
  const auto topic = TRY(get_topic(view, TRY(arguments.get_value<std::string>("topic"))));
  GroupId group{topic->id, 0};
  std::size_t end_index = topic->partitions.size();
  if (arguments.find_json("partition") != nullptr) {
    group = TRY(get_group(view, arguments));
    end_index = group.partition + 1;
  }
  if (!view.can_use_feature(Feature::kAutoBalance)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "pins need format version {}; run `vrlog upgrade finalize` first",
                      get_first_version(Feature::kAutoBalance));
  }
  Json json{{"topic", topic->name}, {"partition_count", end_index - group.partition}};
  MetadataDelta delta;
  for (; group.partition < end_index; ++group.partition) {
    Assignment assignment = *topic->partitions[group.partition];
    if (std::exchange(assignment.is_pinned, is_pinned) != is_pinned)
      delta.assignments[group] = std::move(assignment);
  }
  if (!delta.assignments.empty()) view.change_metadata(std::move(delta));
  return json;
}

// Whether the member on node can still vote, if only after a view change or an operator's command.
bool may_have_replica(const ClusterView& view, GroupId group, NodeId node) {
  const ReplicaProblem problem = view.get_problem_code(node, group);
  return !view.is_down(node) && problem != ReplicaProblem::kNeedsPrimary &&
         problem != ReplicaProblem::kUnusable;
}

}  // namespace

Result<Json> set_control_nodes(ClusterView& view, const Arguments& arguments) {
  const auto nodes = TRY(arguments.get_value<std::vector<NodeId>>("control_nodes"));
  TRY(validate_replica_count("the number of control_nodes", nodes.size()));
  Json json = TRY(move_group(view, kControlGroup, nodes, arguments));
  TopicDefinition topic = *view.get_metadata().find_topic(kControlTopic);
  if (std::exchange(topic.replica_count, nodes.size()) != nodes.size())
    view.change_metadata({.topics = {topic}});
  // Committed offsets survive as many failures as the metadata does.
  const Topic* offsets = view.get_metadata().find_topic(kConsumerGroupTopic);
  if (offsets != nullptr && offsets->replica_count < nodes.size()) {
    topic = *offsets;
    topic.replica_count = nodes.size();
    view.change_metadata({.topics = {topic}});
    repair_assignments(view);
  }
  return json;
}

Result<Json> move_partition(ClusterView& view, const Arguments& arguments) {
  const GroupId group = TRY(get_group(view, arguments));
  if (const auto source = TRY(arguments.find_value<NodeId>("from"))) TRY(get_node(view, *source));
  const std::vector<NodeId> targets =
      TRY(get_requested_targets(*view.get_metadata().find_assignment(group), arguments));
  const std::uint32_t replica_count = view.get_metadata().find_topic(group.topic)->replica_count;
  if (targets.size() != replica_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} nodes were given, but the topic has replicas={}", targets.size(),
                      replica_count);
  }
  // The present nodes can be an operator's choice too.
  if (const Assignment& assignment = *view.get_metadata().find_assignment(group);
      targets == assignment.target_nodes && view.can_use_feature(Feature::kAutoBalance) &&
      !TRY(arguments.get_value("is_poll", false)))
    TRY(set_pins(view, arguments, true));
  return move_group(view, group, targets, arguments);
}

Result<Json> pin_partitions(ClusterView& view, const Arguments& arguments) {
  return set_pins(view, arguments, true);
}

Result<Json> unpin_partitions(ClusterView& view, const Arguments& arguments) {
  return set_pins(view, arguments, false);
}

Result<Json> seal_partition(ClusterView& view, const Arguments& arguments) {
  const GroupId group = TRY(get_group(view, arguments));
  Assignment assignment = *view.get_metadata().find_assignment(group);
  if (group.topic < kFirstUserTopic)
    return make_error(ErrorCode::kInvalidArgument, "the internal group {} cannot be sealed",
                      view.format_group(group));
  if (!assignment.is_sealed) {
    const auto live_count = std::ranges::count_if(
        assignment.membership.members,
        [&](const format::Member& member) { return may_have_replica(view, group, member.node); });
    if (!TRY(arguments.get_value("force", false)) &&
        std::cmp_greater_equal(live_count, assignment.membership.get_majority_size())) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "{} still has a majority, and sealing cannot be undone; use force to seal it",
          view.format_group(group));
    }
    assignment.is_sealed = true;
    view.change_metadata({.assignments = {{group, assignment}}});
  }
  return make_partition_json(view, group);
}

}  // namespace vrlog::control
