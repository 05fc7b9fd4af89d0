#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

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

  // Returns whether a commit of offset shows that the member has reset its position in partition:
  // offset is below the earlier topic's commit in latest_offsets. The partition is then no longer
  // ambiguous in this generation.
  bool detect_position_reset(GroupId partition, std::int64_t offset,
                             const OffsetMap& latest_offsets, TopicDirectory& directory);

 private:
  std::optional<std::int32_t> generation_;
  std::map<TopicId, std::string> topic_names_;
  std::set<GroupId> reset_partitions_;
};

}  // namespace vrlog::kafka
