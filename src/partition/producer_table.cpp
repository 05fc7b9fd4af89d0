#include "partition/producer_table.h"

#include "base/probe.h"

namespace vrlog::partition {

ProducerTable::Position ProducerTable::Slot::get_expected_position() const {
  if (proposed_count > 0) return proposed_end;
  const ProducerBatch& last = state.window.back();
  return Position{state.epoch, advance_sequence(last.base_sequence, last.record_count)};
}

bool ProducerTable::Slot::is_next_position(Position position) const {
  // An unknown producer has expired, or its first batch was lost or overtaken. A client retries its
  // oldest batch first, so a refused batch that returns has no predecessor in flight.
  if (!is_known()) return position.sequence == 0 || position == refused;
  const Position expected = get_expected_position();
  return position == expected || (position.epoch > expected.epoch && position.sequence == 0);
}

bool ProducerTable::Slot::is_later_position(Position position) const {
  const Position expected = get_expected_position();
  return position.epoch > expected.epoch ||
         advance_sequence(position.sequence, -expected.sequence) <= INT32_MAX / 2;
}

void ProducerTable::apply_batch(BatchView batch, LogTime log_time) {
  Slot& slot = slots_[batch.get_producer_id()];
  if (slot.proposed_count > 0) --slot.proposed_count;
  ProducerState& state = slot.state;
  if (state.epoch != batch.get_producer_epoch()) state.window.clear();
  if (state.window.size() < kProducerWindowSize) {
    state.window.emplace_back();
  } else {
    std::shift_left(state.window.begin(), state.window.end(), 1);
  }
  state.window.back() = {.base_sequence = batch.get_base_sequence(),
                         .record_count = batch.get_record_count(),
                         .base_offset = batch.get_base_offset(),
                         .append_time = get_append_time(batch)};
  state.producer_id = batch.get_producer_id();
  state.epoch = batch.get_producer_epoch();
  state.last_time = log_time;
}

void ProducerTable::expire_producers(LogTime min_time) {
  for (auto& [producer_id, slot] : slots_) {
    if (slot.state.last_time < min_time) slot.state.window.clear();
  }
  erase_unknown_producers();
}

std::vector<ProducerState> ProducerTable::save_producers() const {
  std::vector<std::pair<std::int64_t, const ProducerState*>> sorted;
  for (const auto& [producer_id, slot] : slots_) {
    if (!slot.state.window.empty()) sorted.emplace_back(producer_id, &slot.state);
  }
  std::ranges::sort(sorted);
  std::vector<ProducerState> producers;
  producers.reserve(sorted.size());
  for (const auto& [producer_id, state] : sorted) producers.push_back(*state);
  return producers;
}

void ProducerTable::load_producers(std::vector<ProducerState> producers) {
  slots_.clear();
  slots_.reserve(producers.size());
  for (ProducerState& state : producers) std::swap(slots_[state.producer_id].state, state);
}

ProducerTable::Verdict ProducerTable::admit_batch(BatchView batch, bool can_append) {
  if (slots_.size() >= kMaxProducerCount && !slots_.contains(batch.get_producer_id())) {
    return Verdict::kRefuse;
  }
  Slot& slot = slots_[batch.get_producer_id()];
  const Position position = get_position(batch);
  const bool is_next = slot.is_next_position(position);
  if (is_next && can_append) {
    ++slot.proposed_count;
    slot.proposed_end = {position.epoch,
                         advance_sequence(position.sequence, batch.get_record_count())};
    slot.refused.reset();
    slot.gap_time.reset();
    return Verdict::kAppend;
  }
  if (is_next || !slot.is_known()) {
    hit_probe<"partition.idempotent_batch_refused">();
    slot.refused = std::min(slot.refused.value_or(position), position);
    return Verdict::kRefuse;
  }
  return find_original(batch) != nullptr ? Verdict::kDuplicate : Verdict::kDefer;
}

const ProducerBatch* ProducerTable::find_original(BatchView batch) const {
  const auto slot = slots_.find(batch.get_producer_id());
  if (slot == slots_.end() || slot->second.state.epoch != batch.get_producer_epoch())
    return nullptr;
  for (const ProducerBatch& original : slot->second.state.window) {
    if (original.base_sequence == batch.get_base_sequence() &&
        original.record_count == batch.get_record_count()) {
      return &original;
    }
  }
  return nullptr;
}

Status ProducerTable::classify_error(BatchView batch, LogTime log_time) {
  const auto found = slots_.find(batch.get_producer_id());
  if (found == slots_.end() || found->second.state.window.empty()) return Status::kRetry;
  Slot& slot = found->second;
  if (batch.get_producer_epoch() < slot.state.epoch) return Status::kInvalidProducerEpoch;
  // The gap is not the client's fault if a predecessor was refused, or has arrived since.
  const bool may_close_gap =
      slot.refused || slot.proposed_count > 0 || slot.is_next_position(get_position(batch));
  if (may_close_gap) return Status::kRetry;
  if (!slot.is_later_position(get_position(batch))) return Status::kOutOfOrderSequence;
  if (!slot.gap_time) slot.gap_time = log_time;
  return log_time - *slot.gap_time < kSequenceGapTimeoutMs ? Status::kRetry
                                                           : Status::kOutOfOrderSequence;
}

void ProducerTable::discard_proposals() {
  for (auto& [producer_id, slot] : slots_) {
    slot.proposed_count = 0;
    slot.refused.reset();
    slot.gap_time.reset();
  }
  erase_unknown_producers();
}

void ProducerTable::erase_unknown_producers() {
  absl::erase_if(slots_, [](const auto& entry) { return !entry.second.is_known(); });
  if (slots_.size() < slots_.capacity() / 4) slots_.rehash(0);
}

}  // namespace vrlog::partition
