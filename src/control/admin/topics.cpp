#include "control/admin/handlers.h"
#include "control/policy/layout.h"
#include "control/policy/placement.h"
#include "control/policy/repair.h"

namespace vrlog::control {
namespace {

constexpr std::uint32_t kMaxTopicPartitionCount = 10'000;
constexpr std::size_t kMaxClusterPartitionCount = 50'000;

Json make_topic_json(const TopicDefinition& topic, std::size_t partition_count) {
  TopicSettings settings = topic.settings;
  settings.erase(kLineageSetting);
  return {{"name", topic.name},
          {"topic_id", topic.id},
          {"partition_count", partition_count},
          {"replica_count", topic.replica_count},
          {"format_version", topic.format_version},
          {"config", settings}};
}

Result<> apply_settings(TopicDefinition& topic, const Json* changes) {
  if (changes == nullptr) return {};
  if (!changes->is_object())
    return make_error(ErrorCode::kInvalidArgument, "argument config must be an object");
  for (const auto& change : changes->items()) {
    const Json& value = change.value();
    if (value.is_null()) {
      topic.settings.erase(change.key());
    } else {
      const std::string text = value.is_string() ? value.get<std::string>() : serialize_json(value);
      topic.settings[change.key()] = TRY(normalize_setting(change.key(), text));
    }
  }
  return {};
}

// Applies the arguments replicas and config.
Result<> apply_arguments(const ClusterView& view, const Arguments& arguments,
                         TopicDefinition& topic) {
  const std::uint32_t replica_count = TRY(arguments.get_value("replicas", topic.replica_count));
  TRY(validate_replica_count("replicas", replica_count));
  if (replica_count > topic.replica_count)
    TRY(check_node_count(view.get_metadata(), replica_count));
  topic.replica_count = replica_count;
  TRY(apply_settings(topic, arguments.find_json("config")));
  const auto min_in_sync = topic.settings.find("min.insync.replicas");
  const std::uint32_t majority_size = (replica_count / 2) + 1;
  if (min_in_sync != topic.settings.end() && std::stoul(min_in_sync->second) > majority_size) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "min.insync.replicas={} exceeds {}, the majority of replicas={} that stores every append",
        min_in_sync->second, majority_size, replica_count);
  }
  return {};
}

// Stores topic, and adds the partitions that it lacks below partition_count.
Result<Json> store_topic(ClusterView& view, const TopicDefinition& topic,
                         std::uint32_t partition_count, bool is_dry_run) {
  const ClusterMetadata& metadata = view.get_metadata();
  const Topic* existing = metadata.find_topic(topic.id);
  const std::size_t old_count = existing == nullptr ? 0 : existing->partitions.size();
  const std::size_t min_count = std::max<std::size_t>(old_count, 1);
  if (partition_count < min_count || partition_count > kMaxTopicPartitionCount) {
    return make_error(ErrorCode::kInvalidArgument, "partitions={} is outside [{}, {}]",
                      partition_count, min_count, kMaxTopicPartitionCount);
  }
  MetadataDelta delta{.next_topic_id = std::max(metadata.next_topic_id, topic.id + 1),
                      .topics = {topic}};
  if (partition_count > old_count) {
    std::size_t total_count = partition_count - old_count;
    for (const auto& [id, other] : metadata.topics)
      total_count += other->is_internal() ? 0 : other->partitions.size();
    if (!topic.is_internal() && total_count > kMaxClusterPartitionCount) {
      return make_error(ErrorCode::kInvalidArgument,
                        "partitions={} would bring the cluster to {} partitions; the limit is {}",
                        partition_count, total_count, kMaxClusterPartitionCount);
    }
    delta.assignments = TRY(place_partitions(view, topic, partition_count));
  }
  if (!is_dry_run) view.change_metadata(std::move(delta));
  return make_topic_json(topic, partition_count);
}

TopicDefinition make_default_topic(const ClusterMetadata& metadata, TopicId id,
                                   std::string_view name) {
  return {.id = id,
          .name = std::string(name),
          .replica_count = list_active_nodes(metadata).size() >= 3 ? 3U : 1U,
          .format_version = metadata.formats.level};
}

}  // namespace

Result<Json> create_topic(ClusterView& view, const Arguments& arguments) {
  const ClusterMetadata& metadata = view.get_metadata();
  const std::string name = TRY(arguments.get_value<std::string>("name"));
  TRY(validate_topic_name(name));
  if (metadata.topic_ids.contains(name))
    return make_error(ErrorCode::kAlreadyExists, "topic {:?} already exists", name);
  TopicDefinition topic = make_default_topic(metadata, metadata.get_new_topic_id(), name);
  TRY(apply_arguments(view, arguments, topic));
  const std::uint32_t partition_count = TRY(arguments.get_value<std::uint32_t>("partitions", 1));
  return store_topic(view, topic, partition_count, TRY(arguments.get_value("dry_run", false)));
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
  Json result =
      TRY(store_topic(view, topic, partition_count, TRY(arguments.get_value("dry_run", false))));
  if (topic.replica_count != existing->replica_count) repair_assignments(view);
  return result;
}

Result<Json> delete_topic(ClusterView& view, const Arguments& arguments) {
  const auto topic = TRY(get_topic(view, TRY(arguments.get_value<std::string>("name"))));
  if (topic->is_internal())
    return make_error(ErrorCode::kInvalidArgument, "the internal topic {:?} cannot be deleted",
                      topic->name);
  if (!TRY(arguments.get_value("dry_run", false)))
    view.change_metadata({.deleted_topics = {topic->id}});
  return make_topic_json(*topic, topic->partitions.size());
}

Result<Json> list_topics(ClusterView& view, const Arguments& arguments) {
  const bool includes_internal = TRY(arguments.get_value("include_internal", false));
  Json topics = Json::array();
  for (const auto& [name, id] : view.get_metadata().topic_ids) {
    const Topic& topic = *view.get_metadata().find_topic(id);
    if (includes_internal || !topic.is_internal())
      topics.push_back(make_topic_json(topic, topic.partitions.size()));
  }
  return Json{{"has_control_quorum", view.has_control_quorum()}, {"topics", std::move(topics)}};
}

Result<Json> describe_topic(ClusterView& view, const Arguments& arguments) {
  const auto topic = TRY(get_topic(view, TRY(arguments.get_value<std::string>("name"))));
  Json json = make_topic_json(*topic, topic->partitions.size());
  json["has_control_quorum"] = view.has_control_quorum();
  for (const EffectiveSetting& setting : list_effective_settings(topic->settings)) {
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
    return make_topic_json(*topic, topic->partitions.size());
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
