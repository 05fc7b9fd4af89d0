#pragma once

#include "control/records.h"

namespace vrlog::control {

// The setting of kControlTopic that holds the encoded Lineage. Every format version can store it.
inline constexpr const char* kLineageSetting = "lineage";

struct EndedBranch {
  BranchId id;
  MetadataVersion last_version;

  static void visit_fields(auto& self, auto& field) {
    field("id", self.id);
    field("last_version", self.last_version);
  }
};

// The history of the metadata: its branches, and the IDs that they have used up.
struct Lineage {
  BranchId branch;
  // The most recent ones, oldest first.
  std::vector<EndedBranch> ended_branches;
  // No branch that was dropped from ended_branches ended above this version.
  MetadataVersion max_dropped_version;
  // A copy below this version may be of a merged branch, to which no later delta applies.
  MetadataVersion merge_version;
  // The topic IDs from this one up to next_topic_id have been issued, and so has each range
  // [key, value) of earlier_topic_ids.
  TopicId first_topic_id = kFirstUserTopic;
  std::map<TopicId, TopicId> earlier_topic_ids;
  // The most recent disks that another disk of their node has replaced, oldest first.
  std::vector<DiskId> retired_disks;

  bool is_disk_retired(DiskId disk) const { return std::ranges::count(retired_disks, disk) > 0; }
  void add_retired_disk(DiskId disk);
  void add_ended_branch(EndedBranch ended);
  void add_topic_ids(TopicId first, TopicId end);

  static void visit_fields(auto& self, auto& field) {
    field("branch", self.branch);
    field("ended_branches", self.ended_branches);
    field("max_dropped_version", self.max_dropped_version);
    field("merge_version", self.merge_version);
    field("first_topic_id", self.first_topic_id);
    field("earlier_topic_ids", self.earlier_topic_ids);
    field("retired_disks", self.retired_disks);
  }
};

std::string encode_lineage(const Lineage& lineage);
// Returns the initial Lineage if control_topic has no kLineageSetting.
Result<Lineage> decode_lineage(const TopicDefinition& control_topic);

}  // namespace vrlog::control
