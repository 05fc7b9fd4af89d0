#pragma once

#include "replica/transfer/messages.h"

namespace vrlog::replica {

// Computes the reply to arguments from the device. on_done is dropped if records is destroyed.
void checksum_records(vsr::RecordStore& records, ChecksumRecords arguments,
                      Function<void(Result<ChecksumRecords::Reply>)> on_done, Checksum seed = {});

// Converts the reply to a ChecksumRecords whose range begins at start.
inline vsr::RecordDigest make_digest(Offset start, const ChecksumRecords::Reply& reply) {
  return {{start, reply.end}, reply.checksum};
}

}  // namespace vrlog::replica
