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

const OffsetProducer& OffsetParticipant::get_producer(std::int64_t producer_id) const {
  static const OffsetProducer kUnknownProducer;
  if (const auto found = proposed_.find(producer_id); found != proposed_.end())
    return found->second.producer;
  const OffsetProducer* applied =
      state_.get_transactions().get_offset_producers().find_value(producer_id);
  return applied != nullptr ? *applied : kUnknownProducer;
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

bool OffsetParticipant::is_full() const {
  return state_.get_transactions().get_offset_producers().get_size() >= max_state_size_;
}

TransactionResponse OffsetParticipant::admit_commit(const TransactionalCommitQuery& query,
                                                    std::size_t max_size) const {
  if (is_full()) return {kPolicyViolation};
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

KafkaError OffsetParticipant::execute_update(
    const partition::TransactionUpdate& update,
    absl::FunctionRef<void(OffsetsCommitted)> publish_commit) {
  OffsetProducer producer = get_producer(update.producer_id);
  if (update.position.is_open && update.position < producer.position)
    return kInvalidTransactionState;
  // A producer without a row learns of the limit from the refusal of its commit.
  if (update.position <= producer.position || (producer.transactional_id.empty() && is_full()))
    return kNoError;
  if (producer.transactional_id.empty()) end_predecessors(update, publish_commit);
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
  return kNoError;
}

void OffsetParticipant::end_predecessors(const partition::TransactionUpdate& update,
                                         absl::FunctionRef<void(OffsetsCommitted)> publish_commit) {
  // A coordinator of release 1.6.0 omits the commits of other producer IDs.
  if (!has_feature(host_.get_format_version(), Feature::kCoordinatorLosses)) return;
  std::vector<partition::TransactionUpdate> updates;
  const auto add_update = [&](std::int64_t producer_id, const OffsetProducer& producer) {
    if (auto ending = producer.make_predecessor_update(producer_id, update))
      updates.push_back(*std::move(ending));
  };
  state_.get_transactions().get_offset_producers().visit_values(add_update);
  std::erase_if(updates,
                [this](const auto& ending) { return proposed_.contains(ending.producer_id); });
  for (const auto& [producer_id, proposed] : proposed_) add_update(producer_id, proposed.producer);
  for (const partition::TransactionUpdate& ending : updates) execute_update(ending, publish_commit);
}

std::set<std::int64_t> OffsetParticipant::list_producer_ids(const std::string& group_id) const {
  const auto& committing_ids = state_.get_transactions().get_committing_ids();
  std::set<std::int64_t> producer_ids;
  if (const auto applied = committing_ids.find(group_id); applied != committing_ids.end())
    producer_ids = applied->second;
  for (const auto& [producer_id, proposed] : proposed_) {
    if (std::ranges::count(proposed.producer.commits, group_id, &OffsetsCommitted::group_id) > 0)
      producer_ids.insert(producer_id);
  }
  return producer_ids;
}

std::vector<const OffsetsCommitted*> OffsetParticipant::list_commits(
    const std::string& group_id) const {
  std::vector<const OffsetsCommitted*> commits;
  for (const std::int64_t producer_id : list_producer_ids(group_id)) {
    for (const OffsetsCommitted& commit : get_producer(producer_id).commits) {
      if (commit.group_id == group_id) commits.push_back(&commit);
    }
  }
  return commits;
}

std::set<GroupId> OffsetParticipant::list_pending_partitions(const std::string& group_id,
                                                             const QueryFence& fence) const {
  std::set<GroupId> partitions;
  for (const OffsetsCommitted* commit : list_commits(group_id)) {
    for (const auto& [partition, offset] : commit->offsets) {
      if (!fence.has_later_change(group_id, partition, commit->origin.version))
        partitions.insert(partition);
    }
  }
  return partitions;
}

bool OffsetParticipant::has_later_offset(const OffsetsCommitted& commit,
                                         CoordinatorVersion version) const {
  return std::ranges::any_of(list_commits(commit.group_id), [&](const OffsetsCommitted* pending) {
    return pending->origin.version > version &&
           std::ranges::any_of(pending->offsets, [&](const auto& entry) {
             return commit.offsets.contains(entry.first);
           });
  });
}

void OffsetParticipant::discard_offsets(const std::string& group_id, const OffsetMap* offsets) {
  for (const std::int64_t producer_id : list_producer_ids(group_id)) {
    OffsetProducer producer = get_producer(producer_id);
    if (erase_offsets(producer, group_id, offsets))
      store_producer(producer_id, std::move(producer));
  }
}

std::set<GroupId> OffsetParticipant::list_unstable_partitions(const std::string& group_id) const {
  const TransactionState& transactions = state_.get_transactions();
  const auto committing = transactions.get_committing_ids().find(group_id);
  if (committing == transactions.get_committing_ids().end()) return {};
  const GroupContent* group = state_.find_group(group_id);
  std::set<GroupId> partitions;
  for (const std::int64_t producer_id : committing->second) {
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
