#include "kafka/transaction/transaction_coordinator.h"

#include <algorithm>
#include <vector>

#include "base/checksum.h"
#include "base/log.h"
#include "base/probe.h"
#include "kafka/coordinator/queries.h"
#include "partition/requests.h"

namespace vrlog::kafka {
namespace {

using namespace protocol;
using partition::TransactionPosition;
using partition::TransactionUpdate;

// No client gets a higher epoch, so that an abort can always fence it.
constexpr std::int16_t kMaxClientEpoch = INT16_MAX - 1;
// A transaction opens only while fewer decisions are awaited.
constexpr std::ptrdiff_t kMaxDecisionCount = 2;
// Below the request timeout of every client.
constexpr Duration kMaxHoldDuration = 2s;
// A failover extends a timeout by at most this share, or kMinProgressIntervalMs.
constexpr std::int64_t kProgressIntervalDivisor = 8;
constexpr std::int64_t kMinProgressIntervalMs = 500;
// Transaction numbers stay behind the wall clock at this rate, until kMaxClockMs, in the year 2109.
constexpr std::uint64_t kNumbersPerMs = 1U << 20U;
constexpr std::int64_t kMaxClockMs = std::int64_t{1} << 42U;
constexpr int kMaxSkippedEpochCount = 32;

// Ends the open transaction of record, and continues in next_epoch.
void decide_transaction(TransactionRecord& record, bool is_commit, std::int16_t next_epoch) {
  if (is_commit) {
    std::vector<ProducerIdentity>& producers = record.committed_producers;
    producers.push_back(record.get_producer());
    if (producers.size() > kMaxCommittedProducerCount) producers.erase(producers.begin());
  }
  record.end_transaction(is_commit, next_epoch);
}

}  // namespace

std::string get_state_name(const TransactionRecord& record) {
  if (record.position.is_open) return "Ongoing";
  if (!record.decisions.empty())
    return record.decisions.back().is_commit ? "PrepareCommit" : "PrepareAbort";
  if (record.start_time_ms < 0) return "Empty";
  return record.has_committed(record.get_producer()) ? "CompleteCommit" : "CompleteAbort";
}

const TransactionRecord* TransactionCoordinator::find_record(
    const std::string& transactional_id) const {
  const auto active = active_.find(transactional_id);
  return active != active_.end() ? &active->second.record
                                 : owner_.state.get_records().find_value(transactional_id);
}

TransactionCoordinator::ActiveId& TransactionCoordinator::activate_id(
    const std::string& transactional_id) {
  const auto [entry, is_new] = active_.try_emplace(transactional_id);
  ActiveId& active = entry->second;
  if (!is_new) return active;
  if (const TransactionRecord* applied = owner_.state.get_records().find_value(transactional_id))
    active.record = *applied;
  active.start_time = owner_.clock.get_monotonic_time() - (active.record.elapsed_ms * 1ms);
  return active;
}

void TransactionCoordinator::store_record(const std::string& transactional_id) {
  ActiveId& active = active_.at(transactional_id);
  if (active.record.position.is_open)
    active.record.elapsed_ms = (owner_.clock.get_monotonic_time() - active.start_time) / 1ms;
  active.has_unproposed_completion = false;
  ++active.unapplied_count;
  owner_.changes.emplace_back(TransactionChanged{transactional_id, active.record});
  owner_.replies.add_callback(lifetime_->guard_callback([this, transactional_id](vsr::Outcome) {
    --active_.at(transactional_id).unapplied_count;
    deliver_decisions(transactional_id);
  }));
}

TransactionResponse TransactionCoordinator::check_producer(const ProducerQuery& query) const {
  const TransactionRecord* record = find_record(query.transactional_id);
  if (record == nullptr) return {kInvalidProducerIdMapping};
  if (query.producer != record->get_producer() || !record->init_checksum) {
    const std::int64_t producer_id = query.producer.producer_id;
    const bool is_known =
        producer_id == record->producer_id || producer_id == record->previous_producer.producer_id;
    return {is_known ? kProducerFenced : kInvalidProducerIdMapping};
  }
  if (record->fence.admits_sender(query.sender)) return {};
  hit_probe<"kafka.unproven_transaction_request">();
  return {kConcurrentTransactions, record->fence.version};
}

std::int16_t TransactionCoordinator::choose_next_epoch(const TransactionRecord& record) const {
  if (record.position.epoch >= kMaxClientEpoch) return INT16_MAX;
  const int skipped_count = record.position.number < first_number_ ? skipped_epoch_count_ : 0;
  return static_cast<std::int16_t>(
      std::min<int>(record.position.epoch + 1 + skipped_count, kMaxClientEpoch));
}

// Changes nothing for the repetition of a query that has started the current epoch.
TransactionResponse TransactionCoordinator::start_epoch(const InitQuery& query) {
  const Checksum checksum =
      compute_checksum(format::encode_value(query.sender, partition::kTransactionVersion));
  const TransactionRecord* known = find_record(query.transactional_id);
  if (known == nullptr) {
    if (owner_.state.get_records().get_row_count() >= kMaxTransactionalIdCount)
      return {kPolicyViolation};
    if (owner_.host.is_disk_full()) return {kCoordinatorNotAvailable};
  } else if (known->init_checksum == checksum) {
    return {};
  } else if (query.producer.producer_id >= 0 && query.producer != known->get_producer()) {
    if (query.producer != known->previous_producer) return {kProducerFenced};
    if (known->init_checksum) return {};
  } else if (query.producer.producer_id < 0 && known->position.is_open) {
    // It may be an abandoned attempt of the producer that it would fence. The proof is for the
    // epoch, because a busy producer would outdate one for the fence's version.
    const std::uint64_t version = known->position.epoch + 1;
    if (query.sender.proven_version != version) {
      const MonotonicTime start_time = activate_id(query.transactional_id).start_time;
      const Duration age = owner_.clock.get_monotonic_time() - start_time;
      return {kConcurrentTransactions, version, {.producer_id = age / 1us}};
    }
  }
  const bool needs_producer_id = known == nullptr || known->position.epoch >= kMaxClientEpoch;
  if (needs_producer_id && !query.new_producer_id) return {kNeedsProducerId};

  TransactionRecord& record = activate_id(query.transactional_id).record;
  const std::int16_t next_epoch = choose_next_epoch(record);
  if (record.position.is_open) decide_transaction(record, /*is_commit=*/false, next_epoch);
  if (needs_producer_id) record.producer_id = *query.new_producer_id;
  // A participant can have opened the last number for a registration that was not committed.
  record.position = {.epoch = needs_producer_id ? std::int16_t{0} : next_epoch,
                     .number = std::max(record.position.number + 1, first_number_)};
  record.previous_producer = query.producer;
  record.init_checksum = checksum;
  record.fence.bind_sender(query.sender);
  record.timeout_ms = query.timeout_ms;
  record.start_time_ms = -1;
  store_record(query.transactional_id);
  return {};
}

void TransactionCoordinator::handle_query(const InitQuery& query, Requester& requester) {
  if (const TransactionResponse refusal = start_epoch(query); refusal.error != kNoError)
    return owner_.replies.add_response(requester, refusal);
  const TransactionRecord& record = *find_record(query.transactional_id);
  const TransactionResponse response{.producer = record.get_producer()};
  // A producer that renews its epoch between two transactions may begin the next one, as it could
  // in the old epoch. librdkafka does that in each abort.
  const bool has_aborted =
      !record.decisions.empty() && record.decisions.back().next_epoch == record.position.epoch;
  if (query.producer.producer_id == record.producer_id && !has_aborted)
    return owner_.replies.add_response(requester, response);
  respond_after_decisions(query.transactional_id, requester, response);
}

void TransactionCoordinator::handle_query(const AddParticipantsQuery& query, Requester& requester) {
  const std::string& transactional_id = query.transactional_id;
  if (const TransactionResponse refusal = check_producer(query); refusal.error != kNoError)
    return owner_.replies.add_response(requester, refusal);
  if (query.participants.empty()) return refuse_participants(query, requester, kNoError);
  // This bounds the number of decisions that are stored but not awaited.
  for (const GroupId participant : query.participants) {
    if (const KafkaError error = check_participant(participant); error != kNoError)
      return refuse_participants(query, requester, error);
  }
  ActiveId& active = activate_id(transactional_id);
  TransactionRecord& record = active.record;
  const auto is_awaited = [&](const DecidedTransaction& decision) {
    return is_decision_awaited(active, decision);
  };
  if (!record.position.is_open &&
      std::ranges::count_if(record.decisions, is_awaited) >= kMaxDecisionCount)
    return respond_after_decisions(transactional_id, requester, std::nullopt);
  std::set<GroupId> participants = record.participants;
  participants.insert(query.participants.begin(), query.participants.end());
  const bool is_full = owner_.state.get_records().get_size() >= owner_.max_size;
  if (participants.size() > (is_full ? record.participants.size() : kMaxParticipantCount))
    return refuse_participants(query, requester, kPolicyViolation);

  if (!std::exchange(record.position.is_open, true)) {
    record.position.number = std::max(record.position.number, first_number_);
    active.start_time = owner_.clock.get_monotonic_time();
    record.start_time_ms = std::max(owner_.clock.get_wall_time().time_since_epoch(), 0ms).count();
    std::erase(record.committed_producers, query.producer);
  }
  record.participants = std::move(participants);
  record.fence.bind_sender(query.sender);
  store_record(transactional_id);

  const std::uint64_t id = ++registration_count_;
  registrations_[id] = {std::move(requester), query.participants.size() + 1};
  // The participants need not wait for this entry, but for the one that has set the number.
  const TransactionRecord* applied = owner_.state.get_records().find_value(transactional_id);
  const bool is_parallel = applied != nullptr && applied->position.number == record.position.number;
  if (is_parallel) open_participants(query, record.position, id);
  owner_.replies.add_callback(lifetime_->guard_callback(
      [this, query, position = record.position, id, is_parallel](vsr::Outcome outcome) {
        const bool is_applied = outcome == vsr::Outcome::kCompleted;
        if (is_applied && !is_parallel) open_participants(query, position, id);
        finish_registration_part(id, is_applied);
      }));
}

// The client has begun another transaction, so its abort no longer contradicts the last commit.
void TransactionCoordinator::refuse_participants(const AddParticipantsQuery& query,
                                                 Requester& requester, KafkaError error) {
  if (find_record(query.transactional_id)->has_committed(query.producer)) {
    TransactionRecord& record = activate_id(query.transactional_id).record;
    std::erase(record.committed_producers, query.producer);
    record.fence.bind_sender(query.sender);
    store_record(query.transactional_id);
  }
  owner_.replies.add_response(requester, TransactionResponse{error});
}

void TransactionCoordinator::open_participants(const AddParticipantsQuery& query,
                                               TransactionPosition position,
                                               std::uint64_t registration_id) {
  const TransactionRecord& applied = *owner_.state.get_records().find_value(query.transactional_id);
  const TransactionUpdate update =
      applied.make_update(query.transactional_id, query.producer.producer_id, position);
  for (const GroupId participant : query.participants) {
    send_update(participant, update,
                [this, transactional_id = query.transactional_id, position,
                 registration_id](KafkaError error) {
                  const auto active = active_.find(transactional_id);
                  if (error == kInvalidTransactionState && active != active_.end() &&
                      active->second.record.position == position)
                    active->second.outdated_position = position;
                  finish_registration_part(registration_id, error == kNoError);
                });
  }
}

void TransactionCoordinator::finish_registration_part(std::uint64_t registration_id,
                                                      bool has_succeeded) {
  const auto found = registrations_.find(registration_id);
  if (found == registrations_.end() || (--found->second.pending_count > 0 && has_succeeded)) return;
  registrations_.extract(found).mapped().requester.send_response(
      TransactionResponse{has_succeeded ? kNoError : kConcurrentTransactions});
}

void TransactionCoordinator::handle_query(const EndQuery& query, Requester& requester) {
  const TransactionRecord* known = find_record(query.transactional_id);
  // This holds also after the epoch has ended, so no error follows a decision to commit.
  if (known != nullptr && query.is_commit && known->has_committed(query.producer))
    return owner_.replies.add_response(requester, TransactionResponse{});
  TransactionResponse response = check_producer(query);
  if (response.error == kNoError && !known->position.is_open &&
      (query.is_commit || known->has_committed(query.producer)))
    response.error = kInvalidTransactionState;
  if (response.error == kNoError) {
    TransactionRecord& record = activate_id(query.transactional_id).record;
    record.fence.bind_sender(query.sender);
    ++record.fence.version;
    if (record.position.is_open) decide_transaction(record, query.is_commit, record.position.epoch);
    store_record(query.transactional_id);
  }
  owner_.replies.add_response(requester, response);
}

void TransactionCoordinator::handle_query(const AbortQuery& query, Requester& requester) {
  const TransactionRecord* record = find_record(query.transactional_id);
  if (record == nullptr) return owner_.replies.add_response(requester, TransactionResponse{});
  if (record->producer_id == query.producer.producer_id && record->position.is_open &&
      record->position.number == query.number)
    fence_producer(query.transactional_id, "an operator's request");
  respond_after_decisions(query.transactional_id, requester, TransactionResponse{});
}

void TransactionCoordinator::fence_producer(const std::string& transactional_id,
                                            std::string_view reason, bool ends_producer_id) {
  TransactionRecord& record = activate_id(transactional_id).record;
  log_info(
      "event=transaction_aborted transactional_id={:?} producer_id={} timeout_ms={} reason={:?}",
      transactional_id, record.producer_id, record.timeout_ms, reason);
  record.previous_producer = record.get_producer();
  record.init_checksum.reset();
  decide_transaction(
      record, /*is_commit=*/false,
      static_cast<std::int16_t>(ends_producer_id ? INT16_MAX : record.position.epoch + 1));
  store_record(transactional_id);
}

void TransactionCoordinator::handle_query(const DescribeTransactionQuery& query,
                                          Requester& requester) {
  const TransactionRecord* record = find_record(query.transactional_id);
  owner_.replies.add_response(requester, record != nullptr
                                             ? TransactionDescription{.record = *record}
                                             : TransactionDescription{kTransactionalIdNotFound});
}

void TransactionCoordinator::handle_query(const ListTransactionsQuery& query,
                                          Requester& requester) {
  const std::set<std::string> states(query.states.begin(), query.states.end());
  const std::set<std::int64_t> producer_ids(query.producer_ids.begin(), query.producer_ids.end());
  const std::int64_t now_ms = owner_.clock.get_wall_time().time_since_epoch().count();
  TransactionList list;
  const auto add_record = [&](const std::string& transactional_id,
                              const TransactionRecord& record) {
    std::string state = get_state_name(record);
    const bool is_recent =
        record.is_idle() || now_ms - record.start_time_ms <= query.min_duration_ms;
    if ((states.empty() || states.contains(state)) &&
        (producer_ids.empty() || producer_ids.contains(record.producer_id)) &&
        (query.min_duration_ms < 0 || !is_recent))
      list.transactions.push_back({transactional_id, record.producer_id, std::move(state)});
  };
  // A page ends after this many stored IDs, whether or not they match.
  constexpr std::size_t kPageRowCount = 256;
  std::size_t remaining_count = query.start_id ? kPageRowCount : SIZE_MAX;
  const std::string start_id = query.start_id.value_or("");
  owner_.state.get_records().visit_values_from(start_id,
                                               [&](const std::string& key, const auto& record) {
                                                 if (remaining_count-- == 0) {
                                                   list.next_id = key;
                                                 } else if (!active_.contains(key)) {
                                                   add_record(key, record);
                                                 }
                                                 return !list.next_id;
                                               });
  const auto end = list.next_id ? active_.lower_bound(*list.next_id) : active_.end();
  for (auto active = active_.lower_bound(start_id); active != end; ++active)
    add_record(active->first, active->second.record);
  owner_.replies.add_response(requester, std::move(list));
}

void TransactionCoordinator::respond_after_decisions(const std::string& transactional_id,
                                                     Requester& requester,
                                                     std::optional<TransactionResponse> response) {
  ActiveId& active = activate_id(transactional_id);
  const std::uint64_t id = ++registration_count_;
  registrations_[id] = {std::move(requester)};
  ++active.unapplied_count;
  owner_.replies.add_callback(
      lifetime_->guard_callback([this, transactional_id, id, response,
                                 end_number = active.record.position.number](vsr::Outcome outcome) {
        Requester held = std::move(registrations_.extract(id).mapped().requester);
        ActiveId& target = active_.at(transactional_id);
        --target.unapplied_count;
        if (outcome != vsr::Outcome::kCompleted) return held.send_failure(outcome);
        target.held_queries.push_back({std::move(held), response, end_number,
                                       owner_.clock.get_monotonic_time() + kMaxHoldDuration});
        release_queries(target);
      }));
}

KafkaError TransactionCoordinator::check_participant(GroupId participant) const {
  if (owner_.get_topic_status(participant.topic) != TopicStatus::kLive)
    return kUnknownTopicOrPartition;
  return owner_.is_partition_sealed(participant) ? kPolicyViolation : kNoError;
}

bool TransactionCoordinator::is_decision_awaited(const ActiveId& active,
                                                 const DecidedTransaction& decision) const {
  const auto delivery = active.deliveries.find(decision.number);
  return delivery == active.deliveries.end() ||
         std::ranges::any_of(delivery->second, [this](const auto& entry) {
           return check_participant(entry.first) == kNoError;
         });
}

void TransactionCoordinator::release_queries(ActiveId& active) const {
  for (HeldQuery& held : std::exchange(active.held_queries, {})) {
    if (std::ranges::none_of(active.record.decisions, [&](const DecidedTransaction& decision) {
          return decision.number < held.end_number && is_decision_awaited(active, decision);
        })) {
      held.response ? held.requester.send_response(*held.response)
                    : held.requester.send_failure(vsr::Outcome::kNotExecuted);
    } else if (held.deadline <= owner_.clock.get_monotonic_time()) {
      held.requester.send_response(TransactionResponse{kConcurrentTransactions});
    } else {
      active.held_queries.push_back(std::move(held));
    }
  }
}

void TransactionCoordinator::deliver_decisions(const std::string& transactional_id) {
  const TransactionRecord* applied = owner_.state.get_records().find_value(transactional_id);
  if (applied == nullptr) return;
  ActiveId& active = active_.at(transactional_id);
  for (const DecidedTransaction& decision : applied->decisions) {
    const std::uint64_t number = decision.number;
    if (std::ranges::count(active.record.decisions, number, &DecidedTransaction::number) == 0)
      continue;
    const auto [delivery, is_new] = active.deliveries.try_emplace(number);
    if (is_new) {
      for (const GroupId participant : decision.participants) delivery->second[participant] = false;
    }
    const TransactionUpdate update = applied->make_update(transactional_id, decision.producer_id,
                                                          {decision.next_epoch, number + 1});
    std::vector<GroupId> participants;
    for (auto& [participant, is_in_flight] : delivery->second) {
      if (!std::exchange(is_in_flight, true)) participants.push_back(participant);
    }
    for (const GroupId participant : participants) {
      send_update(participant, update,
                  std::bind_front(&TransactionCoordinator::finish_delivery, this, transactional_id,
                                  number, participant));
    }
  }
}

void TransactionCoordinator::finish_delivery(const std::string& transactional_id,
                                             std::uint64_t number, GroupId participant,
                                             KafkaError error) {
  ActiveId& active = active_.at(transactional_id);
  std::map<GroupId, bool>& participants = active.deliveries.at(number);
  // The next tick sends it again.
  participants.at(participant) = false;
  if (error == kNoError) participants.erase(participant);
  if (participants.empty()) {
    active.deliveries.erase(number);
    std::erase_if(active.record.decisions, [number](const DecidedTransaction& decision) {
      return decision.number == number;
    });
    active.has_unproposed_completion = true;
  }
  release_queries(active);
}

void TransactionCoordinator::send_update(GroupId participant, const TransactionUpdate& update,
                                         Function<void(KafkaError)> on_done) {
  if (owner_.get_topic_status(participant.topic) == TopicStatus::kRemoved) return on_done(kNoError);
  const bool is_coordinator = participant.topic == kConsumerGroupTopic;
  vsr::Request request =
      is_coordinator
          ? vsr::Request{.version = partition::kTransactionVersion,
                         .body = format::encode_value(CoordinatorRequest{{}, UpdateQuery{update}},
                                                      partition::kTransactionVersion)}
          : partition::make_request(partition::UpdateTransactionRequest{update});
  const auto parse_error = [is_coordinator](const vsr::Reply& reply) {
    if (reply.outcome != vsr::Outcome::kCompleted) return kNotLeaderOrFollower;
    if (is_coordinator) {
      const auto response =
          format::decode_value<TransactionResponse>(reply.body, partition::kTransactionVersion);
      return response ? response->error : kNotLeaderOrFollower;
    }
    const auto body = partition::parse_reply<partition::UpdateTransactionReply>(reply);
    return body ? KafkaError(static_cast<std::int16_t>(body->status)) : kNotLeaderOrFollower;
  };
  owner_.router.submit_request(
      participant, std::move(request),
      lifetime_->guard_callback(
          [parse_error, on_done = std::move(on_done)](const vsr::Reply& reply) mutable {
            on_done(parse_error(reply));
          }));
}

void TransactionCoordinator::start_leading() {
  const std::uint64_t now_ms = std::clamp<std::int64_t>(
      owner_.clock.get_wall_time().time_since_epoch() / 1ms, 0, kMaxClockMs);
  first_number_ = now_ms * kNumbersPerMs;
  // The time also serves as a value that differs between two histories, even if the clock is wrong.
  skipped_epoch_count_ = 1 + static_cast<int>(now_ms % kMaxSkippedEpochCount);
  owner_.state.get_records().visit_values([&](const std::string& key, const auto& record) {
    first_number_ = std::max(first_number_, record.position.number + 1 + (now_ms % kNumbersPerMs));
    if (record.is_idle()) return;
    activate_id(key);
    deliver_decisions(key);
  });
}

void TransactionCoordinator::stop_leading() {
  lifetime_.emplace();
  for (auto& [id, registration] : std::exchange(registrations_, {}))
    registration.requester.send_failure(vsr::Outcome::kUnknown);
  for (auto& [transactional_id, active] : std::exchange(active_, {})) {
    for (HeldQuery& held : active.held_queries) held.requester.send_failure(vsr::Outcome::kUnknown);
  }
}

void TransactionCoordinator::check_id(const std::string& transactional_id, ActiveId& active) {
  deliver_decisions(transactional_id);
  release_queries(active);
  const TransactionRecord& record = active.record;
  const std::int64_t elapsed_ms =
      record.position.is_open ? (owner_.clock.get_monotonic_time() - active.start_time) / 1ms : 0;
  if (active.outdated_position == record.position) {
    // The participant's epoch is unknown, so only the last one is certain to end its transaction.
    fence_producer(transactional_id, "a participant has a later transaction than the coordinator",
                   /*ends_producer_id=*/true);
  } else if (elapsed_ms > record.timeout_ms) {
    hit_probe<"kafka.transaction_timed_out">();
    fence_producer(transactional_id, "transaction.timeout.ms has passed");
  } else if (active.has_unproposed_completion ||
             elapsed_ms - record.elapsed_ms >
                 std::max(record.timeout_ms / kProgressIntervalDivisor, kMinProgressIntervalMs)) {
    store_record(transactional_id);
  }
}

void TransactionCoordinator::handle_tick() {
  for (auto& [transactional_id, active] : active_) check_id(transactional_id, active);
  std::erase_if(active_, [](const auto& entry) {
    const ActiveId& active = entry.second;
    return active.record.is_idle() && active.unapplied_count == 0 && active.held_queries.empty();
  });
}

}  // namespace vrlog::kafka
