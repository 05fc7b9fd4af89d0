#include "cli/mirror/group_sync.h"

namespace vrlog::cli {

Result<> GroupSynchronizer::sync_groups(const TopicSizes& topics) {
  constexpr std::size_t kMaxConcurrentRequestCount = 64;
  ranges_ = TRY(context_.target.list_ranges(topics));
  if (context_.options.should_renumber) TRY(commit_positions());
  if (!context_.options.should_copy_groups) return {};
  has_omission_ = false;
  const std::vector<std::string> groups = TRY(list_groups());
  for (std::span rest(groups); !rest.empty();) {
    const std::size_t count = std::min(rest.size(), kMaxConcurrentRequestCount);
    for (const auto& [group, commits] :
         TRY(context_.source->fetch_commits(rest.first(count), list_partitions(topics))))
      TRY(sync_group(group, commits));
    rest = rest.subspan(count);
  }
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
  if (!context_.options.groups.empty()) return context_.options.groups;
  auto groups = context_.source->list_groups();
  if (groups) std::erase(*groups, kPositionGroup);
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
  const GroupCommits current = TRY(context_.target.fetch_commits(group));
  GroupCommits commits;
  for (const auto& [id, change] : changes) {
    // A higher offset that this process has not copied is that of a consumer of the target.
    if (!current.contains(id) || current.at(id).offset < change.target.offset ||
        (copied.contains(id) && copied.at(id).target == current.at(id))) {
      commits[id] = change.target;
    }
  }
  if (!TRY(context_.target.commit_offsets(group, commits))) {
    report_omission(
        fmt::format("group {:?} has members on the target, so its offsets are not copied", group));
    return {};
  }
  for (const auto& [id, change] : changes) copied[id] = change;
  context_.status.record_group(group);
  return {};
}

Result<std::int64_t> GroupSynchronizer::translate_offset(const PartitionId& id,
                                                         std::int64_t source_offset) {
  // Renumbering never raises an offset.
  std::int64_t high = std::min(source_offset, ranges_.at(id).end);
  std::int64_t low = context_.options.should_renumber ? ranges_.at(id).start : high;
  while (low < high) {
    const std::int64_t middle = low + ((high - low) / 2);
    if (TRY(context_.target.fetch_identity(id, middle)).source_offset < source_offset) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return high;
}

Result<> GroupSynchronizer::commit_positions() {
  GroupCommits commits;
  for (const auto& [id, range] : ranges_) {
    if (range.start == range.end) continue;
    const RecordIdentity last = TRY(context_.target.fetch_identity(id, range.end - 1));
    commits[id] = {range.end, std::to_string(last.source_offset + 1)};
  }
  // Repeating the other commits keeps the group from expiring.
  for (const auto& [id, commit] : TRY(context_.target.fetch_commits(kPositionGroup))) {
    if (ranges_.contains(id)) commits.emplace(id, commit);
  }
  TRY(context_.target.commit_offsets(kPositionGroup, commits));
  return {};
}

}  // namespace vrlog::cli
