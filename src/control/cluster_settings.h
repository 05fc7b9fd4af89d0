#pragma once

#include "control/metadata.h"

// The settings of the whole cluster, with Kafka's broker keys. They are part of the
// TopicState of kControlTopic.
namespace vrlog::control {

std::vector<EffectiveSetting> list_cluster_settings(const ClusterMetadata& metadata);

// No value restores the default.
Result<> store_cluster_setting(const std::string& name, const std::optional<std::string>& value,
                               TopicSettings& settings);

// Whether no release that ignores kAnonymousRestrictionSetting can run.
bool can_restrict_anonymous(const ClusterMetadata& metadata);
bool is_anonymous_restricted(const ClusterMetadata& metadata);
bool is_topic_creation_automatic(const ClusterMetadata& metadata);
// It takes effect only with Feature::kAutoBalance.
bool is_auto_balance_enabled(const ClusterMetadata& metadata);
// How long an imbalance must last before automatic balancing corrects it.
Duration get_auto_balance_delay(const ClusterMetadata& metadata);
// See RebalanceState::bytes_per_second.
std::uint64_t get_auto_balance_rate(const ClusterMetadata& metadata);
// Returns the command that enables and resumes automatic balancing.
std::string describe_auto_balance_command();
std::uint32_t get_default_partition_count(const ClusterMetadata& metadata);
// Returns 3, or 1 with fewer active nodes.
std::uint32_t get_default_replica_count(const ClusterMetadata& metadata);

}  // namespace vrlog::control
