#pragma once

#include "control/records.h"

// The delay that makes a shorter retention reversible (journal/design/reversible-deletion.md).
namespace vrlog::control {

// Returns the limit that settings ask for. There is none unless cleanup.policy contains delete.
std::int64_t get_requested_limit(const TopicSettings& settings, std::string_view name);

// Returns the limit that partitions apply now for name, which is one of kRetentionKeys.
std::int64_t get_enforced_limit(const TopicDefinition& topic, std::string_view name);
bool is_compaction_enforced(const TopicDefinition& topic);

// Returns the settings that undo the delayed changes of topic.
TopicSettings list_enforced_settings(const TopicDefinition& topic);

// Keeps each retention limit of old_topic in force that the settings of topic would shorten, and
// delays a compaction that old_topic does not have.
void delay_retention(const TopicDefinition& old_topic, TopicDefinition& topic);
// The same, but a delay that topic already has stays too.
void extend_retention_delay(const TopicDefinition& old_topic, TopicDefinition& topic);

}  // namespace vrlog::control
