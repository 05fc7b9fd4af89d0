#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "kafka/traffic_meter.h"

namespace vrlog::node {

// Limits the topics, and separately the consumer groups, that one metric of a node names.
inline constexpr std::size_t kMaxLabelValueCount = 500;
// Stands for the topics beyond that limit. It is not a valid topic name.
inline constexpr const char* kOtherTopics = "(other)";

struct GroupLag {
  std::uint64_t lag = 0;
  std::string group_id;

  auto operator<=>(const GroupLag&) const = default;
};

// The lag of one group in one topic.
struct TopicLag {
  std::uint64_t lag = 0;
  std::string group_id;
  std::string topic;
  // Of the oldest record after the commits, by its timestamp. Absent if none could be read.
  std::optional<Duration> age;

  auto operator<=>(const TopicLag&) const = default;
};

// The consumer groups that one node coordinates.
struct GroupLags {
  // Each has the kMaxLabelValueCount highest, in descending order.
  std::vector<GroupLag> groups;
  std::vector<TopicLag> topics;
  // If false, groups may be absent and their lags too low.
  bool is_complete = true;
};

// The metrics of a node that have a topic or a consumer group as a label.
struct NodeUsage {
  // Cumulative.
  std::map<std::string, kafka::Traffic> topic_traffic;
  std::map<std::string, std::uint64_t> topic_sizes;
  GroupLags lags;
};

}  // namespace vrlog::node
