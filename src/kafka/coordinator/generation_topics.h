#pragma once

#include <set>

#include "kafka/coordinator/coordinator.h"
#include "kafka/coordinator/state.h"

namespace vrlog::kafka {

// The topics that had the subscribed names of a group when its generation began, or when this
// primary took it over. A commit names its topic only by name, so without a leader epoch nothing
// else shows that its position can be one in a deleted topic.
class GenerationTopics {
 public:
  // Does nothing if it already describes the generation of record.
  void record_generation(const GroupRecord& record, TopicDirectory& directory);

  // Returns the partitions of offsets whose position can be from an earlier topic of their name.
  std::vector<GroupId> list_ambiguous_partitions(std::int32_t generation, const OffsetMap& offsets,
                                                 TopicDirectory& directory) const;

 private:
  std::optional<std::int32_t> generation_;
  std::set<TopicId> topics_;
};

}  // namespace vrlog::kafka
