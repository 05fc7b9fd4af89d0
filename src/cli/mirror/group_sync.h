#pragma once

#include "cli/mirror/context.h"

namespace vrlog::cli {

// A renumbering mirror commits the end of each partition in this group, with the source's next
// offset as metadata. That locates the copy in the source once retention has emptied the target.
inline constexpr const char* kPositionGroup = "vrlog-mirror";

// Copies the offsets that consumer groups have committed.
class GroupSynchronizer {
 public:
  explicit GroupSynchronizer(MirrorContext& context) : context_(context) {}

  // Without --follow, it fails after copying the other groups if it had to omit one.
  Result<> sync_groups(const TopicSizes& topics);

 private:
  struct CopiedCommit {
    Commit source;
    Commit target;
    // The target offset was the partition's end, so it can grow as more records are copied.
    bool is_limited = false;
  };

  Result<std::vector<std::string>> list_groups();
  Result<> sync_group(const std::string& group, const GroupCommits& source_commits);
  // Returns the target's offset of the first record at or after source_offset, or else its end.
  Result<std::int64_t> translate_offset(const PartitionId& id, std::int64_t source_offset);
  Result<> commit_positions();
  void report_omission(const std::string& reason);

  MirrorContext& context_;
  std::map<PartitionId, PartitionRange> ranges_;
  bool has_omission_ = false;
  // The last commits that this process has copied, by group.
  std::map<std::string, std::map<PartitionId, CopiedCommit>> copied_commits_;
};

}  // namespace vrlog::cli
