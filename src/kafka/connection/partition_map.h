#pragma once

#include <absl/container/flat_hash_map.h>

#include <bit>
#include <vector>

#include "base/ids.h"

namespace vrlog::kafka {

// A map from groups to values that stores neighbouring partitions together. Looking up thousands of
// them in order then reads memory sequentially. Adding or removing one invalidates all pointers.
template <typename Value>
class PartitionMap {
 public:
  PartitionMap() = default;
  PartitionMap(const PartitionMap&) = delete;
  PartitionMap& operator=(const PartitionMap&) = delete;

  Value* find_value(GroupId group) {
    Block* block = find_block(group);
    if (block == nullptr || (block->mask & get_bit(group)) == 0) return nullptr;
    return &*block->get_position(group);
  }

  // Adds a default value if group has none.
  Value& operator[](GroupId group) {
    if (find_block(group) == nullptr) last_block_ = &blocks_[last_key_];
    Block& block = *last_block_;
    if ((block.mask & get_bit(group)) != 0) return *block.get_position(group);
    ++size_;
    block.mask |= get_bit(group);
    return *block.values.emplace(block.get_position(group));
  }

  // Requires that group has a value. An empty map holds no memory.
  void erase_value(GroupId group) {
    const auto found = blocks_.find(get_block_key(group));
    Block& block = found->second;
    block.values.erase(block.get_position(group));
    block.mask &= ~get_bit(group);
    --size_;
    if (block.mask != 0) return;
    last_block_ = nullptr;
    blocks_.erase(found);
    if (blocks_.empty()) blocks_.rehash(0);
  }

  void clear() {
    blocks_ = {};
    last_block_ = nullptr;
    size_ = 0;
  }

  std::size_t size() const { return size_; }

 private:
  static constexpr std::uint32_t kBlockSize = 64;

  struct Block {
    // values has one element for each set bit, in order.
    std::uint64_t mask = 0;
    std::vector<Value> values;

    auto get_position(GroupId group) {
      return values.begin() + std::popcount(mask & (get_bit(group) - 1));
    }
  };

  static GroupId get_block_key(GroupId group) {
    return {.topic = group.topic, .partition = group.partition / kBlockSize};
  }
  static std::uint64_t get_bit(GroupId group) {
    return std::uint64_t{1} << (group.partition % kBlockSize);
  }

  Block* find_block(GroupId group) {
    const GroupId key = get_block_key(group);
    if (last_block_ != nullptr && key == last_key_) return last_block_;
    const auto found = blocks_.find(key);
    last_key_ = key;
    return last_block_ = found == blocks_.end() ? nullptr : &found->second;
  }

  absl::flat_hash_map<GroupId, Block> blocks_;
  // The result of the latest find_block.
  GroupId last_key_;
  Block* last_block_ = nullptr;
  std::size_t size_ = 0;
};

}  // namespace vrlog::kafka
