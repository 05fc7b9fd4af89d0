#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>
#include <cstdint>

#include "base/time.h"

// Every measurement is a count under a (partition, metric, bucket) key, so the measurements of any
// threads, machines, intervals and partitions merge by addition.
namespace vrlog::bench {

// The values are stored in history files.
enum class Metric : std::uint8_t {
  // The bucket is a latency.
  kAppendLatency,
  kDeliveryLatency,
  kLateness,
  kAppendStall,
  kDeliveryStall,
  // The bucket is a Kafka or librdkafka error code, or a ClientError.
  kError,
  // The bucket is 0.
  kRequestCount,
  kRetryCount,
  kReplayedRecordCount,
  kReplayedBytes,
  kDeliveredBytes,
};

enum ClientError : std::int16_t { kConnectionLost = -1000, kRequestTimeout = -1001 };

// The partition of a measurement that belongs to none.
inline constexpr std::uint32_t kNoPartition = UINT32_MAX;
// The latency of an append that failed.
inline constexpr std::uint16_t kInfiniteBucket = UINT16_MAX;
inline constexpr std::chrono::milliseconds kSampleInterval = 100ms;

struct SampleKey {
  std::uint32_t partition = 0;
  Metric metric = Metric::kAppendLatency;
  std::uint16_t bucket = 0;
};

constexpr std::uint64_t pack_key(SampleKey key) {
  return (std::uint64_t{key.partition} << 24U) | (static_cast<std::uint64_t>(key.metric) << 16U) |
         key.bucket;
}

constexpr SampleKey unpack_key(std::uint64_t bits) {
  return {static_cast<std::uint32_t>(bits >> 24U), static_cast<Metric>(bits >> 16U),
          static_cast<std::uint16_t>(bits)};
}

// Maps a packed SampleKey to its count.
using Samples = absl::flat_hash_map<std::uint64_t, std::uint64_t>;

// Buckets are 1 us wide up to 128 us, and at most 1/64 of their value above.
constexpr std::uint16_t get_latency_bucket(Duration latency) {
  const auto microseconds = static_cast<std::uint64_t>(std::max(latency, Duration{}) / 1us);
  const unsigned shift = std::bit_width(microseconds >> 7U);
  return static_cast<std::uint16_t>((shift * 64) + (microseconds >> shift));
}

// Returns the highest latency in bucket.
constexpr std::chrono::microseconds get_bucket_latency(std::uint16_t bucket) {
  const unsigned shift = std::clamp(bucket / 64U, 1U, 48U) - 1;
  return std::chrono::microseconds(((std::uint64_t{bucket} - (shift * 64) + 1) << shift) - 1);
}

static_assert(get_bucket_latency(get_latency_bucket(127us)) == 127us);
static_assert(get_bucket_latency(get_latency_bucket(128us)) == 129us);
static_assert(get_bucket_latency(get_latency_bucket(10ms)) == 10'111us);

}  // namespace vrlog::bench
