#pragma once

#include "cli/mirror/context.h"
#include "cli/mirror/copy_progress.h"

namespace vrlog::cli {

using SourceCommits = std::map<std::string, GroupCommits>;

// Copies the offsets that consumer groups have committed.
class GroupSynchronizer {
 public:
  explicit GroupSynchronizer(MirrorContext& context) : context_(context) {}

  Result<SourceCommits> fetch_source_commits(const TopicSizes& topics);
  // progress was verified after commits were fetched. Without --follow, it fails after copying the
  // other groups if it had to omit one.
  Result<> sync_groups(const TopicSizes& topics, const SourceCommits& commits,
                       const ProgressMap& progress);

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
  // Returns those of changes that may replace the group's current commits in the target, and
  // records them as copied.
  Result<GroupCommits> select_commits(const std::string& group,
                                      const std::map<PartitionId, CopiedCommit>& changes);
  void report_omission(const std::string& reason);

  MirrorContext& context_;
  std::map<PartitionId, PartitionRange> ranges_;
  ProgressMap progress_;
  bool has_omission_ = false;
  // The last commits that this process has copied, by group.
  std::map<std::string, std::map<PartitionId, CopiedCommit>> copied_commits_;
  // When copied_commits_ is next cleared.
  MonotonicTime refresh_time_;
};

}  // namespace vrlog::cli
