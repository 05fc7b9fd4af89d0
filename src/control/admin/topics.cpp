#include "control/admin/handlers.h"
#include "control/admin/manual_placement.h"
#include "control/admin/setting_changes.h"
#include "control/cluster_settings.h"
#include "control/partition_limits.h"
#include "control/policy/deferred_plan.h"
#include "control/policy/health.h"
#include "control/policy/layout.h"
#include "control/policy/mirror_targets.h"
#include "control/policy/placement.h"
#include "control/policy/repair.h"
#include "control/policy/topic_growth.h"
#include "control/policy/topic_lifecycle.h"
#include "control/retention_delay.h"
#include "format/entry_limits.h"
#include "format/features.h"

namespace vrlog::control {
namespace {

PartitionLimits get_partition_limits(const ClusterView& view) {
  return view.can_use_feature(Feature::kPartitionLimits) ? kPartitionLimits
                                                         : kLegacyPartitionLimits;
}

// Completes a refusal of count, which exceeds a limit that a finalize raises to final_limit.
std::string describe_final_limit(std::size_t count, std::size_t final_limit) {
  return count > final_limit ? ""
                             : fmt::format(", or {} after `vrlog upgrade finalize`", final_limit);
}

Result<> check_max_batch_size(const ClusterView& view, const TopicDefinition& topic) {
  const std::int64_t size = get_integer_setting(topic.settings, "max.message.bytes");
  if (size <= kLargeBatchThreshold) return {};
  if (!view.can_use_feature(Feature::kLargeEntries) ||
      !has_feature(topic.format_version, Feature::kLargeEntries)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "max.message.bytes={} is above {} and needs format version {}; run `vrlog "
                      "upgrade finalize`",
                      size, kLargeBatchThreshold, get_first_version(Feature::kLargeEntries));
  }
  if (const std::size_t limit = format::get_max_batch_size(
          topic.format_version, view.get_metadata().get_max_command_size());
      std::cmp_greater(size, limit)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "max.message.bytes={} exceeds the limit={} of the node with the smallest wal_size", size,
        limit);
  }
  return {};
}

Result<> check_compaction_settings(const ClusterView& view, const TopicDefinition& topic) {
  const std::optional<std::string> name = find_compaction_setting(topic.settings);
  if (!name) return {};
  const bool is_compacted = has_cleanup_policy(topic.settings, "compact");
  if (is_compacted && !view.options.allows_compaction) {
    return make_error(ErrorCode::kInvalidArgument, "{}={:?} is not supported; use delete", *name,
                      get_setting(topic.settings, *name));
  }
  if (!view.can_use_feature(Feature::kCompaction) ||
      !has_feature(topic.format_version, Feature::kCompaction)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{}={} needs format version {}; run `vrlog upgrade finalize`", *name,
                      get_setting(topic.settings, *name), get_first_version(Feature::kCompaction));
  }
  const std::int64_t min_lag_ms = get_integer_setting(topic.settings, "min.compaction.lag.ms");
  const std::int64_t max_lag_ms = get_integer_setting(topic.settings, "max.compaction.lag.ms");
  if (!is_compacted || min_lag_ms <= max_lag_ms) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "min.compaction.lag.ms={} exceeds max.compaction.lag.ms={}", min_lag_ms,
                    max_lag_ms);
}

// Applies the arguments replicas and config.
Result<> apply_arguments(const ClusterView& view, const Arguments& arguments,
                         TopicDefinition& topic) {
  const std::uint32_t replica_count = TRY(arguments.get_value("replicas", topic.replica_count));
  TRY(validate_replica_count("replicas", replica_count));
  if (replica_count > topic.replica_count)
    TRY(check_node_count(view.get_metadata(), replica_count));
  topic.replica_count = replica_count;
  const Json* config = arguments.find_json("config");
  TRY(apply_settings(topic.settings, config));
  if (config != nullptr && config->contains("max.message.bytes"))
    TRY(check_max_batch_size(view, topic));
  if (config != nullptr) TRY(check_compaction_settings(view, topic));
  const auto min_in_sync = topic.settings.find(kMinInSyncKey);
  const std::uint32_t majority_size = (replica_count / 2) + 1;
  if (min_in_sync != topic.settings.end() && std::stoul(min_in_sync->second) > majority_size) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "min.insync.replicas={} exceeds {}, the majority of replicas={} that stores every append",
        min_in_sync->second, majority_size, replica_count);
  }
  return {};
}

// A deleted topic counts until it is purged, because it can be restored.
Result<> check_partition_capacity(const ClusterView& view, std::size_t added_count,
                                  std::uint32_t partition_count) {
  const ClusterMetadata& metadata = view.get_metadata();
  const std::size_t limit = get_partition_limits(view).max_cluster_count;
  std::size_t total_count = added_count;
  std::size_t deleted_count = 0;
  const Topic* oldest_deleted = nullptr;
  for (const auto& [id, topic] : metadata.topics) {
    total_count += topic->is_internal() ? 0 : topic->partitions.size();
    const std::optional<TopicDeletion>& deletion = topic->config.deletion;
    if (!deletion) continue;
    deleted_count += topic->partitions.size();
    if (oldest_deleted == nullptr || deletion->version < oldest_deleted->config.deletion->version)
      oldest_deleted = topic.get();
  }
  if (total_count <= limit) return {};
  return make_error(
      ErrorCode::kInvalidArgument, ErrorCause::kPartitionCount,
      "partitions={} would bring the cluster to {} partitions; the limit is {}{}{}",
      partition_count, total_count, limit,
      describe_final_limit(total_count, kPartitionLimits.max_cluster_count),
      oldest_deleted == nullptr
          ? ""
          : fmt::format(". Deleted topics have {} of them; `vrlog topic delete {} --purge` removes "
                        "the oldest for good",
                        deleted_count, oldest_deleted->name));
}

Result<> check_partition_count(const ClusterView& view, const TopicDefinition& topic,
                               std::uint32_t partition_count) {
  const Topic* existing = view.get_metadata().find_topic(topic.id);
  const std::size_t old_count = existing == nullptr ? 0 : existing->partitions.size();
  const std::size_t min_count = std::max<std::size_t>(old_count, 1);
  const std::size_t max_count =
      std::max<std::size_t>(old_count, get_partition_limits(view).max_topic_count);
  if (partition_count < min_count || partition_count > max_count) {
    return make_error(
        ErrorCode::kInvalidArgument, ErrorCause::kPartitionCount,
        "partitions={} is outside [{}, {}]{}", partition_count, min_count, max_count,
        partition_count < min_count
            ? ""
            : describe_final_limit(partition_count, kPartitionLimits.max_topic_count));
  }
  if (partition_count == old_count || topic.is_internal()) return {};
  return check_partition_capacity(view, partition_count - old_count, partition_count);
}

// Stores topic, and adds the partitions that it lacks below partition_count.
Result<Json> store_topic(ClusterView& view, const TopicDefinition& topic,
                         std::uint32_t partition_count, bool is_dry_run,
                         const Json* node_lists = nullptr) {
  TRY(check_partition_count(view, topic, partition_count));
  const ClusterMetadata& metadata = view.get_metadata();
  const Topic* existing = metadata.find_topic(topic.id);
  const std::size_t old_count = existing == nullptr ? 0 : existing->partitions.size();
  MetadataDelta delta{.next_topic_id = std::max(metadata.next_topic_id, topic.id + 1),
                      .topics = {topic}};
  if (partition_count > old_count || node_lists != nullptr) {
    if (node_lists == nullptr) TRY(check_nodes_reported(view));
    const auto make_plan = [topic, partition_count](const ClusterView& copy) {
      return place_partitions(copy, topic, partition_count);
    };
    delta.assignments =
        TRY(node_lists == nullptr
                ? get_deferred_plan(view, make_plan)
                : parse_assignments(view, topic, old_count, partition_count, *node_lists));
    if (view.can_use_feature(Feature::kFoundingBranch)) {
      for (auto& [group, assignment] : delta.assignments)
        assignment.founding_branch = metadata.lineage->branch;
    }
  }
  if (!is_dry_run) view.change_metadata(std::move(delta));
  return make_topic_json(view, topic, partition_count);
}

TopicDefinition make_default_topic(const ClusterMetadata& metadata, TopicId id,
                                   std::string_view name) {
  return {.id = id,
          .name = std::string(name),
          .replica_count = get_default_replica_count(metadata),
          .format_version = metadata.formats.level};
}

Result<> check_alteration(const ClusterView& view, const Topic& existing,
                          const TopicDefinition& topic, bool is_forced) {
  if (existing.config.deletion) {
    return make_error(ErrorCode::kNotFound,
                      "topic {:?} is deleted; run `vrlog topic undelete` first", existing.name);
  }
  if (is_forced || topic.replica_count >= existing.replica_count ||
      !check_node_count(view.get_metadata(), existing.replica_count)) {
    return {};
  }
  return make_error(
      ErrorCode::kFailedPrecondition,
      "replicas={} deletes {} of the {} copies of topic {:?}, which then survives the "
      "loss of {} nodes; use force (--force) to allow it",
      topic.replica_count, existing.replica_count - topic.replica_count, existing.replica_count,
      existing.name, topic.replica_count / 2);
}

bool has_equal_retention(const TopicSettings& first, const TopicSettings& second) {
  return has_cleanup_policy(first, "compact") == has_cleanup_policy(second, "compact") &&
         std::ranges::all_of(kRetentionKeys, [&](const char* name) {
           return get_requested_limit(first, name) == get_requested_limit(second, name);
         });
}

}  // namespace

Json make_topic_json(const ClusterView& view, const TopicDefinition& topic,
                     std::size_t partition_count) {
  std::uint64_t stored_size = 0;
  for (std::uint32_t index = 0; index < partition_count; ++index)
    stored_size += view.get_stored_size({topic.id, index});
  TopicSettings settings = remove_state_keys(topic.settings);
  settings.erase(kLineageSetting);
  Json json{{"name", get_original_name(topic.name)},
            {"topic_id", topic.id},
            {"partition_count", partition_count},
            {"replica_count", topic.replica_count},
            {"format_version", topic.format_version},
            {"stored_bytes", stored_size},
            {"mirror_state", get_mirror_state_name(topic.state.mirror_state)},
            {"promotion_count", topic.state.promotion_count},
            {"config", settings}};
  if (topic.state.deletion) {
    json["deleted_name"] = topic.name;
    json["purge_delay_ms"] = get_purge_delay(view, *view.get_metadata().find_topic(topic.id)) / 1ms;
  }
  if (topic.state.has_delayed_retention()) {
    json["retention_delay_ms"] = get_retention_delay(view, topic.id) / 1ms;
    json["enforced_retention"] = list_enforced_settings(topic);
  }
  return json;
}

Result<Json> create_topic(ClusterView& view, const Arguments& arguments) {
  const ClusterMetadata& metadata = view.get_metadata();
  const std::string name = TRY(arguments.get_value<std::string>("name"));
  TRY(validate_topic_name(name));
  TRY(check_name_is_free(view, name));
  TopicDefinition topic = make_default_topic(metadata, metadata.get_new_topic_id(), name);
  topic.min_leader_epoch = get_min_leader_epoch(view, name);
  if (TRY(arguments.get_value("mirror", false))) {
    TRY(check_mirror_format(view, topic));
    topic.state.set_mirror_state(MirrorState::kTarget);
  }
  if (should_refuse_lower_epochs(view, topic)) topic.min_record_epoch = topic.min_leader_epoch;
  TRY(apply_arguments(view, arguments, topic));
  const std::uint32_t partition_count =
      TRY(arguments.get_value<std::uint32_t>("partitions", get_default_partition_count(metadata)));
  if (!view.topic_timers.first_created_topic) view.topic_timers.first_created_topic = topic.id;
  return store_topic(view, topic, partition_count, TRY(arguments.get_value("dry_run", false)),
                     arguments.find_json("assignments"));
}

Result<Json> alter_topic(ClusterView& view, const Arguments& arguments) {
  const auto existing = TRY(get_topic(view, TRY(arguments.get_value<std::string>("name"))));
  if (existing->is_internal() &&
      (arguments.find_json("partitions") != nullptr ||
       (arguments.find_json("config") != nullptr && !arguments.find_json("config")->empty()))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "only the replicas of the internal topic {:?} can be changed",
                      existing->name);
  }
  TopicDefinition topic = *existing;
  TRY(apply_arguments(view, arguments, topic));
  const std::uint32_t partition_count =
      TRY(arguments.get_value<std::uint32_t>("partitions", existing->partitions.size()));
  const bool is_forced = TRY(arguments.get_value("force", false));
  const bool is_dry_run = TRY(arguments.get_value("dry_run", false));
  TRY(check_alteration(view, *existing, topic, is_forced));
  // Without its moves, the status would call the topic complete.
  if (topic.replica_count != existing->replica_count) TRY(check_nodes_reported(view));
  const bool is_growth = partition_count > existing->partitions.size();
  if (is_growth) {
    if (!is_forced) TRY(check_growth(view, *existing));
    TRY(check_partition_count(view, topic, partition_count));
    if (!is_forced && !is_dry_run) TRY(request_growth(view, *existing));
    topic.state.growth_version.reset();
  }
  delay_retention(*existing, topic);
  // The force of a call that sets no retention limit does not apply to an earlier change.
  if ((is_forced && has_retention_key(arguments.find_json("config"))) ||
      has_full_disk(view, *existing))
    topic.state.end_retention_delay();
  TRY(store_topic(view, topic, partition_count, is_dry_run, arguments.find_json("assignments")));
  if (is_growth && !is_dry_run) view.topic_timers.growth_request_times.erase(topic.id);
  if (!is_dry_run && !has_equal_retention(existing->settings, topic.settings))
    view.topic_timers.retention_start_times[topic.id] = view.topic_timers.run_time;
  if (topic.replica_count != existing->replica_count && !view.defers_planning)
    repair_assignments(view);
  return make_topic_json(view, topic, partition_count);
}

Result<Json> list_topics(ClusterView& view, const Arguments& arguments) {
  const bool includes_internal = TRY(arguments.get_value("include_internal", false));
  const bool lists_deleted = TRY(arguments.get_value("deleted", false));
  Json topics = Json::array();
  for (const auto& [name, id] : view.get_metadata().topic_ids) {
    const Topic& topic = *view.get_metadata().find_topic(id);
    if (topic.config.deletion.has_value() != lists_deleted) continue;
    if (includes_internal || !topic.is_internal())
      topics.push_back(make_topic_json(view, topic, topic.partitions.size()));
  }
  return Json{{"has_control_quorum", view.has_control_quorum()}, {"topics", std::move(topics)}};
}

Result<Json> describe_topic(ClusterView& view, const Arguments& arguments) {
  const auto topic = TRY(get_topic(view, TRY(arguments.get_value<std::string>("name"))));
  Json json = make_topic_json(view, *topic, topic->partitions.size());
  json["has_control_quorum"] = view.has_control_quorum();
  for (const EffectiveSetting& setting :
       list_effective_settings(topic->settings, topic->replica_count)) {
    json["effective_config"][setting.name] = setting.value;
  }
  for (std::uint32_t index = 0; index < topic->partitions.size(); ++index) {
    json["partitions"].push_back(make_partition_json(view, {topic->id, index}));
  }
  return json;
}

Result<Json> create_consumer_offsets(ClusterView& view, const Arguments& /*arguments*/) {
  const ClusterMetadata& metadata = view.get_metadata();
  if (const Topic* topic = metadata.find_topic(kConsumerGroupTopic))
    return make_topic_json(view, *topic, topic->partitions.size());
  TopicDefinition topic =
      make_default_topic(metadata, kConsumerGroupTopic, kConsumerGroupTopicName);
  // Committed offsets survive as many failures as the metadata does.
  topic.replica_count =
      std::max(topic.replica_count, metadata.find_topic(kControlTopic)->replica_count);
  std::uint32_t partition_count = view.options.consumer_group_partition_count;
  if (partition_count == 0)
    partition_count = std::clamp<std::size_t>(list_active_nodes(metadata).size(), 4, 64);
  return store_topic(view, topic, partition_count, false);
}

}  // namespace vrlog::control
