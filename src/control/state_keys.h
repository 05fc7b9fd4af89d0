#pragma once

#include "control/topic_state.h"

// Formats without Feature::kTopicState store a TopicState among the topic's settings, under keys
// that start with '@'. These keys are frozen with those formats.
// Replicas compare digests of the encoded metadata, so the keys of every release must survive
// take_state_keys and add_state_keys unchanged.
namespace vrlog::control {

void add_state_keys(const TopicState& state, TopicSettings& settings);
// Removes the keys from settings.
TopicState take_state_keys(TopicSettings& settings);
// Release 1.4 can leave a key of a later release's deletion in the settings of a restored topic.
TopicSettings remove_state_keys(TopicSettings settings);

}  // namespace vrlog::control
