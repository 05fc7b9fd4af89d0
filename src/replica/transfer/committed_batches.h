#pragma once

#include "io/disk.h"
#include "replica/transfer/messages.h"

// A replica can have a transaction's batches in a segment, and its marker nowhere, because a peer
// has compacted that. A range file has only committed records, so it can decide those batches.
namespace vrlog::replica {

// Whether reply has a transactional batch from a segment that starts below end.
bool has_transactional_batch(const SalvageRecords::Reply& reply, Offset end);

// Makes each such batch non-transactional if a range file in directory has one of its records, so
// that salvage copies it without a marker. Blocks.
Result<> mark_committed_batches(io::Disk& disk, const std::string& directory, GroupId group,
                                SalvageRecords::Reply& reply);

}  // namespace vrlog::replica
