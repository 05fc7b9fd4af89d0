#include "control/policy/redundancy.h"

namespace vrlog::control {
namespace {

std::size_t count_distinct(const Racks& racks) {
  return std::set(racks.begin(), racks.end()).size();
}

}  // namespace

Racks list_racks(const ClusterMetadata& metadata, const std::vector<NodeId>& nodes) {
  Racks racks;
  for (const NodeId node : nodes) racks.emplace_back(metadata.find_node(node)->rack);
  return racks;
}

bool has_majority_in_one_rack(const Racks& racks) {
  return std::ranges::any_of(racks, [&](std::string_view rack) {
    return 2 * std::ranges::count(racks, rack) > std::ssize(racks);
  });
}

bool can_survive_rack_loss(const Racks& available_racks, std::size_t replica_count) {
  std::map<std::string_view, std::size_t> rack_sizes;
  std::size_t usable_count = 0;
  for (const std::string_view rack : available_racks) {
    if (++rack_sizes[rack] <= replica_count / 2) ++usable_count;
  }
  return usable_count >= replica_count;
}

Result<> check_control_layout(const Racks& control_racks, const Racks& available_racks) {
  if (control_racks.size() == 1 && available_racks.size() >= 3) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "one control node holds the only copy of the metadata, although {} nodes are "
                      "available; name 3 or 5 control nodes, or use force (--force)",
                      available_racks.size());
  }
  const std::size_t available_count = count_distinct(available_racks);
  if (has_majority_in_one_rack(control_racks) &&
      count_distinct(control_racks) < std::min(control_racks.size(), available_count)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "one rack holds a majority of the control nodes, although {} racks are "
                      "available; name nodes of different racks, or use force (--force)",
                      available_count);
  }
  return {};
}

}  // namespace vrlog::control
