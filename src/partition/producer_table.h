#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <optional>
#include <vector>

#include "partition/command.h"
#include "partition/record_batch.h"

namespace vrlog::partition {

// Kafka clients keep at most this many batches of a partition in flight.
inline constexpr std::size_t kProducerWindowSize = 5;
// A primary refuses new producers at this count, because evicting one would admit its duplicates.
inline constexpr std::size_t kMaxProducerCount = 100'000;

// How long a gap in a producer's sequences gets a retriable error. When librdkafka changes leaders,
// a batch can reach the new one before the retry of its predecessor.
inline constexpr std::int64_t kSequenceGapTimeoutMs = 30'000;

// Returns the sequence after record_count records, modulo 2^31.
constexpr std::int32_t advance_sequence(std::int32_t sequence, std::int64_t record_count) {
  return static_cast<std::int32_t>((sequence + record_count) & INT32_MAX);
}

static_assert(advance_sequence(INT32_MAX, 2) == 1);

struct ProducerBatch {
  std::int32_t base_sequence = 0;
  std::int32_t record_count = 0;
  Offset base_offset;
  std::int64_t append_time = 0;

  static void visit_fields(auto& self, auto& field) {
    field("base_sequence", self.base_sequence);
    field("record_count", self.record_count);
    field("base_offset", self.base_offset);
    field("append_time", self.append_time);
  }
};

struct ProducerState {
  std::int64_t producer_id = 0;
  std::int16_t epoch = 0;
  LogTime last_time;
  // The last batches of epoch, oldest first.
  absl::InlinedVector<ProducerBatch, kProducerWindowSize> window;

  static void visit_fields(auto& self, auto& field) {
    field("producer_id", self.producer_id);
    field("epoch", self.epoch);
    field("last_time", self.last_time);
    field("window", self.window);
  }
};

// The idempotent producers of a partition: their replicated state and, on the primary, their
// proposed and refused batches. Every batch passed to it must be idempotent.
class ProducerTable {
 public:
  enum class Verdict : std::uint8_t {
    // The batch is recorded as proposed, and the caller must propose it.
    kAppend,
    // The batch is committed already. find_original returns it.
    kDuplicate,
    // The batch must get a retriable error.
    kRefuse,
    // The batch repeats one that is not committed yet, or is in error. Call classify_error once the
    // earlier proposals are applied and leadership is confirmed.
    kDefer,
  };

  std::size_t get_size() const { return slots_.size(); }

  void apply_batch(BatchView batch, LogTime log_time);
  void expire_producers(LogTime min_time);
  // The replicated state, ordered by producer ID.
  std::vector<ProducerState> save_producers() const;
  void load_producers(std::vector<ProducerState> producers);

  // Decides on a batch that the primary received. It is never kAppend unless can_append.
  Verdict admit_batch(BatchView batch, bool can_append);
  const ProducerBatch* find_original(BatchView batch) const;
  // Returns the error of a deferred batch that has no original.
  Status classify_error(BatchView batch, LogTime log_time);
  // Forgets the proposed and the refused batches.
  void discard_proposals();

 private:
  struct Position {
    std::int32_t epoch = 0;
    std::int32_t sequence = 0;

    auto operator<=>(const Position&) const = default;
  };

  struct Slot {
    // Its window is empty if the producer has no applied batch.
    ProducerState state;
    std::uint32_t proposed_count = 0;
    // What follows the last proposed batch, if proposed_count is positive.
    Position proposed_end;
    // The lowest batch that got a retriable error since the producer's last accepted batch.
    std::optional<Position> refused;
    // When a batch first left a gap since then.
    std::optional<LogTime> gap_time;

    bool is_known() const { return proposed_count > 0 || !state.window.empty(); }
    // Returns the start of a known producer's next batch.
    Position get_expected_position() const;
    bool is_next_position(Position position) const;
    bool is_later_position(Position position) const;
  };

  static Position get_position(BatchView batch) {
    return {.epoch = batch.get_producer_epoch(), .sequence = batch.get_base_sequence()};
  }

  void erase_unknown_producers();

  absl::flat_hash_map<std::int64_t, Slot> slots_;
};

}  // namespace vrlog::partition
