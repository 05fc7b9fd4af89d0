#pragma once

#include "cli/mirror/source_reader.h"

namespace vrlog::cli {

// The most offsets that one append can take.
inline constexpr std::int64_t kMaxPackedOffsetCount = INT32_MAX;

struct PackedRecords {
  Buffer batches;
  std::size_t record_count = 0;
  Offset end_offset;
};

// Packs records of chunk, from first_index on, into mirrored batches that start at base_offset.
// It takes one record, and more while their uncompressed size stays within max_size. Unless it
// renumbers, each batch also takes the offsets without records that precede its own.
PackedRecords pack_records(const SourceChunk& chunk, std::size_t first_index, Offset base_offset,
                           std::size_t max_size, partition::Compression compression,
                           bool should_renumber);
// Packs the offsets [start, end), which no record follows yet, or as many as one append can take.
PackedRecords pack_gap(Offset start, Offset end);

}  // namespace vrlog::cli
