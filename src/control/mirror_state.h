#pragma once

#include <optional>

#include "base/ids.h"
#include "control/topic_settings.h"

// Who may append to a topic. It is stored in the topic's state keys (control/topic_state.h), which
// Kafka's configuration requests neither show nor change.
namespace vrlog::control {

enum class MirrorState : std::uint8_t {
  // Producers append. A mirror may take over the topic while it has never held a record.
  kNone,
  // Only a mirror appends.
  kTarget,
  // Only producers append.
  kPromoted,
};

std::string_view get_mirror_state_name(MirrorState state);
MirrorState load_mirror_state(const TopicSettings& settings);
void store_mirror_state(MirrorState state, TopicSettings& settings);
// While it is unchanged, only mirrors have appended to a target.
std::uint64_t load_promotion_count(const TopicSettings& settings);

// The metadata version that changed the state, until every running node has confirmed it.
std::optional<std::uint64_t> load_mirror_change(const TopicSettings& settings);
void store_mirror_change(std::optional<std::uint64_t> version, TopicSettings& settings);

}  // namespace vrlog::control
