#pragma once

#include <map>
#include <set>

#include "base/lifetime.h"
#include "partition/append_handler.h"

namespace vrlog::partition {

// The primary's side of a partition's transactions: admits a transactional batch only into its open
// transaction, and executes the coordinators' updates.
class TransactionHandler {
 public:
  TransactionHandler(Context& context, AppendHandler& appends)
      : context_(context), appends_(appends) {}

  void handle_append(const vsr::Request& request, Responder responder);
  void handle_request(UpdateTransactionRequest request, Responder responder);
  void handle_request(const DescribeProducersRequest& request, Responder responder);
  // Executes the updates that arrived since the last call. Precedes AppendHandler::flush_appends.
  void flush_updates();
  void stop_leading();
  // See vsr::StateMachine.
  std::string find_revert_blocker(FormatVersion version) const;

 private:
  struct PendingUpdate {
    TransactionUpdate update;
    Responder responder;
    Status status = Status::kOk;
  };

  // A producer's state after all proposals.
  struct ProposedProducer : TransactionalProducer {
    // The value of flush_count_ at the flush that proposes the latest change.
    std::uint64_t last_flush = 0;
  };

  const TransactionTable& get_table() const { return context_.state.log.transactions; }
  // Includes the proposed changes. Returns null for an unknown producer.
  const TransactionalProducer* find_producer(std::int64_t producer_id) const;
  ProposedProducer& change_producer(std::int64_t producer_id);
  bool is_producer_limit_reached() const;
  Status find_refusal(const TransactionalAppendRequest& request) const;
  void answer_probe(const TransactionalAppendRequest& request, Responder& responder);
  // Answers once a majority has confirmed the state on which the refusal rests.
  void refuse_batch(TransactionalAppendRequest request, Responder responder);
  Status execute_update(const TransactionUpdate& update);
  // See ParticipantState::make_predecessor_update.
  void end_predecessors(const TransactionUpdate& update);
  // Returns kRetry for a decision that it can only keep in memory.
  Status execute_sealed_update(const TransactionUpdate& update);
  // Returns the producers whose rows expire now, at most once a minute.
  std::vector<std::int64_t> expire_producers();
  void forget_applied_producers(std::uint64_t flush);

  Context& context_;
  AppendHandler& appends_;
  std::vector<PendingUpdate> updates_;
  // The producers with a change that may not be applied yet.
  std::map<std::int64_t, ProposedProducer> proposed_;
  // Those of them that the next TransactionCommand must hold.
  std::set<std::int64_t> unproposed_ids_;
  // By producer ID: a time since which the version of its fence has not risen.
  std::map<std::int64_t, MonotonicTime> version_times_;
  std::uint64_t flush_count_ = 0;
  LogTime next_expiry_time_;
  Lifetime lifetime_;
};

}  // namespace vrlog::partition
