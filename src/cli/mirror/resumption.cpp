#include "cli/mirror/resumption.h"

#include "cli/mirror/copy_comparison.h"
#include "cli/mirror/removal_settings.h"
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

tl::unexpected<Error> make_missing_proof_error(const PartitionId& id, PartitionRange target_range) {
  return make_divergence_error(
      id, fmt::format("the {} no longer has the record before the copy's offset={}, and group {:?} "
                      "does not show that it was copied",
                      target_range.start < target_range.end ? "source" : "target", target_range.end,
                      kPositionGroup));
}

bool has_anchor(const Anchors& anchors, const std::string& topic) {
  const auto first = anchors.lower_bound({topic, 0});
  return first != anchors.end() && first->first.topic == topic;
}

MirrorResult<> skip_to_source_starts(TargetCluster& target, const TopicSizes& topics,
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
        return attach_topic(id.topic, make_expiry_error(id, ranges.at(id).end, starts.at(id)));
      if (result.error != protocol::kOffsetOutOfRange)
        TRY(attach_topic(id.topic, check_append_result(id, result)));
    }
  }
}

}  // namespace

MirrorResult<CopyPositions> ProgressTracker::find_copy_positions(const TopicSizes& topics) {
  TRY(history_.fetch_current_epochs(topics));
  MirrorResult<ProgressMap> resumed = resume_partitions(topics, /*uses_source_progress=*/false);
  // The source's coordinators are needed only if the target has no proof of its own.
  if (!resumed && resumed.error().reason.code == ErrorCode::kFailedPrecondition)
    resumed = resume_partitions(topics, /*uses_source_progress=*/true);
  progress_ = TRY(std::move(resumed));
  first_interval_end_time_ = std::chrono::steady_clock::now() + context_.options.sync_interval;
  CopyPositions positions;
  OffsetMap target_ends;
  SourceHistories histories;
  const auto start_time = get_system_time().time_since_epoch();
  for (auto& [id, progress] : progress_) {
    if (const std::int64_t start = source_starts_.at(id); progress.source_offset < start) {
      context_.status.print_notice(
          fmt::format("{}: the source deleted offsets [{}, {}), of which no record was copied",
                      id.describe_partition(), progress.source_offset, start));
      progress.first_source_offset = progress.source_offset = start;
    }
    if (target_ranges_.at(id).start > source_starts_.at(id)) {
      context_.status.print_notice(
          fmt::format("topic {:?}: the target has deleted records that the source retains; only a "
                      "new copy of the topic has them",
                      id.topic));
    }
    progress.source_cluster_id = context_.source->get_cluster_id();
    progress.promotion_count = context_.promotion_counts.at(id.topic);
    if (context_.options.should_renumber && !progress.first_renumbered_offset)
      progress.first_renumbered_offset = progress.target_end;
    progress.lag = measure_lag(id, progress.source_offset, source_ends_.at(id));
    target_ends[id] = progress.target_end;
    progress.has_history = true;
    if (progress.source_offset == progress.first_source_offset && !progress.anchor)
      progress.tombstone_check = {start_time / 1ms, progress.source_offset};
    if (TombstoneCheck& check = progress.tombstone_check;
        check.time_ms == 0 && !check.inherited_end)
      check.inherited_end = progress.source_offset;
    if (const auto retention = context_.tombstone_retentions_ms.find(id.topic);
        retention != context_.tombstone_retentions_ms.end()) {
      progress.tombstone_check.retention_ms =
          std::min(progress.tombstone_check.retention_ms, retention->second);
    }
    // An earlier process can have passed a gap.
    context_.status.record_gap(id, progress.source_offset);
    context_.status.record_copy(id, progress.source_offset, 0);
    positions[id] = make_position(id, progress);
    histories[id] = positions.at(id).history;
  }
  TRY(store_histories(context_.target, histories));
  // A skip can take several batches, so its destination is stored first.
  TRY(store_progress(/*delayed_topics=*/{}));
  TRY(skip_to_source_starts(context_.target, topics, target_ends));
  return positions;
}

CopyPosition ProgressTracker::make_position(const PartitionId& id,
                                            const CopyProgress& progress) const {
  CopyPosition position{.target_end = progress.target_end,
                        .source_offset = progress.source_offset,
                        .initial_source_end = source_ends_.at(id),
                        .gap_start = history_.find_gap(id, progress, target_ranges_.at(id)).start,
                        .history = history_.make_history(id, progress),
                        .can_compact = context_.tombstone_retentions_ms.contains(id.topic),
                        .keeps_gaps = context_.sparse_topics.contains(id.topic)};
  if (anchors_.compared.contains(id)) position.anchor = anchors_.compared.at(id);
  if (context_.guarded_settings.contains(id.topic))
    position.guarded_settings = context_.guarded_settings.at(id.topic);
  return position;
}

MirrorResult<> ProgressTracker::update_progress(const TopicSizes& topics) {
  std::erase_if(progress_, [&](const auto& entry) { return !topics.contains(entry.first.topic); });
  const OffsetMap previous_ends = source_ends_;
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
    TRY(attach_topic(id.topic, check_source_start(id, progress)));
  }
  TRY(history_.check_histories(advanced, target_ranges_, anchors_));
  TRY(identify_topics(topics, advanced));
  progress_ = std::move(advanced);
  for (auto& [id, progress] : progress_) {
    const std::int64_t position =
        std::max(progress.source_offset, context_.status.get_position(id));
    progress.lag = measure_lag(id, position, previous_ends.at(id));
    const bool is_checked = TRY(tombstones_.check_partition(id, progress));
    if (context_.options.accepts_unverified_keys) progress.unverified_end.reset();
    progress.lag.is_source_growing |= !is_checked || has_unverified_keys(id);
  }
  return {};
}

bool ProgressTracker::has_unverified_keys(const PartitionId& id) const {
  return target_ranges_.at(id).start < progress_.at(id).unverified_end;
}

MirrorResult<> ProgressTracker::check_unverified_keys() const {
  MirrorResult<> result;
  for (const auto& [id, progress] : progress_) {
    if (!has_unverified_keys(id)) continue;
    if (!result) context_.status.print_notice(result.error().reason.message);
    result = report_difference(
        id, {CopyDifference::Kind::kUnverifiableKey, progress.unverified_end.value_or(0)},
        /*can_miss_tombstone=*/true);
  }
  return result;
}

ProtectedLimits ProgressTracker::list_protected_limits() const {
  ProtectedLimits limits;
  for (const auto& [id, progress] : progress_) {
    Properties& reasons = limits[id.topic];
    for (const char* key : kRemovalKeys) {
      if (target_ranges_.at(id).start < progress.last_gap_offset) {
        reasons[key] = "while the target has records from before the source's deletion";
      } else if (!followed_retention_keys_.at(id.topic).contains(key)) {
        reasons.emplace(key,
                        "to a topic that kept more records before this copy, as in a failback");
      }
    }
  }
  return limits;
}

MirrorResult<> ProgressTracker::fetch_ranges(const TopicSizes& topics) {
  const std::vector<PartitionId> ids = list_partitions(topics);
  source_starts_ = TRY(context_.source->list_offsets(ids, RD_KAFKA_OFFSET_BEGINNING));
  target_ranges_ = TRY(context_.target.list_ranges(topics));
  // A mirror may be appending, so the source's ends are read after the target's.
  const WallTime time = get_system_time();
  source_ends_ = TRY(context_.source->list_offsets(ids, RD_KAFKA_OFFSET_END));
  tombstones_.record_source_ends(source_ends_, time);
  context_.status.record_source_ends(source_ends_);
  return {};
}

MirrorResult<ProgressMap> ProgressTracker::resume_partitions(const TopicSizes& topics,
                                                             bool uses_source_progress) {
  // A mirror may be storing its progress, so the ranges are read after it.
  const ProgressMap stored = decode_progress(TRY(context_.target.fetch_commits(kPositionGroup)));
  TRY(fetch_ranges(topics));
  ProgressMap resumed;
  if (uses_source_progress) resumed = TRY(fetch_source_progress());
  const std::string cluster_id = context_.source->get_cluster_id();
  for (const auto& [topic, partition_count] : topics)
    followed_retention_keys_[topic] = {kRemovalKeys.begin(), kRemovalKeys.end()};
  for (const auto& [id, range] : target_ranges_) {
    if (range.end > 0) followed_retention_keys_.at(id.topic).clear();
  }
  std::set<PartitionId> stored_ids;
  for (const auto& [id, progress] : stored) {
    if (!target_ranges_.contains(id) ||
        progress.source_cluster_id.value_or(cluster_id) != cluster_id ||
        !TRY(attach_topic(id.topic, is_current(id, progress))))
      continue;
    if (resumed.emplace(id, progress).second) stored_ids.insert(id);
    // Without a promotion_count, the keys may precede a promotion.
    if (progress.followed_retention_keys && progress.promotion_count &&
        progress.promotion_count == context_.promotion_counts.at(id.topic))
      followed_retention_keys_.at(id.topic).merge(std::set(*progress.followed_retention_keys));
  }
  // Only the comparison of its last record shows that such a partition is a copy of the source.
  std::set<PartitionId> unproven_ids;
  for (const auto& [id, range] : target_ranges_) {
    if (!resumed.contains(id)) {
      resumed[id] = TRY(attach_topic(id.topic, create_progress(id)));
      if (resumed.at(id).anchor) unproven_ids.insert(id);
    }
    CopyProgress& progress = resumed.at(id);
    progress.was_compacted |= context_.compacted_topics.contains(id.topic);
    if (context_.options.should_renumber) continue;
    if (progress.is_renumbered(range.end - 1) || progress.source_offset != progress.target_end) {
      return attach_topic(
          id.topic, make_error(ErrorCode::kFailedPrecondition,
                               "{} was copied with --renumber, and needs that option from then on",
                               id.describe_partition()));
    }
    progress.first_renumbered_offset.reset();
  }
  resumed = TRY(advance_progress(std::move(resumed)));
  for (const auto& [id, progress] : resumed) {
    if (progress.target_end < target_ranges_.at(id).end ||
        (unproven_ids.contains(id) && !anchors_.compared.contains(id))) {
      return attach_topic(id.topic, make_missing_proof_error(id, target_ranges_.at(id)));
    }
    if (!context_.options.should_renumber && progress.source_offset < source_starts_.at(id))
      return attach_topic(id.topic,
                          make_expiry_error(id, progress.source_offset, source_starts_.at(id)));
    TRY(attach_topic(id.topic, check_source_start(id, progress)));
  }
  TRY(history_.prove_histories(resumed, stored_ids, target_ranges_, anchors_));
  TRY(identify_topics(topics, resumed));
  return resumed;
}

MirrorResult<ProgressMap> ProgressTracker::fetch_source_progress() {
  std::vector<PartitionId> ids;
  ids.reserve(target_ranges_.size());
  for (const auto& [id, range] : target_ranges_) ids.push_back(id);
  auto commits =
      context_.source_groups->fetch_commits(std::vector<std::string>{kPositionGroup}, ids);
  ProgressMap reversed;
  // A source that refuses the request proves nothing.
  if (!commits && commits.error().code != ErrorCode::kUnavailable) return reversed;
  const ProgressMap stored = decode_progress(TRY(std::move(commits)).at(kPositionGroup));
  const std::string cluster_id = TRY(context_.target.fetch_cluster_id());
  std::map<std::string, Result<std::string>> topic_ids;
  for (const auto& [id, progress] : stored) {
    const PartitionRange range = target_ranges_.at(id);
    if (progress.source_cluster_id != cluster_id || progress.target_end != range.end ||
        progress.is_renumbered(range.end - 1) || progress.source_offset != range.end ||
        !TRY(attach_topic(id.topic, is_current(id, progress)))) {
      continue;
    }
    reversed[id] = progress;
    reversed[id].tombstone_check = {};
    reversed[id].unverified_end.reset();
    reversed[id].first_source_offset = std::min(range.start, source_starts_.at(id));
    // Commits end with their topic, so the source's current topic is the one that was the copy.
    if (!topic_ids.contains(id.topic))
      topic_ids.emplace(id.topic, context_.source->fetch_topic_id(id.topic));
    const Result<std::string>& topic_id = topic_ids.at(id.topic);
    reversed[id].source_topic_id = topic_id ? std::optional(*topic_id) : std::nullopt;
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
  const std::optional<RecordIdentity> last =
      TRY(context_.target.fetch_copy_end(id, {start, end}, progress.is_renumbered(end - 1)))
          .last_record;
  // Behind a gap, retention or compaction can have removed the anchor from the target.
  const bool is_anchor_removed = progress.anchor && progress.anchor->source_offset + 1 < end &&
                                 last && last->source_offset < progress.anchor->source_offset &&
                                 progress.promotion_count == context_.promotion_counts.at(id.topic);
  return !last || is_anchor_removed || last == progress.anchor;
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
  const CopyEnd copy_end = TRY(context_.target.fetch_copy_end(id, {start, end}, should_renumber));
  progress.anchor = copy_end.last_record;
  progress.first_source_offset = std::min(start, source_start);
  progress.target_end = end;
  progress.source_offset = copy_end.source_end;
  if (should_renumber) progress.first_renumbered_offset = 0;
  if (progress.anchor && progress.anchor->source_offset >= source_start) return progress;
  if (!should_renumber && end < source_start) return make_expiry_error(id, end, source_start);
  return make_missing_proof_error(id, target_ranges_.at(id));
}

MirrorResult<ProgressMap> ProgressTracker::advance_progress(ProgressMap progress) {
  ProgressMap candidates;
  for (auto [id, entry] : progress) {
    const auto [start, end] = target_ranges_.at(id);
    if (end > entry.target_end && (start < end || !entry.is_renumbered(end - 1))) {
      const PartitionRange added{std::max(start, entry.target_end), end};
      const CopyEnd copy_end = TRY(attach_topic(
          id.topic, context_.target.fetch_copy_end(id, added, entry.is_renumbered(end - 1))));
      if (copy_end.last_record || start > entry.target_end) entry.anchor = copy_end.last_record;
      entry.target_end = end;
      entry.source_offset = copy_end.source_end;
      candidates[id] = entry;
    }
    TRY(check_source_end(id, entry.source_offset, source_ends_.at(id)));
  }
  const VerifiedAnchors new_anchors = TRY(history_.verify_anchors(candidates));
  anchors_ = TRY(history_.verify_anchors(progress));
  for (const auto& [id, candidate] : candidates) {
    const bool is_absent = new_anchors.absent_ids.contains(id);
    if (new_anchors.compared.contains(id)) {
      anchors_.compared[id] = new_anchors.compared.at(id);
    } else if (!TRY(attach_topic(id.topic, is_copied_end(id, candidate, is_absent)))) {
      continue;
    }
    progress[id] = candidate;
    anchors_.absent_ids.erase(id);
    if (is_absent) anchors_.absent_ids.insert(id);
  }
  return progress;
}

// An unchanged promotion_count is no proof, because release 1.4.0 does not raise it. That release
// cannot run beside a compacted topic or a mirrored gap.
Result<bool> ProgressTracker::is_copied_end(const PartitionId& id, const CopyProgress& progress,
                                            bool is_absent) {
  if (context_.status.get_target_end(id) == progress.target_end) return true;
  const auto [start, end] = target_ranges_.at(id);
  const bool ends_with_gap =
      start < end && (!progress.anchor || progress.anchor->source_offset + 1 < end);
  if ((context_.compacted_topics.contains(id.topic) || is_absent || ends_with_gap) &&
      !context_.options.should_renumber && progress.promotion_count &&
      progress.promotion_count == context_.promotion_counts.at(id.topic))
    return true;
  const std::int64_t offset = progress.target_end - 1;
  if (!progress.anchor || !progress.is_renumbered(offset)) return false;
  // The two identities differ if the record has kSourceOffsetHeader.
  return progress.anchor !=
         TRY(context_.target.fetch_identity(id, offset, /*is_renumbered=*/false));
}

MirrorResult<> ProgressTracker::identify_topics(const TopicSizes& topics, ProgressMap& progress) {
  const MonotonicTime now = std::chrono::steady_clock::now();
  const bool is_refresh_due = now >= topic_id_refresh_time_;
  // The records that have identified the topics whose stored ID changes.
  Anchors identifying_anchors;
  for (const auto& [topic, partition_count] : topics) {
    // A topic that was restored from its copy has the same records and another ID.
    const bool is_identified = has_anchor(anchors_.compared, topic);
    if (is_identified && !is_refresh_due) continue;
    const Result<std::string> topic_id = context_.source->fetch_topic_id(topic);
    bool is_new_id = false;
    for (const PartitionId& id : list_partitions({{topic, partition_count}})) {
      if (!is_identified)
        TRY(attach_topic(id.topic, check_topic_id(id, topic_id, progress.at(id))));
      if (topic_id)
        is_new_id |= std::exchange(progress.at(id).source_topic_id, *topic_id) != *topic_id;
    }
    if (is_new_id) {
      identifying_anchors.insert(anchors_.compared.lower_bound({topic, 0}),
                                 anchors_.compared.upper_bound({topic, INT32_MAX}));
    }
  }
  // A source that was recreated just before the refresh must not have its ID stored.
  const Anchors compared = TRY(history_.verify_records(identifying_anchors)).compared;
  for (const auto& [id, anchor] : identifying_anchors) {
    if (!has_anchor(compared, id.topic))
      return attach_topic(id.topic, make_identification_error(id.topic));
  }
  if (is_refresh_due) topic_id_refresh_time_ = now + 1min;
  return {};
}

Result<> ProgressTracker::check_topic_id(const PartitionId& id, const Result<std::string>& topic_id,
                                         CopyProgress& progress) const {
  const auto [start, end] = target_ranges_.at(id);
  // The copy will have all records of whatever log the source is, and no others.
  if (start == end && progress.source_offset <= source_starts_.at(id)) return {};
  if (progress.source_topic_id) {
    if (!topic_id) return tl::unexpected(topic_id.error());
    if (*topic_id == *progress.source_topic_id) return {};
    return make_divergence_error(id, fmt::format("the source has topic_id={}, and {} was copied",
                                                 *topic_id, *progress.source_topic_id));
  }
  if (!context_.options.should_renumber) {
    return make_divergence_error(id,
                                 "the source has none of the topic's copied records and no "
                                 "known topic ID, so only --renumber continues the copy");
  }
  progress.last_gap_offset = end;
  return {};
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

node::MirrorLag ProgressTracker::measure_lag(const PartitionId& id, std::int64_t position,
                                             std::int64_t previous_source_end) const {
  node::MirrorLag lag{
      .record_count = std::max<std::int64_t>(source_ends_.at(id) - position, 0),
      .is_source_growing = comparison_count_ == 0 || source_ends_.at(id) != previous_source_end,
      .source_partition_count =
          static_cast<std::uint32_t>(context_.source_topic_sizes.at(id.topic)),
      .promotion_count = context_.promotion_counts.at(id.topic).value_or(0),
      .session_id = session_id_,
      .comparison_number = comparison_count_};
  if (context_.options.should_follow) {
    lag.is_source_growing |= std::chrono::steady_clock::now() < first_interval_end_time_;
    lag.expiry_time = std::chrono::floor<std::chrono::milliseconds>(
        std::chrono::system_clock::now() + context_.options.sync_interval + kMaxSyncDuration);
  }
  return lag;
}

Result<> ProgressTracker::store_progress(const std::set<std::string>& delayed_topics) {
  for (const auto& [topic, keys] : context_.keys_within_source_retention)
    followed_retention_keys_[topic].insert(keys.begin(), keys.end());
  for (auto& [id, progress] : progress_) {
    progress.followed_retention_keys = followed_retention_keys_.at(id.topic);
    progress.was_compacted |= context_.compacted_topics.contains(id.topic);
  }
  TRY(store_delayed_topics(delayed_topics));
  ++comparison_count_;
  return {};
}

Result<> ProgressTracker::store_delayed_topics(const std::set<std::string>& delayed_topics) {
  ProgressMap stored = progress_;
  for (auto& [id, progress] : stored)
    progress.lag.is_source_growing |= delayed_topics.contains(id.topic);
  // Repeating the unchanged commits keeps the group from expiring.
  return context_.target.store_mirror_commits(kPositionGroup, encode_progress(stored));
}

}  // namespace vrlog::cli
