#include "control/policy/auto_balance.h"

#include "base/byte_size.h"
#include "base/log.h"
#include "base/probe.h"
#include "control/cluster_settings.h"
#include "control/policy/balance_blocker.h"
#include "control/policy/rebalance.h"
#include "control/policy/traffic_balancer.h"

namespace vrlog::control {
namespace {

constexpr int kChecksPerDelay = 10;
constexpr Duration kMaxCheckInterval = 1min;

// Returns the figure of node that goal evens out.
std::string describe_node(const Layout& layout, BalanceGoal goal, TopicId topic, NodeId id) {
  const std::size_t index = layout.find_ring_index(id).value();
  const Layout::Node& node = layout.ring[index];
  const auto count_primaries = [&](bool is_for_topic) {
    return std::ranges::count_if(node.groups, [&](std::size_t group) {
      return layout.groups[group].targets.front() == id &&
             (!is_for_topic || layout.groups[group].id.topic == topic);
    });
  };
  switch (goal) {
    case BalanceGoal::kDisks:
      return fmt::format("{}% of its disks in use{}",
                         100 * node.capacity.planned_used_size / node.capacity.total_size,
                         node.capacity.free_size <= 0 ? " and no space for growth" : "");
    case BalanceGoal::kTraffic:
      return fmt::format("{}/s of traffic",
                         format_bytes(std::llround(TrafficLoads(layout).get_load(index))));
    case BalanceGoal::kTopicReplicas:
      return fmt::format("{} replicas", node.count_replicas(topic));
    case BalanceGoal::kPrimaries:
    case BalanceGoal::kTopicPrimaries:
      return fmt::format("{} primaries", count_primaries(goal == BalanceGoal::kTopicPrimaries));
    default:
      return fmt::format("{} replicas", node.groups.size());
  }
}

std::string describe_imbalance(const ClusterView& view, const Layout& layout, BalanceGoal goal,
                               const BalancePass::Change& change) {
  const GroupId group = layout.groups[change.group].id;
  if (goal == BalanceGoal::kRacks) {
    return fmt::format("{} has a replica on node {}, which {}", view.format_group(group),
                       change.source,
                       layout.find_ring_index(change.source) ? "shares its rack with another"
                                                             : "is dedicated to the control group");
  }
  const Topic& topic = *view.get_metadata().find_topic(group.topic);
  const bool is_for_topic = topic.is_internal() || goal == BalanceGoal::kTopicReplicas ||
                            goal == BalanceGoal::kTopicPrimaries;
  return fmt::format("{}node {} has {}, and node {} has {}",
                     is_for_topic ? fmt::format("of topic {:?}, ", topic.name) : "", change.source,
                     describe_node(layout, goal, group.topic, change.source), change.sink,
                     describe_node(layout, goal, group.topic, change.sink));
}

bool has_lasted(const ClusterView& view, BalanceGoal goal) {
  const auto start_time = view.balance.start_times.find(goal);
  return start_time != view.balance.start_times.end() &&
         view.now - start_time->second >= get_auto_balance_delay(view.get_metadata());
}

// Returns the goals of a check that have lasted, and those that their moves can disturb.
std::set<BalanceGoal> select_goals(const ClusterView& view, const BalancePass& check) {
  std::set<BalanceGoal> goals;
  for (const auto& [goal, example] : check.examples) {
    if (!has_lasted(view, goal)) continue;
    goals.insert(goal);
    if (goal < BalanceGoal::kTraffic)
      goals.insert({BalanceGoal::kTraffic, BalanceGoal::kPrimaries, BalanceGoal::kTopicPrimaries});
  }
  return goals;
}

// A move of a group without a primary could not finish, and that of a deleted topic is wasted.
void fix_immovable_groups(const ClusterView& view, Layout& layout) {
  for (Layout::Group& group : layout.groups) {
    group.is_fixed = group.assignment->is_pinned || group.assignment->is_moving() ||
                     view.find_serving_report(group.id) == nullptr ||
                     view.get_metadata().find_topic(group.id.topic)->config.deletion;
  }
}

}  // namespace

bool is_balance_check_due(const ClusterView& view) {
  const Duration interval =
      std::min(get_auto_balance_delay(view.get_metadata()) / kChecksPerDelay, kMaxCheckInterval);
  return !has_rebalance(view.get_metadata()) &&
         (!view.balance.check_time || view.now - *view.balance.check_time >= interval);
}

std::optional<BalanceCheck> check_balance(const ClusterView& view) {
  if (!find_large_transfer(view).empty()) return std::nullopt;
  BalanceCheck result;
  for (const TopicId topic : {kFirstUserTopic, kConsumerGroupTopic}) {
    Layout layout(view, topic);
    measure_traffic(view, layout);
    fix_immovable_groups(view, layout);
    BalancePass check{.mode = BalancePass::Mode::kCheck};
    balance_layout(view, layout, check);
    for (const auto& [goal, example] : check.examples)
      result.imbalances.try_emplace(goal, describe_imbalance(view, layout, goal, example));
    BalancePass pass{.mode = BalancePass::Mode::kAutomatic, .goals = select_goals(view, check)};
    if (!pass.goals.empty())
      std::ranges::move(balance_layout(view, layout, pass), std::back_inserter(result.moves));
  }
  return result;
}

void apply_balance_check(ClusterView& view, std::optional<BalanceCheck> check) {
  if (has_rebalance(view.get_metadata())) return;
  BalanceObservation& balance = view.balance;
  balance.check_time = view.now;
  if (!check) return;
  balance.imbalances = std::move(check->imbalances);
  std::erase_if(balance.start_times,
                [&](const auto& entry) { return !balance.imbalances.contains(entry.first); });
  for (const auto& [goal, description] : balance.imbalances)
    balance.start_times.try_emplace(goal, view.now);
  // The check ran on an older copy of view.
  if (check->moves.empty() || !find_balance_blocker(view).empty()) return;
  std::erase_if(balance.imbalances,
                [&](const auto& entry) { return !has_lasted(view, entry.first); });
  hit_probe<"control.automatic_rebalance_started">();
  for (const auto& [goal, description] : balance.imbalances) {
    log_info("event=automatic_rebalance_started group_count={} goal={} reason={:?}",
             check->moves.size(), get_goal_name(goal), description);
  }
  balance.has_pending_moves = true;
  view.pending_moves = std::make_shared<const std::vector<Move>>(std::move(check->moves));
  ++view.rebalance_command_count;
  view.change_metadata(
      {.rebalance = RebalanceState{.is_running = true,
                                   .bytes_per_second = get_auto_balance_rate(view.get_metadata()),
                                   .is_automatic = true}});
}

void discard_imbalances(ClusterView& view) {
  view.balance = {.has_pending_moves = view.balance.has_pending_moves};
}

std::string_view get_goal_name(BalanceGoal goal) {
  constexpr std::array kNames{"racks",   "disks",     "replicas",       "topic_replicas",
                              "traffic", "primaries", "topic_primaries"};
  return kNames.at(static_cast<std::size_t>(goal));
}

}  // namespace vrlog::control
