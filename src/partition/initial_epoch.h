#pragma once

#include <cstdint>

#include "base/ids.h"

// A producer ID does not show when it was issued, so the epoch that comes with it does: it names
// the newest recreated topic at that time. It selects only a timeout
// (journal/bugs/bug-205-sequence-timer.md).
namespace vrlog::partition {

// A client raises its epoch by one after some errors.
inline constexpr std::uint32_t kEpochsPerTopic = 8;
// The upper half of the epochs remains for such clients.
inline constexpr std::uint32_t kInitialEpochPeriod = 2048;

constexpr std::int16_t make_initial_epoch(TopicId newest_topic) {
  return static_cast<std::int16_t>(newest_topic.value % kInitialEpochPeriod * kEpochsPerTopic);
}

// It is false if the epoch does not tell, as with the 0 of release 1.5.0.
constexpr bool was_issued_after(std::int16_t epoch, TopicId topic) {
  constexpr std::uint32_t kMaxLaterTopicCount = 128;
  const std::uint32_t newest_topic = static_cast<std::uint16_t>(epoch) / kEpochsPerTopic;
  return newest_topic != 0 && newest_topic < kInitialEpochPeriod &&
         (newest_topic - topic.value) % kInitialEpochPeriod <= kMaxLaterTopicCount;
}

static_assert(was_issued_after(make_initial_epoch(TopicId{2050}), TopicId{2047}));
static_assert(!was_issued_after(make_initial_epoch(TopicId{20}) + 7, TopicId{21}));
static_assert(!was_issued_after(0, TopicId{2048}));

}  // namespace vrlog::partition
