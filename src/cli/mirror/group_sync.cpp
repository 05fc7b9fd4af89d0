#include "cli/mirror/group_sync.h"

namespace vrlog::cli {

Result<SourceCommits> GroupSynchronizer::fetch_source_commits(const TopicSizes& topics) {
  constexpr std::size_t kMaxConcurrentRequestCount = 64;
  SourceCommits commits;
  if (!context_.options.should_copy_groups) return commits;
  has_omission_ = false;
  const std::vector<std::string> groups = TRY(list_groups());
  for (std::span rest(groups); !rest.empty();) {
    const std::size_t count = std::min(rest.size(), kMaxConcurrentRequestCount);
    commits.merge(TRY(context_.source->fetch_commits(rest.first(count), list_partitions(topics))));
    rest = rest.subspan(count);
  }
  return commits;
}

Result<> GroupSynchronizer::sync_groups(const TopicSizes& topics, const SourceCommits& commits,
                                        const ProgressMap& progress) {
  ranges_ = TRY(context_.target.list_ranges(topics));
  progress_ = progress;
  // Repeating the unchanged commits keeps their groups from expiring in the target.
  if (const MonotonicTime now = std::chrono::steady_clock::now(); now >= refresh_time_) {
    constexpr int kSyncsPerRefresh = 1000;
    refresh_time_ =
        now + (kSyncsPerRefresh * std::min<Duration>(context_.options.sync_interval, 2s));
    copied_commits_.clear();
  }
  // Later records can be those of producers, after a promotion.
  for (auto& [id, range] : ranges_) {
    range.end = progress.at(id).target_end;
    range.start = std::min(range.start, range.end);
  }
  for (const auto& [group, group_commits] : commits) TRY(sync_group(group, group_commits));
  if (!has_omission_ || context_.options.should_follow) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the records are copied, but not the offsets of every group; select groups "
                    "with --group or --skip-groups");
}

void GroupSynchronizer::report_omission(const std::string& reason) {
  has_omission_ = true;
  context_.status.print_notice(reason);
}

Result<std::vector<std::string>> GroupSynchronizer::list_groups() {
  Result<std::vector<std::string>> groups = context_.options.groups;
  if (groups->empty()) groups = context_.source->list_groups();
  if (groups) std::erase_if(*groups, is_mirror_group);
  if (groups || groups.error().code != ErrorCode::kUnsupportedVersion) return groups;
  report_omission("the source lacks ListGroups, so only a group named by --group is copied");
  return std::vector<std::string>();
}

Result<> GroupSynchronizer::sync_group(const std::string& group,
                                       const GroupCommits& source_commits) {
  if (source_commits.empty() && !context_.options.groups.empty())
    report_omission(fmt::format("group {:?} has no offset for these topics in the source", group));
  std::map<PartitionId, CopiedCommit>& copied = copied_commits_[group];
  std::map<PartitionId, CopiedCommit> changes;
  for (const auto& [id, commit] : source_commits) {
    if (commit.metadata.ends_with('\0')) {
      report_omission(
          fmt::format("the commit of group {:?} for {} is not copied, because librdkafka cannot "
                      "read metadata that contains U+0000",
                      group, id.describe_partition()));
      continue;
    }
    const std::int64_t end = ranges_.at(id).end;
    const auto last = copied.find(id);
    if (last != copied.end() && last->second.source == commit &&
        (!last->second.is_limited || last->second.target.offset == end)) {
      continue;
    }
    const std::int64_t offset = TRY(translate_offset(id, commit.offset));
    changes[id] = {
        .source = commit, .target = {offset, commit.metadata}, .is_limited = offset == end};
  }
  if (changes.empty()) return {};
  const GroupCommits commits = TRY(select_commits(group, changes));
  if (!TRY(context_.target.commit_offsets(group, commits))) {
    report_omission(
        fmt::format("group {:?} has members on the target, so its offsets are not copied", group));
    return {};
  }
  for (const auto& [id, commit] : commits) copied[id] = changes.at(id);
  if (commits.size() == changes.size()) context_.status.record_group(group);
  return {};
}

Result<GroupCommits> GroupSynchronizer::select_commits(
    const std::string& group, const std::map<PartitionId, CopiedCommit>& changes) {
  const std::string copied_group = make_copied_offsets_group(group);
  const GroupCommits current = TRY(context_.target.fetch_commits(group));
  const GroupCommits old_copied_offsets = TRY(context_.target.fetch_commits(copied_group));
  std::vector<PartitionId> lowered_ids;
  for (const auto& [id, change] : changes) {
    if (current.contains(id) && current.at(id).offset > change.target.offset)
      lowered_ids.push_back(id);
  }
  // Another mirror may have copied later records and commits since changes were read.
  GroupCommits latest;
  if (!lowered_ids.empty())
    latest = TRY(context_.source->fetch_commits({&group, 1}, lowered_ids)).at(group);
  GroupCommits commits;
  GroupCommits copied_offsets;
  for (const auto& [id, change] : changes) {
    const std::int64_t current_offset = current.contains(id) ? current.at(id).offset : -1;
    const bool is_copied = has_copied_offset(old_copied_offsets, id, current_offset);
    if (current_offset > change.target.offset) {
      if (latest[id] != change.source ||
          (change.is_limited && TRY(context_.target.fetch_end_offset(id)) > change.target.offset)) {
        if (context_.options.should_follow) continue;
        return make_error(ErrorCode::kUnavailable,
                          "the offsets of group {:?} changed during the copy", group);
      }
      if (!is_copied) {
        report_omission(fmt::format(
            "group {:?} has a higher commit of its own for {} on the target, which it keeps; "
            "`vrlog group reset` lowers it",
            group, id.describe_partition()));
        continue;
      }
    }
    commits[id] = change.target;
    // The commit may fail, and the current offset is then still a copied one.
    copied_offsets[id] = encode_copied_offsets(
        {change.target.offset, is_copied ? current_offset : change.target.offset});
  }
  TRY(context_.target.store_mirror_commits(copied_group, copied_offsets));
  return commits;
}

Result<std::int64_t> GroupSynchronizer::translate_offset(const PartitionId& id,
                                                         std::int64_t source_offset) {
  // Renumbering never raises an offset.
  std::int64_t high = std::min(source_offset, ranges_.at(id).end);
  std::int64_t low = context_.options.should_renumber ? ranges_.at(id).start : high;
  while (low < high) {
    const std::int64_t middle = low + ((high - low) / 2);
    if (TRY(context_.target.fetch_identity(id, middle, progress_.at(id).is_renumbered(middle)))
            .source_offset < source_offset) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return high;
}

}  // namespace vrlog::cli
