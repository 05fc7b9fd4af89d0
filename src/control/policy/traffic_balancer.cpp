#include "control/policy/traffic_balancer.h"

#include <numeric>

namespace vrlog::control {
namespace {

// A node may exceed the mean load by this fraction and this rate together.
constexpr double kLoadTolerance = 0.1;
constexpr double kRateTolerance = 256 << 10;
// A check tolerates this many times that excess.
constexpr double kCheckToleranceFactor = 2.5;
// A check ignores a node that cannot be relieved of this fraction of its load.
constexpr double kMinRelief = 0.1;
// A group with less traffic is not worth a change of its primary.
constexpr double kMinGroupTraffic = 1 << 10;
// A group may have at most this fraction of the difference between two nodes. The change leaves at
// most half of that difference in the other direction, which is too little to undo it.
constexpr double kMaxGapFraction = 0.75;
constexpr int kMaxRoundCount = 8;

// Returns whether it has changed a group.
bool relieve_node(Layout& layout, TrafficLoads& loads, std::size_t source) {
  std::vector<std::pair<double, std::size_t>> candidates;
  for (const std::size_t index : layout.ring[source].groups) {
    const Layout::Group& group = layout.groups[index];
    if (group.targets.front() == layout.ring[source].id && !group.is_fixed &&
        group.traffic >= kMinGroupTraffic)
      candidates.emplace_back(group.traffic, index);
  }
  std::ranges::sort(candidates, std::greater{});
  bool has_changed = false;
  for (const auto& [traffic, index] : candidates) {
    if (loads.get_load(source) <= loads.get_max_load()) break;
    std::size_t sink = source;
    for (const NodeId target : layout.groups[index].targets) {
      const std::optional<std::size_t> node = layout.find_ring_index(target);
      if (node && loads.get_load(*node) < loads.get_load(sink)) sink = *node;
    }
    if (traffic > kMaxGapFraction * (loads.get_load(source) - loads.get_load(sink))) continue;
    loads.set_primary(layout.groups[index], layout.ring[sink].id);
    has_changed = true;
  }
  return has_changed;
}

void relieve_nodes(Layout& layout) {
  TrafficLoads loads(layout);
  std::vector<std::size_t> nodes(layout.ring.size());
  std::iota(nodes.begin(), nodes.end(), 0);
  bool has_changed = true;
  for (int round = 0; round < kMaxRoundCount && std::exchange(has_changed, false); ++round) {
    std::ranges::sort(nodes, std::greater{},
                      [&](std::size_t node) { return std::pair(loads.get_load(node), node); });
    for (const std::size_t node : nodes) {
      if (loads.get_load(node) > loads.get_max_load())
        has_changed |= relieve_node(layout, loads, node);
    }
  }
}

void check_traffic(const Layout& layout, BalancePass& pass) {
  const TrafficLoads loads(layout);
  const double max_load =
      std::lerp(loads.get_mean_load(), loads.get_max_load(), kCheckToleranceFactor);
  std::vector<std::size_t> sources;
  for (std::size_t node = 0; node < layout.ring.size(); ++node) {
    if (loads.get_load(node) > max_load) sources.push_back(node);
  }
  if (sources.empty()) return;
  Layout changed_layout = layout;
  relieve_nodes(changed_layout);
  const TrafficLoads changed_loads(changed_layout);
  for (const std::size_t node : sources) {
    if (changed_loads.get_load(node) > (1 - kMinRelief) * loads.get_load(node)) continue;
    const NodeId source = layout.ring[node].id;
    for (const std::size_t group : layout.ring[node].groups) {
      const NodeId sink = changed_layout.groups[group].targets.front();
      if (layout.groups[group].targets.front() == source && sink != source)
        pass.accept_change(BalanceGoal::kTraffic, {group, source, sink});
    }
  }
}

}  // namespace

void measure_traffic(const ClusterView& view, Layout& layout) {
  absl::flat_hash_map<GroupId, double> rates;
  for (const auto& [id, node] : view.get_metadata().nodes) {
    const NodeObservation& observation = view.get_observation(id);
    if (!observation.report.load) continue;
    const TrafficReport& report = observation.report.load->traffic;
    for (const auto& [group, rate] : report.busiest_groups)
      rates[group] += static_cast<double>(rate);
    if (report.other_rate == 0) continue;
    std::vector<GroupId> other_groups;
    std::ranges::copy_if(
        observation.led_groups, std::back_inserter(other_groups), [&](GroupId group) {
          return group.topic >= kFirstUserTopic &&
                 std::ranges::count(report.busiest_groups, group, &GroupTraffic::group) == 0;
        });
    for (const GroupId group : other_groups) {
      rates[group] +=
          static_cast<double>(report.other_rate) / static_cast<double>(other_groups.size());
    }
  }
  for (Layout::Group& group : layout.groups) {
    if (const auto rate = rates.find(group.id); rate != rates.end()) group.traffic = rate->second;
  }
}

TrafficLoads::TrafficLoads(const Layout& layout) : layout_(layout), loads_(layout.ring.size()) {
  for (const Layout::Group& group : layout.groups) {
    if (group.traffic == 0) continue;
    if (const std::optional<std::size_t> node = layout.find_ring_index(group.targets.front())) {
      loads_[*node] += group.traffic;
      mean_load_ += group.traffic / static_cast<double>(loads_.size());
    }
  }
}

double TrafficLoads::get_max_load() const {
  return ((1 + kLoadTolerance) * mean_load_) + kRateTolerance;
}

// A check has the lower limit, so that noise does not reopen a change that was refused.
bool TrafficLoads::can_add_traffic(const BalancePass& pass, std::size_t node,
                                   double added_traffic) const {
  const double max_load = pass.is_check() ? mean_load_ + (kRateTolerance / 2) : get_max_load();
  return added_traffic <= 0 || loads_[node] + added_traffic <= max_load;
}

void TrafficLoads::set_primary(Layout::Group& group, NodeId sink) {
  loads_[layout_.find_ring_index(group.targets.front()).value()] -= group.traffic;
  loads_[layout_.find_ring_index(sink).value()] += group.traffic;
  std::iter_swap(group.targets.begin(), std::ranges::find(group.targets, sink));
}

void balance_traffic(Layout& layout, BalancePass& pass) {
  if (pass.is_check()) return check_traffic(layout, pass);
  if (pass.has_goal(BalanceGoal::kTraffic)) relieve_nodes(layout);
}

}  // namespace vrlog::control
