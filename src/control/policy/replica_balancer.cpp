#include "control/policy/replica_balancer.h"

#include <absl/functional/function_ref.h>

#include "control/policy/disk_targets.h"

namespace vrlog::control {
namespace {

// A node may hold this fraction more than the mean bytes before replicas are exchanged.
constexpr double kSizeTolerance = 0.2;
// An exchange must take at least this many bytes off the larger node.
constexpr double kMinExchangeGain = 1 << 20;
// The number of nodes with which a node tries a move or an exchange.
constexpr std::size_t kMaxPartnerCount = 32;
// In a cluster of this size, nearly all nodes are peers anyway.
constexpr std::size_t kMaxSmallRingSize = 24;
// A move for one goal can open another for an earlier goal.
constexpr int kMaxRoundCount = 4;
// A check tolerates this difference of two nodes' replica counts, as a fraction of the mean.
constexpr double kCheckCountTolerance = 0.5;
constexpr double kRoundingError = 1e-9;

// Returns the load of a node halfway between replica_count and one replica more.
double get_next_load(std::size_t replica_count, double weight) {
  return (static_cast<double>(replica_count) + 0.5) / weight;
}

// Positive if a replica more on the sink and one fewer on the source are closer to the weights.
double get_count_gain(std::size_t source_count, double source_weight, std::size_t sink_count,
                      double sink_weight) {
  return get_next_load(source_count - 1, source_weight) - get_next_load(sink_count, sink_weight);
}

// Its parameters name nodes by their indexes into the ring, unless they have the type NodeId.
class ReplicaBalancer {
 public:
  ReplicaBalancer(Layout& layout, BalancePass& pass)
      : layout_(layout), pass_(pass), disks_(layout, pass.mode) {
    for (std::size_t node = 0; node < layout.ring.size(); ++node) {
      mean_count_ += static_cast<double>(count_replicas(node)) / layout.ring.size();
      mean_size_ += get_node_size(node) / layout.ring.size();
    }
  }

  std::size_t get_move_count() const { return move_count_; }

  // Returns whether the pass has goal. The following moves are for it.
  bool select_goal(BalanceGoal goal) {
    goal_ = goal;
    return has_goal();
  }

  // node is not in the ring.
  void vacate_node(NodeId node) {
    for (std::size_t index = 0; index < layout_.groups.size() && has_goal(); ++index) {
      if (layout_.groups[index].is_fixed ||
          std::ranges::count(layout_.groups[index].targets, node) == 0)
        continue;
      std::vector<NodeId> remaining = layout_.groups[index].targets;
      std::erase(remaining, node);
      const std::optional<NodeId> sink = layout_.choose_additional_node(index, remaining);
      if (sink && get_diversity_gain(index, node, *sink) >= 0) move_replica(index, node, *sink);
    }
  }

  void restore_rack_diversity() {
    for (std::size_t index = 0; index < layout_.groups.size() && has_goal(); ++index) {
      const std::vector<NodeId>& targets = layout_.groups[index].targets;
      if (layout_.groups[index].is_fixed) continue;
      for (std::size_t slot = targets.size(); slot-- > 0;) {
        const NodeId source = targets[slot];
        if (layout_.count_in_rack(targets, layout_.get_rack_index(source)) < 2) continue;
        const std::optional<NodeId> sink = layout_.choose_additional_node(index, targets);
        if (sink && get_diversity_gain(index, source, *sink) > 0)
          move_replica(index, source, *sink);
      }
    }
  }

  // Fills one node after another, each from a few sources that share groups. With a source for each
  // replica, a new node would have three peers for each, and the heartbeats of all nodes would
  // triple.
  void fill_from_neighbours() {
    if (layout_.ring.size() <= kMaxSmallRingSize || pass_.is_check()) return;
    const std::vector<std::size_t> quotas = compute_quotas();
    std::set<std::size_t> sources;
    for (std::size_t node = 0; node < quotas.size(); ++node) {
      if (count_replicas(node) > quotas[node]) sources.insert(node);
    }
    for (std::size_t sink = 0; sink < quotas.size(); ++sink) {
      std::set<std::size_t> unusable_sources;
      while (count_replicas(sink) < quotas[sink] && !sources.empty()) {
        const std::size_t source = sources.extract(choose_source(sink, sources)).value();
        while (count_replicas(sink) < quotas[sink] && count_replicas(source) > quotas[source]) {
          const auto group = choose_group_for_count(source, sink);
          if (!group) break;
          move_replica(*group, source, sink);
        }
        if (count_replicas(source) > quotas[source]) unusable_sources.insert(source);
      }
      sources.merge(unusable_sources);
    }
  }

  // Always moves from a node with the most replicas to one with the fewest, so no replica is copied
  // that the final counts do not require.
  void balance_counts() {
    std::set<Load> sources;
    std::set<Load> sinks;
    const auto insert_node = [&](std::size_t node) {
      sources.insert(get_load(node, -1));
      sinks.insert(get_load(node, 0));
    };
    for (std::size_t node = 0; node < layout_.ring.size(); ++node) insert_node(node);
    while (!sinks.empty() && has_goal()) {
      const Load sink = sinks.extract(sinks.begin()).value();
      const double min_count = sink.count + get_count_tolerance(sink.node) + kRoundingError;
      for (auto next = sources.rbegin(); next->count > min_count; ++next) {
        const std::size_t source = next->node;
        const std::optional<std::size_t> group = choose_group_for_count(source, sink.node);
        if (!group) continue;
        sources.erase(get_load(source, -1));
        sources.erase(get_load(sink.node, -1));
        sinks.erase(get_load(source, 0));
        move_replica(*group, source, sink.node);
        insert_node(source);
        insert_node(sink.node);
        break;
      }
    }
  }

  // Moves replicas off the nodes above their ranges, and onto those below.
  void balance_disks() {
    std::set<std::pair<std::pair<double, double>, std::size_t>> nodes;
    const auto get_key = [this](std::size_t node) {
      return std::pair(disks_.get_pressure(node), node);
    };
    for (std::size_t node = 0; node < layout_.ring.size(); ++node) nodes.insert(get_key(node));
    while (!nodes.empty() && has_goal()) {
      const std::size_t source = nodes.extract(std::prev(nodes.end())).value().second;
      std::size_t partner_count = 0;
      for (auto next = nodes.begin(); next != nodes.end() && partner_count < kMaxPartnerCount;
           ++next) {
        const std::size_t sink = next->second;
        const double size = std::max(disks_.get_excess(source), -disks_.get_excess(sink));
        if (size <= 0) break;
        ++partner_count;
        const std::optional<std::size_t> group =
            choose_group(source, sink, size, [&](std::size_t candidate) {
              return disks_.is_worth_copy(source, sink, get_group_size(candidate));
            });
        if (!group) continue;
        nodes.erase(next);
        move_replica(*group, source, sink);
        nodes.insert({get_key(source), get_key(sink)});
        break;
      }
    }
  }

  // Exchanges a replica of a topic that a node has too many of for one of another topic.
  void spread_topics() {
    std::map<TopicId, std::set<std::size_t>> crowded_nodes;
    for (std::size_t node = 0; node < layout_.ring.size(); ++node) {
      for (const auto& [topic, count] : layout_.ring[node].topic_counts) {
        if (count > 1) crowded_nodes[topic].insert(node);
      }
    }
    for (const auto& [topic, sources] : crowded_nodes) {
      if (has_goal()) spread_topic(topic, sources);
    }
  }

  // Exchanges a large replica for a small one, which keeps the counts.
  void balance_sizes() {
    std::set<std::pair<double, std::size_t>> nodes;
    const auto insert_node = [&](std::size_t node) {
      nodes.emplace(get_node_size(node) / get_weight(node), node);
    };
    for (std::size_t node = 0; node < layout_.ring.size(); ++node) insert_node(node);
    while (!nodes.empty() && nodes.rbegin()->first > mean_size_ * (1 + kSizeTolerance)) {
      const std::size_t large_node = nodes.extract(std::prev(nodes.end())).value().second;
      auto partner = nodes.begin();
      for (std::size_t rank = 0; rank < std::min(nodes.size(), kMaxPartnerCount);
           ++rank, ++partner) {
        const std::size_t small_node = partner->second;
        if (!exchange_sizes(large_node, small_node)) continue;
        nodes.erase(partner);
        insert_node(small_node);
        insert_node(large_node);
        break;
      }
    }
  }

 private:
  using GroupFilter = absl::FunctionRef<bool(std::size_t)>;

  struct Load {
    double count = 0;
    std::uint64_t stored_size = 0;
    std::size_t node = 0;

    auto operator<=>(const Load&) const = default;
  };

  // It becomes false when a check has found its example.
  bool has_goal() const { return pass_.has_goal(goal_); }

  double get_count_tolerance(std::size_t sink) const {
    if (!pass_.is_check() || count_replicas(sink) == 0) return 0;
    return std::max(1.0, kCheckCountTolerance * mean_count_);
  }

  std::size_t count_replicas(std::size_t node) const { return layout_.ring[node].groups.size(); }
  double get_weight(std::size_t node) const { return layout_.ring[node].weight; }
  double get_node_size(std::size_t node) const { return layout_.ring[node].stored_size; }
  double get_group_size(std::size_t group) const {
    return layout_.groups[group].demand.get_planned_size();
  }
  TopicId get_topic(std::size_t group) const { return layout_.groups[group].id.topic; }

  // With an added_count of 0 it orders sinks, and with -1 sources.
  Load get_load(std::size_t node, int added_count) const {
    return {
        get_next_load(count_replicas(node), get_weight(node)) + (added_count / get_weight(node)),
        layout_.ring[node].stored_size, node};
  }

  // Returns replica counts by weight. The higher ones go first to nodes that need no copy for them.
  std::vector<std::size_t> compute_quotas() const {
    std::size_t remainder = 0;
    for (const Layout::Node& node : layout_.ring) remainder += node.groups.size();
    const double mean_count = static_cast<double>(remainder) / layout_.ring.size();
    std::vector<std::size_t> quotas;
    std::array<std::vector<std::size_t>, 2> candidates;
    for (std::size_t node = 0; node < layout_.ring.size(); ++node) {
      quotas.push_back(static_cast<std::size_t>(mean_count * get_weight(node)));
      remainder -= quotas.back();
      candidates[count_replicas(node) > quotas.back() ? 0 : 1].push_back(node);
    }
    for (const std::vector<std::size_t>& nodes : candidates) {
      const std::size_t count = std::min(remainder, nodes.size());
      for (std::size_t index = 0; index < count; ++index)
        ++quotas[nodes[index * nodes.size() / count]];
      remainder -= count;
    }
    return quotas;
  }

  // Returns the source that shares the most groups with sink, or else the first in the ring.
  std::size_t choose_source(std::size_t sink, const std::set<std::size_t>& sources) const {
    std::map<std::size_t, std::size_t> shared_counts{{*sources.begin(), 0}};
    for (const std::size_t group : layout_.ring[sink].groups) {
      for (const NodeId target : layout_.groups[group].targets) {
        const std::optional<std::size_t> node = layout_.find_ring_index(target);
        if (node && sources.contains(*node)) ++shared_counts[*node];
      }
    }
    return std::ranges::max_element(shared_counts, {},
                                    [](const auto& entry) { return entry.second; })
        ->first;
  }

  // Negative if the move concentrates the group in fewer racks.
  std::ptrdiff_t get_diversity_gain(std::size_t group, NodeId source, NodeId sink) const {
    const std::size_t source_rack = layout_.get_rack_index(source);
    const std::size_t sink_rack = layout_.get_rack_index(sink);
    if (source_rack == sink_rack) return 0;
    const std::vector<NodeId>& targets = layout_.groups[group].targets;
    return static_cast<std::ptrdiff_t>(layout_.count_in_rack(targets, source_rack)) - 1 -
           static_cast<std::ptrdiff_t>(layout_.count_in_rack(targets, sink_rack));
  }

  double get_topic_gain(TopicId topic, std::size_t source, std::size_t sink) const {
    return get_count_gain(layout_.ring[source].count_replicas(topic), get_weight(source),
                          layout_.ring[sink].count_replicas(topic), get_weight(sink));
  }

  bool can_move(std::size_t group, std::size_t source, std::size_t sink) const {
    const NodeId sink_id = layout_.ring[sink].id;
    return !layout_.groups[group].is_fixed &&
           std::ranges::count(layout_.groups[group].targets, sink_id) == 0 &&
           layout_.can_store(group, layout_.ring[sink]) &&
           get_diversity_gain(group, layout_.ring[source].id, sink_id) >= 0;
  }

  // Of the groups that pass filter and can move from source to sink, returns one whose topic gains
  // the most, and among those the closest to ideal_size.
  std::optional<std::size_t> choose_group(std::size_t source, std::size_t sink, double ideal_size,
                                          GroupFilter filter) const {
    std::optional<std::size_t> best;
    std::pair<double, double> best_cost;
    std::optional<TopicId> topic;
    double topic_gain = 0;
    for (const std::size_t group : layout_.ring[source].groups) {
      if (std::exchange(topic, get_topic(group)) != get_topic(group))
        topic_gain = std::round(get_topic_gain(get_topic(group), source, sink));
      const std::pair cost(-topic_gain, std::abs(get_group_size(group) - ideal_size));
      if ((!best || cost < best_cost) && filter(group) && can_move(group, source, sink)) {
        best = group;
        best_cost = cost;
      }
    }
    return best;
  }

  bool keeps_disk_targets(std::size_t source, std::size_t sink, double size) const {
    return disks_.get_gain(source, sink, size) >= 0;
  }

  // Creation spreads each topic, also where that makes the totals uneven.
  bool concentrates_topic(TopicId topic, std::size_t source, std::size_t sink) const {
    return layout_.ring[source].count_replicas(topic) <= layout_.ring[sink].count_replicas(topic) &&
           get_topic_gain(topic, source, sink) < 0;
  }

  // Aims at the size with which sink reaches its share of the bytes when it reaches its count.
  std::optional<std::size_t> choose_group_for_count(std::size_t source, std::size_t sink) const {
    const double ideal_size =
        ((mean_size_ * get_weight(sink)) - get_node_size(sink)) /
        std::max(1.0, (mean_count_ * get_weight(sink)) - static_cast<double>(count_replicas(sink)));
    return choose_group(source, sink, ideal_size, [&](std::size_t group) {
      return disks_.allows_count_move(source, sink, get_group_size(group)) &&
             !(pass_.is_check() && concentrates_topic(get_topic(group), source, sink));
    });
  }

  void spread_topic(TopicId topic, std::set<std::size_t> sources) {
    const auto get_key = [&](std::size_t node) {
      return std::pair(get_next_load(layout_.ring[node].count_replicas(topic), get_weight(node)),
                       node);
    };
    std::set<std::pair<double, std::size_t>> sinks;
    double mean_count = 0;
    for (std::size_t node = 0; node < layout_.ring.size(); ++node) {
      sinks.insert(get_key(node));
      mean_count +=
          static_cast<double>(layout_.ring[node].count_replicas(topic)) / layout_.ring.size();
    }
    // An exchange copies two replicas, so it must remove more than the least possible unevenness.
    const double min_gain =
        (pass_.is_check() ? std::max(2.0, mean_count / 2) : std::max(1.0, mean_count / 10)) +
        kRoundingError;
    while (!sources.empty() && has_goal()) {
      const std::size_t source = *std::ranges::max_element(sources, {}, get_key);
      const auto source_key = get_key(source);
      sources.erase(source);
      auto next = sinks.begin();
      for (std::size_t rank = 0; rank < std::min(sinks.size(), kMaxPartnerCount); ++rank, ++next) {
        const std::size_t sink = next->second;
        if (get_topic_gain(topic, source, sink) < min_gain) break;
        if (!exchange_topics(topic, source, sink)) continue;
        sinks.erase(next);
        sinks.erase(source_key);
        sinks.insert({get_key(source), get_key(sink)});
        if (layout_.ring[source].count_replicas(topic) > 1) sources.insert(source);
        break;
      }
    }
  }

  bool exchange_topics(TopicId topic, std::size_t first, std::size_t second) {
    const std::optional<std::size_t> group = choose_group(
        first, second, 0, [&](std::size_t candidate) { return get_topic(candidate) == topic; });
    if (!group) return false;
    const double size = get_group_size(*group);
    const std::optional<std::size_t> other_group =
        choose_group(second, first, size, [&](std::size_t candidate) {
          return get_topic(candidate) != topic &&
                 keeps_disk_targets(first, second, size - get_group_size(candidate));
        });
    if (!other_group || get_topic_gain(get_topic(*other_group), second, first) +
                                get_topic_gain(topic, first, second) <
                            kRoundingError)
      return false;
    move_replica(*group, first, second);
    move_replica(*other_group, second, first);
    return true;
  }

  bool exchange_sizes(std::size_t large_node, std::size_t small_node) {
    // A net move of half of this gives both nodes the same bytes for their weights.
    const double gap = 2 *
                       ((get_node_size(large_node) * get_weight(small_node)) -
                        (get_node_size(small_node) * get_weight(large_node))) /
                       (get_weight(large_node) + get_weight(small_node));
    const std::optional<std::size_t> small_group =
        choose_group(small_node, large_node, 0, [](std::size_t /*group*/) { return true; });
    if (!small_group) return false;
    const double small_size = get_group_size(*small_group);
    const double topic_gain = get_topic_gain(get_topic(*small_group), small_node, large_node);
    const std::optional<std::size_t> large_group =
        choose_group(large_node, small_node, small_size + (gap / 2), [&](std::size_t group) {
          const double difference = get_group_size(group) - small_size;
          return std::min(difference, gap - difference) >=
                     std::max(kMinExchangeGain, get_group_size(group) / 4) &&
                 keeps_disk_targets(large_node, small_node, difference) &&
                 (get_topic(group) == get_topic(*small_group) ||
                  topic_gain + get_topic_gain(get_topic(group), large_node, small_node) >= 0);
        });
    if (!large_group) return false;
    move_replica(*large_group, large_node, small_node);
    move_replica(*small_group, small_node, large_node);
    return true;
  }

  void move_replica(std::size_t group, std::size_t source, std::size_t sink) {
    move_replica(group, layout_.ring[source].id, layout_.ring[sink].id);
  }

  void move_replica(std::size_t group, NodeId source, NodeId sink) {
    if (!pass_.accept_change(goal_, {group, source, sink})) return;
    std::vector<NodeId> targets = layout_.groups[group].targets;
    std::ranges::replace(targets, source, sink);
    layout_.set_targets(group, std::move(targets));
    ++move_count_;
  }

  Layout& layout_;
  BalancePass& pass_;
  BalanceGoal goal_ = BalanceGoal::kRacks;
  DiskTargets disks_;
  double mean_count_ = 0;
  double mean_size_ = 0;
  std::size_t move_count_ = 0;
};

}  // namespace

void balance_replicas(Layout& layout, const std::vector<NodeId>& vacated_nodes, BalancePass& pass) {
  ReplicaBalancer balancer(layout, pass);
  if (balancer.select_goal(BalanceGoal::kRacks)) {
    for (const NodeId node : vacated_nodes) balancer.vacate_node(node);
    balancer.restore_rack_diversity();
  }
  if (balancer.select_goal(BalanceGoal::kReplicas)) balancer.fill_from_neighbours();
  for (int round = 0; round < kMaxRoundCount; ++round) {
    const std::size_t previous_count = balancer.get_move_count();
    if (balancer.select_goal(BalanceGoal::kReplicas)) balancer.balance_counts();
    if (balancer.select_goal(BalanceGoal::kDisks)) balancer.balance_disks();
    if (balancer.select_goal(BalanceGoal::kTopicReplicas)) balancer.spread_topics();
    // Bytes that do not show in the use of the disks are no reason for an automatic move.
    if (pass.is_manual()) balancer.balance_sizes();
    if (balancer.get_move_count() == previous_count) break;
  }
}

}  // namespace vrlog::control
