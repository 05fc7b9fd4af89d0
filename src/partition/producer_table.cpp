#include "partition/producer_table.h"

#include <ranges>

#include "base/probe.h"
#include "format/features.h"

namespace vrlog::partition {
namespace {

// How long the primary remembers that it has refused an unknown producer.
constexpr std::int64_t kRefusalLifetimeMs = 10 * kSequenceGapTimeoutMs;

bool is_next_position(ProducerPosition position, std::optional<ProducerPosition> expected) {
  if (!expected || position.epoch > expected->epoch) return position.sequence == 0;
  return position == *expected;
}

bool is_later_position(ProducerPosition position, ProducerPosition expected) {
  return position.epoch > expected.epoch ||
         advance_sequence(position.sequence, -expected.sequence) <= INT32_MAX / 2;
}

// The last batches of a producer that has reused a base sequence are attempts of different lengths,
// and it continues behind the one whose response it has read. Any later sequence may be its next.
bool follows_reused_sequence(const ProducerRows& rows, BatchView batch) {
  const std::optional<ProducerState> state = rows.find_producer(batch.get_producer_id());
  if (!state || state->epoch != batch.get_producer_epoch() || state->window.size() < 2)
    return false;
  const std::int32_t sequence = state->window.back().base_sequence;
  return std::next(state->window.rbegin())->base_sequence == sequence &&
         is_later_position({state->epoch, batch.get_base_sequence()},
                           {state->epoch, advance_sequence(sequence, 1)});
}

}  // namespace

void ProducerTable::Pending::record_proposal(BatchView batch) {
  ++proposed_count;
  proposed_end = {batch.get_producer_epoch(),
                  advance_sequence(batch.get_base_sequence(), batch.get_record_count())};
  refused.reset();
  gap_time.reset();
}

std::optional<ProducerPosition> ProducerTable::find_expected_position(
    std::int64_t producer_id, const Pending& pending) const {
  if (pending.proposed_count > 0) return pending.proposed_end;
  return rows_.find_next_position(producer_id);
}

void ProducerTable::load_rows(ProducerRows rows) {
  rows_ = std::move(rows);
  discard_proposals();
}

void ProducerTable::select_format(FormatVersion version) {
  stores_crcs_ = has_feature(version, Feature::kBatchCrcs);
  if (!stores_crcs_) rows_.remove_crcs();
}

void ProducerTable::apply_batches(Bytes batches, LogTime log_time) {
  rows_.prefetch_producers(batches);
  // The batches that one read took from a connection are consecutive, and share one row update.
  std::array<ProducerBatch, kProducerWindowSize> run;
  for (std::size_t run_length = 0; !batches.empty();) {
    const BatchView batch(batches);
    batches = batches.subspan(batch.get_size());
    if (!batch.is_idempotent() || batch.is_marker()) continue;
    run[run_length++] = {
        .base_sequence = batch.get_base_sequence(),
        .record_count = batch.get_record_count(),
        .base_offset = batch.get_base_offset(),
        .append_time = get_append_time(batch),
        .crc = stores_crcs_ ? std::optional(derive_records_crc(batch.get_bytes())) : std::nullopt};
    const std::int64_t producer_id = batch.get_producer_id();
    if (run_length < run.size() && !batches.empty() &&
        BatchView(batches).get_producer_id() == producer_id &&
        BatchView(batches).get_producer_epoch() == batch.get_producer_epoch() &&
        !BatchView(batches).is_marker()) {
      continue;
    }
    const std::uint32_t count = std::exchange(run_length, 0);
    rows_.add_batches(producer_id, batch.get_producer_epoch(), {run.data(), count}, log_time);
    const auto found = pending_.empty() ? pending_.end() : pending_.find(producer_id);
    if (found == pending_.end()) continue;
    found->second.proposed_count -= std::min(count, found->second.proposed_count);
    if (found->second.is_empty()) pending_.erase(found);
  }
}

void ProducerTable::expire_producers(const ExpireCommand& command,
                                     absl::FunctionRef<void(std::int64_t)> on_expired) {
  rows_.expire_producers(command.min_producer_time, on_expired);
  const LogTime min_gap_time = std::max(command.log_time, LogTime{}) - kRefusalLifetimeMs;
  absl::erase_if(pending_, [&](const auto& entry) {
    return entry.second.gap_time < min_gap_time &&
           !find_expected_position(entry.first, entry.second);
  });
  if (pending_.size() < pending_.capacity() / 4) pending_.rehash(0);
}

ProducerTable::Verdict ProducerTable::admit_batch(BatchView batch, bool can_append) {
  const std::int64_t producer_id = batch.get_producer_id();
  if (is_full() && !pending_.contains(producer_id) && !rows_.find_next_position(producer_id))
    return Verdict::kTableFull;
  Pending& pending = pending_[producer_id];
  const std::optional<Position> expected = find_expected_position(producer_id, pending);
  const Position position = get_position(batch);
  const bool is_next = is_next_position(position, expected) ||
                       (pending.proposed_count == 0 && follows_reused_sequence(rows_, batch));
  if (is_next && can_append) {
    pending.record_proposal(batch);
    return Verdict::kAppend;
  }
  if (is_next || !expected) {
    hit_probe<"partition.idempotent_batch_refused">();
    pending.refused = std::min(pending.refused.value_or(position), position);
    return can_append ? Verdict::kUnknownProducer : Verdict::kRefuse;
  }
  if (pending.is_empty()) pending_.erase(producer_id);
  return find_original(batch) ? Verdict::kDuplicate : Verdict::kDefer;
}

bool ProducerTable::record_resumable_gap(BatchView batch, Offset max_offset) {
  const std::int64_t producer_id = batch.get_producer_id();
  const std::optional<ProducerState> state = rows_.find_producer(producer_id);
  const std::optional<Position> expected = rows_.find_next_position(producer_id);
  const Position position = get_position(batch);
  if (!state || !expected || state->window.back().base_offset >= max_offset ||
      position.epoch < expected->epoch || !is_later_position(position, *expected)) {
    return false;
  }
  Pending& pending = pending_[producer_id];
  if (pending.proposed_count > 0) return false;
  pending.refused = std::min(pending.refused.value_or(position), position);
  return true;
}

ProducerTable::Verdict ProducerTable::resume_producer(BatchView batch, LogTime log_time,
                                                      std::int64_t timeout_ms) {
  Pending& pending = pending_.at(batch.get_producer_id());
  if (!pending.gap_time) pending.gap_time = log_time;
  // A client retries its oldest batch first.
  if (get_position(batch) != pending.refused || log_time - *pending.gap_time < timeout_ms) {
    return Verdict::kRefuse;
  }
  pending.record_proposal(batch);
  return Verdict::kAppend;
}

ProducerTable::Verdict ProducerTable::admit_reused_sequences(BatchView batch, bool can_append) {
  if (!can_append) return Verdict::kRefuse;
  if (!starts_at_last_batch(batch)) return Verdict::kDefer;
  Pending& pending = pending_[batch.get_producer_id()];
  if (pending.proposed_count > 0) return Verdict::kDefer;
  pending.record_proposal(batch);
  return Verdict::kAppend;
}

std::optional<ProducerBatch> ProducerTable::find_same_start(BatchView batch) const {
  const std::optional<ProducerState> state = rows_.find_producer(batch.get_producer_id());
  if (!state || state->epoch != batch.get_producer_epoch()) return std::nullopt;
  for (const ProducerBatch& stored : std::views::reverse(state->window)) {
    if (stored.base_sequence == batch.get_base_sequence()) return stored;
  }
  return std::nullopt;
}

std::optional<ProducerBatch> ProducerTable::find_original(BatchView batch) const {
  const std::optional<ProducerBatch> stored = find_same_start(batch);
  return stored && stored->record_count == batch.get_record_count() ? stored : std::nullopt;
}

bool ProducerTable::may_have_stored(BatchView batch) const {
  const auto found = pending_.find(batch.get_producer_id());
  const std::optional<Position> expected = find_expected_position(
      batch.get_producer_id(), found != pending_.end() ? found->second : Pending{});
  const Position position = get_position(batch);
  return expected && position.epoch == expected->epoch && !is_later_position(position, *expected);
}

bool ProducerTable::starts_at_last_batch(BatchView batch) const {
  const std::optional<ProducerState> state = rows_.find_producer(batch.get_producer_id());
  return state && state->epoch == batch.get_producer_epoch() &&
         state->window.back().base_sequence == batch.get_base_sequence();
}

Status ProducerTable::classify_error(BatchView batch, LogTime log_time) {
  const std::optional<Position> expected = rows_.find_next_position(batch.get_producer_id());
  if (!expected) return Status::kRetry;
  const Position position = get_position(batch);
  if (position.epoch < expected->epoch) return Status::kInvalidProducerEpoch;
  // The gap is not the client's fault if a predecessor was refused, or has arrived since.
  const auto found = pending_.find(batch.get_producer_id());
  const bool may_close_gap =
      found != pending_.end() && (found->second.refused || found->second.proposed_count > 0);
  if (may_close_gap || is_next_position(position, expected) ||
      follows_reused_sequence(rows_, batch))
    return Status::kRetry;
  if (!is_later_position(position, *expected)) return Status::kOutOfOrderSequence;
  std::optional<LogTime>& gap_time = pending_[batch.get_producer_id()].gap_time;
  if (!gap_time) gap_time = log_time;
  return log_time - *gap_time < kSequenceGapTimeoutMs ? Status::kRetry
                                                      : Status::kOutOfOrderSequence;
}

void ProducerTable::discard_refusals() {
  absl::erase_if(pending_, [](const auto& entry) { return entry.second.proposed_count == 0; });
}

void ProducerTable::discard_proposals() { pending_.clear(); }

}  // namespace vrlog::partition
