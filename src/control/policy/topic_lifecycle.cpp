#include "control/policy/topic_lifecycle.h"
#include "control/policy/formats.h"

#include "base/epoch_clock.h"
#include "base/log.h"
#include "control/policy/health.h"
#include "control/policy/mirror_targets.h"
#include "control/policy/topic_fencing.h"
#include "control/policy/topic_growth.h"
#include "control/text.h"
#include "format/features.h"

namespace vrlog::control {
namespace {

// A control failover postpones a purge by at most this long.
constexpr Duration kCountdownCommitInterval = 10min;
// Covers the view changes whose reports have not reached this control primary.
constexpr std::int32_t kLeaderEpochMargin = 100;
// Leaves half of the range to view changes.
constexpr LeaderEpoch kMaxMinLeaderEpoch{INT32_MAX / 2};

// Returns an estimate from above if a partition has not reported to this control primary.
LeaderEpoch get_highest_leader_epoch(const ClusterView& view, const Topic& topic) {
  const LeaderEpoch stored_epoch =
      topic.config.deletion ? topic.config.deletion->get_leader_epoch() : LeaderEpoch{};
  LeaderEpoch epoch = std::max(topic.min_leader_epoch, stored_epoch);
  bool has_unreported_partition = false;
  for (GroupId group{topic.id}; group.partition < topic.partitions.size(); ++group.partition) {
    const GroupObservation* report = view.find_last_report(group);
    const LeaderInfo* leader = view.leaders ? view.leaders->find_leader(group) : nullptr;
    if (report != nullptr) epoch = std::max(epoch, report->leader_epoch);
    if (leader != nullptr) epoch = std::max(epoch, leader->leader_epoch);
    has_unreported_partition |= report == nullptr && leader == nullptr;
  }
  const TopicTimers& timers = view.topic_timers;
  // Clients see no epoch after the one that the deletion has stored.
  if (!has_unreported_partition || stored_epoch > LeaderEpoch{} ||
      (timers.first_created_topic && topic.id >= *timers.first_created_topic))
    return epoch;
  // A restore can have raised the partition to the clock and one margin.
  constexpr std::int32_t kMargin = kLostEpochMargin;
  return std::max(epoch, get_clock_epoch(timers.wall_time) + kMargin) + kMargin;
}

LeaderEpoch get_unused_leader_epoch(const ClusterView& view, const Topic& topic) {
  return std::min(get_highest_leader_epoch(view, topic) + kLeaderEpochMargin, kMaxMinLeaderEpoch);
}

// Returns the minimum for all names once topic has left its name. Empty below its format version.
std::optional<LeaderEpoch> find_next_min_leader_epoch(const ClusterView& view, const Topic& topic) {
  if (!view.can_use_feature(Feature::kMinLeaderEpoch)) return std::nullopt;
  return std::max(view.get_metadata().min_leader_epoch, get_unused_leader_epoch(view, topic));
}

bool can_topic_use_feature(const ClusterView& view, const TopicDefinition& topic, Feature feature) {
  return view.can_use_feature(feature) && has_feature(topic.format_version, feature);
}

// Release 1.4 records no name that a removal or a rename has released, and later ones not all.
bool has_forgotten_names(const ClusterMetadata& metadata) {
  const auto known_count = std::ranges::count_if(metadata.topics, [](const auto& entry) {
    return !entry.second->is_internal() && !entry.second->state.previous_name;
  });
  // A branch skips IDs, which no topic has had.
  const Lineage& lineage = *metadata.lineage;
  std::uint64_t issued_count = metadata.get_new_topic_id().value - lineage.first_topic_id.value;
  for (const auto& [first, end] : lineage.earlier_topic_ids)
    issued_count += end.value - first.value;
  return std::cmp_less(known_count, issued_count);
}

// Whether a consumer of name may have a position in a topic other than the deleted one.
bool has_ambiguous_epochs(const ClusterView& view, const Topic& topic, const std::string& name) {
  const std::vector others = list_deleted_topics(view.get_metadata(), name);
  if (name != get_original_name(topic.name))
    return !others.empty() || has_forgotten_names(view.get_metadata());
  // A control primary of release 1.4 marks no predecessor.
  return topic.state.has_shared_epochs || std::ranges::any_of(others, [&](const auto& other) {
           return other->config.deletion->version > topic.config.deletion->version;
         });
}

// ClusterMetadata::apply_delta frees a name only when it removes a topic, in every release. The
// delta therefore gives the old name to a placeholder with an unused ID, and removes that.
void rename_topic(ClusterView& view, TopicDefinition topic, std::string name) {
  const TopicDefinition placeholder{.id = view.get_metadata().next_topic_id,
                                    .name = std::exchange(topic.name, std::move(name))};
  view.change_metadata({.topics = {topic, placeholder}, .deleted_topics = {placeholder.id}});
}

TopicDefinition make_deleted_definition(const ClusterView& view, const Topic& topic,
                                        TopicDeletion deletion) {
  deletion.leader_epoch = get_highest_leader_epoch(view, topic);
  TopicDefinition deleted = topic;
  deleted.state.deletion = deletion;
  return deleted;
}

void change_deletion(ClusterView& view, const Topic& topic, const TopicDeletion& deletion) {
  view.change_metadata({.topics = {make_deleted_definition(view, topic, deletion)}});
}

// Precedes the deletion of successor, and its removal or renaming, because release 1.4 may have
// deleted it. A node that boots after its purge would not know that it has had the name of those
// topics.
void mark_deleted_predecessors(ClusterView& view, const Topic& successor) {
  const std::optional<TopicDeletion>& deletion = successor.config.deletion;
  for (const auto& topic :
       list_deleted_topics(view.get_metadata(), get_original_name(successor.name))) {
    if (topic->config.deletion->is_purged() ||
        (deletion && topic->config.deletion->version >= deletion->version))
      continue;
    TopicDefinition marked = *topic;
    marked.state.has_shared_name = true;
    marked.state.has_shared_epochs = true;
    if (marked.state != topic->state) view.change_metadata({.topics = {std::move(marked)}});
  }
}

// Returns the delta that records the names of topics, which no topic shows after their removal or
// renaming.
MetadataDelta make_released_names_delta(const ClusterMetadata& metadata,
                                        const std::vector<TopicId>& topics) {
  TopicDefinition control_topic = *metadata.find_topic(kControlTopic);
  for (const TopicId id : topics)
    control_topic.state.add_released_name(get_original_name(metadata.topics.at(id)->name));
  return {.topics = {std::move(control_topic)}};
}

void advance_run_time(ClusterView& view) {
  TopicTimers& timers = view.topic_timers;
  if (const std::optional<MonotonicTime> last = std::exchange(timers.last_tick_time, view.now)) {
    timers.run_time += std::min(view.now - *last, view.options.session_timeout);
    return;
  }
  for (const auto& [id, topic] : view.get_metadata().topics) {
    if (topic->config.deletion)
      timers.deletions.try_emplace(id, DeletionTimer{.fence_version = view.get_metadata().version});
    if (topic->state.has_delayed_retention()) timers.retention_start_times.try_emplace(id);
  }
}

bool is_disk_nearly_full(const ClusterView& view, NodeId node) {
  const NodeObservation& observation = view.get_observation(node);
  return observation.report.is_disk_full ||
         observation.replica_problems.contains(get_problem_key(NodeProblem::kLowDiskSpace));
}

bool is_replica_disk_nearly_full(const ClusterView& view, GroupId group, NodeId node) {
  const std::map<GroupId, std::string>& problems = view.get_observation(node).replica_problems;
  return problems.contains(kLowSpaceListKey) ? problems.contains(get_low_space_key(group))
                                             : is_disk_nearly_full(view, node);
}

bool is_any_disk_full(const ClusterView& view) {
  return std::ranges::any_of(view.get_metadata().nodes, [&](const auto& node) {
    return is_disk_nearly_full(view, node.first);
  });
}

void count_down_purges(ClusterView& view) {
  TopicTimers& timers = view.topic_timers;
  if (timers.deletions.empty()) return;
  const bool may_have_full_disk = is_any_disk_full(view);
  // Every node rewrites its metadata file after a commit, so all topics share one.
  const bool should_commit = std::ranges::any_of(timers.deletions, [&](const auto& entry) {
    return timers.run_time - entry.second.start_time >= kCountdownCommitInterval;
  });
  for (auto& [id, timer] : timers.deletions) {
    const std::shared_ptr<const Topic> topic = view.get_metadata().topics.at(id);
    if (topic->config.deletion->is_purged()) {
      if (should_commit) timer.start_time = timers.run_time;
      continue;
    }
    const bool is_disk_full = may_have_full_disk && has_full_disk(view, *topic);
    const Duration delay = is_disk_full ? Duration{} : get_purge_delay(view, *topic);
    if (delay == Duration{})
      log_info("event=topic_purged topic={:?} is_disk_full={}", topic->name, is_disk_full);
    if (delay == Duration{} || should_commit) schedule_purge(view, *topic, delay);
  }
}

void end_retention_delays(ClusterView& view) {
  if (view.topic_timers.retention_start_times.empty()) return;
  const bool may_have_full_disk = is_any_disk_full(view);
  std::erase_if(view.topic_timers.retention_start_times, [&](const auto& entry) {
    const Topic* topic = view.get_metadata().find_topic(entry.first);
    if (topic == nullptr || !topic->state.has_delayed_retention()) return true;
    const bool is_disk_full = may_have_full_disk && has_full_disk(view, *topic);
    if (!is_disk_full && get_retention_delay(view, topic->id) > Duration{}) return false;
    log_info("event=retention_shortened topic={:?} is_disk_full={}", topic->name, is_disk_full);
    TopicDefinition changed = *topic;
    changed.state.end_retention_delay();
    view.change_metadata({.topics = {std::move(changed)}});
    return true;
  });
}

}  // namespace

std::vector<std::shared_ptr<const Topic>> list_deleted_topics(const ClusterMetadata& metadata,
                                                              std::string_view name) {
  std::vector<std::shared_ptr<const Topic>> topics;
  const std::string_view original_name = get_original_name(name);
  const std::string prefix = make_deleted_name_prefix(original_name);
  for (auto entry = metadata.topic_ids.lower_bound(prefix);
       entry != metadata.topic_ids.end() && entry->first.starts_with(prefix); ++entry) {
    const std::shared_ptr<const Topic>& topic = metadata.topics.at(entry->second);
    if (topic->config.deletion && (name == original_name || name == topic->name))
      topics.push_back(topic);
  }
  std::ranges::sort(topics, std::greater{},
                    [](const auto& topic) { return topic->config.deletion->version; });
  return topics;
}

tl::unexpected<Error> make_unconfirmed_deletion_error(const ClusterView& view, const Topic& topic) {
  return make_error(
      ErrorCode::kUnavailable,
      "the deleted topic {:?} may still acknowledge appends or commits: nodes [{}] have not "
      "confirmed its "
      "deletion. Reconnect them or, if they are stopped for good, run `vrlog topic delete {} "
      "--purge --force`",
      get_original_name(topic.name),
      join_values(list_unconfirmed_nodes(view, *topic.config.deletion), ", "), topic.name);
}

Result<> check_name_is_free(const ClusterView& view, const std::string& name,
                            TopicId exempt_topic) {
  if (view.get_metadata().topic_ids.contains(name))
    return make_error(ErrorCode::kAlreadyExists, "topic {:?} already exists", name);
  for (const auto& topic : list_deleted_topics(view.get_metadata(), name)) {
    if (!topic->config.deletion->has_stopped && topic->id != exempt_topic)
      return make_unconfirmed_deletion_error(view, *topic);
  }
  return {};
}

bool has_full_disk(const ClusterView& view, const Topic& topic) {
  for (GroupId group{topic.id}; group.partition < topic.partitions.size(); ++group.partition) {
    const auto& members = topic.partitions[group.partition]->membership.members;
    const auto full_count = std::ranges::count_if(members, [&](const format::Member& member) {
      return is_replica_disk_nearly_full(view, group, member.node);
    });
    if (2 * full_count >= std::ssize(members)) return true;
  }
  return false;
}

void schedule_purge(ClusterView& view, const Topic& topic, Duration purge_delay) {
  if (!topic.config.deletion) mark_deleted_predecessors(view, topic);
  const MetadataVersion version = view.get_metadata().version + 1;
  TopicTimers& timers = view.topic_timers;
  timers.deletions.try_emplace(topic.id, DeletionTimer{.fence_version = version})
      .first->second.start_time = timers.run_time;
  TopicDeletion deletion = topic.config.deletion.value_or(TopicDeletion{.version = version.value});
  deletion.remaining_ms = std::chrono::ceil<std::chrono::milliseconds>(purge_delay).count();
  if (topic.config.deletion) return change_deletion(view, topic, deletion);
  rename_topic(view, make_deleted_definition(view, topic, deletion),
               fmt::format("{}{}", make_deleted_name_prefix(topic.name), topic.id));
}

Result<> check_consumers_can_follow(const ClusterView& view, const Topic& topic,
                                    const std::string& name) {
  if (can_topic_use_feature(view, topic, Feature::kMinRecordEpoch) ||
      !has_ambiguous_epochs(view, topic, name))
    return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "another topic may have had the name {:?}, and below format version {} its "
                    "running consumers would skip records of {}; run `vrlog upgrade finalize`, or "
                    "stop all clients of that name and use force",
                    name, get_first_version(Feature::kMinRecordEpoch), topic.name);
}

void restore_topic(ClusterView& view, const Topic& topic, const std::string& name) {
  view.topic_timers.deletions.erase(topic.id);
  TopicDefinition restored = topic;
  const bool is_renamed = name != get_original_name(topic.name);
  if (is_renamed) {
    mark_deleted_predecessors(view, topic);
    restored.state.previous_name = get_original_name(topic.name);
    MetadataDelta delta = make_released_names_delta(view.get_metadata(), {topic.id});
    // The next topic of the old name starts above the epochs of this one.
    delta.min_leader_epoch = find_next_min_leader_epoch(view, topic);
    view.change_metadata(std::move(delta));
  }
  restored.min_leader_epoch = get_min_leader_epoch(view, name);
  if (can_topic_use_feature(view, topic, Feature::kMinRecordEpoch) &&
      (is_renamed || has_ambiguous_epochs(view, topic, name)))
    restored.min_record_epoch = restored.min_leader_epoch;
  restored.state.has_shared_epochs = false;
  restored.state.deletion = std::nullopt;
  rename_topic(view, std::move(restored), name);
}

void remove_topics(ClusterView& view, const std::vector<TopicId>& topics) {
  if (topics.empty()) return;
  deselect_topics(view, topics);
  // The first removal records all names.
  MetadataDelta delta = make_released_names_delta(view.get_metadata(), topics);
  for (const TopicId topic : topics) {
    const std::shared_ptr<const Topic> removed = view.get_metadata().topics.at(topic);
    mark_deleted_predecessors(view, *removed);
    log_info("event=topic_removed topic={:?}", removed->name);
    view.topic_timers.deletions.erase(topic);
    delta.deleted_topics = {topic};
    delta.min_leader_epoch = find_next_min_leader_epoch(view, *removed);
    view.change_metadata(std::exchange(delta, {}));
  }
}

bool should_refuse_lower_epochs(const ClusterView& view, const TopicDefinition& topic) {
  const ClusterMetadata& metadata = view.get_metadata();
  if (!can_topic_use_feature(view, topic, Feature::kMinRecordEpoch)) return false;
  if (!list_deleted_topics(metadata, topic.name).empty()) return true;
  if (!metadata.find_topic(kControlTopic)->state.has_released_name(topic.name)) return false;
  // A copy's consumers can have the epochs of its source, and a purge may be long ago.
  return topic.state.mirror_state == MirrorState::kNone ||
         std::ranges::any_of(metadata.topics, [&](const auto& entry) {
           return entry.second->state.previous_name == topic.name;
         });
}

LeaderEpoch get_min_leader_epoch(const ClusterView& view, std::string_view name) {
  if (!view.can_use_feature(Feature::kMinLeaderEpoch)) return {};
  LeaderEpoch epoch = view.get_metadata().min_leader_epoch;
  for (const auto& topic : list_deleted_topics(view.get_metadata(), name))
    epoch = std::max(epoch, get_unused_leader_epoch(view, *topic));
  return epoch;
}

Duration get_purge_delay(const ClusterView& view, const Topic& topic) {
  const TopicTimers& timers = view.topic_timers;
  Duration delay = topic.config.deletion->get_remaining_time();
  if (const auto timer = timers.deletions.find(topic.id); timer != timers.deletions.end())
    delay -= timers.run_time - timer->second.start_time;
  return std::max(delay, Duration{});
}

Duration get_retention_delay(const ClusterView& view, TopicId topic) {
  const auto& start_times = view.topic_timers.retention_start_times;
  Duration delay = view.options.record_deletion_delay;
  if (const auto start_time = start_times.find(topic); start_time != start_times.end())
    delay -= view.topic_timers.run_time - start_time->second;
  return std::max(delay, Duration{});
}

void advance_deletions(ClusterView& view) {
  std::vector<TopicId> removable_topics;
  for (auto& [id, timer] : view.topic_timers.deletions) {
    const std::shared_ptr<const Topic> topic = view.get_metadata().topics.at(id);
    const TopicDeletion deletion = advance_fencing(view, *topic, timer);
    if (deletion.has_stopped && deletion.is_purged()) {
      removable_topics.push_back(id);
    } else if (deletion != topic->config.deletion) {
      change_deletion(view, *topic, deletion);
    }
  }
  remove_topics(view, removable_topics);
}

void advance_topic_lifecycles(ClusterView& view) {
  advance_run_time(view);
  count_down_purges(view);
  end_retention_delays(view);
  advance_deletions(view);
  finish_mirror_changes(view);
  update_growth_announcements(view);
}

}  // namespace vrlog::control
