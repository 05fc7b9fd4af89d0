#pragma once

#include <algorithm>
#include <vector>

#include "base/ids.h"

namespace vrlog::format {

struct Member {
  NodeId node;
  Incarnation incarnation;

  auto operator<=>(const Member&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("node", self.node);
    field("incarnation", self.incarnation);
  }
};

// The voting members of one membership epoch, each on a different node.
struct Membership {
  MembershipEpoch epoch;
  std::vector<Member> members;

  bool operator==(const Membership&) const = default;

  std::size_t get_majority_size() const { return (members.size() / 2) + 1; }
  const Member& get_primary(View view) const { return members[view.value % members.size()]; }
  bool contains(Member member) const { return std::ranges::count(members, member) > 0; }

  // Returns the member on node, or null.
  const Member* find_member(NodeId node) const {
    const auto found = std::ranges::find(members, node, &Member::node);
    return found == members.end() ? nullptr : &*found;
  }

  static void visit_fields(auto& self, auto& field) {
    field("epoch", self.epoch);
    field("members", self.members);
  }
};

// Returns the incarnation of the replica that disk holds in membership epoch 0 of group. No other
// disk derives the same one, so an emptied node cannot found a replica a second time.
Incarnation derive_founding_incarnation(DiskId disk, GroupId group);

}  // namespace vrlog::format
