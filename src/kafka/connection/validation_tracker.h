#pragma once

#include "base/ids.h"
#include "base/time.h"
#include "kafka/connection/partition_map.h"
#include "kafka/protocol/offsets.h"

namespace vrlog::kafka {

// The OffsetForLeaderEpoch queries of one librdkafka connection.
//
// librdkafka compares the answer with the position that it had at its latest Metadata response, not
// with the one that it asked about. If a Fetch response has moved the position to a later epoch in
// between, it sees a truncation, and skips or repeats records. FENCED_LEADER_EPOCH makes it request
// Metadata and ask again, about its current position.
class ValidationTracker {
 public:
  // librdkafka repeats a refused query unchanged after this delay, unless Metadata has arrived.
  static constexpr Duration kClientRetryDelay = 500ms;
  // Bounds the stall of a client whose Metadata always takes longer than kClientRetryDelay.
  static constexpr std::uint8_t kMaxRefusalCount = 3;

  void record_fetch(GroupId group, std::int32_t current_leader_epoch);

  // Returns whether to refuse query, which arrived at arrival_time, and records that decision.
  // has_intermediate_records: the log has records between the two epochs of query.
  bool claim_refusal(GroupId group, const protocol::EpochPartition& query,
                     bool has_intermediate_records, MonotonicTime arrival_time, MonotonicTime now);

 private:
  // Describes only current_leader_epoch.
  struct Validation {
    std::int32_t current_leader_epoch = -1;
    bool has_fetched = false;
    bool is_answered = false;
    std::uint8_t refusal_count = 0;
    std::int32_t refused_epoch = -1;
    MonotonicTime refusal_time;
  };

  Validation& get_validation(GroupId group, std::int32_t current_leader_epoch);

  PartitionMap<Validation> validations_;
};

}  // namespace vrlog::kafka
