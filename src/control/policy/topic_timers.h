#pragma once

#include "control/records.h"

namespace vrlog::control {

// The control primary's soft state for a deleted topic.
struct DeletionTimer {
  // The values of TopicTimers::run_time at which the committed remaining_ms was current, and
  // since which every partition has been fenced.
  Duration start_time{};
  std::optional<Duration> fence_time;
  // A version that includes the last change of TopicDeletion::fenced_nodes.
  MetadataVersion fence_version;
  // The run_time since which a majority of each coordinator partition has known of the deletion.
  std::optional<Duration> coordinator_majority_time;
};

struct TopicTimers {
  // The time for which this primary has supervised the cluster. It omits every jump of the clock,
  // so nothing is deleted early.
  Duration run_time{};
  std::optional<MonotonicTime> last_tick_time;
  WallTime wall_time;
  // This primary has created the topics from this ID on, so it has missed none of their reports.
  std::optional<TopicId> first_created_topic;
  std::map<TopicId, DeletionTimer> deletions;
  // The run_time at which each delay of a shorter retention started.
  std::map<TopicId, Duration> retention_start_times;
  // The run_time of the last request to add partitions to each topic.
  std::map<TopicId, Duration> growth_request_times;
};

}  // namespace vrlog::control
