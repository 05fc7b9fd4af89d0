#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "partition/command.h"

namespace vrlog::partition {

// Kafka clients keep at most this many batches of a partition in flight.
inline constexpr std::size_t kProducerWindowSize = 5;

// Returns the sequence after record_count records, modulo 2^31.
constexpr std::int32_t advance_sequence(std::int32_t sequence, std::int64_t record_count) {
  return static_cast<std::int32_t>((sequence + record_count) & INT32_MAX);
}

static_assert(advance_sequence(INT32_MAX, 2) == 1);

struct ProducerBatch {
  std::int32_t base_sequence = 0;
  std::int32_t record_count = 0;
  Offset base_offset;
  std::int64_t append_time = 0;
  // See derive_records_crc. From Feature::kBatchCrcs. Only a packed window holds it.
  std::optional<std::uint32_t> crc;

  static void visit_fields(auto& self, auto& field) {
    field("base_sequence", self.base_sequence);
    field("record_count", self.record_count);
    field("base_offset", self.base_offset);
    field("append_time", self.append_time);
  }
};

struct ProducerState {
  std::int64_t producer_id = 0;
  std::int16_t epoch = 0;
  LogTime last_time;
  // The last batches of epoch, oldest first.
  absl::InlinedVector<ProducerBatch, kProducerWindowSize> window;

  static void visit_fields(auto& self, auto& field) {
    field("producer_id", self.producer_id);
    field("epoch", self.epoch);
    field("last_time", self.last_time);
    field("window", self.window);
  }
};

}  // namespace vrlog::partition
