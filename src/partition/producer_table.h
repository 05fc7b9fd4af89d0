#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "partition/producer_rows.h"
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
    // A batch with these sequences is committed. find_original returns it.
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

  const ProducerRows& get_rows() const { return rows_; }
  ProducerRows freeze_rows() { return rows_.freeze_rows(); }
  void load_rows(ProducerRows rows);

  bool is_empty() const { return rows_.get_producer_count() == 0 && pending_.empty(); }
  // A producer with a proposed or refused batch counts as a further window.
  std::size_t get_batch_count() const {
    return rows_.get_batch_count() + (pending_.size() * kProducerWindowSize);
  }
  bool is_full() const { return get_batch_count() >= kMaxProducerBatchCount; }
  bool is_half_full() const { return get_batch_count() >= kMaxProducerBatchCount / 2; }

  // Decides whether apply_batches stores CRCs, and removes them if version has none.
  void select_format(FormatVersion version);
  // batches must be whole. Those that are not idempotent change nothing.
  void apply_batches(Bytes batches, LogTime log_time);
  // See ProducerRows::expire_producers.
  void expire_producers(const ExpireCommand& command,
                        absl::FunctionRef<void(std::int64_t)> on_expired);

  // Decides on a batch that the primary received. It is never kAppend unless can_append.
  Verdict admit_batch(BatchView batch, bool can_append);
  // Follows kDefer. If batch leaves a gap behind a last batch below max_offset, records its refusal
  // and returns true. Call resume_producer then.
  bool record_resumable_gap(BatchView batch, Offset max_offset);
  // Returns kAppend once the predecessors of batch have had timeout_ms to arrive, or else kRefuse.
  Verdict resume_producer(BatchView batch, LogTime log_time, std::int64_t timeout_ms);
  // Follows kDuplicate or kDefer if the result of find_same_start has other records.
  Verdict admit_reused_sequences(BatchView batch, bool can_append);
  // Returns the latest committed batch with the epoch and the base sequence of batch.
  std::optional<ProducerBatch> find_same_start(BatchView batch) const;
  // The same if the record counts are equal too.
  std::optional<ProducerBatch> find_original(BatchView batch) const;
  // Whether a committed or proposed batch has the epoch of batch, and its first sequence or a later
  // one.
  bool may_have_stored(BatchView batch) const;
  // Whether find_same_start returns the producer's last committed batch.
  bool starts_at_last_batch(BatchView batch) const;
  // Returns the error of a deferred batch that has no original.
  Status classify_error(BatchView batch, LogTime log_time);
  void discard_refusals();
  // Forgets the proposed and the refused batches.
  void discard_proposals();

 private:
  using Position = ProducerPosition;

  // What only the primary knows about a producer.
  struct Pending {
    std::uint32_t proposed_count = 0;
    // What follows the last proposed batch, if proposed_count is positive.
    Position proposed_end;
    // The lowest batch that got a retriable error since the producer's last accepted batch.
    std::optional<Position> refused;
    // When a batch first left a gap since then.
    std::optional<LogTime> gap_time;

    bool is_empty() const { return proposed_count == 0 && !refused && !gap_time; }
    void record_proposal(BatchView batch);
  };

  static Position get_position(BatchView batch) {
    return {.epoch = batch.get_producer_epoch(), .sequence = batch.get_base_sequence()};
  }

  // Returns the start of the producer's next batch, unless the producer is unknown.
  std::optional<Position> find_expected_position(std::int64_t producer_id,
                                                 const Pending& pending) const;

  ProducerRows rows_;
  bool stores_crcs_ = false;
  // Has only the producers with a proposed or refused batch, or a gap.
  absl::flat_hash_map<std::int64_t, Pending> pending_;
};

}  // namespace vrlog::partition
