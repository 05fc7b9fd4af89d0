#include "control/policy/rebalance.h"

#include <cmath>

#include "base/log.h"
#include "control/policy/layout.h"
#include "control/policy/permits.h"

namespace vrlog::control {
namespace {

// A node may hold this fraction more than the mean bytes before replicas are exchanged.
constexpr double kSizeTolerance = 0.2;
// An exchange must take at least this many bytes off the larger node.
constexpr double kMinExchangeGain = 1 << 20;
// The number of smallest nodes with which a large node tries an exchange.
constexpr std::size_t kMaxExchangePartnerCount = 32;
// In a cluster of this size, nearly all nodes are peers anyway.
constexpr std::size_t kMaxSmallRingSize = 24;

class Rebalancer {
 public:
  explicit Rebalancer(Layout& layout) : layout_(layout) {
    for (std::size_t node = 0; node < layout.ring.size(); ++node) {
      mean_count_ += static_cast<double>(layout.ring[node].groups.size()) / layout.ring.size();
      mean_size_ += get_node_size(node) / layout.ring.size();
    }
  }

  // node is not in the ring.
  void vacate_node(NodeId node) {
    for (std::size_t index = 0; index < layout_.groups.size(); ++index) {
      if (std::ranges::count(layout_.groups[index].targets, node) == 0) continue;
      std::vector<NodeId> remaining = layout_.groups[index].targets;
      std::erase(remaining, node);
      const std::optional<NodeId> sink = layout_.choose_additional_node(remaining);
      if (sink && get_diversity_gain(index, node, *sink) >= 0) move_replica(index, node, *sink);
    }
  }

  void restore_rack_diversity() {
    for (std::size_t index = 0; index < layout_.groups.size(); ++index) {
      const std::vector<NodeId>& targets = layout_.groups[index].targets;
      for (std::size_t slot = targets.size(); slot-- > 0;) {
        const NodeId source = targets[slot];
        if (layout_.count_in_rack(targets, layout_.get_rack_index(source)) < 2) continue;
        const std::optional<NodeId> sink = layout_.choose_additional_node(targets);
        if (sink && get_diversity_gain(index, source, *sink) > 0)
          move_replica(index, source, *sink);
      }
    }
  }

  // Fills one node after another, each from a few sources that share groups. With a source for each
  // replica, a new node would have three peers for each, and the heartbeats of all nodes would
  // triple.
  void fill_from_neighbours() {
    if (layout_.ring.size() <= kMaxSmallRingSize) return;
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
          const auto group = choose_group(source, sink, get_ideal_size(get_load(sink)));
          if (!group) break;
          move_replica(*group, layout_.ring[source].id, layout_.ring[sink].id);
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
    for (std::size_t node = 0; node < layout_.ring.size(); ++node) sources.insert(get_load(node));
    std::set<Load> sinks = sources;
    while (!sinks.empty()) {
      const Load sink = sinks.extract(sinks.begin()).value();
      for (auto next = sources.rbegin(); next->replica_count > sink.replica_count + 1; ++next) {
        const Load source = *next;
        const std::optional<std::size_t> group =
            choose_group(source.node, sink.node, get_ideal_size(sink));
        if (!group) continue;
        move_replica(*group, layout_.ring[source.node].id, layout_.ring[sink.node].id);
        sources.erase(source);
        sources.erase(sink);
        sinks.erase(source);
        sources.insert({get_load(source.node), get_load(sink.node)});
        sinks.insert({get_load(source.node), get_load(sink.node)});
        break;
      }
    }
  }

  // Exchanges a large replica for a small one, which keeps the counts.
  void balance_sizes() {
    std::set<std::pair<double, std::size_t>> nodes;
    for (std::size_t node = 0; node < layout_.ring.size(); ++node)
      nodes.emplace(get_node_size(node), node);
    while (!nodes.empty() && nodes.rbegin()->first > mean_size_ * (1 + kSizeTolerance)) {
      const std::size_t large_node = nodes.extract(std::prev(nodes.end())).value().second;
      auto partner = nodes.begin();
      for (std::size_t rank = 0; rank < std::min(nodes.size(), kMaxExchangePartnerCount);
           ++rank, ++partner) {
        const std::size_t small_node = partner->second;
        if (!exchange_replicas(large_node, small_node)) continue;
        nodes.erase(partner);
        nodes.emplace(get_node_size(small_node), small_node);
        nodes.emplace(get_node_size(large_node), large_node);
        break;
      }
    }
  }

 private:
  struct Load {
    std::size_t replica_count = 0;
    std::uint64_t stored_size = 0;
    std::size_t node = 0;

    auto operator<=>(const Load&) const = default;
  };

  std::size_t count_replicas(std::size_t node) const { return layout_.ring[node].groups.size(); }

  // Returns even replica counts. The higher ones go first to nodes that need no copy for them.
  std::vector<std::size_t> compute_quotas() const {
    const std::size_t node_count = layout_.ring.size();
    std::size_t total_count = 0;
    for (const Layout::Node& node : layout_.ring) total_count += node.groups.size();
    const std::size_t lower_count = total_count / node_count;
    std::array<std::vector<std::size_t>, 2> candidates;
    for (std::size_t node = 0; node < node_count; ++node)
      candidates[count_replicas(node) > lower_count ? 0 : 1].push_back(node);
    std::vector<std::size_t> quotas(node_count, lower_count);
    std::size_t remainder = total_count % node_count;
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

  Load get_load(std::size_t node) const {
    return {layout_.ring[node].groups.size(), layout_.ring[node].stored_size, node};
  }
  double get_node_size(std::size_t node) const { return layout_.ring[node].stored_size; }
  double get_group_size(std::size_t group) const { return layout_.groups[group].stored_size; }

  // Returns the replica size with which sink reaches the mean bytes when it reaches the mean count.
  double get_ideal_size(const Load& sink) const {
    return (mean_size_ - sink.stored_size) / std::max(1.0, mean_count_ - sink.replica_count);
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

  // Returns the group closest to ideal_size that can move from source to sink.
  std::optional<std::size_t> choose_group(std::size_t source, std::size_t sink,
                                          double ideal_size) const {
    const NodeId sink_id = layout_.ring[sink].id;
    const auto get_error = [&](std::size_t group) {
      return std::abs(get_group_size(group) - ideal_size);
    };
    std::optional<std::size_t> best;
    for (const std::size_t group : layout_.ring[source].groups) {
      if ((!best || get_error(group) < get_error(*best)) &&
          std::ranges::count(layout_.groups[group].targets, sink_id) == 0 &&
          get_diversity_gain(group, layout_.ring[source].id, sink_id) >= 0) {
        best = group;
      }
    }
    return best;
  }

  bool exchange_replicas(std::size_t large_node, std::size_t small_node) {
    const double gap = get_node_size(large_node) - get_node_size(small_node);
    const std::optional<std::size_t> small_group = choose_group(small_node, large_node, 0);
    if (!small_group) return false;
    const std::optional<std::size_t> large_group =
        choose_group(large_node, small_node, get_group_size(*small_group) + (gap / 2));
    if (!large_group) return false;
    const double difference = get_group_size(*large_group) - get_group_size(*small_group);
    const double gain = std::min(difference, gap - difference);
    if (gain < std::max(kMinExchangeGain, get_group_size(*large_group) / 4)) return false;
    move_replica(*large_group, layout_.ring[large_node].id, layout_.ring[small_node].id);
    move_replica(*small_group, layout_.ring[small_node].id, layout_.ring[large_node].id);
    return true;
  }

  void move_replica(std::size_t group, NodeId source, NodeId sink) {
    std::vector<NodeId> targets = layout_.groups[group].targets;
    std::ranges::replace(targets, source, sink);
    layout_.set_targets(group, std::move(targets));
  }

  Layout& layout_;
  double mean_count_ = 0;
  double mean_size_ = 0;
};

}  // namespace

std::vector<Move> plan_rebalance(const ClusterView& view) {
  std::vector<Move> moves;
  for (const TopicId topic : {kConsumerGroupTopic, kFirstUserTopic}) {
    Layout layout(view, topic);
    Rebalancer rebalancer(layout);
    for (const NodeId node : list_dedicated_nodes(view.get_metadata()))
      rebalancer.vacate_node(node);
    rebalancer.restore_rack_diversity();
    rebalancer.fill_from_neighbours();
    rebalancer.balance_counts();
    rebalancer.balance_sizes();
    layout.balance_primaries(0);
    for (Layout::Group& group : layout.groups) {
      const std::vector<NodeId>& old_targets =
          view.get_metadata().find_assignment(group.id)->target_nodes;
      if (group.targets != old_targets)
        moves.push_back({group.id, old_targets, std::move(group.targets)});
    }
  }
  return moves;
}

std::vector<NodeId> list_added_nodes(const Move& move) {
  std::vector<NodeId> nodes = move.new_targets;
  std::erase_if(nodes, [&](NodeId node) { return std::ranges::count(move.old_targets, node) > 0; });
  return nodes;
}

void advance_rebalance(ClusterView& view) {
  const ClusterMetadata& metadata = view.get_metadata();
  const bool is_running = metadata.rebalance.is_running;
  if (!is_running && metadata.rebalance.bytes_per_second == 0) return;
  std::map<NodeId, std::uint32_t> learner_counts;
  metadata.for_each_group([&](GroupId /*group*/, const Assignment& assignment) {
    for (const NodeId node : assignment.target_nodes) {
      if (!assignment.is_sealed && assignment.membership.find_member(node) == nullptr)
        ++learner_counts[node];
    }
  });
  if (!is_running) {
    // After a pause, the limit stays until the moves that had started are finished.
    if (learner_counts.empty()) view.change_metadata({.rebalance = RebalanceState{}});
    return;
  }
  if (!view.pending_moves) view.pending_moves = plan_rebalance(view);
  if (view.pending_moves->empty() && learner_counts.empty()) {
    log_info("event=rebalance_finished");
    view.pending_moves.reset();
    view.change_metadata({.rebalance = RebalanceState{}});
    return;
  }
  std::vector<Move> started_moves;
  std::erase_if(*view.pending_moves, [&](const Move& move) {
    const Assignment* assignment = metadata.find_assignment(move.group);
    const std::vector<NodeId> added_nodes = list_added_nodes(move);
    const auto is_retired = [&](NodeId node) {
      return metadata.find_node(node)->state != NodeState::kActive ||
             (view.is_down(node) && view.now - view.get_observation(node).liveness_change_time >=
                                        view.options.rereplication_delay);
    };
    if (assignment == nullptr || assignment->is_sealed ||
        assignment->target_nodes != move.old_targets ||
        std::ranges::any_of(added_nodes, is_retired)) {
      return true;
    }
    const auto is_busy = [&](NodeId node) {
      return !view.is_up(node) || learner_counts[node] >= view.options.max_moves_per_node;
    };
    if (assignment->is_moving() || std::ranges::any_of(added_nodes, is_busy) ||
        !find_move_blocker(view, move).empty())
      return false;
    for (const NodeId node : added_nodes) ++learner_counts[node];
    started_moves.push_back(move);
    return true;
  });
  view.change_targets(started_moves);
}

}  // namespace vrlog::control
