#include "kafka/handlers/aborted_transactions.h"

#include <set>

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

}  // namespace vrlog::kafka
