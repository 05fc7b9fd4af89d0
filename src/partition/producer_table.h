#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "partition/idle_producers.h"
#include "partition/record_batch.h"

namespace vrlog::partition {

// A primary refuses new producers once its table has room for this many batches, because evicting
// a producer would admit its duplicates.
inline constexpr std::size_t kMaxProducerBatchCount = 1'250'000;

// How long a gap in a producer's sequences gets a retriable error. When librdkafka changes leaders,
// a batch can reach the new one before the retry of its predecessor.
inline constexpr std::int64_t kSequenceGapTimeoutMs = 30'000;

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
    // The same, because the producer is new and the table is full.
    kTableFull,
    // The producer is unknown, and the batch is not its first. Call resume_producer.
    kUnknownProducer,
    // The batch repeats one that is not committed yet, or is in error. Call classify_error once the
    // earlier proposals are applied and leadership is confirmed.
    kDefer,
  };

  std::size_t get_size() const { return slots_.size() + idle_.get_states().size(); }
  // An active producer counts as a whole window.
  std::size_t get_batch_count() const {
    return (slots_.size() * kProducerWindowSize) + idle_.get_batch_count();
  }
  bool is_full() const { return get_batch_count() >= kMaxProducerBatchCount; }
  bool is_half_full() const { return get_batch_count() >= kMaxProducerBatchCount / 2; }

  void apply_batch(BatchView batch, LogTime log_time);
  // Passes the ID of each producer that expires to on_expired, in no particular order.
  void expire_producers(const ExpireCommand& command,
                        absl::FunctionRef<void(std::int64_t)> on_expired);
  // The replicated state, ordered by producer ID.
  std::vector<ProducerState> save_producers() const;
  void load_producers(std::vector<ProducerState> producers);

  // Decides on a batch that the primary received. It is never kAppend unless can_append.
  Verdict admit_batch(BatchView batch, bool can_append);
  // Returns kAppend once the predecessors of batch have had timeout_ms to arrive, or else kRefuse.
  Verdict resume_producer(BatchView batch, LogTime log_time, std::int64_t timeout_ms);
  const ProducerBatch* find_original(BatchView batch);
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
    ActiveProducerState state;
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
    void record_proposal(BatchView batch);
  };

  static Position get_position(BatchView batch) {
    return {.epoch = batch.get_producer_epoch(), .sequence = batch.get_base_sequence()};
  }

  // The producers that are made active before all idle ones are moved to idle_.
  static constexpr std::size_t kActivationLimit = 50'000;

  // Makes an idle producer active. Returns null for a producer that is not in the table.
  Slot* find_slot(std::int64_t producer_id);
  Slot& add_slot(std::int64_t producer_id);
  void deactivate_producers();
  // Keeps the unknown producers that were first refused at min_gap_time or later.
  void erase_unknown_producers(LogTime min_gap_time);

  // Which of these two holds a producer is not replicated.
  absl::flat_hash_map<std::int64_t, Slot> slots_;
  IdleProducers idle_;
  std::size_t activation_count_ = 0;
};

}  // namespace vrlog::partition
