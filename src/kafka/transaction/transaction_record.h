#pragma once

#include <algorithm>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "partition/transaction_protocol.h"

// What a coordinator partition stores about a transactional ID.
namespace vrlog::kafka {

struct ProducerIdentity {
  std::int64_t producer_id = -1;
  std::int16_t epoch = -1;

  bool operator==(const ProducerIdentity&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("producer_id", self.producer_id);
    field("epoch", self.epoch);
  }
};

// A transaction that some of its participants may not have ended.
struct DecidedTransaction {
  std::int64_t producer_id = -1;
  std::uint64_t number = 0;
  bool is_commit = false;
  // The producer's epoch after the decision. A higher one than its own fences it.
  std::int16_t next_epoch = 0;
  std::set<GroupId> participants;

  static void visit_fields(auto& self, auto& field) {
    field("producer_id", self.producer_id);
    field("number", self.number);
    field("is_commit", self.is_commit);
    field("next_epoch", self.next_epoch);
    field("participants", self.participants);
  }
};

struct TransactionRecord {
  std::int64_t producer_id = -1;
  partition::TransactionPosition position;
  // The one that may initialize again although its epoch has ended.
  ProducerIdentity previous_producer;
  // The latest ones whose last transaction was committed, oldest first.
  std::vector<ProducerIdentity> committed_producers;
  // The request that started the epoch. Absent if the coordinator did, by an abort.
  std::optional<Checksum> init_checksum;
  partition::ConnectionFence fence;
  std::int32_t timeout_ms = 0;
  // The wall time at which the last transaction opened. It is only reported.
  std::int64_t start_time_ms = -1;
  // For how long primaries have seen the open transaction, at least.
  std::int64_t elapsed_ms = 0;
  // Those of the open transaction.
  std::set<GroupId> participants;
  // Oldest first.
  std::vector<DecidedTransaction> decisions;

  ProducerIdentity get_producer() const { return {producer_id, position.epoch}; }
  bool has_committed(ProducerIdentity producer) const {
    return std::ranges::count(committed_producers, producer) > 0;
  }
  // Returns the update that moves a participant of the producer with this ID to target. Every
  // sender must build it here, because a participant aborts each transaction that it omits.
  partition::TransactionUpdate make_update(const std::string& transactional_id, std::int64_t id,
                                           partition::TransactionPosition target) const {
    partition::TransactionUpdate update{transactional_id, id, target};
    // The numbers continue across producer IDs, and the update also ends those before id.
    for (const DecidedTransaction& decision : decisions) {
      if (decision.is_commit) update.committed_numbers.push_back(decision.number);
    }
    return update;
  }
  // Stores the decision on the open transaction, and continues in next_epoch.
  void end_transaction(bool is_commit, std::int16_t next_epoch) {
    decisions.push_back({.producer_id = producer_id,
                         .number = position.number,
                         .is_commit = is_commit,
                         .next_epoch = next_epoch,
                         .participants = std::exchange(participants, {})});
    position = {.epoch = next_epoch, .number = position.number + 1};
    elapsed_ms = 0;
  }
  bool is_idle() const { return !position.is_open && decisions.empty(); }

  static void visit_fields(auto& self, auto& field) {
    field("producer_id", self.producer_id);
    field("position", self.position);
    field("previous_producer", self.previous_producer);
    field("committed_producers", self.committed_producers);
    field("init_checksum", self.init_checksum);
    field("fence", self.fence);
    field("timeout_ms", self.timeout_ms);
    field("start_time_ms", self.start_time_ms);
    field("elapsed_ms", self.elapsed_ms);
    field("participants", self.participants);
    field("decisions", self.decisions);
  }
};

struct TransactionChanged {
  static constexpr FormatVersion kFirstVersion = partition::kTransactionVersion;

  std::string transactional_id;
  TransactionRecord record;

  static void visit_fields(auto& self, auto& field) {
    field("transactional_id", self.transactional_id);
    field("record", self.record);
  }
};

}  // namespace vrlog::kafka
