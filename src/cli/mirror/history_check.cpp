#include "cli/mirror/history_check.h"

#include "cli/mirror/copy_comparison.h"

namespace vrlog::cli {

Result<SourceVerifier*> HistoryCheck::get_verifier() {
  if (!verifier_) {
    initial_connection_count_.reset();
    verifier_ = TRY(SourceVerifier::create_verifier(context_.options));
  }
  return &*verifier_;
}

MirrorResult<> HistoryCheck::fetch_current_epochs(const TopicSizes& topics) {
  SourceLog& log = TRY(get_verifier())->get_log();
  current_epochs_ = TRY(log.fetch_current_epochs(list_partitions(topics)));
  initial_connection_count_ = log.get_connection_count();
  return {};
}

Result<bool> HistoryCheck::has_initial_connections() {
  SourceLog& log = TRY(get_verifier())->get_log();
  TRY(log.fetch_epoch_ends(current_epochs_));
  return log.get_connection_count() == initial_connection_count_;
}

MirrorResult<VerifiedAnchors> HistoryCheck::verify_records(Anchors records) {
  MirrorResult<VerifiedAnchors> verified = TRY(get_verifier())->verify_records(std::move(records));
  if (!verified) verifier_.reset();
  return verified;
}

MirrorResult<VerifiedAnchors> HistoryCheck::verify_anchors(const ProgressMap& progress) {
  Anchors anchors;
  for (const auto& [id, entry] : progress) {
    const auto compared = compared_copies_.find(id);
    const bool is_compared = compared != compared_copies_.end() && entry.anchor &&
                             entry.anchor->source_offset < compared->second.source_end;
    if (const auto& anchor = is_compared ? compared->second.last_common_record : entry.anchor)
      anchors[id] = *anchor;
  }
  return verify_records(std::move(anchors));
}

MirrorResult<> HistoryCheck::prove_histories(const ProgressMap& progress,
                                             const std::set<PartitionId>& stored_ids,
                                             const TargetRanges& ranges, VerifiedAnchors& anchors) {
  is_proven_ = false;
  SourceHistories histories =
      TRY(fetch_histories(context_.target, context_.source->get_cluster_id()));
  std::erase_if(histories, [&](const auto& entry) { return !stored_ids.contains(entry.first); });
  for (auto& [id, history] : histories) {
    if (!progress.at(id).has_history) history.leader_epoch.reset();
    // An undelete has brought the copied topic back.
    if (history.is_divergence_foreign &&
        progress.at(id).source_topic_id == TRY(context_.source->fetch_topic_id(id.topic)))
      history.has_diverged = false;
  }
  auto doubts = TRY(find_doubts(progress, ranges, histories, anchors));
  if (TRY(remove_foreign_epochs(doubts, histories)))
    doubts = TRY(find_doubts(progress, ranges, histories, anchors));
  for (const auto& [id, history] : histories) {
    if (history.has_diverged) doubts.try_emplace(id);
  }
  for (const auto& [id, doubt] : doubts) {
    const bool has_diverged = histories.contains(id) && histories.at(id).has_diverged;
    TRY(resolve_doubt(id, progress.at(id), doubt, has_diverged, anchors));
  }
  is_proven_ = true;
  return {};
}

MirrorResult<> HistoryCheck::check_histories(const ProgressMap& progress,
                                             const TargetRanges& ranges,
                                             const VerifiedAnchors& anchors) {
  // They are read after ranges, so they cover the appends of every mirror.
  const SourceHistories histories =
      TRY(fetch_histories(context_.target, context_.source->get_cluster_id()));
  const auto doubts = TRY(find_doubts(progress, ranges, histories, anchors));
  if (doubts.empty()) return {};
  return request_restart(doubts.begin()->first.topic);
}

SourceHistory HistoryCheck::make_history(const PartitionId& id,
                                         const CopyProgress& progress) const {
  SourceHistory history{context_.source->get_cluster_id(), progress.source_topic_id};
  if (current_epochs_.contains(id)) history.leader_epoch = current_epochs_.at(id);
  return history;
}

PartitionRange HistoryCheck::find_gap(const PartitionId& id, const CopyProgress& progress,
                                      PartitionRange target_range) const {
  std::int64_t start = target_range.start;
  if (progress.anchor) {
    start = progress.anchor->source_offset + 1;
  } else if (context_.options.should_renumber) {
    start = progress.source_offset;
  }
  start = std::max(start, progress.first_source_offset);
  if (compared_copies_.contains(id)) start = std::max(start, compared_copies_.at(id).source_end);
  return {start, progress.source_offset};
}

MirrorResult<std::map<PartitionId, HistoryDoubt>> HistoryCheck::find_doubts(
    const ProgressMap& progress, const TargetRanges& ranges, const SourceHistories& histories,
    const VerifiedAnchors& anchors) {
  std::map<PartitionId, CopyTail> tails;
  for (const auto& [id, entry] : progress) {
    tails[id].gap = find_gap(id, entry, ranges.at(id));
    if (histories.contains(id)) tails[id].leader_epoch = histories.at(id).leader_epoch;
    tails[id].allows_absent_anchor =
        is_proven_ && context_.tombstone_retentions_ms.contains(id.topic);
  }
  auto doubts = TRY(get_verifier())->find_doubts(tails, anchors.absent_ids);
  if (!doubts) verifier_.reset();
  return doubts;
}

Result<bool> HistoryCheck::remove_foreign_epochs(const std::map<PartitionId, HistoryDoubt>& doubts,
                                                 SourceHistories& histories) {
  std::map<std::string, std::string> topic_ids;
  bool has_removed = false;
  for (const auto& [id, doubt] : doubts) {
    if (!doubt.truncation_offset || !histories.at(id).topic_id) continue;
    if (!topic_ids.contains(id.topic))
      topic_ids[id.topic] = TRY(context_.source->fetch_topic_id(id.topic));
    if (histories.at(id).topic_id == topic_ids.at(id.topic)) continue;
    histories.at(id).leader_epoch.reset();
    has_removed = true;
  }
  return has_removed;
}

MirrorResult<> HistoryCheck::resolve_doubt(const PartitionId& id, const CopyProgress& progress,
                                           const HistoryDoubt& doubt, bool has_diverged,
                                           VerifiedAnchors& anchors) {
  // The source can have got its lost records back from the copy, but then it has the last one.
  const auto anchor = anchors.compared.find(id);
  const bool has_last_record =
      anchor != anchors.compared.end() && anchor->second == progress.anchor;
  const bool has_lost_last_record = doubt.truncation_offset && progress.anchor &&
                                    progress.anchor->source_offset >= *doubt.truncation_offset;
  if (!has_last_record && has_lost_last_record) {
    return report_divergence(
        id, fmt::format("the source's leader epochs show that it has lost the offsets from {} on, "
                        "and the copy ends at offset={}",
                        *doubt.truncation_offset, progress.source_offset));
  }
  if (!has_last_record && has_diverged) {
    return attach_topic(
        id.topic, make_divergence_error(id,
                                        "an earlier mirror has found that, and the source lacks "
                                        "the copy's last record"));
  }
  const CopyComparison comparison =
      TRY(compare_copy(context_, id, progress, ComparisonScope::kCommonRange));
  if (comparison.difference) {
    return report_difference(id, *comparison.difference,
                             progress.was_compacted && !doubt.truncation_offset && !has_diverged);
  }
  compared_copies_[id] = {progress.source_offset, comparison.last_common_record};
  anchors.absent_ids.erase(id);
  if (comparison.last_common_record) anchors.compared[id] = *comparison.last_common_record;
  return {};
}

}  // namespace vrlog::cli
