#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/ids.h"

namespace vrlog::control {

// Groups that have the same nodes and are in the same state, so that one can stand for all.
struct GroupClass {
  GroupId first_group;
  std::size_t group_count = 0;
};

// Partitions groups by a signature. The number of classes depends on how many different sets of
// nodes hold groups, and not on the number of groups.
class GroupClasses {
 public:
  using Signature = absl::InlinedVector<std::uint64_t, 32>;

  GroupClasses() = default;
  // A copy is empty, because its pointers would lead into the source.
  GroupClasses(const GroupClasses& /*source*/) {}
  GroupClasses(GroupClasses&&) = default;
  GroupClasses& operator=(const GroupClasses&) = delete;
  GroupClasses& operator=(GroupClasses&&) = default;
  ~GroupClasses() = default;

  // Groups with equal signatures must have equal nodes.
  void set_signature(GroupId group, const Signature& signature, std::span<const NodeId> nodes);
  void remove_group(GroupId group);

  // Both are ordered by first_group.
  std::vector<GroupClass> list_classes() const;
  std::vector<GroupClass> list_classes(NodeId node) const;

  // The range of partitions of each topic whose signatures are missing or outdated. It is absent
  // until the classes are first needed.
  std::optional<std::map<TopicId, std::pair<std::uint32_t, std::uint32_t>>> pending_ranges;

 private:
  struct Members {
    std::vector<NodeId> nodes;
    absl::btree_set<GroupId> groups;
  };
  using Entry = std::pair<const Signature, Members>;

  void remove_member(Entry& entry, GroupId group);

  absl::node_hash_map<Signature, Members> classes_;
  absl::flat_hash_map<GroupId, Entry*> classes_by_group_;
  absl::flat_hash_map<NodeId, absl::flat_hash_set<const Entry*>> classes_by_node_;
};

}  // namespace vrlog::control
