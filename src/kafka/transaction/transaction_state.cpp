#include "kafka/transaction/transaction_state.h"

namespace vrlog::kafka {

void TransactionState::apply_change(TransactionChanged change) {
  records_.store_value(change.transactional_id, {std::move(change.record), hour_count_});
}

void TransactionState::apply_change(OffsetProducerChanged change) {
  store_producer(change.producer_id, {std::move(change.producer), hour_count_});
}

void TransactionState::store_producer(std::int64_t producer_id,
                                      DatedValue<OffsetProducer> producer) {
  if (const OffsetProducer* previous = offset_producers_.find_value(producer_id)) {
    for (const OffsetsCommitted& commit : previous->commits) {
      std::set<std::int64_t>& producer_ids = committing_ids_[commit.group_id];
      producer_ids.erase(producer_id);
      if (producer_ids.empty()) committing_ids_.erase(commit.group_id);
    }
  }
  for (const OffsetsCommitted& commit : producer.value.commits)
    committing_ids_[commit.group_id].insert(producer_id);
  offset_producers_.store_value(producer_id, std::move(producer));
}

void TransactionState::record_hour() {
  if (is_empty()) return;
  ++hour_count_;
  const auto erase_idle_rows = [this](auto& table, std::uint32_t lifetime_hours) {
    table.erase_values([&](const auto& row) {
      return hour_count_ - row.change_hour > lifetime_hours && row.value.is_idle();
    });
  };
  erase_idle_rows(records_, kTransactionalIdLifetimeHours);
  erase_idle_rows(offset_producers_, kOffsetProducerLifetimeHours);
}

void TransactionState::clear_state() {
  // The tables keep their generations, which must equal that of the groups' table.
  const auto matches_all = [](const auto& /*row*/) { return true; };
  records_.erase_values(matches_all);
  offset_producers_.erase_values(matches_all);
  committing_ids_.clear();
  hour_count_ = 0;
}

TransactionState TransactionState::freeze_state() {
  TransactionState frozen;
  frozen.hour_count_ = hour_count_;
  frozen.records_ = records_.freeze_table();
  frozen.offset_producers_ = offset_producers_.freeze_table();
  return frozen;
}

void TransactionState::load_snapshot(TransactionSnapshot snapshot) {
  hour_count_ = std::max(hour_count_, snapshot.hour_count);
  for (auto& [transactional_id, record] : snapshot.records) {
    if (records_.find_value(transactional_id) == nullptr)
      records_.store_value(transactional_id, std::move(record));
  }
  for (auto& [producer_id, producer] : snapshot.offset_producers) {
    if (offset_producers_.find_value(producer_id) == nullptr)
      store_producer(producer_id, std::move(producer));
  }
}

}  // namespace vrlog::kafka
