#include "cli/mirror/copy_completion.h"

namespace vrlog::cli {

void CompletionCheck::add_partition(const PartitionId& id, std::int64_t source_end,
                                    bool can_compact) {
  rounds_[id] = {.range = {0, source_end}, .can_compact = can_compact};
}

MirrorResult<bool> CompletionCheck::is_finished(const PartitionId& id, std::int64_t position,
                                                std::int64_t gap_end) {
  Round& round = rounds_.at(id);
  if (round.is_finished || position < round.range.end) return round.is_finished;
  if (!round.can_compact || gap_end <= round.range.start) return round.is_finished = true;
  // Compaction stops at the first open transaction.
  const std::int64_t end = TRY(fetch_stable_end(id));
  // Transactions leave gaps in every round. The first one is too long to be read again.
  const bool is_first = round.min_length == INT64_MAX;
  if (end <= position || (!is_first && log_.is_dense(id, round.range)))
    return round.is_finished = true;
  round.range = {round.range.end, end};
  const MonotonicTime now = std::chrono::steady_clock::now();
  if (const std::int64_t length = end - round.range.start; length < round.min_length) {
    round.min_length = length;
    round.progress_time = now;
  }
  if (now - round.progress_time < options_.timeout) return false;
  return attach_topic(
      id.topic,
      make_error(
          ErrorCode::kFailedPrecondition,
          "{}: the source compacts records faster than the mirror reads them, so the copy "
          "can lack keys; it is {} offsets behind. Repeat the command with fewer updates, or "
          "with a higher min.compaction.lag.ms in the source",
          id.describe_partition(), end - position));
}

Result<std::int64_t> CompletionCheck::fetch_stable_end(const PartitionId& id) {
  if (!client_) {
    client_ = TRY(SourceClient::create_client(options_.source_properties));
    log_ = SourceLog(options_.source_properties, *client_);
  }
  return TRY(client_->list_offsets({id}, RD_KAFKA_OFFSET_END)).at(id);
}

}  // namespace vrlog::cli
