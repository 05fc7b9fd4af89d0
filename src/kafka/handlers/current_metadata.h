#pragma once

#include "base/topic_name.h"
#include "kafka/connection/call.h"

// A topic change is acknowledged before every node has it. A request whose answer would deny such
// a change first waits until its node has caught up (journal/design/kafka-metadata-barrier.md).
namespace vrlog::kafka {

inline constexpr Duration kMetadataSyncTimeout = 1s;

// Runs on_done, unless call becomes inactive, once the node has every change that was acknowledged
// before this call. Sets call->has_stale_metadata if that cannot be confirmed within timeout.
void wait_for_current_metadata(const CallPointer& call, Duration timeout, Task on_done);

// For a request that has no correct answer without current metadata.
inline protocol::Outcome check_metadata_is_current(const Call& call) {
  if (!call.has_stale_metadata) return {};
  return {protocol::kRequestTimedOut, "this node has no contact with the control group"};
}

// Returns whether a later version of the metadata could add the topic.
inline bool is_missing_topic(const Backend& backend, std::string_view name) {
  return backend.find_topic(name) == nullptr && is_valid_topic_name(name);
}

// query has the partitions of one topic, and for the second function its name.
bool lacks_partition(const TopicInfo& topic, const auto& query) {
  return std::ranges::any_of(query.partitions, [&](const auto& partition) {
    if constexpr (requires { partition.index; }) {
      return std::cmp_greater_equal(partition.index, topic.partition_count);
    } else {
      return std::cmp_greater_equal(partition, topic.partition_count);
    }
  });
}

bool lacks_partition(const Backend& backend, const auto& query) {
  const TopicInfo* topic = backend.find_topic(query.name);
  return topic != nullptr ? lacks_partition(*topic, query) : is_valid_topic_name(query.name);
}

bool names_missing_partition(const Backend& backend, const auto& topics) {
  return std::ranges::any_of(topics,
                             [&](const auto& query) { return lacks_partition(backend, query); });
}

}  // namespace vrlog::kafka
