#include "kafka/connection/refusal_tracker.h"

#include "base/probe.h"

namespace vrlog::kafka {

using namespace protocol;

KafkaError RefusalTracker::check_predecessor(const BatchIdentity& batch) {
  const auto iterator = refusals_.find({batch.group, batch.producer_id});
  if (iterator == refusals_.end()) return kNoError;
  const Refusal& refusal = iterator->second;
  if (batch.producer_epoch != refusal.producer_epoch ||
      !is_at_or_after(batch.base_sequence, refusal.next_sequence)) {
    refusals_.erase(iterator);
    return kNoError;
  }
  // The sequences between went to another connection, so only the partition can decide.
  if (batch.base_sequence != refusal.next_sequence) return kNoError;
  hit_probe<"kafka.successor_refused">();
  return refusal.error;
}

KafkaError RefusalTracker::update_refusal(const BatchIdentity& batch, KafkaError error) {
  const std::pair key(batch.group, batch.producer_id);
  const std::int32_t next_sequence =
      partition::advance_sequence(batch.base_sequence, batch.record_count);
  const auto iterator = refusals_.find(key);
  if (iterator == refusals_.end() || iterator->second.producer_epoch != batch.producer_epoch) {
    if (batch.producer_id >= 0 && is_retriable(error)) {
      refusals_[key] = {batch.producer_epoch, batch.base_sequence, next_sequence, error};
    }
    return error;
  }
  Refusal& refusal = iterator->second;
  // This batch was already submitted when a later one was refused on arrival.
  if (!is_at_or_after(batch.base_sequence, refusal.first_sequence)) return error;
  if (!is_retriable(error) && error != kOutOfOrderSequenceNumber) {
    refusals_.erase(iterator);
    return error;
  }
  if (is_at_or_after(next_sequence, refusal.next_sequence)) refusal.next_sequence = next_sequence;
  return refusal.error;
}

}  // namespace vrlog::kafka
