#include "control/policy/capacity.h"

#include <numeric>

#include "base/byte_size.h"
#include "control/policy/health.h"

namespace vrlog::control {
namespace {

// A shorter observation says too little about a group's append rate.
constexpr Duration kMinGrowthObservation = 10s;
// Stands in for the retention of a topic that has no limit in time.
constexpr Duration kMaxGrowthDuration = 365 * 24h;
// Keeps the sums over all replicas of a node far from an overflow.
constexpr double kMaxFinalSize = std::uint64_t{1} << 46U;
constexpr double kMinWeightRatio = 1.1;

std::uint64_t get_total_size(const NodeReport& report) {
  return std::transform_reduce(report.disks.begin(), report.disks.end(), std::uint64_t{0},
                               std::plus{}, [](const DiskReport& disk) { return disk.total_size; });
}

void add_disks(const std::vector<DiskReport>& disks, NodeCapacity& capacity) {
  for (const DiskReport& disk : disks) {
    const auto usable_size = static_cast<std::int64_t>(disk.get_usable_size());
    capacity.total_size += static_cast<std::int64_t>(disk.total_size);
    capacity.reserved_size += static_cast<std::int64_t>(disk.reserved_size);
    capacity.planned_used_size += static_cast<std::int64_t>(disk.total_size - disk.available_size);
    capacity.max_replica_size = std::max(capacity.max_replica_size, usable_size);
    capacity.free_size += usable_size;
  }
  capacity.final_free_size = capacity.free_size;
}

}  // namespace

ReplicaDemand estimate_demand(const ClusterView& view, GroupId group) {
  const GroupObservation* report = view.find_last_report(group);
  ReplicaDemand demand{.size = report == nullptr ? 0 : report->stored_size,
                       .is_internal = group.topic < kFirstUserTopic};
  const double rate =
      report == nullptr ? 0 : report->append_meter.get_rate(view.now, kMinGrowthObservation);
  if (rate == 0) return demand;
  const TopicConfig& config = view.get_metadata().find_topic(group.topic)->config;
  if (config.deletion) return demand;
  double final_size = static_cast<double>(demand.size) + (rate * (kMaxGrowthDuration / 1s));
  if (config.retention_ms >= 0)
    final_size = std::min(final_size, rate * static_cast<double>(config.retention_ms) / 1000);
  if (config.retention_bytes >= 0)
    final_size = std::min(final_size, static_cast<double>(config.retention_bytes));
  demand.growth_size = static_cast<std::uint64_t>(
      std::max(std::min(final_size, kMaxFinalSize) - static_cast<double>(demand.size), 0.0));
  return demand;
}

bool NodeCapacity::can_store(const ReplicaDemand& demand) const {
  if (demand.is_internal) return !is_full;
  return !is_nearly_full &&
         (!is_known ||
          std::cmp_less_equal(demand.get_planned_size(), std::min(free_size, max_replica_size)));
}

bool NodeCapacity::can_store_until_retention(const ReplicaDemand& demand) const {
  return !is_known || std::cmp_less_equal(demand.size + demand.growth_size, final_free_size);
}

void NodeCapacity::add_copies(const ReplicaDemand& demand, std::int64_t copy_count) {
  free_size -= copy_count * static_cast<std::int64_t>(demand.get_planned_size());
  final_free_size -= copy_count * static_cast<std::int64_t>(demand.size + demand.growth_size);
}

bool has_only_nearly_full_disks(const ClusterView& view, NodeId node) {
  const NodeObservation& observation = view.get_observation(node);
  if (observation.report.is_disk_full) return true;
  if (const std::vector<DiskReport>& disks = observation.report.disks; !disks.empty())
    return std::ranges::none_of(disks, &DiskReport::get_usable_size);
  return observation.replica_problems.contains(get_problem_key(NodeProblem::kLowDiskSpace)) &&
         !observation.replica_problems.contains(kLowSpaceListKey);
}

NodeCapacity measure_capacity(const ClusterView& view, NodeId node) {
  const NodeReport& report = view.get_observation(node).report;
  NodeCapacity capacity{.is_known = !report.disks.empty(),
                        .is_full = report.is_disk_full,
                        .is_nearly_full = has_only_nearly_full_disks(view, node)};
  if (!capacity.is_known) return capacity;
  add_disks(report.disks, capacity);
  for (const GroupId group : view.list_groups(node)) {
    const Assignment& assignment = *view.get_metadata().find_assignment(group);
    const ReplicaDemand demand = estimate_demand(view, group);
    const auto size = static_cast<std::int64_t>(demand.size);
    if (!assignment.has_target(node)) {
      capacity.planned_used_size -= size;
      continue;
    }
    // No report tells how much of a copy has arrived, so that part counts twice until it is done.
    const std::int64_t stored_size = assignment.membership.find_member(node) != nullptr ? size : 0;
    capacity.add_copies(demand);
    capacity.free_size += stored_size;
    capacity.final_free_size += stored_size;
    capacity.planned_used_size +=
        static_cast<std::int64_t>(demand.get_planned_size()) - stored_size;
  }
  return capacity;
}

std::vector<double> compute_node_weights(const ClusterView& view,
                                         const std::vector<NodeId>& nodes) {
  std::vector<double> weights;
  std::vector<double> known_sizes;
  for (const NodeId node : nodes) {
    weights.push_back(static_cast<double>(get_total_size(view.get_observation(node).report)));
    if (weights.back() > 0) known_sizes.push_back(weights.back());
  }
  if (known_sizes.empty() ||
      std::ranges::max(known_sizes) < kMinWeightRatio * std::ranges::min(known_sizes)) {
    std::ranges::fill(weights, 1);
    return weights;
  }
  const double mean_size = std::accumulate(known_sizes.begin(), known_sizes.end(), 0.0) /
                           static_cast<double>(known_sizes.size());
  for (double& weight : weights) weight = weight > 0 ? weight / mean_size : 1;
  return weights;
}

std::vector<NodeId> list_receivers(const Assignment& assignment,
                                   const std::vector<NodeId>& new_targets) {
  std::vector<NodeId> nodes = new_targets;
  std::erase_if(nodes, [&](NodeId node) { return assignment.includes_node(node); });
  return nodes;
}

Result<> check_move_space(const ClusterView& view, GroupId group,
                          const std::vector<NodeId>& new_targets) {
  const ReplicaDemand demand = estimate_demand(view, group);
  for (const NodeId node :
       list_receivers(*view.get_metadata().find_assignment(group), new_targets)) {
    const NodeCapacity capacity = measure_capacity(view, node);
    if (capacity.can_store(demand)) continue;
    const std::string supply =
        capacity.is_nearly_full
            ? fmt::format("the disk of node {} is {}full", node, capacity.is_full ? "" : "nearly ")
            : fmt::format("node {} can take {} beside its reserve, growth and moves in flight",
                          node,
                          format_bytes(std::clamp<std::int64_t>(capacity.free_size, 0,
                                                                capacity.max_replica_size)));
    return make_error(ErrorCode::kFailedPrecondition, "{} needs {} of disk space, and {}",
                      view.format_group(group), format_bytes(demand.get_planned_size()), supply);
  }
  return {};
}

std::uint64_t estimate_loss_shortfall(const ClusterView& view,
                                      const std::map<NodeId, NodeCapacity>& capacities,
                                      const std::set<NodeId>& lost_nodes) {
  const auto is_survivor = [&](NodeId node) {
    return capacities.contains(node) && !lost_nodes.contains(node);
  };
  const std::int64_t survivor_count = std::ranges::count_if(
      capacities, [&](const auto& entry) { return is_survivor(entry.first); });
  std::int64_t needed_size = 0;
  // A node cannot take a second replica of a group.
  std::map<NodeId, std::int64_t> excluded_sizes;
  for (const NodeId lost_node : lost_nodes) {
    for (const GroupId group : view.list_groups(lost_node)) {
      const Assignment& assignment = *view.get_metadata().find_assignment(group);
      if (!assignment.has_target(lost_node) ||
          std::ranges::count_if(assignment.target_nodes, is_survivor) == survivor_count)
        continue;
      const auto size = static_cast<std::int64_t>(estimate_demand(view, group).get_planned_size());
      needed_size += size;
      for (const NodeId node : assignment.target_nodes) excluded_sizes[node] += size;
    }
  }
  std::int64_t missing_size = needed_size;
  for (const auto& [node, capacity] : capacities) {
    if (!is_survivor(node) || capacity.is_nearly_full) continue;
    const std::int64_t max_size = needed_size - excluded_sizes[node];
    missing_size -=
        capacity.is_known ? std::clamp<std::int64_t>(capacity.free_size, 0, max_size) : max_size;
  }
  return std::max<std::int64_t>(missing_size, 0);
}

}  // namespace vrlog::control
