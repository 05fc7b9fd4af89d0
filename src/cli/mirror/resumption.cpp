#include "cli/mirror/resumption.h"

#include "partition/mirrored_batches.h"

namespace vrlog::cli {
namespace {

tl::unexpected<Error> make_expiry_error(const PartitionId& id, std::int64_t copied_end,
                                        std::int64_t source_start) {
  return make_error(ErrorCode::kFailedPrecondition,
                    "{}: the source deleted offsets [{}, {}) before they were copied. To copy the "
                    "topic anew, run `vrlog topic delete {}` on the target; or {}",
                    id.describe_partition(), copied_end, source_start, id.topic, kRenumberAdvice);
}

Result<> skip_to_source_starts(TargetCluster& target, const TopicSizes& topics,
                               const OffsetMap& starts) {
  while (true) {
    const auto ranges = TRY(target.list_ranges(topics));
    std::map<PartitionId, Buffer> batches;
    for (const auto& [id, start] : starts) {
      const PartitionRange range = ranges.at(id);
      if (range.start < range.end || range.end >= start) continue;
      batches[id] = partition::make_skip_batch(
          Offset{range.end},
          static_cast<std::int32_t>(std::min<std::int64_t>(start - range.end, INT32_MAX)));
    }
    if (batches.empty()) return {};
    for (const auto& [id, result] : TRY(target.append_records(std::move(batches)))) {
      // The partition holds records whose deletion can still be undone.
      if (result.error == protocol::kInvalidRequest)
        return make_expiry_error(id, ranges.at(id).end, starts.at(id));
      if (result.error != protocol::kOffsetOutOfRange) TRY(check_append_result(id, result));
    }
  }
}

}  // namespace

Result<CopyPositions> ProgressTracker::find_copy_positions(const TopicSizes& topics) {
  Result<ProgressMap> resumed = resume_partitions(topics, /*uses_source_progress=*/false);
  // The source's coordinators are needed only if the target has no proof of its own.
  if (!resumed && resumed.error().code == ErrorCode::kFailedPrecondition)
    resumed = resume_partitions(topics, /*uses_source_progress=*/true);
  progress_ = TRY(std::move(resumed));
  CopyPositions positions;
  OffsetMap target_ends;
  for (auto& [id, progress] : progress_) {
    if (const std::int64_t start = source_starts_.at(id); progress.source_offset < start) {
      context_.status.print_notice(
          fmt::format("{}: the source deleted offsets [{}, {}), of which no record was copied",
                      id.describe_partition(), progress.source_offset, start));
      progress.first_source_offset = progress.source_offset = start;
      progress.last_gap_offset = progress.target_end;
    }
    progress.source_cluster_id = context_.source->get_cluster_id();
    progress.promotion_count = context_.promotion_counts.at(id.topic);
    if (context_.options.should_renumber && !progress.first_renumbered_offset)
      progress.first_renumbered_offset = progress.target_end;
    target_ends[id] = progress.target_end;
    positions[id] = {progress.target_end, progress.source_offset, source_ends_.at(id),
                     progress.anchor};
  }
  // A skip can take several batches, so its destination is stored first.
  TRY(store_progress());
  TRY(skip_to_source_starts(context_.target, topics, target_ends));
  return positions;
}

Result<> ProgressTracker::update_progress(const TopicSizes& topics) {
  TRY(fetch_ranges(topics));
  ProgressMap advanced = TRY(advance_progress(progress_));
  for (const auto& [id, progress] : advanced) {
    // A copier may have read the deleted records already. If it has not, it ends the session.
    if (context_.status.get_position(id) < source_starts_.at(id) &&
        progress.source_offset < source_starts_.at(id)) {
      return make_error(ErrorCode::kUnavailable,
                        "{}: the source starts at offset={}, beyond the copy",
                        id.describe_partition(), source_starts_.at(id));
    }
    TRY(check_source_start(id, progress));
  }
  progress_ = std::move(advanced);
  return store_progress();
}

std::set<std::string> ProgressTracker::list_topics_with_gap() const {
  std::set<std::string> topics;
  for (const auto& [id, progress] : progress_) {
    if (target_ranges_.at(id).start < progress.last_gap_offset) topics.insert(id.topic);
  }
  return topics;
}

Result<> ProgressTracker::fetch_ranges(const TopicSizes& topics) {
  const std::vector<PartitionId> ids = list_partitions(topics);
  source_starts_ = TRY(context_.source->list_offsets(ids, RD_KAFKA_OFFSET_BEGINNING));
  target_ranges_ = TRY(context_.target.list_ranges(topics));
  // A mirror may be appending, so the source's ends are read after the target's.
  source_ends_ = TRY(context_.source->list_offsets(ids, RD_KAFKA_OFFSET_END));
  context_.status.record_source_ends(source_ends_);
  return {};
}

Result<ProgressMap> ProgressTracker::resume_partitions(const TopicSizes& topics,
                                                       bool uses_source_progress) {
  // A mirror may be storing its progress, so the ranges are read after it.
  const ProgressMap stored = decode_progress(TRY(context_.target.fetch_commits(kPositionGroup)));
  TRY(fetch_ranges(topics));
  ProgressMap resumed;
  if (uses_source_progress) resumed = TRY(fetch_source_progress());
  const std::string cluster_id = context_.source->get_cluster_id();
  for (const auto& [id, progress] : stored) {
    if (target_ranges_.contains(id) &&
        progress.source_cluster_id.value_or(cluster_id) == cluster_id &&
        TRY(is_current(id, progress)))
      resumed.emplace(id, progress);
  }
  for (const auto& [id, range] : target_ranges_) {
    if (!resumed.contains(id)) resumed.emplace(id, TRY(create_progress(id)));
    if (context_.options.should_renumber) continue;
    CopyProgress& progress = resumed.at(id);
    if (progress.is_renumbered(range.end - 1) || progress.source_offset != progress.target_end) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "{} was copied with --renumber, and needs that option from then on",
                        id.describe_partition());
    }
    progress.first_renumbered_offset.reset();
  }
  resumed = TRY(advance_progress(std::move(resumed)));
  for (const auto& [id, progress] : resumed) {
    if (progress.target_end < target_ranges_.at(id).end) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "{} of the target retains no record, and group {:?} does not say what was "
                        "copied. To copy the topic anew, run `vrlog topic delete {}` on the target",
                        id.describe_partition(), kPositionGroup, id.topic);
    }
    if (!context_.options.should_renumber && progress.source_offset < source_starts_.at(id))
      return make_expiry_error(id, progress.source_offset, source_starts_.at(id));
    TRY(check_source_start(id, progress));
  }
  return resumed;
}

Result<ProgressMap> ProgressTracker::fetch_source_progress() {
  std::vector<PartitionId> ids;
  ids.reserve(target_ranges_.size());
  for (const auto& [id, range] : target_ranges_) ids.push_back(id);
  auto commits = context_.source->fetch_commits(std::vector<std::string>{kPositionGroup}, ids);
  ProgressMap reversed;
  // A source that refuses the request proves nothing.
  if (!commits && commits.error().code != ErrorCode::kUnavailable) return reversed;
  const ProgressMap stored = decode_progress(TRY(std::move(commits)).at(kPositionGroup));
  const std::string cluster_id = TRY(context_.target.fetch_cluster_id());
  for (const auto& [id, progress] : stored) {
    const PartitionRange range = target_ranges_.at(id);
    if (progress.source_cluster_id != cluster_id || progress.target_end != range.end ||
        progress.is_renumbered(range.end - 1) || progress.source_offset != range.end ||
        !TRY(is_current(id, progress))) {
      continue;
    }
    reversed[id] = progress;
    reversed[id].first_source_offset = std::min(range.start, source_starts_.at(id));
  }
  return reversed;
}

Result<bool> ProgressTracker::is_current(const PartitionId& id, const CopyProgress& progress) {
  const auto [start, end] = target_ranges_.at(id);
  if (end > progress.target_end) {
    return progress.promotion_count &&
           progress.promotion_count == context_.promotion_counts.at(id.topic);
  }
  // Only the progress of an unfinished skip is ahead of its partition.
  if (end < progress.target_end) {
    return start == end && progress.target_end == progress.first_source_offset &&
           progress.promotion_count == context_.promotion_counts.at(id.topic);
  }
  if (start == end) return true;
  return progress.anchor ==
         TRY(context_.target.fetch_identity(id, end - 1, progress.is_renumbered(end - 1)));
}

Result<CopyProgress> ProgressTracker::create_progress(const PartitionId& id) const {
  const auto [start, end] = target_ranges_.at(id);
  const std::int64_t source_start = source_starts_.at(id);
  const bool should_renumber = context_.options.should_renumber;
  CopyProgress progress{.first_source_offset = source_start,
                        .target_end = should_renumber ? end : source_start,
                        .source_offset = source_start};
  // The copy will have all of the source's records, and no others.
  if (start == end && (end == 0 || end == source_start)) return progress;
  if (start < end)
    progress.anchor = TRY(context_.target.fetch_identity(id, end - 1, should_renumber));
  progress.first_source_offset = std::min(start, source_start);
  progress.target_end = end;
  progress.source_offset = progress.anchor ? progress.anchor->source_offset + 1 : end;
  if (should_renumber) progress.first_renumbered_offset = 0;
  if (progress.anchor && progress.source_offset > source_start) return progress;
  if (!should_renumber && end < source_start) return make_expiry_error(id, end, source_start);
  return make_divergence_error(
      id,
      fmt::format("the {} no longer has the record before offset={}, and group {:?} does not "
                  "show that it was copied",
                  progress.anchor ? "source" : "target", progress.source_offset, kPositionGroup));
}

Result<ProgressMap> ProgressTracker::advance_progress(ProgressMap progress) {
  std::map<PartitionId, RecordIdentity> old_anchors;
  std::map<PartitionId, RecordIdentity> new_anchors;
  for (auto& [id, entry] : progress) {
    if (entry.anchor) old_anchors[id] = *entry.anchor;
    const auto [start, end] = target_ranges_.at(id);
    if (end > entry.target_end && start < end) {
      entry.anchor = TRY(context_.target.fetch_identity(id, end - 1, entry.is_renumbered(end - 1)));
      entry.target_end = end;
      entry.source_offset = entry.anchor->source_offset + 1;
      new_anchors[id] = *entry.anchor;
    } else if (end > entry.target_end && !entry.is_renumbered(end - 1)) {
      entry.target_end = entry.source_offset = end;
    }
    TRY(check_source_end(id, entry.source_offset, source_ends_.at(id)));
  }
  TRY(verify_anchors(new_anchors));
  TRY(verify_anchors(old_anchors));
  return progress;
}

Result<> ProgressTracker::verify_anchors(const std::map<PartitionId, RecordIdentity>& anchors) {
  if (!verifier_) verifier_ = TRY(SourceVerifier::create_verifier(context_.options));
  Result<> result = verifier_->verify_records(anchors);
  if (!result) verifier_.reset();
  return result;
}

Result<> ProgressTracker::check_source_start(const PartitionId& id,
                                             const CopyProgress& progress) const {
  if (source_starts_.at(id) >= progress.first_source_offset) return {};
  return make_error(
      ErrorCode::kFailedPrecondition,
      "{}: the source has offsets [{}, {}) below the start of the copy; they were "
      "restored, or the topic was recreated. To copy the topic anew, run `vrlog topic "
      "delete {}` on the target",
      id.describe_partition(), source_starts_.at(id), progress.first_source_offset, id.topic);
}

Result<> ProgressTracker::store_progress() {
  // Repeating the unchanged commits keeps the group from expiring.
  return context_.target.store_mirror_commits(kPositionGroup, encode_progress(progress_));
}

}  // namespace vrlog::cli
