#pragma once

#include <array>
#include <vector>

#include "storage/segment/compact_fields.h"

// The batches of a block, with each field of compact_fields.h in a column of its own.
namespace vrlog::storage {

using Columns = std::array<Bytes, kColumnCount>;

// What the encoding of a batch takes from its predecessors in the block.
struct ColumnContext : CompactContext {
  // By a hash of the producer ID. A collision only costs bytes.
  std::array<std::uint32_t, 4096> next_sequences{};
  // Covers the CRC and the leader epoch of each batch.
  std::uint32_t digest = 0;

  static std::size_t hash_producer(std::int64_t id) {
    return (static_cast<std::uint64_t>(id) * 0x9e3779b97f4a7c15U) >> 52U;
  }
  std::uint32_t get_next_sequence(std::int64_t id) const {
    return next_sequences[hash_producer(id)];
  }
  void advance_past(BatchView batch);
};

class ColumnEncoder {
 public:
  explicit ColumnEncoder(std::size_t expected_size) : expected_size_(expected_size) {}

  // batch must have magic 2 and a valid CRC, and must outlive the encoder.
  void add_batch(BatchView batch);
  // Returns the parts of column. Those of large payloads refer to their batches.
  std::vector<Bytes> list_parts(Column column) const;
  std::uint32_t get_digest() const { return context_.digest; }

 private:
  std::size_t expected_size_;
  // The payloads that precede those in columns_.
  std::vector<Bytes> large_payloads_;
  std::array<BufferBuilder, kColumnCount> columns_;
  ColumnContext context_;
};

struct ExpandedColumns {
  Offset end;
  std::uint32_t digest = 0;
};

// Appends the batches to output. Returns nullopt unless they have exactly size bytes.
std::optional<ExpandedColumns> expand_columns(BufferBuilder& output, const Columns& columns,
                                              Offset start, std::size_t size);

}  // namespace vrlog::storage
