#pragma once

#include <cstdint>
#include <vector>

#include "base/buffer.h"

namespace vrlog::partition {

// Maps each key to the highest value that was added for it. It stores and compares whole keys, so a
// collision of hashes costs only time.
class KeyMap {
 public:
  struct Entry {
    Bytes key;
    std::uint64_t hash = 0;
    std::uint64_t value = 0;
  };

  explicit KeyMap(std::size_t memory_size);

  void add_entry(const Entry& entry);
  // These start the two cache misses of an add_entry, the second once the first is over.
  void prefetch_slot(std::uint64_t hash) const { __builtin_prefetch(&slots_[get_index(hash)]); }
  void prefetch_entry(std::uint64_t hash) const {
    __builtin_prefetch(entries_.data() + slots_[get_index(hash)].position);
  }
  bool is_empty() const { return entry_count_ == 0; }
  // The map still takes entries, but then exceeds its memory.
  bool is_full() const {
    return entries_.size() >= max_entries_size_ || entry_count_ >= max_entry_count_;
  }
  // Removes the entries in order of insertion. The key is valid until the next add_entry.
  bool take_entry(Entry& entry);
  void clear_entries();

 private:
  struct Slot {
    // The low bits of the hash.
    std::uint32_t tag = 0;
    // One more than the position in entries_, or 0 in a free slot.
    std::uint32_t position = 0;
  };
  // The key follows it.
  struct [[gnu::packed]] Header {
    std::uint64_t hash = 0;
    std::uint64_t value = 0;
    std::uint32_t key_size = 0;
  };

  std::size_t get_index(std::uint64_t hash) const { return hash & (slots_.size() - 1); }
  void grow_slots();

  std::size_t max_entries_size_;
  std::size_t max_entry_count_;
  // Their number is a power of two, and at most half are in use.
  std::vector<Slot> slots_;
  BufferBuilder entries_;
  std::size_t entry_count_ = 0;
  std::size_t taken_size_ = 0;
};

}  // namespace vrlog::partition
