#include "cli/mirror/resumption.h"

#include "cli/mirror/group_sync.h"
#include "cli/mirror/source_verifier.h"
#include "node/config/values.h"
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

// Returns the resulting ranges.
Result<std::map<PartitionId, PartitionRange>> skip_to_source_starts(TargetCluster& target,
                                                                    const TopicSizes& topics,
                                                                    const OffsetMap& starts) {
  while (true) {
    auto ranges = TRY(target.list_ranges(topics));
    std::map<PartitionId, Buffer> batches;
    for (const auto& [id, start] : starts) {
      const PartitionRange range = ranges.at(id);
      if (range.start < range.end || range.end >= start) continue;
      batches[id] = partition::make_skip_batch(
          Offset{range.end},
          static_cast<std::int32_t>(std::min<std::int64_t>(start - range.end, INT32_MAX)));
    }
    if (batches.empty()) return ranges;
    for (const auto& [id, result] : TRY(target.append_records(std::move(batches)))) {
      // The partition holds records whose deletion can still be undone.
      if (result.error == protocol::kInvalidRequest)
        return make_expiry_error(id, ranges.at(id).end, starts.at(id));
      if (result.error != protocol::kOffsetOutOfRange) TRY(check_append_result(id, result));
    }
  }
}

// Returns the source's offset that follows a renumbered partition that retention has emptied.
Result<std::int64_t> load_position(TargetCluster& target, const PartitionId& id, std::int64_t end) {
  const GroupCommits commits = TRY(target.fetch_commits(kPositionGroup));
  if (commits.contains(id) && commits.at(id).offset == end)
    return node::parse_integer(commits.at(id).metadata, 0, INT64_MAX);
  return make_error(ErrorCode::kFailedPrecondition,
                    "{} of the target retains no record, and group {:?} does not say what was "
                    "copied. To copy the topic anew, run `vrlog topic delete {}` on the target",
                    id.describe_partition(), kPositionGroup, id.topic);
}

}  // namespace

Result<CopyPositions> find_copy_positions(MirrorContext& context, const TopicSizes& topics) {
  const bool should_renumber = context.options.should_renumber;
  const std::vector<PartitionId> ids = list_partitions(topics);
  const OffsetMap starts = TRY(context.source->list_offsets(ids, RD_KAFKA_OFFSET_BEGINNING));
  const auto ranges =
      TRY(skip_to_source_starts(context.target, topics, should_renumber ? OffsetMap() : starts));
  // Another mirror may be appending, so the source's ends are read after the target's.
  const OffsetMap ends = TRY(context.source->list_offsets(ids, RD_KAFKA_OFFSET_END));
  CopyPositions positions;
  for (const auto& [id, range] : ranges) {
    CopyPosition position{
        .target_end = range.end, .source_offset = range.end, .initial_source_end = ends.at(id)};
    if (range.start < range.end) {
      position.anchor = TRY(context.target.fetch_identity(id, range.end - 1));
      position.source_offset = position.anchor->source_offset + 1;
    } else if (should_renumber) {
      position.source_offset =
          range.end == 0 ? starts.at(id) : TRY(load_position(context.target, id, range.end));
    }
    TRY(check_source_end(id, position.source_offset, ends.at(id)));
    if (position.source_offset < starts.at(id)) {
      if (!should_renumber) return make_expiry_error(id, position.source_offset, starts.at(id));
      context.status.print_notice(
          fmt::format("{}: the source deleted offsets [{}, {}), of which no record was copied",
                      id.describe_partition(), position.source_offset, starts.at(id)));
      position.source_offset = starts.at(id);
    }
    positions[id] = position;
  }
  return positions;
}

}  // namespace vrlog::cli
