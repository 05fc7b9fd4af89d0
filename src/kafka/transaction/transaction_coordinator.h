#pragma once

#include <list>

#include "base/lifetime.h"
#include "kafka/coordinator/coordinator.h"
#include "kafka/coordinator/reply_queue.h"
#include "kafka/transaction/transaction_queries.h"
#include "kafka/transaction/transaction_state.h"

namespace vrlog::kafka {

// In one coordinator partition.
inline constexpr std::size_t kMaxTransactionalIdCount = 100'000;
// The epochs of one transactional ID whose last commit can be retried.
inline constexpr std::size_t kMaxCommittedProducerCount = 16;
// In one transaction.
inline constexpr std::size_t kMaxParticipantCount = 10'000;

// Returns Kafka's name of the state, such as "Ongoing".
std::string get_state_name(const TransactionRecord& record);

// Decides the transactions of the transactional IDs of one coordinator partition, and tells their
// participants. It runs on the primary. Every update that it sends follows from the applied state,
// so a deposed primary sends nothing wrong. See docs/internals/transactions.md.
class TransactionCoordinator {
 public:
  struct Dependencies {
    const io::Clock& clock;
    const vsr::StateMachineHost& host;
    vsr::RequestRouter& router;
    Function<TopicStatus(TopicId)>& get_topic_status;
    Function<bool(GroupId)>& is_partition_sealed;
    const TransactionState& state;
    // The owner proposes these after each query and tick, and then calls replies.
    std::list<CoordinatorChange>& changes;
    ReplyQueue& replies;
    // Once the records have this many bytes, no transaction can add a participant.
    std::size_t max_size;
  };

  explicit TransactionCoordinator(const Dependencies& dependencies) : owner_(dependencies) {}

  void handle_query(const InitQuery& query, Requester& requester);
  void handle_query(const AddParticipantsQuery& query, Requester& requester);
  void handle_query(const EndQuery& query, Requester& requester);
  void handle_query(const AbortQuery& query, Requester& requester);
  void handle_query(const DescribeTransactionQuery& query, Requester& requester);
  void handle_query(const ListTransactionsQuery& query, Requester& requester);

  void start_leading();
  void stop_leading();
  void handle_tick();
  // Whether no transaction is open or ending.
  bool is_idle() const { return active_.empty(); }

 private:
  // A query whose response waits for participants.
  struct HeldQuery {
    Requester requester;
    // Absent if the query has had no effect, and is to be sent again.
    std::optional<TransactionResponse> response;
    // It waits until no transaction below this number is ending.
    std::uint64_t end_number = 0;
    MonotonicTime deadline;
  };

  // A query that waits for its entry and, if it is an AddParticipantsQuery, for each participant.
  struct Registration {
    Requester requester;
    std::size_t pending_count = 0;
  };

  // A transactional ID that is not idle, or has an unapplied change.
  struct ActiveId {
    // Includes the proposed changes, and lacks the decisions that have reached every participant.
    TransactionRecord record;
    // By the number of an applied decision: the participants that have not confirmed it, each with
    // whether a request is in flight.
    std::map<std::uint64_t, std::map<GroupId, bool>> deliveries;
    std::vector<HeldQuery> held_queries;
    // When record.elapsed_ms would have been 0.
    MonotonicTime start_time;
    std::size_t unapplied_count = 0;
    // record lacks a decision that the last proposal has.
    bool has_unproposed_completion = false;
    // A participant has refused to open this position, because it has a later one.
    std::optional<partition::TransactionPosition> outdated_position;
  };

  // Includes the proposed changes. Returns null for an unknown ID.
  const TransactionRecord* find_record(const std::string& transactional_id) const;
  ActiveId& activate_id(const std::string& transactional_id);
  void store_record(const std::string& transactional_id);
  TransactionResponse check_producer(const ProducerQuery& query) const;
  TransactionResponse start_epoch(const InitQuery& query);
  // Returns the epoch that follows the one of record.
  std::int16_t choose_next_epoch(const TransactionRecord& record) const;
  // Aborts the open transaction, and ends the epoch, or with ends_producer_id all later ones too.
  void fence_producer(const std::string& transactional_id, std::string_view reason,
                      bool ends_producer_id = false);
  // Sends response once the changes so far are applied, and the decisions in them delivered.
  void respond_after_decisions(const std::string& transactional_id, Requester& requester,
                               std::optional<TransactionResponse> response);
  void refuse_participants(const AddParticipantsQuery& query, Requester& requester,
                           protocol::KafkaError error);
  void open_participants(const AddParticipantsQuery& query, partition::TransactionPosition position,
                         std::uint64_t registration_id);
  void finish_registration_part(std::uint64_t registration_id, bool has_succeeded);
  // Sends the applied decisions to the participants that have no request in flight.
  void deliver_decisions(const std::string& transactional_id);
  void finish_delivery(const std::string& transactional_id, std::uint64_t number,
                       GroupId participant, protocol::KafkaError error);
  // Returns kNoError unless participant is sealed or its topic is deleted.
  protocol::KafkaError check_participant(GroupId participant) const;
  // Whether queries wait for the delivery of decision. They do not wait for a participant that
  // fails check_participant and may never answer. Its decision stays stored for an undelete.
  bool is_decision_awaited(const ActiveId& active, const DecidedTransaction& decision) const;
  void release_queries(ActiveId& active) const;
  void send_update(GroupId participant, const partition::TransactionUpdate& update,
                   Function<void(protocol::KafkaError)> on_done);
  void check_id(const std::string& transactional_id, ActiveId& active);

  const Dependencies owner_;
  std::map<std::string, ActiveId> active_;
  std::map<std::uint64_t, Registration> registrations_;
  std::uint64_t registration_count_ = 0;
  // After a restore, participants know numbers and epochs that the records lack. This primary opens
  // no number below first_number_, and skips epochs of each ID that is still below it.
  std::uint64_t first_number_ = 0;
  int skipped_epoch_count_ = 0;
  // Ends with each period of leading.
  std::optional<Lifetime> lifetime_{std::in_place};
};

}  // namespace vrlog::kafka
