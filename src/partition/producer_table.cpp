#include "partition/producer_table.h"

#include "base/probe.h"

namespace vrlog::partition {
namespace {

// How long the primary remembers that it has refused an unknown producer.
constexpr std::int64_t kRefusalLifetimeMs = 10 * kSequenceGapTimeoutMs;

}  // namespace

ProducerTable::Position ProducerTable::Slot::get_expected_position() const {
  if (proposed_count > 0) return proposed_end;
  const ProducerBatch& last = state.window.back();
  return Position{state.epoch, advance_sequence(last.base_sequence, last.record_count)};
}

bool ProducerTable::Slot::is_next_position(Position position) const {
  if (!is_known()) return position.sequence == 0;
  const Position expected = get_expected_position();
  return position == expected || (position.epoch > expected.epoch && position.sequence == 0);
}

bool ProducerTable::Slot::is_later_position(Position position) const {
  const Position expected = get_expected_position();
  return position.epoch > expected.epoch ||
         advance_sequence(position.sequence, -expected.sequence) <= INT32_MAX / 2;
}

void ProducerTable::Slot::record_proposal(BatchView batch) {
  ++proposed_count;
  proposed_end = {batch.get_producer_epoch(),
                  advance_sequence(batch.get_base_sequence(), batch.get_record_count())};
  refused.reset();
  gap_time.reset();
}

ProducerTable::Slot* ProducerTable::find_slot(std::int64_t producer_id) {
  if (const auto found = slots_.find(producer_id); found != slots_.end()) return &found->second;
  const std::optional<ProducerState> state = idle_.take_producer(producer_id);
  if (!state) return nullptr;
  Slot& slot = add_slot(producer_id);
  slot.state = state->convert_to<ActiveProducerState>();
  return &slot;
}

ProducerTable::Slot& ProducerTable::add_slot(std::int64_t producer_id) {
  if (activation_count_ == kActivationLimit) deactivate_producers();
  ++activation_count_;
  return slots_[producer_id];
}

void ProducerTable::deactivate_producers() {
  activation_count_ = 0;
  absl::erase_if(slots_, [this](const auto& entry) {
    const Slot& slot = entry.second;
    if (slot.proposed_count > 0 || slot.refused || slot.gap_time) return false;
    if (slot.is_known()) idle_.add_producer(slot.state.convert_to<ProducerState>());
    return true;
  });
}

void ProducerTable::apply_batch(BatchView batch, LogTime log_time) {
  Slot* found = find_slot(batch.get_producer_id());
  Slot& slot = found != nullptr ? *found : add_slot(batch.get_producer_id());
  if (slot.proposed_count > 0) --slot.proposed_count;
  ActiveProducerState& state = slot.state;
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

void ProducerTable::expire_producers(const ExpireCommand& command,
                                     absl::FunctionRef<void(std::int64_t)> on_expired) {
  for (auto& [producer_id, slot] : slots_) {
    if (slot.state.window.empty() || slot.state.last_time >= command.min_producer_time) continue;
    slot.state.window.clear();
    on_expired(producer_id);
  }
  idle_.expire_producers(command.min_producer_time, on_expired);
  erase_unknown_producers(std::max(command.log_time, LogTime{}) - kRefusalLifetimeMs);
}

std::vector<ProducerState> ProducerTable::save_producers() const {
  std::vector<std::pair<std::int64_t, const ActiveProducerState*>> sorted;
  for (const auto& [producer_id, slot] : slots_) {
    if (!slot.state.window.empty()) sorted.emplace_back(producer_id, &slot.state);
  }
  std::ranges::sort(sorted);
  std::vector<ProducerState> producers;
  producers.reserve(get_size());
  auto idle = idle_.get_states().begin();
  const auto idle_end = idle_.get_states().end();
  for (const auto& [producer_id, state] : sorted) {
    for (; idle != idle_end && idle->first < producer_id; ++idle) producers.push_back(idle->second);
    producers.push_back(state->convert_to<ProducerState>());
  }
  for (; idle != idle_end; ++idle) producers.push_back(idle->second);
  return producers;
}

void ProducerTable::load_producers(std::vector<ProducerState> producers) {
  *this = {};
  for (ProducerState& state : producers) idle_.add_producer(std::move(state));
}

ProducerTable::Verdict ProducerTable::admit_batch(BatchView batch, bool can_append) {
  Slot* found = find_slot(batch.get_producer_id());
  if (found == nullptr && is_full()) {
    // Deactivation frees room, but visits every slot.
    if (activation_count_ >= kActivationLimit / 50) deactivate_producers();
    if (is_full()) return Verdict::kTableFull;
  }
  Slot& slot = found != nullptr ? *found : add_slot(batch.get_producer_id());
  const Position position = get_position(batch);
  const bool is_next = slot.is_next_position(position);
  if (is_next && can_append) {
    slot.record_proposal(batch);
    return Verdict::kAppend;
  }
  if (is_next || !slot.is_known()) {
    hit_probe<"partition.idempotent_batch_refused">();
    slot.refused = std::min(slot.refused.value_or(position), position);
    return can_append ? Verdict::kUnknownProducer : Verdict::kRefuse;
  }
  return find_original(batch) != nullptr ? Verdict::kDuplicate : Verdict::kDefer;
}

ProducerTable::Verdict ProducerTable::resume_producer(BatchView batch, LogTime log_time,
                                                      std::int64_t timeout_ms) {
  Slot& slot = slots_.at(batch.get_producer_id());
  if (!slot.gap_time) slot.gap_time = log_time;
  // A client retries its oldest batch first.
  if (get_position(batch) != slot.refused || log_time - *slot.gap_time < timeout_ms) {
    return Verdict::kRefuse;
  }
  slot.record_proposal(batch);
  return Verdict::kAppend;
}

const ProducerBatch* ProducerTable::find_original(BatchView batch) {
  const Slot* slot = find_slot(batch.get_producer_id());
  if (slot == nullptr || slot->state.epoch != batch.get_producer_epoch()) return nullptr;
  for (const ProducerBatch& original : slot->state.window) {
    if (original.base_sequence == batch.get_base_sequence() &&
        original.record_count == batch.get_record_count()) {
      return &original;
    }
  }
  return nullptr;
}

Status ProducerTable::classify_error(BatchView batch, LogTime log_time) {
  Slot* found = find_slot(batch.get_producer_id());
  if (found == nullptr || found->state.window.empty()) return Status::kRetry;
  Slot& slot = *found;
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
  erase_unknown_producers({});
}

void ProducerTable::erase_unknown_producers(LogTime min_gap_time) {
  absl::erase_if(slots_, [&](const auto& entry) {
    return !entry.second.is_known() && entry.second.gap_time < min_gap_time;
  });
  if (slots_.size() < slots_.capacity() / 4) slots_.rehash(0);
}

}  // namespace vrlog::partition
