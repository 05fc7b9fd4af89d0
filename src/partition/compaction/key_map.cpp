#include "partition/compaction/key_map.h"

#include <algorithm>
#include <bit>
#include <cstring>

namespace vrlog::partition {
namespace {

constexpr std::size_t kMinSlotCount = 16;
// Above this size the entries get all of their memory at once, so that no copy doubles it.
constexpr std::size_t kMaxCopiedSize = std::size_t{1} << 20U;

}  // namespace

KeyMap::KeyMap(std::size_t memory_size)
    : max_entries_size_(memory_size / 3 * 2),
      max_entry_count_(std::max(std::bit_floor(memory_size / 3 / sizeof(Slot)), kMinSlotCount) / 2),
      slots_(kMinSlotCount) {}

void KeyMap::add_entry(const Entry& entry) {
  if (2 * entry_count_ >= slots_.size()) grow_slots();
  const auto tag = static_cast<std::uint32_t>(entry.hash);
  const std::size_t mask = slots_.size() - 1;
  std::size_t index = get_index(entry.hash);
  for (; slots_[index].position != 0; index = (index + 1) & mask) {
    if (slots_[index].tag != tag) continue;
    std::uint8_t* stored = entries_.data() + slots_[index].position - 1;
    Header header;
    std::memcpy(&header, stored, sizeof(header));
    if (to_string_view({stored + sizeof(header), header.key_size}) != to_string_view(entry.key))
      continue;
    if (entry.value > header.value) header.value = entry.value;
    std::memcpy(stored, &header, sizeof(header));
    return;
  }
  if (entries_.size() > kMaxCopiedSize) entries_.reserve(max_entries_size_ + kMaxCopiedSize);
  slots_[index] = {tag, static_cast<std::uint32_t>(entries_.size() + 1)};
  const Header header{entry.hash, entry.value, static_cast<std::uint32_t>(entry.key.size())};
  std::memcpy(entries_.extend(sizeof(header)), &header, sizeof(header));
  entries_.append(entry.key);
  ++entry_count_;
}

void KeyMap::grow_slots() {
  const std::vector<Slot> old_slots = std::exchange(slots_, std::vector<Slot>(2 * slots_.size()));
  const std::size_t mask = slots_.size() - 1;
  for (const Slot& slot : old_slots) {
    if (slot.position == 0) continue;
    std::size_t index = slot.tag & mask;
    while (slots_[index].position != 0) index = (index + 1) & mask;
    slots_[index] = slot;
  }
}

bool KeyMap::take_entry(Entry& entry) {
  if (taken_size_ == entries_.size()) {
    clear_entries();
    return false;
  }
  Header header;
  std::memcpy(&header, entries_.data() + taken_size_, sizeof(header));
  entry = {Bytes(entries_).subspan(taken_size_ + sizeof(header), header.key_size), header.hash,
           header.value};
  taken_size_ += sizeof(header) + header.key_size;
  return true;
}

// A table that was far larger than its entries needed shrinks, so that clearing it stays cheap.
void KeyMap::clear_entries() {
  slots_.assign(std::clamp(std::bit_ceil(4 * entry_count_), kMinSlotCount, slots_.size()), {});
  entries_.truncate(0);
  entry_count_ = taken_size_ = 0;
}

}  // namespace vrlog::partition
