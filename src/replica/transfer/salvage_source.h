#pragma once

#include "replica/host/hosted_replica.h"
#include "storage/segment/range_salvage.h"

// The answers to SalvageRecords. Each has either the batches at start, or the end of the offsets
// from start that the replica has had and cannot read, or neither at the end of its log.
namespace vrlog::replica {

void salvage_records(HostedReplica& replica, Offset start, CallCallback on_done);

// batches are the first readable ones of range, or none.
void add_stored_batches(const Buffer& batches, vsr::OffsetRange range,
                        SalvageRecords::Reply& reply);
void add_salvaged_range(const storage::SalvagedRange& range, SalvageRecords::Reply& reply);
// entries are in op order, and can have holes.
void add_entry_batches(const GroupType& type, std::span<const format::Entry> entries, Offset start,
                       SalvageRecords::Reply& reply);

}  // namespace vrlog::replica
