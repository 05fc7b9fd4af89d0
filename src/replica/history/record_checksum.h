#pragma once

#include "replica/transfer/messages.h"

namespace vrlog::replica {

// Computes the reply to arguments from the device. on_done is dropped if records is destroyed.
void checksum_records(vsr::RecordStore& records, ChecksumRecords arguments,
                      Function<void(Result<ChecksumRecords::Reply>)> on_done, Checksum seed = {});

}  // namespace vrlog::replica
