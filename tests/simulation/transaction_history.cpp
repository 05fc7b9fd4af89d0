#include "transaction_history.h"

#include "base/check.h"

namespace vrlog::simulation {

std::size_t TransactionHistory::begin_transaction() {
  transactions_.emplace_back();
  return transactions_.size() - 1;
}

void TransactionHistory::record_write(std::size_t index, std::int32_t partition) {
  transactions_.at(index).offsets.try_emplace(partition);
}

void TransactionHistory::record_commit_request(std::size_t index) {
  transactions_.at(index).state = State::kCommitRequested;
}

void TransactionHistory::record_outcome(std::size_t index, bool is_committed) {
  Transaction& transaction = transactions_.at(index);
  transaction.state = is_committed ? State::kCommitted : State::kAborted;
  for (const auto& [partition, offset] : transaction.offsets) {
    CHECK(is_committed || !offset, "aborted read: transaction={} was visible in partition={}",
          index, partition);
  }
}

void TransactionHistory::observe_record(std::size_t index, std::int32_t partition, Offset offset) {
  Transaction& transaction = transactions_.at(index);
  CHECK(transaction.state == State::kCommitRequested || transaction.state == State::kCommitted,
        "aborted read: partition={} offset={} has transaction={}, which is open or aborted",
        partition, offset, index);
  const std::optional<Offset> known = std::exchange(transaction.offsets.at(partition), offset);
  CHECK(known.value_or(offset) == offset,
        "duplicate: transaction={} has a second offset={} in partition={}", index, offset,
        partition);
}

void TransactionHistory::check_complete_read(std::int32_t partition,
                                             const Observations& observations) const {
  for (std::size_t index = 0; index < transactions_.size(); ++index) {
    const Transaction& transaction = transactions_[index];
    CHECK(transaction.state != State::kCommitted || !transaction.offsets.contains(partition) ||
              observations.contains(index),
          "atomicity: partition={} lacks the committed transaction={}", partition, index);
  }
}

}  // namespace vrlog::simulation
