#pragma once

#include <map>
#include <set>
#include <span>

#include "base/result.h"
#include "partition/command.h"
#include "partition/record_batch.h"

namespace vrlog::partition {

// A primary refuses the first batch of a transaction beyond these counts.
inline constexpr std::size_t kMaxTransactionalProducerCount = 10'000;
inline constexpr std::size_t kMaxAbortedRangeCount = 100'000;

// The batches of producer_id in [first_offset, marker_offset) are aborted.
struct AbortedRange {
  std::int64_t producer_id = 0;
  Offset first_offset;
  Offset marker_offset;
  // The last stable offset after the abort. No later range starts below it.
  Offset stable_offset;

  bool operator==(const AbortedRange&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("producer_id", self.producer_id);
    field("first_offset", self.first_offset);
    field("marker_offset", self.marker_offset);
    field("stable_offset", self.stable_offset);
  }
};

struct TransactionalProducer : ParticipantState {
  // That of the first batch of the open transaction, once it has one.
  std::optional<Offset> first_offset;
  // When that batch was appended, or else when the row last changed.
  LogTime change_time;

  static void visit_fields(auto& self, auto& field) {
    ParticipantState::visit_fields(self, field);
    field("first_offset", self.first_offset);
    field("change_time", self.change_time);
  }
};

Record make_marker_record(Decision decision, std::int64_t timestamp);
// Returns the control batch that ends a transaction, as Kafka writes it.
Buffer build_marker(std::int64_t producer_id, std::int16_t epoch, Decision decision,
                    std::int64_t timestamp);
Result<Decision> parse_marker(storage::BatchView batch);
// Whether batch holds records of one of ranges, which are ordered by marker_offset.
bool is_aborted(storage::BatchView batch, std::span<const AbortedRange> ranges);

// The replicated transactions of a data partition.
struct TransactionTable {
  // By producer ID.
  std::map<std::int64_t, TransactionalProducer> producers;
  // The first_offset of each of producers that has one.
  std::set<Offset> open_offsets;
  // By marker_offset.
  std::vector<AbortedRange> aborted_ranges;
  // The end of the last transactional batch or marker.
  Offset end_offset;

  // Returns the offset below which every transaction has ended.
  Offset get_stable_offset(Offset log_end) const {
    return open_offsets.empty() ? log_end : *open_offsets.begin();
  }
  // Returns the ranges that have a batch or their marker in [start, end).
  std::vector<AbortedRange> list_aborted_ranges(Offset start, Offset end) const;
  // Returns when the oldest open transaction got its first batch.
  std::optional<LogTime> find_oldest_start() const;

  // batch is transactional.
  Result<> apply_batch(storage::BatchView batch, LogTime log_time);
  // Ends the open transaction of producer_id, which has records, at marker_offset.
  void end_transaction(std::int64_t producer_id, Decision decision, Offset marker_offset);
  void apply_command(const TransactionCommand& command);
  // Call it once no batch below start can be read any more.
  void trim_ranges(Offset start);

  static void visit_fields(auto& self, auto& field) {
    field("producers", self.producers);
    field("open_offsets", self.open_offsets);
    field("aborted_ranges", self.aborted_ranges);
    field("end_offset", self.end_offset);
  }
};

}  // namespace vrlog::partition
