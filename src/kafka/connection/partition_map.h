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
  Value* find_value(GroupId group) {
    const auto found = blocks_.find(get_block_key(group));
    if (found == blocks_.end() || (found->second.mask & get_bit(group)) == 0) return nullptr;
    return &*found->second.get_position(group);
  }

  // Adds a default value if group has none.
  Value& operator[](GroupId group) {
    Block& block = blocks_[get_block_key(group)];
    if ((block.mask & get_bit(group)) != 0) return *block.get_position(group);
    block.mask |= get_bit(group);
    return *block.values.emplace(block.get_position(group));
  }

  // Requires that group has a value. An empty map holds no memory.
  void erase_value(GroupId group) {
    const auto found = blocks_.find(get_block_key(group));
    Block& block = found->second;
    block.values.erase(block.get_position(group));
    block.mask &= ~get_bit(group);
    if (block.mask == 0) blocks_.erase(found);
    if (blocks_.empty()) blocks_.rehash(0);
  }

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

  absl::flat_hash_map<GroupId, Block> blocks_;
};

}  // namespace vrlog::kafka
