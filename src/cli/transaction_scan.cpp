#include "cli/transaction_scan.h"

#include "partition/transaction_table.h"

namespace vrlog::cli {

Result<TransactionScan> TransactionScan::scan_batches(SurvivorReader reader, Buffer batches) {
  TransactionScan scan;
  for (; !batches.empty(); batches = TRY(reader.read_batches())) {
    for (Bytes rest = batches; const auto batch = storage::take_batch(rest);) {
      const Offset offset = batch->get_base_offset();
      // Compaction keeps only committed records, and no marker.
      if (offset < reader.get_last_compacted_end()) continue;
      // A missing range can have held the marker, and the producer's next one decides nothing.
      if (offset != scan.position_) scan.abandon_open_transactions();
      scan.position_ = batch->get_end_offset();
      if (!batch->is_transactional()) continue;
      const auto open = scan.first_offsets_.try_emplace(batch->get_producer_id(), offset).first;
      if (!batch->is_marker()) continue;
      if (TRY(partition::parse_marker(*batch)) == partition::Decision::kAbort)
        scan.hidden_ends_[*open] = offset;
      scan.first_offsets_.erase(open);
    }
  }
  scan.abandon_open_transactions();
  return scan;
}

void TransactionScan::abandon_open_transactions() {
  for (const auto& [producer_id, first_offset] : std::exchange(first_offsets_, {})) {
    hidden_ends_[{producer_id, first_offset}] = position_;
    undecided_.push_back({{"producer_id", producer_id}, {"start_offset", first_offset.value}});
  }
}

bool TransactionScan::is_visible(storage::BatchView batch) const {
  if (batch.is_marker()) return false;
  // A batch beyond the scan was appended meanwhile, by a replica that is not sealed.
  if (batch.get_base_offset() >= position_) return false;
  const auto next = hidden_ends_.upper_bound({batch.get_producer_id(), batch.get_base_offset()});
  if (next == hidden_ends_.begin()) return true;
  const auto& [start, end] = *std::prev(next);
  return start.first != batch.get_producer_id() || end <= batch.get_base_offset();
}

}  // namespace vrlog::cli
