#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "base/ids.h"

namespace vrlog::replica {

// Divides a shard's entry cache: busy replicas share what the others leave unused. It keeps a copy
// of each size, because a scan of the replicas would miss the CPU cache at each one.
class EntryCacheBudget {
 public:
  explicit EntryCacheBudget(std::size_t total_size) : total_size_(total_size), share_(total_size) {}

  void record_size(GroupId group, std::size_t size) { sizes_[group] = size; }
  void remove_group(GroupId group) { sizes_.erase(group); }

  // Returns the new limit for each of replica_count replicas.
  std::size_t update_share(std::size_t replica_count) {
    std::size_t remaining_size = total_size_;
    std::size_t busy_count = 0;
    // The result does not depend on the order of iteration.
    for (const auto& [group, size] : sizes_) {
      if (size >= share_ / 2) {
        ++busy_count;
      } else {
        remaining_size -= std::min(remaining_size, size);
      }
    }
    share_ = std::max(remaining_size / std::max<std::size_t>(busy_count, 1),
                      total_size_ / std::max<std::size_t>(replica_count, 1));
    return share_;
  }

  // Returns the groups above the limit once it has fallen by a quarter. Those that are idle would
  // keep their entries.
  std::vector<GroupId> take_oversized_groups() {
    highest_share_ = std::max(highest_share_, share_);
    if (share_ >= highest_share_ / 4 * 3) return {};
    highest_share_ = share_;
    std::vector<GroupId> groups;
    for (const auto& [group, size] : sizes_) {
      if (size > share_) groups.push_back(group);
    }
    return groups;
  }

 private:
  const std::size_t total_size_;
  std::size_t share_;
  // Since take_oversized_groups last returned groups.
  std::size_t highest_share_ = 0;
  absl::flat_hash_map<GroupId, std::size_t> sizes_;
};

}  // namespace vrlog::replica
