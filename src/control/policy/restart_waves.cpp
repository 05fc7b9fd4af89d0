#include "control/policy/restart_waves.h"

#include <algorithm>
#include <set>
#include <tuple>
#include <vector>

namespace vrlog::control {
namespace {

using MemberSet = std::vector<NodeId>;

struct UnplannedNode {
  std::vector<const MemberSet*> member_sets;
  // The waves in which one of its groups has no further spare member.
  std::set<std::size_t> excluded_waves;
  // Counts each planned node once for each of member_sets.
  std::size_t planned_peer_count = 0;
};

std::set<MemberSet> list_member_sets(const ClusterMetadata& metadata) {
  std::set<MemberSet> member_sets;
  metadata.for_each_group([&](GroupId /*group*/, const Assignment& assignment) {
    MemberSet members = assignment.list_member_nodes();
    std::ranges::sort(members);
    if (members.size() > 1) member_sets.insert(std::move(members));
  });
  return member_sets;
}

}  // namespace

// This is graph colouring by DSATUR: the node with the fewest choices takes its earliest wave.
RestartWaves plan_restart_waves(const ClusterMetadata& metadata) {
  const std::set<MemberSet> member_sets = list_member_sets(metadata);
  std::map<NodeId, UnplannedNode> unplanned_nodes;
  for (const MemberSet& members : member_sets) {
    for (const NodeId node : members) unplanned_nodes[node].member_sets.push_back(&members);
  }
  RestartWaves waves;
  while (!unplanned_nodes.empty()) {
    const auto entry = unplanned_nodes.extract(
        std::ranges::max_element(unplanned_nodes, {}, [](const auto& candidate) {
          return std::tuple(candidate.second.excluded_waves.size(),
                            candidate.second.planned_peer_count);
        }));
    std::size_t wave = 0;
    while (entry.mapped().excluded_waves.contains(wave)) ++wave;
    waves[entry.key()] = wave;
    const auto is_in_wave = [&](NodeId node) {
      const auto found = waves.find(node);
      return found != waves.end() && found->second == wave;
    };
    for (const MemberSet* members : entry.mapped().member_sets) {
      const bool is_full = std::cmp_greater_equal(std::ranges::count_if(*members, is_in_wave),
                                                  count_spare_members(members->size()));
      for (const NodeId member : *members) {
        const auto peer = unplanned_nodes.find(member);
        if (peer == unplanned_nodes.end()) continue;
        ++peer->second.planned_peer_count;
        if (is_full) peer->second.excluded_waves.insert(wave);
      }
    }
  }
  return waves;
}

}  // namespace vrlog::control
