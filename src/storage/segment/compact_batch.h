#pragma once

#include "storage/segment/batch_view.h"

// A batch in segment layout 2. It keeps only what the previous batch and the records do not imply,
// and expands to the bytes of the original. docs/internals/segments.md gives the encoding.
namespace vrlog::storage {

// What the encoding of a batch takes from its predecessor. A segment starts with CompactContext{}.
struct CompactContext {
  std::int64_t timestamp = 0;
  std::int64_t producer_id = 0;
  std::uint32_t next_sequence = 0;
  LeaderEpoch leader_epoch;

  std::uint32_t get_next_sequence(std::int64_t /*producer_id*/) const { return next_sequence; }

  static void visit_fields(auto& self, auto& field) {
    field("timestamp", self.timestamp);
    field("producer_id", self.producer_id);
    field("next_sequence", self.next_sequence);
    field("leader_epoch", self.leader_epoch);
  }
};

// Returns the context of the batch that follows batch.
CompactContext make_compact_context(BatchView batch);

// The most bytes that precede the payload.
inline constexpr std::size_t kMaxCompactHeaderSize = 96;

// Both require that batch has magic 2 and a valid CRC.
std::size_t get_compact_size(BatchView batch, const CompactContext& context);
void append_compact_batch(BufferBuilder& output, BatchView batch, const CompactContext& context,
                          GroupId group);

// Returns an unverified upper bound of the size of the compact batch that starts stored.
std::uint64_t read_compact_size_limit(Bytes stored);

// Appends the batch at the start of stored to output, and returns its compact size. Returns 0, and
// appends nothing, if it is incomplete, damaged, or not that of group at offset.
std::size_t expand_compact_batch(BufferBuilder& output, Bytes stored, const CompactContext& context,
                                 GroupId group, Offset offset);

}  // namespace vrlog::storage
