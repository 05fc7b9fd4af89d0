#pragma once

#include <set>

#include "kafka/protocol/fetch.h"
#include "storage/segment/batch_view.h"

namespace vrlog::kafka {

// Selects the batches of one read_committed response that an application may see.
class CommittedFilter {
 public:
  explicit CommittedFilter(const std::vector<protocol::AbortedTransaction>& transactions) {
    for (const auto& aborted : transactions)
      first_offsets_.emplace(aborted.producer_id, Offset{aborted.first_offset});
  }

  // Call it for each batch, in order.
  bool admit_batch(storage::BatchView batch) {
    if (!batch.is_transactional()) return !batch.is_marker();
    const auto first = first_offsets_.lower_bound({batch.get_producer_id(), Offset{INT64_MIN}});
    const bool is_aborted = first != first_offsets_.end() &&
                            first->first == batch.get_producer_id() &&
                            first->second <= batch.get_base_offset();
    // A producer has one open transaction, so its next marker ends the aborted one.
    if (is_aborted && batch.is_marker()) first_offsets_.erase(first);
    return !is_aborted && !batch.is_marker();
  }

 private:
  // The producer ID and the first offset of each aborted transaction whose marker has not passed.
  std::set<std::pair<std::int64_t, Offset>> first_offsets_;
};

}  // namespace vrlog::kafka
