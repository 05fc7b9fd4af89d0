#include "control/policy/primary_balancer.h"

#include <absl/container/flat_hash_set.h>

#include "control/policy/traffic_balancer.h"

namespace vrlog::control {
namespace {

// Returns by how much more than 1 a check lets two counts of about count primaries differ.
std::size_t get_count_tolerance(const BalancePass& pass, std::size_t count) {
  return pass.is_check() ? std::max<std::size_t>(1, count / 3) : 0;
}

// Shifts primaries along chains of groups, from a node with many to one with few. When no such
// chain is left, no other choice of primaries is more even.
class PrimaryBalancer {
 public:
  PrimaryBalancer(Layout& layout, std::size_t first_group_index, BalancePass& pass)
      : layout_(layout),
        pass_(pass),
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
    while (pass_.has_goal(BalanceGoal::kPrimaries)) {
      const std::optional<std::size_t> source = find_busiest_node();
      if (!source) break;
      shift_primary(*source);
    }
  }

 private:
  struct Step {
    std::size_t previous_node = 0;
    std::size_t group_index = 0;
    // Of that group.
    double traffic = 0;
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
    const std::uint64_t tolerance = weight_ + get_count_tolerance(pass_, loads_[source]);
    for (std::size_t position = 0; position < queue.size(); ++position) {
      const Layout::Node& node = layout_.ring[queue[position]];
      const double gained_traffic = steps.at(queue[position]).traffic;
      for (const std::size_t group_index : node.groups) {
        const Layout::Group& group = layout_.groups[group_index];
        if (group_index < first_group_index_ || group.targets.front() != node.id ||
            group.is_fixed ||
            !traffic_.can_add_traffic(pass_, queue[position], gained_traffic - group.traffic))
          continue;
        for (const NodeId target : group.targets) {
          const std::optional<std::size_t> next = layout_.find_ring_index(target);
          if (!next || is_settled_[*next]) continue;
          const bool is_sink = loads_[*next] + tolerance < loads_[source];
          if ((is_sink && !traffic_.can_add_traffic(pass_, *next, group.traffic)) ||
              !steps.try_emplace(*next, Step{queue[position], group_index, group.traffic}).second)
            continue;
          if (is_sink) {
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
    const BalancePass::Change change{steps.at(sink).group_index, layout_.ring[source].id,
                                     layout_.ring[sink].id};
    if (!pass_.accept_change(BalanceGoal::kPrimaries, change)) return;
    loads_[source] -= weight_;
    loads_[sink] += weight_;
    for (std::size_t node = sink; node != source; node = steps.at(node).previous_node)
      traffic_.set_primary(layout_.groups[steps.at(node).group_index], layout_.ring[node].id);
  }

  Layout& layout_;
  BalancePass& pass_;
  TrafficLoads traffic_{layout_};
  std::size_t first_group_index_;
  // One primary that may be shifted outweighs all of those that may not.
  std::uint64_t weight_;
  std::vector<std::uint64_t> loads_;
  std::vector<bool> is_settled_;
};

// Lets two nodes exchange their roles in two groups of different topics.
class TopicSpreader {
 public:
  TopicSpreader(Layout& layout, BalancePass& pass) : layout_(layout), pass_(pass) {
    for (const Layout::Group& group : layout.groups)
      ++primary_counts_[{group.id.topic, group.targets.front()}];
  }

  // Returns whether it has changed a group.
  bool spread_primaries() {
    bool has_changed = false;
    failed_searches_.clear();
    for (Layout::Group& group : layout_.groups) {
      if (group.is_fixed || !pass_.has_goal(BalanceGoal::kTopicPrimaries)) continue;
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
    const std::optional<std::size_t> source_index = layout_.find_ring_index(source);
    if (!sink_index || !source_index ||
        std::cmp_less_equal(gain,
                            get_count_tolerance(pass_, primary_counts_[{group.id.topic, source}])))
      return false;
    const std::tuple search(group.id.topic, source, sink);
    if (failed_searches_.contains(search)) return false;
    for (const std::size_t index : layout_.ring[*sink_index].groups) {
      Layout::Group& other = layout_.groups[index];
      if (other.targets.front() != sink || other.id.topic == group.id.topic || other.is_fixed ||
          std::ranges::count(other.targets, source) == 0 || gain + get_gain(other, source) <= 0 ||
          !traffic_.can_add_traffic(pass_, *sink_index, group.traffic - other.traffic) ||
          !traffic_.can_add_traffic(pass_, *source_index, other.traffic - group.traffic))
        continue;
      const auto group_index = static_cast<std::size_t>(&group - layout_.groups.data());
      if (!pass_.accept_change(BalanceGoal::kTopicPrimaries, {group_index, source, sink}))
        return false;
      set_primary(group, sink);
      set_primary(other, source);
      return true;
    }
    failed_searches_.insert(search);
    return false;
  }

  void set_primary(Layout::Group& group, NodeId node) {
    --primary_counts_[{group.id.topic, group.targets.front()}];
    ++primary_counts_[{group.id.topic, node}];
    traffic_.set_primary(group, node);
  }

  Layout& layout_;
  BalancePass& pass_;
  TrafficLoads traffic_{layout_};
  absl::flat_hash_map<std::pair<TopicId, NodeId>, int> primary_counts_;
  // The topics, sources and sinks without a partner in this sweep. Each search visits all groups of
  // its sink, and a dense node would repeat it for thousands of its own.
  absl::flat_hash_set<std::tuple<TopicId, NodeId, NodeId>> failed_searches_;
};

}  // namespace

void balance_primaries(Layout& layout, std::size_t first_group_index, BalancePass& pass) {
  PrimaryBalancer(layout, first_group_index, pass).balance_primaries();
}

// Each exchange lowers the sum of the squared counts, so the loop ends.
void spread_topic_primaries(Layout& layout, BalancePass& pass) {
  for (TopicSpreader spreader(layout, pass); spreader.spread_primaries();) {
  }
}

}  // namespace vrlog::control
