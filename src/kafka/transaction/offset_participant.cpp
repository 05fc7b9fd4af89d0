#include "kafka/transaction/offset_participant.h"

namespace vrlog::kafka {
namespace {

using namespace protocol;

// Returns whether it has removed an offset. A null offsets stands for all partitions.
bool erase_offsets(OffsetProducer& producer, const std::string& group_id,
                   const OffsetMap* offsets) {
  std::size_t erased_count = 0;
  for (OffsetsCommitted& commit : producer.commits) {
    if (commit.group_id != group_id) continue;
    erased_count += absl::erase_if(commit.offsets, [&](const auto& entry) {
      return offsets == nullptr || offsets->contains(entry.first);
    });
  }
  std::erase_if(producer.commits, [](const auto& commit) { return commit.offsets.empty(); });
  return erased_count > 0;
}

void add_commit(OffsetProducer& producer, const OffsetsCommitted& commit) {
  erase_offsets(producer, commit.group_id, &commit.offsets);
  if (!commit.offsets.empty()) producer.commits.push_back(commit);
}

}  // namespace

OffsetProducer OffsetParticipant::get_producer(std::int64_t producer_id) const {
  if (const auto found = proposed_.find(producer_id); found != proposed_.end())
    return found->second.producer;
  const OffsetProducer* applied =
      state_.get_transactions().get_offset_producers().find_value(producer_id);
  return applied != nullptr ? *applied : OffsetProducer{};
}

void OffsetParticipant::store_producer(std::int64_t producer_id, OffsetProducer producer) {
  ProposedProducer& proposed = proposed_[producer_id];
  proposed.producer = producer;
  ++proposed.unapplied_count;
  changes_.emplace_back(OffsetProducerChanged{producer_id, std::move(producer)});
  replies_.add_callback(lifetime_->guard_callback([this, producer_id](vsr::Outcome) {
    if (--proposed_.at(producer_id).unapplied_count == 0) proposed_.erase(producer_id);
  }));
}

TransactionResponse OffsetParticipant::admit_commit(const TransactionalCommitQuery& query,
                                                    std::size_t max_size) const {
  OffsetProducer producer = get_producer(query.producer.producer_id);
  if (producer.transactional_id != query.transactional_id) return {kInvalidTransactionState};
  if (query.producer.epoch < producer.position.epoch) return {kInvalidProducerEpoch};
  if (query.producer.epoch > producer.position.epoch || !producer.position.is_open)
    return {kInvalidTransactionState};
  if (!producer.fence.admits_sender(query.sender))
    return {kCoordinatorLoadInProgress, producer.fence.version};
  add_commit(producer, query.commit);
  const bool is_too_large =
      format::get_encoded_size(producer, partition::kTransactionVersion) > max_size;
  return {is_too_large ? kInvalidCommitOffsetSize : kNoError};
}

void OffsetParticipant::store_commit(const TransactionalCommitQuery& query) {
  OffsetProducer producer = get_producer(query.producer.producer_id);
  producer.fence.bind_sender(query.sender);
  add_commit(producer, query.commit);
  store_producer(query.producer.producer_id, std::move(producer));
}

void OffsetParticipant::execute_update(const partition::TransactionUpdate& update,
                                       absl::FunctionRef<void(OffsetsCommitted)> publish_commit) {
  OffsetProducer producer = get_producer(update.producer_id);
  if (update.position <= producer.position) return;
  if (const std::optional<partition::Decision> decision = producer.find_decision(update)) {
    // The offsets precede the end, so a primary that finds only them publishes them again.
    for (OffsetsCommitted& commit : std::exchange(producer.commits, {})) {
      if (decision == partition::Decision::kCommit) publish_commit(std::move(commit));
    }
    // A stored TxnOffsetCommit can precede a late one: its retry, or an unannounced second one.
    producer.end_transaction(decision == partition::Decision::kAbort);
  }
  producer.advance_position(update);
  store_producer(update.producer_id, std::move(producer));
}

std::set<std::int64_t> OffsetParticipant::list_producer_ids() const {
  std::set<std::int64_t> producer_ids = state_.get_transactions().get_committing_ids();
  for (const auto& [producer_id, proposed] : proposed_) producer_ids.insert(producer_id);
  return producer_ids;
}

std::set<GroupId> OffsetParticipant::list_pending_partitions(const std::string& group_id,
                                                             const QueryFence& fence) const {
  std::set<GroupId> partitions;
  for (const std::int64_t producer_id : list_producer_ids()) {
    const OffsetProducer producer = get_producer(producer_id);
    for (const OffsetsCommitted& commit : producer.commits) {
      if (commit.group_id != group_id) continue;
      for (const auto& [partition, offset] : commit.offsets) {
        if (!fence.has_later_change(group_id, partition, commit.origin.version))
          partitions.insert(partition);
      }
    }
  }
  return partitions;
}

void OffsetParticipant::discard_offsets(const std::string& group_id, const OffsetMap* offsets) {
  for (const std::int64_t producer_id : list_producer_ids()) {
    OffsetProducer producer = get_producer(producer_id);
    if (erase_offsets(producer, group_id, offsets))
      store_producer(producer_id, std::move(producer));
  }
}

std::set<GroupId> OffsetParticipant::list_unstable_partitions(const std::string& group_id) const {
  const TransactionState& transactions = state_.get_transactions();
  const GroupContent* group = state_.find_group(group_id);
  std::set<GroupId> partitions;
  for (const std::int64_t producer_id : transactions.get_committing_ids()) {
    for (const OffsetsCommitted& commit :
         transactions.get_offset_producers().find_value(producer_id)->commits) {
      if (commit.group_id != group_id) continue;
      for (const auto& [partition, offset] : commit.offsets) {
        // A later commit stays, whatever the transaction's end.
        if (group == nullptr || !group->origins.contains(partition) ||
            group->origins.at(partition).version < commit.origin.version)
          partitions.insert(partition);
      }
    }
  }
  return partitions;
}

bool OffsetParticipant::is_idle() const {
  return proposed_.empty() && state_.get_transactions().get_committing_ids().empty();
}

void OffsetParticipant::stop_leading() {
  proposed_.clear();
  lifetime_.emplace();
}

}  // namespace vrlog::kafka
