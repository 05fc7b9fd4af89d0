#pragma once

#include <list>

#include "base/lifetime.h"
#include "kafka/coordinator/coordinator_state.h"
#include "kafka/coordinator/queries.h"
#include "kafka/coordinator/query_fence.h"
#include "kafka/coordinator/reply_queue.h"

namespace vrlog::kafka {

// Holds back the offsets that a transaction commits in the groups of one coordinator partition,
// until that transaction ends. It runs on the primary.
class OffsetParticipant {
 public:
  // Once the producers' rows have max_state_size bytes, it admits no commit and no new producer.
  OffsetParticipant(const vsr::StateMachineHost& host, const CoordinatorState& state,
                    std::list<CoordinatorChange>& changes, ReplyQueue& replies,
                    std::size_t max_state_size)
      : host_(host),
        state_(state),
        changes_(changes),
        replies_(replies),
        max_state_size_(max_state_size) {}

  // max_size limits the encoded offsets of one transaction.
  TransactionResponse admit_commit(const TransactionalCommitQuery& query,
                                   std::size_t max_size) const;
  // query is admitted, and has its origin.
  void store_commit(const TransactionalCommitQuery& query);
  // Passes each commit of a transaction that update commits to publish_commit. Refuses to open a
  // position that is below the producer's.
  protocol::KafkaError execute_update(const partition::TransactionUpdate& update,
                                      absl::FunctionRef<void(OffsetsCommitted)> publish_commit);
  // Returns the partitions whose offset a transaction can still set, with the proposed changes.
  // Deleting such an offset would tear that transaction.
  std::set<GroupId> list_pending_partitions(const std::string& group_id,
                                            const QueryFence& fence) const;
  // Returns whether a transaction has sent an offset for one of the partitions of commit after
  // version. Storing commit would discard that offset.
  bool has_later_offset(const OffsetsCommitted& commit, CoordinatorVersion version) const;
  // Removes the partitions of offsets, or all if that is null, from the open transactions. Later
  // commits must have replaced them.
  void discard_offsets(const std::string& group_id, const OffsetMap* offsets);
  // Reads the applied state.
  std::set<GroupId> list_unstable_partitions(const std::string& group_id) const;
  bool is_idle() const;
  void stop_leading();

 private:
  struct ProposedProducer {
    OffsetProducer producer;
    std::size_t unapplied_count = 0;
  };

  bool is_full() const;
  // See partition::ParticipantState::make_predecessor_update.
  void end_predecessors(const partition::TransactionUpdate& update,
                        absl::FunctionRef<void(OffsetsCommitted)> publish_commit);
  // Includes each producer that has a commit for the group.
  std::set<std::int64_t> list_producer_ids(const std::string& group_id) const;
  // Includes the proposed changes. The result is valid until the next change.
  std::vector<const OffsetsCommitted*> list_commits(const std::string& group_id) const;
  // The same for a producer. An unknown one has the initial state.
  const OffsetProducer& get_producer(std::int64_t producer_id) const;
  void store_producer(std::int64_t producer_id, OffsetProducer producer);

  const vsr::StateMachineHost& host_;
  const CoordinatorState& state_;
  std::list<CoordinatorChange>& changes_;
  ReplyQueue& replies_;
  const std::size_t max_state_size_;
  std::map<std::int64_t, ProposedProducer> proposed_;
  // Ends with each period of leading.
  std::optional<Lifetime> lifetime_{std::in_place};
};

}  // namespace vrlog::kafka
