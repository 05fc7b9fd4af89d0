#include "partition/transaction_handler.h"

#include "base/probe.h"

namespace vrlog::partition {
namespace {

constexpr std::int64_t kExpiryIntervalMs = 60'000;
constexpr std::int64_t kIdleLifetimeMs = 15 * 60'000;
// A transaction without records stays open if its coordinator has not committed the registration.
constexpr std::int64_t kEmptyTransactionLifetimeMs = 2 * std::int64_t{kMaxTransactionTimeoutMs};

}  // namespace

const TransactionalProducer* TransactionHandler::find_producer(std::int64_t producer_id) const {
  if (const auto found = proposed_.find(producer_id); found != proposed_.end())
    return &found->second;
  const auto found = get_table().producers.find(producer_id);
  return found != get_table().producers.end() ? &found->second : nullptr;
}

TransactionHandler::ProposedProducer& TransactionHandler::change_producer(
    std::int64_t producer_id) {
  if (!proposed_.contains(producer_id)) {
    const TransactionalProducer* applied = find_producer(producer_id);
    proposed_[producer_id] = {applied != nullptr ? *applied : TransactionalProducer{}};
  }
  ProposedProducer& producer = proposed_[producer_id];
  producer.last_flush = flush_count_ + 1;
  return producer;
}

bool TransactionHandler::is_producer_limit_reached() const {
  return get_table().producers.size() >= kMaxTransactionalProducerCount;
}

Status TransactionHandler::find_refusal(const TransactionalAppendRequest& request) const {
  const BatchView batch(request.batch);
  const TransactionalProducer* producer = find_producer(batch.get_producer_id());
  if (context_.host.is_sealed() || (producer == nullptr && is_producer_limit_reached()))
    return Status::kSealed;
  if (producer == nullptr || producer->transactional_id != request.transactional_id)
    return Status::kInvalidTransactionState;
  if (batch.get_producer_epoch() < producer->position.epoch) return Status::kInvalidProducerEpoch;
  if (batch.get_producer_epoch() > producer->position.epoch || !producer->position.is_open)
    return Status::kInvalidTransactionState;
  if (!producer->fence.admits_sender(request.sender)) return Status::kUnprovenConnection;
  // librdkafka uses the sequences of an unanswered batch again after an abort. As a duplicate, the
  // new batch would be acknowledged and lost.
  const std::optional<ProducerBatch> original = context_.state.producers.find_same_start(batch);
  if (original && (!producer->first_offset || original->base_offset < *producer->first_offset))
    return Status::kInvalidTransactionState;
  const bool is_full = get_table().aborted_ranges.size() >= kMaxAbortedRangeCount;
  return is_full && !producer->first_offset ? Status::kSealed : Status::kOk;
}

void TransactionHandler::handle_append(const vsr::Request& request, Responder responder) {
  auto append = format::decode_value<TransactionalAppendRequest>(request.body, request.version);
  if (!append || !storage::starts_with_batch(append->batch) ||
      !BatchView(append->batch).is_transactional() || BatchView(append->batch).is_marker())
    return responder.send_reply(AppendReply{.status = Status::kInvalidRequest});
  if (context_.config.is_deleted)
    return responder.send_reply(AppendReply{.status = Status::kRetry});
  if (request.offset_count == 0) return answer_probe(*append, responder);
  if (find_refusal(*append) != Status::kOk)
    return refuse_batch(*std::move(append), std::move(responder));
  const std::int64_t producer_id = BatchView(append->batch).get_producer_id();
  const TransactionalProducer& producer = *find_producer(producer_id);
  const bool is_first = !producer.first_offset;
  if (producer.fence.version > 0 &&
      producer.fence.connection_nonce != append->sender.connection_nonce) {
    change_producer(producer_id).fence.bind_sender(append->sender);
    unproposed_ids_.insert(producer_id);
    version_times_[producer_id] = context_.loop.get_monotonic_time();
  }
  const Offset offset = appends_.get_next_offset();
  appends_.handle_append({.offset_count = request.offset_count, .body = std::move(append->batch)},
                         std::move(responder));
  if (is_first && appends_.get_next_offset() != offset)
    change_producer(producer_id).first_offset = offset;
}

void TransactionHandler::answer_probe(const TransactionalAppendRequest& request,
                                      Responder& responder) {
  if (find_refusal(request) != Status::kUnprovenConnection)
    return responder.send_reply(AppendReply{.status = Status::kInvalidRequest});
  const std::int64_t producer_id = BatchView(request.batch).get_producer_id();
  const MonotonicTime now = context_.loop.get_monotonic_time();
  const MonotonicTime version_time = version_times_.try_emplace(producer_id, now).first->second;
  responder.send_reply(AppendReply{.status = Status::kUnprovenConnection,
                                   .append_time = (now - version_time) / 1us,
                                   .fence_version = find_producer(producer_id)->fence.version});
}

void TransactionHandler::refuse_batch(TransactionalAppendRequest request, Responder responder) {
  hit_probe<"partition.transactional_batch_refused">();
  const auto send_refusal = [this](const TransactionalAppendRequest& append, Responder& target) {
    AppendReply reply{.status = find_refusal(append)};
    if (reply.status == Status::kOk) reply.status = Status::kRetry;
    if (reply.status == Status::kUnprovenConnection)
      reply.fence_version = find_producer(BatchView(append.batch).get_producer_id())->fence.version;
    target.send_reply(reply);
  };
  // A sealed group commits nothing, and the error for an unproven connection is retriable.
  if (context_.host.is_sealed() || find_refusal(request) == Status::kUnprovenConnection)
    return send_refusal(request, responder);
  request.batch = Buffer::copy_from(Bytes(request.batch).first(storage::kBatchHeaderSize));
  context_.host.confirm_leadership(
      lifetime_.guard_callback([send_refusal, request = std::move(request),
                                responder = std::move(responder)](vsr::Outcome outcome) mutable {
        if (outcome != vsr::Outcome::kCompleted) return responder.send_not_executed();
        send_refusal(request, responder);
      }));
}

void TransactionHandler::handle_request(UpdateTransactionRequest request, Responder responder) {
  if (context_.host.is_sealed())
    return responder.send_reply(UpdateTransactionReply{execute_sealed_update(request)});
  updates_.push_back({std::move(request), std::move(responder)});
}

Status TransactionHandler::execute_sealed_update(const TransactionUpdate& update) {
  const auto stored = get_table().producers.find(update.producer_id);
  if (stored == get_table().producers.end() || !stored->second.first_offset) return Status::kOk;
  const std::optional<Decision> decision = stored->second.find_decision(update);
  if (!decision) return Status::kOk;
  std::unique_ptr<TransactionTable>& table = context_.sealed_transactions;
  if (!table) table = std::make_unique<TransactionTable>(get_table());
  // The producer has no later batch here, so a client needs no marker to end an aborted range.
  if (table->producers.at(update.producer_id).first_offset)
    table->end_transaction(update.producer_id, *decision, context_.state.log.end_offset);
  return Status::kRetry;
}

Status TransactionHandler::execute_update(const TransactionUpdate& update) {
  if (context_.host.get_format_version() < kTransactionVersion)
    return update.position.is_open ? Status::kRetry : Status::kOk;
  const TransactionalProducer* known = find_producer(update.producer_id);
  // After a restore of the coordinator, its batches would join the transaction that is open here.
  if (known != nullptr && update.position.is_open && update.position < known->position)
    return Status::kInvalidTransactionState;
  // The producer learns of the limit from the refusal of its first batch.
  if (known != nullptr ? update.position <= known->position : is_producer_limit_reached())
    return Status::kOk;
  if (update.position.is_open && context_.is_disk_full()) return Status::kStorageError;
  if (known == nullptr) end_predecessors(update);
  ProposedProducer& producer = change_producer(update.producer_id);
  if (const std::optional<Decision> decision = producer.find_decision(update)) {
    const bool has_records = std::exchange(producer.first_offset, std::nullopt).has_value();
    if (has_records) {
      appends_.append_marker(
          build_marker(update.producer_id, producer.position.epoch, *decision,
                       std::max(context_.loop.get_wall_time().time_since_epoch(), 0ms).count()));
    }
    producer.end_transaction(decision == Decision::kAbort);
    version_times_[update.producer_id] = context_.loop.get_monotonic_time();
    // Applying the marker has the same effect.
    if (has_records && producer.position == update.position) return Status::kOk;
  }
  producer.advance_position(update);
  unproposed_ids_.insert(update.producer_id);
  return Status::kOk;
}

void TransactionHandler::end_predecessors(const TransactionUpdate& update) {
  // A coordinator of release 1.6.0 omits the commits of other producer IDs.
  if (!has_feature(context_.host.get_format_version(), Feature::kCoordinatorLosses)) return;
  std::vector<TransactionUpdate> updates;
  const auto add_updates = [&](const auto& producers) {
    for (const auto& [producer_id, producer] : producers) {
      if (auto ending = producer.make_predecessor_update(producer_id, update))
        updates.push_back(*std::move(ending));
    }
  };
  add_updates(get_table().producers);
  std::erase_if(updates,
                [this](const auto& ending) { return proposed_.contains(ending.producer_id); });
  add_updates(proposed_);
  for (const TransactionUpdate& ending : updates) execute_update(ending);
}

std::vector<std::int64_t> TransactionHandler::expire_producers() {
  const LogTime now = context_.get_log_time();
  std::vector<std::int64_t> expired_ids;
  if (now < next_expiry_time_) return expired_ids;
  next_expiry_time_ = now + kExpiryIntervalMs;
  for (const auto& [producer_id, producer] : get_table().producers) {
    const std::int64_t lifetime_ms =
        producer.position.is_open ? kEmptyTransactionLifetimeMs : kIdleLifetimeMs;
    if (producer.first_offset || now - producer.change_time < lifetime_ms ||
        proposed_.contains(producer_id))
      continue;
    expired_ids.push_back(producer_id);
    version_times_.erase(producer_id);
    // The empty row admits no batch until the expiry is applied.
    proposed_[producer_id].last_flush = flush_count_ + 1;
  }
  return expired_ids;
}

void TransactionHandler::flush_updates() {
  if (updates_.empty() && unproposed_ids_.empty()) return;
  std::vector<PendingUpdate> updates = std::exchange(updates_, {});
  for (PendingUpdate& pending : updates) pending.status = execute_update(pending.update);
  TransactionCommand command{.log_time = context_.get_log_time(),
                             .expired_ids = expire_producers()};
  for (const std::int64_t producer_id : std::exchange(unproposed_ids_, {}))
    command.producers[producer_id] = proposed_.at(producer_id);
  auto on_outcome = lifetime_.guard_callback(
      [this, updates = std::move(updates), flush = ++flush_count_](vsr::Outcome outcome) mutable {
        if (outcome == vsr::Outcome::kCompleted) forget_applied_producers(flush);
        for (PendingUpdate& pending : updates) {
          outcome == vsr::Outcome::kCompleted
              ? pending.responder.send_reply(UpdateTransactionReply{pending.status})
              : pending.responder.on_reply({.outcome = outcome});
        }
      });
  if (command.producers.empty() && command.expired_ids.empty())
    return appends_.await_accepted_batches(std::move(on_outcome));
  // The command has the rows as the markers leave them, so it must follow those.
  appends_.flush_appends();
  context_.host.propose_command(
      format::encode_value(Command(std::move(command)), context_.host.get_format_version()), 0,
      std::move(on_outcome));
}

void TransactionHandler::forget_applied_producers(std::uint64_t flush) {
  std::erase_if(proposed_, [flush](const auto& entry) { return entry.second.last_flush <= flush; });
}

void TransactionHandler::handle_request(const DescribeProducersRequest& /*request*/,
                                        Responder responder) {
  const auto send_producers = [this](Responder& target) {
    DescribeProducersReply reply{.log_time = context_.get_log_time(),
                                 .producers = context_.get_visible_transactions().producers};
    target.send_reply(reply);
  };
  if (context_.host.is_sealed()) return send_producers(responder);
  context_.host.confirm_leadership(lifetime_.guard_callback(
      [send_producers, responder = std::move(responder)](vsr::Outcome outcome) mutable {
        outcome == vsr::Outcome::kCompleted ? send_producers(responder)
                                            : responder.send_not_executed();
      }));
}

void TransactionHandler::stop_leading() {
  context_.sealed_transactions.reset();
  proposed_.clear();
  version_times_.clear();
  unproposed_ids_.clear();
  for (PendingUpdate& pending : std::exchange(updates_, {})) pending.responder.send_not_executed();
}

std::string TransactionHandler::find_revert_blocker(FormatVersion version) const {
  if (version >= kTransactionVersion) return {};
  if (get_table().open_offsets.empty() && proposed_.empty() &&
      get_table().end_offset <= context_.state.log.start_offset)
    return {};
  // Each change of this text sends a report to the control group, so it names no offset.
  return "transactions; stop their producers, and delete their records or wait until retention has "
         "removed them";
}

}  // namespace vrlog::partition
