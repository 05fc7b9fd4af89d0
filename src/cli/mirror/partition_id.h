#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

namespace vrlog::cli {

struct PartitionId {
  std::string topic;
  std::int32_t index = 0;

  std::string describe_partition() const {
    return fmt::format("topic {:?} partition {}", topic, index);
  }
  auto operator<=>(const PartitionId&) const = default;
};

// The offsets [start, end) of a partition.
struct PartitionRange {
  std::int64_t start = 0;
  std::int64_t end = 0;
};

using OffsetMap = std::map<PartitionId, std::int64_t>;
// Partition counts by topic.
using TopicSizes = std::map<std::string, std::int32_t>;

inline std::vector<PartitionId> list_partitions(const TopicSizes& topics) {
  std::vector<PartitionId> ids;
  for (const auto& [topic, partition_count] : topics) {
    for (std::int32_t index = 0; index < partition_count; ++index) ids.push_back({topic, index});
  }
  return ids;
}

struct Commit {
  std::int64_t offset = 0;
  std::string metadata;
  // The client could not read all of the metadata.
  bool is_truncated = false;

  bool operator==(const Commit&) const = default;
};

using GroupCommits = std::map<PartitionId, Commit>;

}  // namespace vrlog::cli
