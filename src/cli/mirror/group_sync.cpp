#include "cli/mirror/group_sync.h"

namespace vrlog::cli {

Result<SourceCommits> GroupSynchronizer::fetch_source_commits(const TopicSizes& topics) {
  if (!context_.options.should_copy_groups) return SourceCommits();
  omission_count_ = 0;
  TRY(find_lost_commits());
  const std::vector<PartitionId> ids = list_partitions(topics);
  return context_.source_groups->fetch_commits(TRY(list_groups(ids)), ids);
}

MirrorResult<> GroupSynchronizer::sync_groups(const TopicSizes& topics,
                                              const SourceCommits& commits,
                                              const ProgressMap& progress) {
  ranges_ = TRY(context_.target.list_ranges(topics));
  progress_ = progress;
  // Repeating the unchanged commits keeps their groups from expiring in the target.
  if (const MonotonicTime now = std::chrono::steady_clock::now();
      now >= refresh_time_ || topics != topics_) {
    topics_ = topics;
    constexpr int kSyncsPerRefresh = 1000;
    refresh_time_ =
        now + (kSyncsPerRefresh * std::min<Duration>(context_.options.sync_interval, 2s));
    copied_commits_.clear();
    should_list_target_groups_ = true;
  }
  // Later records can be those of producers, after a promotion.
  for (auto& [id, range] : ranges_) {
    range.end = progress.at(id).target_end;
    range.start = std::min(range.start, range.end);
  }
  for (const auto& [group, group_commits] : commits) TRY(sync_group(group, group_commits));
  if (context_.options.should_copy_groups) TRY(sync_deletions(commits));
  return {};
}

Result<> GroupSynchronizer::check_omissions() const {
  if (omission_count_ == 0 || context_.options.should_follow) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the records are copied, but not the offsets of every group; select groups "
                    "with --group or --skip-groups");
}

Result<> GroupSynchronizer::find_lost_commits() {
  for (auto& [group, copied] : copied_commits_) {
    if (copied.empty()) continue;
    const GroupCommits current = TRY(context_.target.fetch_commits(group));
    for (auto& [id, commit] : copied)
      commit.is_lost = !current.contains(id) || current.at(id).offset < commit.target.offset;
  }
  return {};
}

void GroupSynchronizer::report_omission(const std::string& reason) {
  ++omission_count_;
  context_.status.print_notice(reason);
}

Result<std::vector<std::string>> GroupSynchronizer::list_groups(
    const std::vector<PartitionId>& ids) {
  const std::vector<std::string>& selected = context_.options.groups;
  Result<GroupListing> result = GroupListing{.groups = {selected.begin(), selected.end()}};
  if (selected.empty()) result = context_.source_groups->list_groups(ids);
  if (!result && result.error().code == ErrorCode::kUnsupportedVersion) {
    result = GroupListing{
        .omissions = {"the source lacks ListGroups, so only a group named by --group is copied"}};
  }
  const GroupListing listing = TRY(std::move(result));
  has_unavailable_coordinator_ = listing.has_unavailable_coordinator;
  if (has_unavailable_coordinator_) {
    constexpr std::string_view kProblem =
        "source: a partition of __consumer_offsets has no leader or has just changed it, so groups "
        "may be missing";
    if (!context_.options.should_follow) return make_error(ErrorCode::kUnavailable, "{}", kProblem);
    context_.status.print_notice(fmt::format("{} until it has one", kProblem));
  }
  for (const std::string& omission : listing.omissions) report_omission(omission);
  if (!listing.incompleteness_reason.empty() && !context_.options.accepts_hidden_groups) {
    report_omission(listing.incompleteness_reason +
                    ", so groups may be missing; --listed-groups accepts that");
  }
  source_mirror_groups_.clear();
  std::vector<std::string> groups;
  for (const std::string& group : listing.groups) {
    if (is_mirror_group(group)) {
      source_mirror_groups_.insert(group);
    } else {
      groups.push_back(group);
    }
  }
  return groups;
}

Result<> GroupSynchronizer::sync_group(const std::string& group,
                                       const GroupCommits& source_commits) {
  if (source_commits.empty() && !context_.options.groups.empty())
    report_omission(fmt::format("group {:?} has no offset for these topics in the source", group));
  std::map<PartitionId, CopiedCommit>& copied = copied_commits_[group];
  std::map<PartitionId, CopiedCommit> changes;
  for (const auto& [id, commit] : source_commits) {
    if (commit.is_truncated) {
      report_omission(
          fmt::format("the commit of group {:?} for {} is not copied, because librdkafka cannot "
                      "read metadata that contains U+0000",
                      group, id.describe_partition()));
      continue;
    }
    const std::int64_t end = ranges_.at(id).end;
    const std::optional<std::string>& topic_id = progress_.at(id).source_topic_id;
    const auto last = copied.find(id);
    if (last != copied.end() && last->second.source == commit &&
        last->second.source_topic_id == topic_id && !last->second.is_lost &&
        (!last->second.is_limited || last->second.target.offset == end)) {
      continue;
    }
    const std::int64_t offset = TRY(translate_offset(id, commit.offset));
    changes[id] = {.source = commit,
                   .target = {offset, commit.metadata},
                   .is_limited = offset == end,
                   .source_topic_id = topic_id};
  }
  if (changes.empty()) return {};
  const GroupCommits commits = TRY(select_commits(group, changes));
  if (!TRY(context_.target.commit_offsets(group, commits))) {
    report_omission(
        fmt::format("group {:?} has members on the target, so its offsets are not copied", group));
    return {};
  }
  GroupCommits confirmed_offsets;
  for (const auto& [id, commit] : commits) {
    const CopiedCommit& change = copied[id] = changes.at(id);
    if (change.is_first)
      confirmed_offsets[id] = encode_copied_offsets({commit.offset}, change.source_topic_id);
  }
  TRY(context_.target.store_mirror_commits(make_copied_offsets_group(group), confirmed_offsets));
  if (commits.size() == changes.size()) context_.status.record_group(group);
  return {};
}

Result<GroupCommits> GroupSynchronizer::select_commits(
    const std::string& group, std::map<PartitionId, CopiedCommit>& changes) {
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
    latest = TRY(context_.source_groups->fetch_commits({&group, 1}, lowered_ids)).at(group);
  GroupCommits commits;
  GroupCommits copied_offsets;
  std::vector<PartitionId> superseded_ids;
  for (auto& [id, change] : changes) {
    change.is_first = !current.contains(id);
    const std::int64_t current_offset = change.is_first ? kNoCommitOffset : current.at(id).offset;
    const bool is_copied = has_copied_offset(old_copied_offsets, id, current_offset);
    if (current_offset > change.target.offset) {
      if (latest[id] != change.source ||
          (change.is_limited && TRY(context_.target.fetch_end_offset(id)) > change.target.offset)) {
        if (context_.options.should_follow) continue;
        if (is_copied && TRY(is_offset_reached(id, current_offset, latest[id].offset))) {
          superseded_ids.push_back(id);
          continue;
        }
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
        {change.target.offset,
         is_copied || change.is_first ? current_offset : change.target.offset},
        change.source_topic_id);
  }
  for (const PartitionId& id : superseded_ids) changes.erase(id);
  TRY(context_.target.store_mirror_commits(copied_group, copied_offsets));
  return commits;
}

Result<bool> GroupSynchronizer::is_offset_reached(const PartitionId& id, std::int64_t target_offset,
                                                  std::int64_t source_offset) {
  if (source_offset < target_offset) return false;
  if (!progress_.at(id).is_renumbered(target_offset - 1)) return true;
  if (target_offset <= ranges_.at(id).start) return false;
  const RecordIdentity previous =
      TRY(context_.target.fetch_identity(id, target_offset - 1, /*is_renumbered=*/true));
  return previous.source_offset < source_offset;
}

Result<> GroupSynchronizer::find_unchecked_groups() {
  const std::vector<std::string>& selected = context_.options.groups;
  const std::set<std::string> groups = TRY(context_.target.list_groups());
  for (const std::string& group : groups) {
    const std::string copied_group = make_copied_offsets_group(group);
    if (selected.empty()
            ? groups.contains(copied_group) || source_mirror_groups_.contains(copied_group)
            : std::ranges::count(selected, group) > 0 && !is_mirror_group(group))
      unchecked_groups_.insert(group);
  }
  should_list_target_groups_ = false;
  return {};
}

Result<> GroupSynchronizer::sync_deletions(const SourceCommits& commits) {
  const GroupCommits no_commits;
  const auto get_commits = [&](const std::string& group) -> const GroupCommits& {
    return commits.contains(group) ? commits.at(group) : no_commits;
  };
  for (auto& [group, copied] : copied_commits_) {
    const GroupCommits& source_commits = get_commits(group);
    if (std::erase_if(copied,
                      [&](const auto& entry) { return !source_commits.contains(entry.first); }) > 0)
      unchecked_groups_.insert(group);
  }
  if (should_list_target_groups_) TRY(find_unchecked_groups());
  for (const std::string& group : std::set(unchecked_groups_)) {
    const std::size_t initial_count = omission_count_;
    if (TRY(sync_group_deletions(group, get_commits(group))) && omission_count_ == initial_count)
      unchecked_groups_.erase(group);
  }
  return {};
}

Result<bool> GroupSynchronizer::sync_group_deletions(const std::string& group,
                                                     const GroupCommits& source_commits) {
  const GroupCommits current = TRY(context_.target.fetch_commits(group));
  std::vector<PartitionId> ids;
  for (const auto& [id, commit] : current) {
    if (ranges_.contains(id) && !source_commits.contains(id)) ids.push_back(id);
  }
  if (ids.empty()) return true;
  // A listing omits the groups that the user may not describe, and another mirror may have copied a
  // later commit.
  const std::optional<GroupCommits> latest = TRY(fetch_source_group(group, ids));
  if (!latest) return true;
  std::erase_if(ids, [&](const PartitionId& id) { return latest->contains(id); });
  const std::vector<PartitionId> deleted_ids = TRY(select_deletions(group, ids, current));
  if (deleted_ids.empty()) return latest->empty();
  // A request to the source can take long, and the target's consumers can commit meanwhile.
  GroupCommits confirmed = TRY(context_.target.fetch_commits(group));
  GroupCommits cleared_offsets;
  for (const PartitionId& id : deleted_ids) {
    if (confirmed[id] != current.at(id))
      return make_error(ErrorCode::kUnavailable,
                        "the offsets of group {:?} changed during the copy", group);
    cleared_offsets[id] = encode_copied_offsets({}, std::nullopt);
  }
  const Result<> deleted = context_.target.delete_offsets(group, deleted_ids);
  if (!deleted && deleted.error().code == ErrorCode::kFailedPrecondition) {
    report_omission(fmt::format(
        "the target keeps offsets that the source has deleted, of {}; stop the group's consumers "
        "there, and give the mirror's user the right `administer` on it",
        deleted.error().message));
    return false;
  }
  TRY(deleted);
  TRY(context_.target.store_mirror_commits(make_copied_offsets_group(group), cleared_offsets));
  return latest->empty();
}

Result<std::vector<PartitionId>> GroupSynchronizer::select_deletions(
    const std::string& group, const std::vector<PartitionId>& ids, const GroupCommits& current) {
  std::vector<PartitionId> deleted_ids;
  if (ids.empty()) return deleted_ids;
  const std::string copied_group = make_copied_offsets_group(group);
  const GroupCommits target_copies = TRY(context_.target.fetch_commits(copied_group));
  const GroupCommits source_copies =
      TRY(fetch_source_group(copied_group, ids)).value_or(GroupCommits());
  std::map<std::string, Result<std::string>> topic_ids;
  for (const PartitionId& id : ids) {
    const std::int64_t offset = current.at(id).offset;
    const bool had_source_copy =
        source_copies.contains(id) && !has_copied_offset(source_copies, id, kNoCommitOffset);
    // A failback. Commits end with their topic, so the source's present topic had this one.
    if (had_source_copy && has_copied_offset(source_copies, id, offset)) {
      deleted_ids.push_back(id);
    } else if (has_copied_offset(target_copies, id, offset)) {
      const std::optional<std::string> copied_topic_id = find_copied_topic_id(target_copies, id);
      if (copied_topic_id && !topic_ids.contains(id.topic))
        topic_ids.emplace(id.topic, context_.source->fetch_topic_id(id.topic));
      // A topic that is restored from this copy has its records before its commits.
      if (!copied_topic_id || TRY(topic_ids.at(id.topic)) == *copied_topic_id) {
        deleted_ids.push_back(id);
        continue;
      }
      report_omission(fmt::format(
          "topic {:?} of the source was restored without the offsets of group {:?}, which the "
          "target keeps; mirror them back, or run `vrlog group delete` on the target",
          id.topic, group));
    } else if (had_source_copy) {
      context_.status.print_notice(fmt::format(
          "group {:?} has no commit for {} in the source, and keeps one of its own on the target",
          group, id.describe_partition()));
    }
  }
  return deleted_ids;
}

Result<std::optional<GroupCommits>> GroupSynchronizer::fetch_source_group(
    const std::string& group, const std::vector<PartitionId>& ids) {
  Result<SourceCommits> commits = context_.source_groups->fetch_commits({&group, 1}, ids);
  if (!commits && commits.error().code != ErrorCode::kUnavailable) return std::nullopt;
  return TRY(std::move(commits)).at(group);
}

Result<std::int64_t> GroupSynchronizer::translate_offset(const PartitionId& id,
                                                         std::int64_t source_offset) {
  // Renumbering never raises an offset.
  std::int64_t high = std::min(source_offset, ranges_.at(id).end);
  std::int64_t low = context_.options.should_renumber ? ranges_.at(id).start : high;
  while (low < high) {
    const std::int64_t middle = low + ((high - low) / 2);
    if (!progress_.at(id).is_renumbered(middle) ||
        TRY(context_.target.fetch_identity(id, middle, true)).source_offset < source_offset) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return high;
}

}  // namespace vrlog::cli
