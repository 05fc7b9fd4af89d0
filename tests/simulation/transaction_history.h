#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string_view>

#include "base/ids.h"

namespace vrlog::simulation {

inline constexpr std::string_view kLedgerTopicName = "ledger";
inline constexpr std::int32_t kLedgerPartitionCount = 2;

// Checks what read_committed consumers see against what producers were told. A transaction writes
// one record, whose value is its index, to each of its partitions.
class TransactionHistory {
 public:
  // The offset at which one consumer has seen each transaction.
  using Observations = std::map<std::size_t, Offset>;

  std::size_t begin_transaction();
  void record_write(std::size_t index, std::int32_t partition);
  void record_commit_request(std::size_t index);
  void record_outcome(std::size_t index, bool is_committed);
  void observe_record(std::size_t index, std::int32_t partition, Offset offset);
  // observations are those of a consumer that has read all of partition after the last outcome.
  void check_complete_read(std::int32_t partition, const Observations& observations) const;

 private:
  enum class State : std::uint8_t { kOpen, kCommitRequested, kCommitted, kAborted };

  struct Transaction {
    State state = State::kOpen;
    // By partition. An offset is present once a consumer has seen the record.
    std::map<std::int32_t, std::optional<Offset>> offsets;
  };

  std::deque<Transaction> transactions_;
};

}  // namespace vrlog::simulation
