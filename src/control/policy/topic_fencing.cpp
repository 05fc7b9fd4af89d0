#include "control/policy/topic_fencing.h"

namespace vrlog::control {
namespace {

bool has_applied_deletion(const ClusterView& view, NodeId node, const TopicDeletion& deletion) {
  const NodeObservation& observation = view.get_observation(node);
  const MetadataVersion version{deletion.version};
  const NodeInfo* info = view.get_metadata().find_node(node);
  // The confirmation of an earlier process says nothing about the disk of the registered one.
  return observation.report.converted_version >= version ||
         (info != nullptr &&
          observation.confirmed_version >= std::max(version, info->registration_version));
}

bool is_silent(const ClusterView& view, NodeId node, const DeletionTimer& timer) {
  return view.is_down(node) ||
         view.topic_timers.run_time - timer.start_time > view.options.session_timeout;
}

std::set<NodeId> choose_fenced_nodes(const ClusterView& view, const Topic& topic,
                                     const DeletionTimer& timer) {
  const TopicDeletion& deletion = *topic.config.deletion;
  std::set<NodeId> nodes = deletion.fenced_nodes;
  if (!deletion.has_stopped) {
    const auto add_if_silent = [&](NodeId node) {
      if (is_silent(view, node, timer)) nodes.insert(node);
    };
    for (const auto& assignment : topic.partitions) {
      std::ranges::for_each(assignment->target_nodes, add_if_silent);
      std::ranges::for_each(assignment->membership.members, add_if_silent, &format::Member::node);
    }
  }
  std::erase_if(nodes, [&](NodeId node) { return has_applied_deletion(view, node, deletion); });
  return nodes;
}

bool are_groups_fenced(const ClusterView& view, const Topic& topic, MetadataVersion fence_version) {
  const auto is_fenced = [&](NodeId node) {
    return topic.config.deletion->fenced_nodes.contains(node);
  };
  const auto is_fenced_or_confirmed = [&](NodeId node) {
    return is_fenced(node) || view.get_observation(node).confirmed_version >= fence_version;
  };
  const auto cannot_serve = [&](const std::vector<NodeId>& nodes) {
    return std::ranges::all_of(nodes, is_fenced_or_confirmed) &&
           2 * std::ranges::count_if(nodes, is_fenced) <= std::ssize(nodes);
  };
  // The targets can have become the members without a report, and so can earlier targets.
  return std::ranges::all_of(topic.partitions, [&](const auto& assignment) {
    if (assignment->has_abandoned_move && !assignment->is_sealed &&
        !list_unconfirmed_nodes(view, *topic.config.deletion).empty())
      return false;
    return assignment->is_sealed || (cannot_serve(assignment->list_member_nodes()) &&
                                     cannot_serve(assignment->target_nodes));
  });
}

// A coordinator refuses the commits of a topic once it knows of the deletion. A silent member is
// not awaited if its partition has a primary and a majority that know
// (node/assignment/deletion_survey.h).
bool are_coordinators_informed(const ClusterView& view, const TopicDeletion& deletion,
                               const DeletionTimer& timer) {
  const Topic* offsets = view.get_metadata().find_topic(kConsumerGroupTopic);
  for (std::uint32_t index = 0; offsets != nullptr && index < offsets->partitions.size(); ++index) {
    const GroupObservation* report = view.find_serving_report({kConsumerGroupTopic, index});
    const bool is_primary_informed =
        report != nullptr && has_applied_deletion(view, report->leader, deletion);
    const format::Membership& membership = offsets->partitions[index]->membership;
    std::size_t informed_count = 0;
    for (const format::Member& member : membership.members) {
      if (has_applied_deletion(view, member.node, deletion)) {
        ++informed_count;
      } else if (!is_primary_informed || !is_silent(view, member.node, timer)) {
        return false;
      }
    }
    if (informed_count < membership.get_majority_size()) return false;
  }
  return true;
}

bool are_coordinator_majorities_informed(const ClusterView& view, const TopicDeletion& deletion) {
  const Topic* offsets = view.get_metadata().find_topic(kConsumerGroupTopic);
  const auto is_informed = [&](NodeId node) { return has_applied_deletion(view, node, deletion); };
  return offsets == nullptr ||
         std::ranges::all_of(offsets->partitions, [&](const auto& assignment) {
           return assignment->is_sealed ||
                  std::cmp_greater_equal(
                      std::ranges::count_if(assignment->list_member_nodes(), is_informed),
                      assignment->membership.get_majority_size());
         });
}

}  // namespace

std::vector<NodeId> list_unconfirmed_nodes(const ClusterView& view, const TopicDeletion& deletion) {
  std::vector<NodeId> nodes;
  for (const auto& node : view.list_nodes()) {
    if (!has_applied_deletion(view, node->id, deletion)) nodes.push_back(node->id);
  }
  return nodes;
}

bool may_acknowledge_appends(const ClusterView& view, const Topic& topic) {
  if (topic.config.deletion->has_stopped) return false;
  const auto timer = view.topic_timers.deletions.find(topic.id);
  return timer == view.topic_timers.deletions.end() ||
         !are_groups_fenced(view, topic, timer->second.fence_version);
}

bool may_serve_offsets(const ClusterView& view, const Topic& topic) {
  const TopicDeletion& deletion = *topic.config.deletion;
  if (deletion.has_stopped) return false;
  const auto timer = view.topic_timers.deletions.find(topic.id);
  if (timer == view.topic_timers.deletions.end()) return true;
  const std::optional<Duration> majority_time = timer->second.coordinator_majority_time;
  // That is four surveys of a primary that is cut off from the control group.
  if (majority_time &&
      view.topic_timers.run_time - *majority_time >= 2 * view.options.session_timeout)
    return false;
  return !are_coordinators_informed(view, deletion, timer->second);
}

void fence_outdated_process(ClusterView& view, const NodeRegistration& process,
                            MetadataVersion known_version) {
  const NodeInfo* registered = view.get_metadata().find_node(process.id);
  if (registered == nullptr || registered->process_id == process.process_id) return;
  const auto has_replica = [&](const auto& assignment) {
    return assignment->includes_node(process.id);
  };
  MetadataDelta delta;
  for (const auto& [id, topic] : view.get_metadata().topics) {
    std::optional<TopicDeletion> deletion = topic->config.deletion;
    if (!deletion || known_version.value >= deletion->version ||
        std::ranges::none_of(topic->partitions, has_replica) ||
        !deletion->fenced_nodes.insert(process.id).second)
      continue;
    delta.topics.emplace_back(*topic).state.deletion = deletion;
  }
  if (!delta.topics.empty()) view.change_metadata(std::move(delta));
}

TopicDeletion advance_fencing(const ClusterView& view, const Topic& topic, DeletionTimer& timer) {
  TopicDeletion deletion = *topic.config.deletion;
  if (!deletion.has_stopped && !timer.coordinator_majority_time &&
      are_coordinator_majorities_informed(view, deletion))
    timer.coordinator_majority_time = view.topic_timers.run_time;
  deletion.fenced_nodes = choose_fenced_nodes(view, topic, timer);
  if (deletion != topic.config.deletion) {
    timer.fence_version = view.get_metadata().version + 1;
    timer.fence_time.reset();
    return deletion;
  }
  if (deletion.has_stopped) return deletion;
  if (are_groups_fenced(view, topic, timer.fence_version)) {
    // A fenced primary serves reads until it notices that it has no majority.
    const Duration now = view.topic_timers.run_time;
    timer.fence_time = timer.fence_time.value_or(now);
    deletion.has_stopped = (deletion.fenced_nodes.empty() ||
                            now - *timer.fence_time >= view.options.session_timeout) &&
                           are_coordinators_informed(view, deletion, timer);
    return deletion;
  }
  // Once every node has applied the deletion, no request reaches the topic, even without a fence.
  deletion.has_stopped = list_unconfirmed_nodes(view, deletion).empty();
  return deletion;
}

}  // namespace vrlog::control
