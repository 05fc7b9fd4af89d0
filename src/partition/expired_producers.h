#pragma once

#include <algorithm>
#include <map>

#include "base/ids.h"
#include "format/features.h"

namespace vrlog::partition {

// A summary of the producers that a partition has forgotten. A node issues the IDs of one block of
// 2^32 in increasing order, so a new producer is above every expired one of its block.
struct ExpiredProducers {
  static constexpr FormatVersion kFirstVersion = get_first_version(Feature::kExpiredProducers);
  // Changing it changes the replicated state, and needs a new format version.
  static constexpr std::size_t kMaxBlockCount = 1024;

  // By block.
  std::map<std::uint32_t, std::int64_t> highest_ids;

  static std::uint32_t get_block(std::int64_t producer_id) {
    return static_cast<std::uint64_t>(producer_id) >> 32U;
  }

  void add_producer(std::int64_t producer_id) {
    std::int64_t& highest_id = highest_ids[get_block(producer_id)];
    highest_id = std::max(highest_id, producer_id);
    if (highest_ids.size() > kMaxBlockCount) highest_ids.erase(highest_ids.begin());
  }

  bool may_contain(std::int64_t producer_id) const {
    const auto found = highest_ids.find(get_block(producer_id));
    return found != highest_ids.end() && producer_id <= found->second;
  }

  static void visit_fields(auto& self, auto& field) { field("highest_ids", self.highest_ids); }
};

}  // namespace vrlog::partition
