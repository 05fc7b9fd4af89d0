#pragma once

#include <span>
#include <vector>

#include "kafka/protocol/fetch.h"
#include "partition/transaction_table.h"

namespace vrlog::kafka {

// Appends an entry for each of ranges that has a batch or its marker in batches, which come from
// one read. The entries have the order and the offsets of their first batches there, because
// KafkaJS takes only the next entry at each record.
//
// Returns whether batches has the marker of each new entry. Otherwise no later read may join the
// response: a compaction can remove the marker first, and the client would then discard the
// producer's committed batches.
bool append_aborted_transactions(Bytes batches, std::span<const partition::AbortedRange> ranges,
                                 std::vector<protocol::AbortedTransaction>& entries);

// Removes the aborted batches from result, and with them its list of aborted transactions. KafkaJS
// needs that, because it takes each record whose key is four zero bytes for an abort marker.
void remove_aborted_batches(protocol::FetchPartitionResponse& result);

}  // namespace vrlog::kafka
