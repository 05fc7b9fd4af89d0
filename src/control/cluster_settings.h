#pragma once

#include "control/metadata.h"

// The settings of the whole cluster, with Kafka's broker keys. They are stored as state keys of
// kControlTopic, which every format version holds and releases before 1.4 ignore.
namespace vrlog::control {

inline constexpr std::uint32_t kMaxTopicPartitionCount = 10'000;

std::vector<EffectiveSetting> list_cluster_settings(const ClusterMetadata& metadata);

// No value restores the default.
Result<> store_cluster_setting(const std::string& name, const std::optional<std::string>& value,
                               TopicSettings& control_settings);

// Both are settings of kControlTopic.
void copy_cluster_settings(const TopicSettings& source, TopicSettings& target);

bool is_anonymous_restricted(const ClusterMetadata& metadata);
bool is_topic_creation_automatic(const ClusterMetadata& metadata);
std::uint32_t get_default_partition_count(const ClusterMetadata& metadata);
// Returns 3, or 1 with fewer active nodes.
std::uint32_t get_default_replica_count(const ClusterMetadata& metadata);

}  // namespace vrlog::control
