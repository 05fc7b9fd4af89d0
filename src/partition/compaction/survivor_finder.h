#pragma once

#include <absl/functional/function_ref.h>
#include <functional>
#include <optional>
#include <vector>

#include "partition/compaction/key_map.h"
#include "partition/compaction/spill_store.h"

namespace vrlog::partition {

// Finds the last record of each key, with bounded memory and in linear time. Whenever its KeyMap is
// full, it distributes the entries by hash over buckets in a file, and it later merges each bucket
// by itself. The functions that take a Disk block.
class SurvivorFinder {
 public:
  using HashFunction = std::function<std::uint64_t(Bytes)>;
  // Receives the offsets of the surviving records, in no order.
  using Visitor = absl::FunctionRef<Result<>(Offset)>;

  SurvivorFinder(SpillStore spill_store, std::size_t map_size, HashFunction hash_key)
      : spill_store_(std::move(spill_store)), map_(map_size), hash_key_(std::move(hash_key)) {}

  // Restricts add_record to one of slice_count disjoint sets of keys, and so divides the file.
  void select_slice(std::uint32_t slice_index, std::uint32_t slice_count) {
    slice_index_ = slice_index;
    slice_count_ = slice_count;
  }
  // A record that is not is_kept replaces the earlier ones, but does not survive. key must stay
  // valid until the next flush_records.
  void add_record(Bytes key, Offset offset, bool is_kept);
  std::size_t get_pending_count() const { return pending_entries_.size(); }
  // Enters the added records in the map together, so that their cache misses overlap.
  Result<> flush_records(io::Disk& disk);
  void discard_pending_records() { pending_entries_.clear(); }
  // Visits some of the survivors. Returns true after the last, and the finder is then empty.
  Result<bool> take_survivors(io::Disk& disk, Visitor visitor);

 private:
  // The keys whose hash starts with the bit_count bits of prefix.
  struct HashRange {
    std::uint64_t prefix = 0;
    unsigned bit_count = 0;
  };

  Result<> spill_entries(io::Disk& disk);
  // Returns false if the keys of range exceed the map.
  Result<bool> merge_range(HashRange range);

  SpillStore spill_store_;
  KeyMap map_;
  HashFunction hash_key_;
  std::vector<KeyMap::Entry> pending_entries_;
  std::uint32_t slice_index_ = 0;
  std::uint32_t slice_count_ = 1;
  // Empty until the first spill, and then the ranges that are not merged yet.
  std::vector<HashRange> spilled_ranges_;
};

}  // namespace vrlog::partition
