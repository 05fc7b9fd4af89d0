#pragma once

#include "kafka/transaction/dated_table.h"

namespace vrlog::kafka {

// These are part of the format.
inline constexpr std::uint32_t kTransactionalIdLifetimeHours = 7 * 24;
// Longer than kMaxTransactionTimeoutMs.
inline constexpr std::uint32_t kOffsetProducerLifetimeHours = 2;

// The applied transactions of one coordinator partition.
class TransactionState {
 public:
  using Records = DatedTable<std::string, TransactionRecord>;
  using OffsetProducers = DatedTable<std::int64_t, OffsetProducer>;

  const Records& get_records() const { return records_; }
  const OffsetProducers& get_offset_producers() const { return offset_producers_; }
  // By group ID: the IDs of the offset producers that have commits for it.
  const auto& get_committing_ids() const { return committing_ids_; }
  bool is_empty() const {
    return records_.get_row_count() + offset_producers_.get_row_count() == 0;
  }
  std::size_t get_size() const { return records_.get_size() + offset_producers_.get_size(); }
  // It is 0 for the initial state, so a cluster without transactions has the digest of format 7.
  std::uint64_t get_checksum() const {
    return records_.get_checksum() + offset_producers_.get_checksum() + hour_count_ +
           (std::uint64_t{last_view_.epoch.value} << 32U) + last_view_.view.value;
  }

  void apply_change(TransactionChanged change);
  void apply_change(OffsetProducerChanged change);
  // Call it for each entry, before its changes. A view that follows a confirmed loss of entries
  // fences every transactional ID.
  void record_view(const format::Entry& entry);
  // Expires the idle rows.
  void record_hour();
  void clear_state();

  TransactionState freeze_state();
  bool has_removal_after(vsr::StateGeneration parent) const {
    return records_.has_removal_after(parent) || offset_producers_.has_removal_after(parent);
  }
  // Writes a TransactionSnapshot.
  void write_snapshot(auto& encoder, FormatVersion version, vsr::StateGeneration parent) const {
    encoder.write_value(hour_count_);
    records_.write_rows(encoder, parent);
    offset_producers_.write_rows(encoder, parent);
    if (has_feature(version, Feature::kCoordinatorLosses)) encoder.write_value(last_view_);
  }
  // Call it for each snapshot of a chain, newest first.
  void load_snapshot(TransactionSnapshot snapshot);

 private:
  void store_producer(std::int64_t producer_id, DatedValue<OffsetProducer> producer);
  void fence_producers();

  std::uint32_t hour_count_ = 0;
  format::EpochView last_view_;
  Records records_;
  OffsetProducers offset_producers_;
  std::map<std::string, std::set<std::int64_t>> committing_ids_;
};

}  // namespace vrlog::kafka
