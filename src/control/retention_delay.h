#pragma once

#include "control/records.h"

// The delay that makes a shorter retention reversible (journal/design/reversible-deletion.md).
namespace vrlog::control {

// Returns the limit that partitions apply now for name, which is one of kRetentionKeys.
std::int64_t get_enforced_limit(const TopicDefinition& topic, std::string_view name);
// Keeps each retention limit of old_topic in force that the settings of topic would shorten.
void delay_retention(const TopicDefinition& old_topic, TopicDefinition& topic);
// The same, but a delay that topic already has stays too.
void extend_retention_delay(const TopicDefinition& old_topic, TopicDefinition& topic);

}  // namespace vrlog::control
