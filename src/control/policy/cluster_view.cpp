#include "control/policy/cluster_view.h"

#include "base/log.h"
#include "control/metadata_format.h"
#include "control/policy/delta_parts.h"
#include "control/text.h"
#include "format/encoder.h"

namespace vrlog::control {

void ClusterView::change_metadata(MetadataDelta delta) {
  for (MetadataDelta& part : split_delta(metadata_, std::move(delta)))
    append_delta(std::move(part));
}

std::vector<MetadataDelta> ClusterView::take_changes(std::size_t max_size) {
  std::vector<MetadataDelta> deltas;
  for (std::size_t size = 0; !changes_.empty(); changes_.pop_front()) {
    size += get_max_encoded_size(changes_.front());
    if (size > max_size && !deltas.empty()) break;
    deltas.push_back(std::move(changes_.front()));
  }
  return deltas;
}

void ClusterView::append_delta(MetadataDelta delta) {
  delta.version = metadata_.version + 1;
  // The later parts of a revert have records that were copied before its first part.
  if (!delta.cluster_id) clear_newer_fields(delta, metadata_.get_format_version());
  if (delta.cluster_id) {
    groups_by_node_.clear();
    classes_ = {};
  }
  for (const auto& [group, assignment] : delta.assignments) {
    const Assignment* previous = metadata_.find_assignment(group);
    if (previous == nullptr) primary_loss_times_[group] = now;
    update_node_groups(group, previous, assignment);
  }
  std::vector<std::shared_ptr<const Topic>> deleted_topics;
  for (const TopicId id : delta.deleted_topics) {
    if (metadata_.topics.contains(id)) deleted_topics.push_back(metadata_.topics.at(id));
  }
  const Result<> result = metadata_.apply_delta(delta);
  CHECK(result, "{}", result.error().message);
  for (const TopicDefinition& topic : delta.topics) invalidate_classes(topic.id);
  for (const auto& [group, assignment] : delta.assignments) classify_group(group);
  for (const auto& topic : deleted_topics) remove_groups(*topic);
  if (!deleted_topics.empty()) groups_by_node_.clear();
  // The first part of a revert has just lowered the format version.
  clear_newer_fields(delta, metadata_.get_format_version());
  changes_.push_back(std::move(delta));
}

void ClusterView::remove_groups(const Topic& topic) {
  for (GroupId group{topic.id, 0}; group.partition < topic.partitions.size(); ++group.partition) {
    primary_loss_times_.erase(group);
    mismatched_groups_.erase(group);
    classes_.remove_group(group);
    if (const auto report = groups_.extract(group))
      nodes_[report.mapped()->leader].led_groups.erase(group);
  }
}

void ClusterView::update_node_groups(GroupId group, const Assignment* previous,
                                     const Assignment& assignment) {
  if (groups_by_node_.empty()) return;
  const auto update_node = [&](NodeId node) {
    std::vector<GroupId>& groups = groups_by_node_[node];
    const auto position = std::ranges::lower_bound(groups, group);
    const bool is_listed = position != groups.end() && *position == group;
    if (is_listed && !assignment.includes_node(node)) groups.erase(position);
    if (!is_listed && assignment.includes_node(node)) groups.insert(position, group);
  };
  for (const Assignment* source : {previous, &assignment}) {
    if (source == nullptr) continue;
    std::ranges::for_each(source->target_nodes, update_node);
    std::ranges::for_each(source->membership.members, update_node, &format::Member::node);
  }
}

void ClusterView::change_node(NodeId node, Function<void(NodeInfo&)> change) {
  NodeInfo info = *metadata_.find_node(node);
  change(info);
  change_metadata({.nodes = {info}});
}

void ClusterView::change_targets(const std::vector<Move>& moves) {
  if (moves.empty()) return;
  MetadataDelta delta;
  for (const Move& move : moves) {
    log_info("event=targets_changed group={} old_targets={} new_targets={}", move.group,
             join_values(move.old_targets, ","), join_values(move.new_targets, ","));
    Assignment& assignment = delta.assignments[move.group] = *metadata_.find_assignment(move.group);
    const auto is_dropped_learner = [&](NodeId node) {
      return assignment.membership.find_member(node) == nullptr &&
             std::ranges::count(move.new_targets, node) == 0;
    };
    assignment.has_abandoned_move |=
        move.needs_new_epoch ||
        (assignment.membership.members.size() == 1 && assignment.is_moving()) ||
        std::ranges::any_of(assignment.target_nodes, is_dropped_learner);
    assignment.target_nodes = move.new_targets;
    if (move.is_pinned && can_use_feature(Feature::kAutoBalance))
      assignment.is_pinned = *move.is_pinned;
  }
  change_metadata(std::move(delta));
}

void ClusterView::set_liveness(NodeId node, Liveness liveness, Duration grace_period) {
  NodeObservation& observation = nodes_[node];
  for (const GroupId group : observation.led_groups) primary_loss_times_[group] = now;
  observation = {.id = ++last_observation_id_,
                 .liveness = liveness,
                 .liveness_change_time = now,
                 .was_ever_up = observation.was_ever_up || liveness == Liveness::kUp,
                 .grace_end_time = now + grace_period};
  if (liveness == Liveness::kDown) {
    down_nodes_.insert(node);
  } else {
    down_nodes_.erase(node);
  }
}

void ClusterView::merge_reports(NodeId node, const ReportSet& reports) {
  NodeObservation& observation = nodes_[node];
  observation.report = reports.node;
  for (const GroupId group : reports.withdrawn_groups) {
    if (observation.led_groups.erase(group) > 0) primary_loss_times_[group] = now;
    classify_group(group);
  }
  for (const GroupReport& report : reports.groups) merge_group_report(node, report);
  for (const auto& [group, reason] : reports.replica_problems) {
    observation.problem_codes.erase(group);
    if (reason.empty()) {
      observation.replica_problems.erase(group);
    } else {
      observation.replica_problems[group] = reason;
    }
  }
  for (const auto& [group, code] : reports.problem_codes) {
    observation.problem_codes[group] = code;
    if (code == ReplicaProblem::kForked) forked_nodes_.insert(node);
  }
  for (const auto& [group, reason] : reports.replica_problems) classify_group(group);
}

ReplicaProblem ClusterView::get_problem_code(NodeId node, GroupId group) const {
  const std::map<GroupId, ReplicaProblem>& codes = get_observation(node).problem_codes;
  const auto found = codes.find(group);
  return found == codes.end() ? ReplicaProblem::kOther : found->second;
}

void ClusterView::merge_group_report(NodeId node, const GroupReport& report) {
  if (metadata_.find_assignment(report.group) == nullptr ||
      metadata_.is_displaced(report.group, report.membership))
    return;
  std::shared_ptr<const GroupObservation>& observation = groups_[report.group];
  RateMeter append_meter = observation ? observation->append_meter : RateMeter(now);
  if (observation) {
    if (report.leader_epoch < observation->leader_epoch) return;
    // The files of two primaries can differ in size.
    if (report.leader_epoch == observation->leader_epoch &&
        report.stored_size > observation->stored_size)
      append_meter.add_amount(static_cast<double>(report.stored_size - observation->stored_size),
                              now);
    nodes_[observation->leader].led_groups.erase(report.group);
  }
  observation =
      std::make_shared<const GroupObservation>(GroupObservation{report, node, append_meter});
  nodes_[node].led_groups.insert(report.group);
  primary_loss_times_.erase(report.group);
  if (report.digest_state == DigestState::kMismatched) {
    mismatched_groups_.insert(report.group);
  } else if (report.digest_state == DigestState::kMatched) {
    mismatched_groups_.erase(report.group);
  }
  classify_group(report.group);
}

void ClusterView::clear_observations() {
  nodes_.clear();
  primary_loss_times_.clear();
  down_nodes_.clear();
  classes_ = {};
}

const NodeObservation& ClusterView::get_observation(NodeId node) const {
  static const NodeObservation kUnobserved;
  const auto found = nodes_.find(node);
  return found == nodes_.end() ? kUnobserved : found->second;
}

const GroupObservation* ClusterView::find_last_report(GroupId group) const {
  const auto found = groups_.find(group);
  return found == groups_.end() ? nullptr : found->second.get();
}

const GroupObservation* ClusterView::find_serving_report(GroupId group) const {
  const GroupObservation* report = find_last_report(group);
  return report != nullptr && get_observation(report->leader).led_groups.contains(group) ? report
                                                                                         : nullptr;
}

std::optional<MonotonicTime> ClusterView::find_primary_loss_time(GroupId group) const {
  const auto found = primary_loss_times_.find(group);
  return found == primary_loss_times_.end() ? std::nullopt : std::optional(found->second);
}

std::uint64_t ClusterView::get_stored_size(GroupId group) const {
  const GroupObservation* report = find_last_report(group);
  return report == nullptr ? 0 : report->stored_size;
}

ClusterView ClusterView::copy_without_groups() {
  auto omitted =
      std::tuple(std::exchange(changes_, {}), std::exchange(nodes_, {}), std::exchange(groups_, {}),
                 std::exchange(groups_by_node_, {}), std::exchange(primary_loss_times_, {}));
  ClusterView copy = *this;
  std::tie(changes_, nodes_, groups_, groups_by_node_, primary_loss_times_) = std::move(omitted);
  for (auto& [node, observation] : nodes_) {
    auto led_groups = std::exchange(observation.led_groups, {});
    copy.nodes_.emplace_hint(copy.nodes_.end(), node, observation);
    observation.led_groups = std::move(led_groups);
  }
  return copy;
}

void ClusterView::copy_group_report(const ClusterView& source, GroupId group) {
  if (const std::optional<MonotonicTime> time = source.find_primary_loss_time(group))
    primary_loss_times_[group] = *time;
  const auto found = source.groups_.find(group);
  if (found == source.groups_.end()) return;
  groups_.insert(*found);
  const NodeId leader = found->second->leader;
  if (source.get_observation(leader).led_groups.contains(group))
    nodes_[leader].led_groups.insert(group);
}

std::size_t ClusterView::count_groups() const {
  std::size_t group_count = 0;
  for (const auto& [id, topic] : metadata_.topics) group_count += topic->partitions.size();
  return group_count;
}

std::vector<std::shared_ptr<const NodeInfo>> ClusterView::list_nodes() const {
  std::vector<std::shared_ptr<const NodeInfo>> nodes;
  for (const auto& [id, node] : metadata_.nodes) {
    if (node->state != NodeState::kDecommissioned) nodes.push_back(node);
  }
  return nodes;
}

const std::vector<GroupId>& ClusterView::list_groups(NodeId node) const {
  if (groups_by_node_.empty()) {
    metadata_.for_each_group([this](GroupId group, const Assignment& assignment) {
      for (const NodeId target : assignment.target_nodes) groups_by_node_[target].push_back(group);
      for (const format::Member& member : assignment.membership.members) {
        if (!assignment.has_target(member.node)) groups_by_node_[member.node].push_back(group);
      }
    });
  }
  return groups_by_node_[node];
}

std::string ClusterView::format_group(GroupId group) const {
  const Topic& topic = *metadata_.find_topic(group.topic);
  if (!topic.config.deletion) return fmt::format("{}/{}", topic.name, group.partition);
  return fmt::format("{0}/{1} (which `vrlog topic delete {0} --purge{2}` removes)", topic.name,
                     group.partition, topic.config.deletion->has_stopped ? "" : " --force");
}

}  // namespace vrlog::control
