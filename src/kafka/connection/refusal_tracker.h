#pragma once

#include <map>

#include "base/ids.h"
#include "kafka/protocol/errors.h"
#include "partition/producer_state.h"
#include "storage/segment/batch_view.h"

namespace vrlog::kafka {

// Sequences wrap from 2^31 - 1 to 0.
constexpr bool is_at_or_after(std::int32_t sequence, std::int32_t reference) {
  return partition::advance_sequence(sequence, -std::int64_t{reference}) <= INT32_MAX / 2;
}

static_assert(is_at_or_after(0, INT32_MAX) && !is_at_or_after(INT32_MAX, 0));

struct BatchIdentity {
  GroupId group;
  // Negative unless the batch is idempotent.
  std::int64_t producer_id = -1;
  std::int16_t producer_epoch = -1;
  std::int32_t base_sequence = -1;
  std::int32_t record_count = 0;
};

inline BatchIdentity identify_batch(GroupId group, storage::BatchView batch) {
  return {group, batch.get_producer_id(), batch.get_producer_epoch(), batch.get_base_sequence(),
          batch.get_record_count()};
}

// Remembers the idempotent batches of one connection that got a retriable error, so that the
// batches which the client sent behind them get the same error. Clients treat either success or a
// sequence error there as fatal.
//
// A batch that repeats a sequence shows that the client has seen the error, and is never refused.
// The tracker therefore cannot block a producer that has meanwhile retried on another connection.
class RefusalTracker {
 public:
  // Returns the error of the refused batch that batch directly follows, or else kNoError.
  protocol::KafkaError admit_batch(const BatchIdentity& batch) {
    return refusals_.empty() ? protocol::kNoError : check_predecessor(batch);
  }

  // Records the result of batch, and returns the error to send for it.
  protocol::KafkaError record_result(const BatchIdentity& batch, protocol::KafkaError error) {
    return error == protocol::kNoError && refusals_.empty() ? error : update_refusal(batch, error);
  }

  std::size_t get_refusal_count() const { return refusals_.size(); }

  static void visit_fields(auto& self, auto& field) { field("refusals", self.refusals_); }

 private:
  // The sequences [first_sequence, next_sequence) were refused.
  struct Refusal {
    std::int16_t producer_epoch = 0;
    std::int32_t first_sequence = 0;
    std::int32_t next_sequence = 0;
    protocol::KafkaError error;

    static void visit_fields(auto& self, auto& field) {
      field("producer_epoch", self.producer_epoch);
      field("first_sequence", self.first_sequence);
      field("next_sequence", self.next_sequence);
      field("error", self.error);
    }
  };

  protocol::KafkaError check_predecessor(const BatchIdentity& batch);
  protocol::KafkaError update_refusal(const BatchIdentity& batch, protocol::KafkaError error);

  // By partition and producer ID.
  std::map<std::pair<GroupId, std::int64_t>, Refusal> refusals_;
};

}  // namespace vrlog::kafka
