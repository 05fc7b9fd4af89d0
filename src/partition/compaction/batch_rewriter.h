#pragma once

#include <span>

#include "partition/record_batch.h"

namespace vrlog::partition {

// A record, and its bytes behind its length in an uncompressed batch.
struct EncodedRecord {
  Offset offset;
  std::int64_t timestamp = 0;
  Bytes body;
};

// Appends to output a batch with only records, which are some of those of batch, in order. They
// keep their offsets, timestamps and contents, and the batch ends with the last one. If it would
// exceed both batch and 1 MiB, because its codec does worse here than in the producer, it becomes
// several.
Result<> rewrite_batch(BatchView batch, std::span<const EncodedRecord> records,
                       BufferBuilder& output);

}  // namespace vrlog::partition
