#pragma once

#include "partition/compression.h"

namespace vrlog::partition {

// Returns kCorruption if input uses a feature of its codec that Kafka's Java client cannot decode.
// A stored batch of that kind would stop every Java consumer of its partition.
// Requires that decompress_bytes has turned input into decompressed.
Result<> check_portable_compression(Compression compression, Bytes input, Bytes decompressed);

}  // namespace vrlog::partition
