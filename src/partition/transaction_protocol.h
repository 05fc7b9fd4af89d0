#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "format/features.h"

// What a transaction coordinator and its participants share. A participant is a data partition, or
// the coordinator partition of a consumer group. See docs/internals/transactions.md.
namespace vrlog::partition {

inline constexpr FormatVersion kTransactionVersion = get_first_version(Feature::kTransactions);
inline constexpr std::int32_t kMaxTransactionTimeoutMs = 3'600'000;

// The connection on which a request of a transactional producer arrived.
struct Sender {
  std::uint64_t connection_nonce = 0;
  // Increases with each request of the connection. It is 0 for a batch, which has a sequence.
  std::int64_t request_time = 0;
  // Unless it is 0, the request repeats one that was refused at this ConnectionFence::version.
  std::uint64_t proven_version = 0;

  static void visit_fields(auto& self, auto& field) {
    field("connection_nonce", self.connection_nonce);
    field("request_time", self.request_time);
    field("proven_version", self.proven_version);
  }
};

// Kafka's requests do not name their transaction, so a delayed one could join a later transaction.
// A client leaves a request unanswered only by abandoning its connection. The fence therefore
// admits one connection. Another one gets a retriable error, and replaces it by repeating the
// request, which an abandoned connection never does. spec/transactions.pml checks this rule.
struct ConnectionFence {
  std::uint64_t connection_nonce = 0;
  std::int64_t request_time = 0;
  // Increases with each change of the connection and each end of a transaction. While it is 0, the
  // fence admits every connection.
  std::uint64_t version = 0;

  bool operator==(const ConnectionFence&) const = default;

  bool admits_sender(const Sender& sender) const {
    if (sender.connection_nonce == connection_nonce) return sender.request_time >= request_time;
    return version == 0 || sender.proven_version == version;
  }

  void bind_sender(const Sender& sender) {
    if (connection_nonce != sender.connection_nonce) ++version;
    connection_nonce = sender.connection_nonce;
    request_time = sender.request_time;
  }

  static void visit_fields(auto& self, auto& field) {
    field("connection_nonce", self.connection_nonce);
    field("request_time", self.request_time);
    field("version", self.version);
  }
};

// The progress of one producer ID. It only increases.
struct TransactionPosition {
  std::int16_t epoch = 0;
  // That of the open transaction, or else of the next one.
  std::uint64_t number = 0;
  bool is_open = false;

  auto operator<=>(const TransactionPosition&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("epoch", self.epoch);
    field("number", self.number);
    field("is_open", self.is_open);
  }
};

// The only message from a coordinator to a participant. It opens a transaction, ends one, or does
// both, and is safe to repeat and to reorder.
struct TransactionUpdate {
  static constexpr FormatVersion kFirstVersion = kTransactionVersion;

  std::string transactional_id;
  std::int64_t producer_id = 0;
  TransactionPosition position;
  // The committed transactions that a participant may not have ended. Every other transaction below
  // position is aborted, or has ended everywhere.
  std::vector<std::uint64_t> committed_numbers;

  static void visit_fields(auto& self, auto& field) {
    field("transactional_id", self.transactional_id);
    field("producer_id", self.producer_id);
    field("position", self.position);
    field("committed_numbers", self.committed_numbers);
  }
};

enum class Decision : std::uint8_t { kAbort, kCommit };

// What a participant stores about one producer ID.
struct ParticipantState {
  std::string transactional_id;
  TransactionPosition position;
  ConnectionFence fence;

  bool operator==(const ParticipantState&) const = default;

  // Returns the decision on the open transaction, if update ends it.
  std::optional<Decision> find_decision(const TransactionUpdate& update) const {
    if (!position.is_open || update.position <= position) return std::nullopt;
    return std::ranges::count(update.committed_numbers, position.number) > 0 ? Decision::kCommit
                                                                             : Decision::kAbort;
  }

  // update is the first for its producer ID. Returns the update that ends producer_id, which has
  // this state, if that is its predecessor and has a transaction open. No other update does that
  // after the coordinator has lost the transaction.
  std::optional<TransactionUpdate> make_predecessor_update(std::int64_t producer_id,
                                                           const TransactionUpdate& update) const {
    // A late update of a predecessor has the lower number.
    if (!position.is_open || position.number >= update.position.number ||
        transactional_id != update.transactional_id)
      return std::nullopt;
    return TransactionUpdate{transactional_id,
                             producer_id,
                             {.epoch = INT16_MAX, .number = position.number + 1},
                             update.committed_numbers};
  }

  // A client commits only once its requests are answered, but can abort at any time.
  void end_transaction(bool may_have_late_request) {
    position = {.epoch = position.epoch, .number = position.number + 1};
    if (may_have_late_request) {
      fence = {.version = fence.version + 1};
    } else if (fence.version > 0) {
      ++fence.version;
    }
  }

  // Requires that find_decision returns nothing.
  void advance_position(const TransactionUpdate& update) {
    if (update.position <= position) return;
    if (update.position.epoch != position.epoch) fence = {};
    transactional_id = update.transactional_id;
    position = update.position;
  }

  static void visit_fields(auto& self, auto& field) {
    field("transactional_id", self.transactional_id);
    field("position", self.position);
    field("fence", self.fence);
  }
};

}  // namespace vrlog::partition
