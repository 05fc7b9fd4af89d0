#include "control/policy/primary_balancer.h"

namespace vrlog::control {
namespace {

// Shifts primaries along chains of groups, from a node with many to one with few. When no such
// chain is left, no other choice of primaries is more even.
class PrimaryBalancer {
 public:
  PrimaryBalancer(Layout& layout, std::size_t first_group_index)
      : layout_(layout),
        first_group_index_(first_group_index),
        weight_(first_group_index + 1),
        loads_(layout.ring.size()),
        is_settled_(layout.ring.size()) {}

  void balance_primaries() {
    for (std::size_t index = 0; index < layout_.groups.size(); ++index) {
      if (const auto node = layout_.find_ring_index(layout_.groups[index].targets.front())) {
        loads_[*node] += index < first_group_index_ ? 1 : weight_;
      }
    }
    while (const std::optional<std::size_t> source = find_busiest_node()) shift_primary(*source);
  }

 private:
  struct Step {
    std::size_t previous_node = 0;
    std::size_t group_index = 0;
  };

  std::optional<std::size_t> find_busiest_node() const {
    std::optional<std::size_t> busiest;
    for (std::size_t node = 0; node < loads_.size(); ++node) {
      if (!is_settled_[node] && (!busiest || loads_[node] > loads_[*busiest])) busiest = node;
    }
    return busiest;
  }

  // Searches breadth-first. If source reaches no less loaded node, neither does any node it
  // reaches.
  void shift_primary(std::size_t source) {
    absl::flat_hash_map<std::size_t, Step> steps{{source, {}}};
    std::vector<std::size_t> queue{source};
    for (std::size_t position = 0; position < queue.size(); ++position) {
      const Layout::Node& node = layout_.ring[queue[position]];
      for (const std::size_t group_index : node.groups) {
        const std::vector<NodeId>& targets = layout_.groups[group_index].targets;
        if (group_index < first_group_index_ || targets.front() != node.id) continue;
        for (const NodeId target : targets) {
          const std::optional<std::size_t> next = layout_.find_ring_index(target);
          if (!next || is_settled_[*next]) continue;
          if (!steps.try_emplace(*next, Step{queue[position], group_index}).second) continue;
          if (loads_[*next] + weight_ < loads_[source]) {
            apply_steps(steps, source, *next);
            return;
          }
          queue.push_back(*next);
        }
      }
    }
    for (const std::size_t node : queue) is_settled_[node] = true;
  }

  void apply_steps(const absl::flat_hash_map<std::size_t, Step>& steps, std::size_t source,
                   std::size_t sink) {
    loads_[source] -= weight_;
    loads_[sink] += weight_;
    for (std::size_t node = sink; node != source; node = steps.at(node).previous_node) {
      std::vector<NodeId>& targets = layout_.groups[steps.at(node).group_index].targets;
      std::iter_swap(targets.begin(), std::ranges::find(targets, layout_.ring[node].id));
    }
  }

  Layout& layout_;
  std::size_t first_group_index_;
  // One primary that may be shifted outweighs all of those that may not.
  std::uint64_t weight_;
  std::vector<std::uint64_t> loads_;
  std::vector<bool> is_settled_;
};

// Lets two nodes exchange their roles in two groups of different topics.
class TopicSpreader {
 public:
  explicit TopicSpreader(Layout& layout) : layout_(layout) {
    for (const Layout::Group& group : layout.groups)
      ++primary_counts_[{group.id.topic, group.targets.front()}];
  }

  // Returns whether it has changed a group.
  bool spread_primaries() {
    bool has_changed = false;
    for (Layout::Group& group : layout_.groups) {
      for (std::size_t slot = 1; slot < group.targets.size(); ++slot)
        has_changed |= exchange_primaries(group, group.targets[slot]);
    }
    return has_changed;
  }

 private:
  // Positive if the topic's primaries are more even once sink leads group.
  int get_gain(const Layout::Group& group, NodeId sink) {
    const int source_count = primary_counts_[{group.id.topic, group.targets.front()}];
    return source_count - 1 - primary_counts_[{group.id.topic, sink}];
  }

  bool exchange_primaries(Layout::Group& group, NodeId sink) {
    const NodeId source = group.targets.front();
    const int gain = get_gain(group, sink);
    const std::optional<std::size_t> sink_index = layout_.find_ring_index(sink);
    if (gain <= 0 || !sink_index || !layout_.find_ring_index(source)) return false;
    for (const std::size_t index : layout_.ring[*sink_index].groups) {
      Layout::Group& other = layout_.groups[index];
      if (other.targets.front() != sink || other.id.topic == group.id.topic ||
          std::ranges::count(other.targets, source) == 0 || gain + get_gain(other, source) <= 0)
        continue;
      set_primary(group, sink);
      set_primary(other, source);
      return true;
    }
    return false;
  }

  void set_primary(Layout::Group& group, NodeId node) {
    --primary_counts_[{group.id.topic, group.targets.front()}];
    ++primary_counts_[{group.id.topic, node}];
    std::iter_swap(group.targets.begin(), std::ranges::find(group.targets, node));
  }

  Layout& layout_;
  absl::flat_hash_map<std::pair<TopicId, NodeId>, int> primary_counts_;
};

}  // namespace

void balance_primaries(Layout& layout, std::size_t first_group_index) {
  PrimaryBalancer(layout, first_group_index).balance_primaries();
}

// Each exchange lowers the sum of the squared counts, so the loop ends.
void spread_topic_primaries(Layout& layout) {
  for (TopicSpreader spreader(layout); spreader.spread_primaries();) {
  }
}

}  // namespace vrlog::control
