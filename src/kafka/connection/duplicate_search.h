#pragma once

#include "kafka/connection/refusal_tracker.h"
#include "kafka/connection/server_context.h"
#include "partition/requests.h"

namespace vrlog::kafka {

// Looks for the original of batch in its partition's log. Java keeps sending to a new
// leader while a batch is unanswered at the old one, so its retry can be older than the five
// batches that the partition remembers. records is the encoded batch, which the original must equal
// by partition::compare_batches.
//
// on_done gets kOk with the original's offset, kOutOfOrderSequence if there is none, or kRetry if
// the log could not be read, or not within the search's timeout, or if compaction may have removed
// all records of the original.
void find_original_batch(ServerContext& context, const BatchIdentity& batch, Buffer records,
                         Function<void(partition::AppendReply)> on_done);

}  // namespace vrlog::kafka
