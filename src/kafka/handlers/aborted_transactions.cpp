#include "kafka/handlers/aborted_transactions.h"

#include <set>

#include "kafka/committed_filter.h"
#include "partition/mirrored_batches.h"

namespace vrlog::kafka {

bool append_aborted_transactions(Bytes batches, std::span<const partition::AbortedRange> ranges,
                                 std::vector<protocol::AbortedTransaction>& entries) {
  if (ranges.empty()) return true;
  // By producer ID and marker offset.
  std::map<std::pair<std::int64_t, Offset>, Offset> first_offsets;
  for (const partition::AbortedRange& range : ranges)
    first_offsets[{range.producer_id, range.marker_offset}] = range.first_offset;
  std::set<std::int64_t> open_producer_ids;
  while (const auto batch = storage::take_batch(batches)) {
    if (!batch->is_transactional()) continue;
    const std::int64_t producer_id = batch->get_producer_id();
    const Offset offset = batch->get_base_offset();
    const auto range = first_offsets.lower_bound({producer_id, offset});
    if (range == first_offsets.end() || range->first.first != producer_id || range->second > offset)
      continue;
    if (open_producer_ids.insert(producer_id).second)
      entries.push_back({producer_id, offset.value});
    if (batch->is_marker()) open_producer_ids.erase(producer_id);
  }
  return open_producer_ids.empty();
}

void remove_aborted_batches(protocol::FetchPartitionResponse& result) {
  if (result.aborted_transactions.empty()) return;
  CommittedFilter filter(std::exchange(result.aborted_transactions, {}));
  BufferBuilder output(result.records.size());
  for (Bytes rest = result.records; const auto batch = storage::take_batch(rest);) {
    if (filter.admit_batch(*batch) || batch->is_marker()) {
      output.append(batch->get_bytes());
    } else if (rest.empty()) {
      // The consumer's position must pass the removed batches.
      const Buffer gap =
          partition::make_gap_batch(batch->get_base_offset(), batch->get_end_offset());
      output.append(gap);
      storage::batch_field::PartitionLeaderEpoch::store(
          MutableBytes(output).last(gap.size()).data(), batch->get_leader_epoch().value);
    }
  }
  result.records = output.finish();
}

}  // namespace vrlog::kafka
