#include "partition/compaction/survivor_finder.h"

#include <array>

#include "base/varint.h"

namespace vrlog::partition {
namespace {

constexpr unsigned kHashBitCount = 64;
// With the default memory, a bucket exceeds the map from about 250 million keys on.
constexpr unsigned kBucketBitCount = 8;

}  // namespace

void SurvivorFinder::add_record(Bytes key, Offset offset, bool is_kept) {
  const std::uint64_t hash = hash_key_(key);
  if (slice_count_ > 1 && (hash >> 32U) % slice_count_ != slice_index_) return;
  map_.prefetch_slot(hash);
  pending_entries_.push_back(
      {key, hash, (2 * static_cast<std::uint64_t>(offset.value)) + (is_kept ? 1 : 0)});
}

Result<> SurvivorFinder::flush_records(io::Disk& disk) {
  constexpr std::size_t kPrefetchDistance = 12;
  Result<> spilled;
  for (std::size_t index = 0; spilled && index < pending_entries_.size(); ++index) {
    if (index + kPrefetchDistance < pending_entries_.size())
      map_.prefetch_entry(pending_entries_[index + kPrefetchDistance].hash);
    map_.add_entry(pending_entries_[index]);
    if (map_.is_full()) spilled = spill_entries(disk);
  }
  discard_pending_records();
  return spilled;
}

Result<> SurvivorFinder::spill_entries(io::Disk& disk) {
  while (spilled_ranges_.size() < 1U << kBucketBitCount)
    spilled_ranges_.push_back({spilled_ranges_.size(), kBucketBitCount});
  for (KeyMap::Entry entry; map_.take_entry(entry);) {
    std::array<std::uint8_t, 2 * kMaxVarintSize> head{};
    VarintWriter writer{head.data()};
    writer.write_varint(entry.value);
    writer.write_varint(entry.key.size());
    TRY(spill_store_.add_item(disk, entry.hash >> (kHashBitCount - kBucketBitCount),
                              {head.data(), writer.position}, entry.key));
  }
  return {};
}

Result<bool> SurvivorFinder::merge_range(HashRange range) {
  // Keys with equal hashes cannot be divided.
  const auto is_too_large = [&] { return map_.is_full() && range.bit_count < kHashBitCount; };
  const auto add_items = [&](Bytes items) {
    for (VarintReader reader{items}; !reader.rest.empty() && !is_too_large();) {
      const std::uint64_t value = reader.read_varint();
      const Bytes key = reader.read_bytes(reader.read_varint());
      const std::uint64_t hash = hash_key_(key);
      if (hash >> (kHashBitCount - range.bit_count) == range.prefix)
        map_.add_entry({key, hash, value});
    }
    return !is_too_large();
  };
  TRY(spill_store_.visit_bucket(range.prefix >> (range.bit_count - kBucketBitCount), add_items));
  return !is_too_large();
}

Result<bool> SurvivorFinder::take_survivors(io::Disk& disk, Visitor visitor) {
  if (!spilled_ranges_.empty()) {
    if (!map_.is_empty()) TRY(spill_entries(disk));
    const HashRange range = spilled_ranges_.back();
    spilled_ranges_.pop_back();
    if (!TRY(merge_range(range))) {
      map_.clear_entries();
      for (const std::uint64_t bit : {0U, 1U})
        spilled_ranges_.push_back({(2 * range.prefix) + bit, range.bit_count + 1});
      return false;
    }
  }
  for (KeyMap::Entry entry; map_.take_entry(entry);) {
    if (entry.value % 2 == 1) TRY(visitor(Offset(entry.value / 2)));
  }
  if (!spilled_ranges_.empty()) return false;
  TRY(spill_store_.clear_buckets());
  return true;
}

}  // namespace vrlog::partition
