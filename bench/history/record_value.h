#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include "base/buffer.h"
#include "base/time.h"

// A generated record identifies and verifies itself. Its value is, in little-endian order:
//
//   0 checksum u32 | 4 producer u64 | 12 sequence u32 | 16 scheduled time u32 | 20 random bytes
//
// The checksum covers the partition, the key and the remainder of the value. The time is in
// microseconds modulo 2^32.
namespace vrlog::bench {

using Timestamp = std::chrono::sys_time<Duration>;

inline constexpr std::size_t kMinRecordSize = 20;

struct RecordIdentity {
  // The generator's random ID in the high half, and the producer's index in the low half.
  std::uint64_t producer = 0;
  std::uint32_t partition = 0;
  // Counts the records of one producer in one partition, from 0.
  std::uint32_t sequence = 0;
  Timestamp scheduled_time;
};

// Fills in the first kMinRecordSize bytes of value.
void write_record_header(const RecordIdentity& identity, Bytes key, MutableBytes value);

// Returns nullopt unless the checksum matches. scheduled_time is the candidate nearest to now.
std::optional<RecordIdentity> parse_record(std::uint32_t partition, Bytes key, Bytes value,
                                           Timestamp now);

}  // namespace vrlog::bench
