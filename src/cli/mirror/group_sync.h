#pragma once

#include "cli/mirror/context.h"
#include "cli/mirror/copy_progress.h"

namespace vrlog::cli {

// Copies the offsets that consumer groups have committed, and their deletions.
class GroupSynchronizer {
 public:
  explicit GroupSynchronizer(MirrorContext& context) : context_(context) {}

  Result<SourceCommits> fetch_source_commits(const TopicSizes& topics);
  // Returns whether the last result of fetch_source_commits can lack the groups of a coordinator.
  bool has_unavailable_coordinator() const { return has_unavailable_coordinator_; }
  // progress was verified after commits were fetched.
  MirrorResult<> sync_groups(const TopicSizes& topics, const SourceCommits& commits,
                             const ProgressMap& progress);
  // Follows sync_groups. Without --follow, it fails if a group was omitted.
  Result<> check_omissions() const;

 private:
  struct CopiedCommit {
    Commit source;
    Commit target;
    // The target offset was the partition's end, so it can grow as more records are copied.
    bool is_limited = false;
    std::optional<std::string> source_topic_id;
    // The group had no commit for the partition in the target.
    bool is_first = false;
    // The target has since deleted or lowered it.
    bool is_lost = false;
  };

  // It precedes the check for a promotion, so that no change after a promotion counts as a loss.
  Result<> find_lost_commits();
  Result<std::vector<std::string>> list_groups(const std::vector<PartitionId>& ids);
  Result<> sync_group(const std::string& group, const GroupCommits& source_commits);
  // Returns the target's offset of the first record at or after source_offset, or else its end.
  Result<std::int64_t> translate_offset(const PartitionId& id, std::int64_t source_offset);
  // Returns those of changes that may replace the group's current commits in the target, and
  // records them as copied. Removes from changes those that another mirror has superseded.
  Result<GroupCommits> select_commits(const std::string& group,
                                      std::map<PartitionId, CopiedCommit>& changes);
  // Returns whether a commit of source_offset has passed every record below target_offset, which
  // can lie beyond ranges_.
  Result<bool> is_offset_reached(const PartitionId& id, std::int64_t target_offset,
                                 std::int64_t source_offset);
  // Adds the groups of the target of which a mirror, in either direction, has copied a commit.
  Result<> find_unchecked_groups();
  Result<> sync_deletions(const SourceCommits& commits);
  // Deletes the group's commits from the target that the source had too, and has deleted.
  // source_commits were fetched before the verification. Returns false if it has to be repeated.
  Result<bool> sync_group_deletions(const std::string& group, const GroupCommits& source_commits);
  // ids have the target's commits current, and none in the source. Returns the partitions for which
  // that is proven to be a deletion.
  Result<std::vector<PartitionId>> select_deletions(const std::string& group,
                                                    const std::vector<PartitionId>& ids,
                                                    const GroupCommits& current);
  // Returns no value if the source refuses the request.
  Result<std::optional<GroupCommits>> fetch_source_group(const std::string& group,
                                                         const std::vector<PartitionId>& ids);
  void report_omission(const std::string& reason);

  MirrorContext& context_;
  std::map<PartitionId, PartitionRange> ranges_;
  ProgressMap progress_;
  std::size_t omission_count_ = 0;
  bool has_unavailable_coordinator_ = false;
  // The last commits that this process has copied, by group.
  std::map<std::string, std::map<PartitionId, CopiedCommit>> copied_commits_;
  // When copied_commits_ is next cleared.
  MonotonicTime refresh_time_;
  // Those of the last sync_groups.
  TopicSizes topics_;
  // find_unchecked_groups has not succeeded since copied_commits_ was cleared.
  bool should_list_target_groups_ = false;
  // The groups that may have a commit in the target that the source has deleted.
  std::set<std::string> unchecked_groups_;
  // The mirror's own groups in the source's last listing.
  std::set<std::string> source_mirror_groups_;
};

}  // namespace vrlog::cli
