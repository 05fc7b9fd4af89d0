#include "kafka/transaction/transaction_state.h"

#include "base/epoch_clock.h"
#include "base/log.h"
#include "vsr/protocol_entry.h"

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

void TransactionState::record_view(const format::Entry& entry) {
  const format::EpochView view = entry.prepared_in;
  // Each membership epoch starts with view 0.
  const View previous_view = view.epoch == last_view_.epoch ? last_view_.view : View{};
  if (has_feature(entry.version, Feature::kCoordinatorLosses) &&
      is_distance_of_loss(previous_view.value, view.view.value) && records_.get_row_count() > 0) {
    log_warning("event=transactional_ids_fenced group={} id_count={}", entry.group,
                records_.get_row_count());
    fence_producers();
  }
  const bool keeps_view =
      has_feature(vsr::get_next_format_version(entry), Feature::kCoordinatorLosses);
  last_view_ = keeps_view ? view : format::EpochView{};
}

// A producer can be in any later epoch and transaction than its record, so its producer ID ends.
void TransactionState::fence_producers() {
  std::vector<TransactionChanged> changes;
  records_.visit_values([&](const std::string& transactional_id, const TransactionRecord& record) {
    changes.push_back({transactional_id, record});
  });
  for (TransactionChanged& change : changes) {
    TransactionRecord& record = change.record;
    if (record.position.is_open) record.end_transaction(/*is_commit=*/false, INT16_MAX);
    if (record.is_idle()) record.start_time_ms = -1;
    record.position.epoch = INT16_MAX;
    record.previous_producer = {};
    record.committed_producers.clear();
    record.init_checksum.reset();
    apply_change(std::move(change));
  }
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
  frozen.last_view_ = last_view_;
  frozen.records_ = records_.freeze_table();
  frozen.offset_producers_ = offset_producers_.freeze_table();
  return frozen;
}

void TransactionState::load_snapshot(TransactionSnapshot snapshot) {
  hour_count_ = std::max(hour_count_, snapshot.hour_count);
  last_view_ = std::max(last_view_, snapshot.last_view);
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
