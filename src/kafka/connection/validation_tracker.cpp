#include "kafka/connection/validation_tracker.h"

namespace vrlog::kafka {
namespace {

// Bounds the entries of deleted topics on a long-lived connection.
constexpr std::size_t kMaxPartitionCount = 100'000;

}  // namespace

void ValidationTracker::record_fetch(GroupId group, std::int32_t current_leader_epoch) {
  if (current_leader_epoch >= 0) get_validation(group, current_leader_epoch).has_fetched = true;
}

bool ValidationTracker::claim_refusal(GroupId group, const protocol::EpochPartition& query,
                                      bool has_intermediate_records, MonotonicTime arrival_time,
                                      MonotonicTime now) {
  Validation& validation = get_validation(group, query.current_leader_epoch);
  // Only a Metadata response changes the epoch of a query, or repeats it before the retry delay.
  const bool has_current_position =
      validation.refusal_count > 0 && (query.leader_epoch != validation.refused_epoch ||
                                       arrival_time < validation.refusal_time + kClientRetryDelay);
  validation.is_answered |= !(has_intermediate_records || validation.has_fetched) ||
                            has_current_position || validation.refusal_count == kMaxRefusalCount;
  if (validation.is_answered) return false;
  ++validation.refusal_count;
  validation.refused_epoch = query.leader_epoch;
  validation.refusal_time = now;
  return true;
}

ValidationTracker::Validation& ValidationTracker::get_validation(
    GroupId group, std::int32_t current_leader_epoch) {
  if (validations_.size() > kMaxPartitionCount) validations_.clear();
  Validation& validation = validations_[group];
  if (validation.current_leader_epoch != current_leader_epoch)
    validation = {.current_leader_epoch = current_leader_epoch};
  return validation;
}

}  // namespace vrlog::kafka
