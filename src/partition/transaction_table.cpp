#include "partition/transaction_table.h"

#include <string_view>

namespace vrlog::partition {
namespace {

auto find_first_range(std::span<const AbortedRange> ranges, Offset start) {
  return std::ranges::lower_bound(ranges, start, {}, &AbortedRange::marker_offset);
}

}  // namespace

Record make_marker_record(Decision decision, std::int64_t timestamp) {
  using namespace std::string_view_literals;
  // Each starts with the version 0. The type and the coordinator's epoch follow.
  return {.timestamp = timestamp,
          .key = decision == Decision::kCommit ? "\0\0\0\1"sv : "\0\0\0\0"sv,
          .value = "\0\0\0\0\0\0"sv};
}

Buffer build_marker(std::int64_t producer_id, std::int16_t epoch, Decision decision,
                    std::int64_t timestamp) {
  const Record record = make_marker_record(decision, timestamp);
  return build_batch({&record, 1},
                     {.producer_id = producer_id,
                      .producer_epoch = epoch,
                      .attributes = storage::kTransactionalBit | storage::kControlBit});
}

Result<Decision> parse_marker(BatchView batch) {
  Decision decision = Decision::kAbort;
  TRY(for_each_record(batch.get_bytes(), [&](const Record& record) {
    if (record.key.value_or("").ends_with('\1')) decision = Decision::kCommit;
  }));
  return decision;
}

bool is_aborted(BatchView batch, std::span<const AbortedRange> ranges) {
  if (!batch.is_transactional() || batch.is_marker()) return false;
  const Offset offset = batch.get_base_offset();
  for (auto range = find_first_range(ranges, offset); range != ranges.end(); ++range) {
    if (range->producer_id == batch.get_producer_id()) return range->first_offset <= offset;
    if (range->stable_offset > offset) break;
  }
  return false;
}

std::vector<AbortedRange> TransactionTable::list_aborted_ranges(Offset start, Offset end) const {
  const std::span<const AbortedRange> ranges = aborted_ranges;
  std::vector<AbortedRange> found;
  for (auto range = find_first_range(ranges, start); range != ranges.end(); ++range) {
    if (range->first_offset < end) found.push_back(*range);
    if (range->stable_offset >= end) break;
  }
  return found;
}

std::optional<LogTime> TransactionTable::find_oldest_start() const {
  if (open_offsets.empty()) return std::nullopt;
  return std::ranges::find_if(producers,
                              [this](const auto& entry) {
                                return entry.second.first_offset == *open_offsets.begin();
                              })
      ->second.change_time;
}

Result<> TransactionTable::apply_batch(BatchView batch, LogTime log_time) {
  const auto found = producers.find(batch.get_producer_id());
  if (found == producers.end() || !found->second.position.is_open) {
    return make_error(ErrorCode::kCorruption,
                      "producer_id={} has no open transaction for the batch at offset={}",
                      batch.get_producer_id(), batch.get_base_offset());
  }
  TransactionalProducer& producer = found->second;
  end_offset = batch.get_end_offset();
  if (!producer.first_offset) {
    producer.first_offset = *open_offsets.insert(batch.get_base_offset()).first;
    producer.change_time = log_time;
  }
  if (!batch.is_marker()) return {};
  producer.change_time = log_time;
  end_transaction(found->first, TRY(parse_marker(batch)), batch.get_base_offset());
  return {};
}

void TransactionTable::end_transaction(std::int64_t producer_id, Decision decision,
                                       Offset marker_offset) {
  TransactionalProducer& producer = producers.at(producer_id);
  const Offset first_offset = std::exchange(producer.first_offset, std::nullopt).value();
  open_offsets.erase(first_offset);
  producer.end_transaction(decision == Decision::kAbort);
  if (decision == Decision::kAbort) {
    aborted_ranges.push_back(
        {producer_id, first_offset, marker_offset, get_stable_offset(end_offset)});
  }
}

void TransactionTable::apply_command(const TransactionCommand& command) {
  for (const auto& [producer_id, state] : command.producers) {
    TransactionalProducer& producer = producers[producer_id];
    static_cast<ParticipantState&>(producer) = state;
    if (!producer.first_offset) producer.change_time = command.log_time;
  }
  for (const std::int64_t producer_id : command.expired_ids) producers.erase(producer_id);
}

void TransactionTable::trim_ranges(Offset start) {
  aborted_ranges.erase(
      aborted_ranges.begin(),
      std::ranges::lower_bound(aborted_ranges, start, {}, &AbortedRange::marker_offset));
}

}  // namespace vrlog::partition
