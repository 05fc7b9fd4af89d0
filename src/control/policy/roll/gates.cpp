#include "control/policy/roll/gates.h"

#include <algorithm>
#include <array>

#include "control/policy/health.h"

namespace vrlog::control {
namespace {

// A session that has only been interrupted is back within this many session timeouts.
constexpr int kCrashTimeoutFactor = 5;
// Exceeds the time after which a predecessor gives up its successor.
constexpr Duration kTakeoverTimeout = 3min;

// The interval of the nodes' samples.
constexpr Duration kComparisonInterval = 2s;
// A regression must last for half of the soak, within these limits.
constexpr std::int64_t kMinRegressionCount = 4;
constexpr std::int64_t kMaxRegressionCount = 30;
constexpr std::uint64_t kMinBatchCount = 5;
constexpr double kRegressionFactor = 3;

struct ServiceMeasure {
  std::string_view name;
  std::string_view unit;
  // A smaller increase is no regression.
  double min_increase;
  // Returns nothing if the sample has too few batches.
  std::optional<double> (*find_value)(const ServiceSample&);
};

std::optional<double> find_latency_ms(const ServiceSample& sample) {
  if (sample.acknowledged_count < kMinBatchCount) return std::nullopt;
  return sample.p99_us / 1000.0;
}

std::optional<double> find_refused_percent(const ServiceSample& sample) {
  const std::uint64_t batch_count = std::uint64_t{sample.acknowledged_count} + sample.refused_count;
  if (batch_count < kMinBatchCount) return std::nullopt;
  return 100.0 * sample.refused_count / static_cast<double>(batch_count);
}

constexpr auto kMeasures = std::to_array<ServiceMeasure>({
    {"share of refused batches", "%", 1, find_refused_percent},
    {"p99 append latency", " ms", 20, find_latency_ms},
});

std::optional<double> find_median(const ServiceMeasure& measure,
                                  std::span<const ServiceSample> samples) {
  std::vector<double> values;
  for (const ServiceSample& sample : samples) {
    if (const std::optional<double> value = measure.find_value(sample)) values.push_back(*value);
  }
  if (values.empty()) return std::nullopt;
  const auto median = values.begin() + (std::ssize(values) / 2);
  std::ranges::nth_element(values, median);
  return *median;
}

std::string compare_measure(const ServiceMeasure& measure, std::span<const UpgradedSample> upgraded,
                            std::span<const ServiceSample> others) {
  const std::optional<double> median = find_median(measure, others);
  std::size_t compared_count = 0;
  std::vector<NodeId> worse_nodes;
  std::string example;
  for (const UpgradedSample& sample : upgraded) {
    const std::optional<double> value = measure.find_value(sample.current);
    // An empty optional is less than every value.
    const std::optional<double> reference = std::max(median, measure.find_value(sample.baseline));
    if (!value || !reference) continue;
    ++compared_count;
    if (*value <= std::max(kRegressionFactor * *reference, *reference + measure.min_increase))
      continue;
    if (worse_nodes.empty()) {
      example = fmt::format("{1:.1f}{0} on node {2}, against {3:.1f}{0}", measure.unit, *value,
                            sample.node, *reference);
    }
    worse_nodes.push_back(sample.node);
  }
  if (2 * worse_nodes.size() <= compared_count) return {};
  return fmt::format(
      "the {} of upgraded {} is worse than before the upgrade and than on the other nodes: {}",
      measure.name, format_nodes(worse_nodes), example);
}

bool is_down_for(const ClusterView& view, NodeId node, Duration duration) {
  return view.is_down(node) &&
         view.now - view.get_observation(node).liveness_change_time > duration;
}

bool has_stayed_down(const ClusterView& view, NodeId node) {
  return is_down_for(view, node, kCrashTimeoutFactor * view.options.session_timeout);
}

void check_upgrading_node(ClusterView& view, const Participant& participant) {
  const NodeInfo& node = *participant.node;
  RollStep step = participant.step;
  const RollState& state = view.get_metadata().roll;
  const bool has_successor = node.process_id != step.process_id && node.build_id == step.build_id;
  const bool has_begun = has_successor || participant.node->has_upgrade_permit();
  if (const auto blocked = state.blocked_builds.find(step.build_id);
      blocked != state.blocked_builds.end()) {
    pause_roll(view, fmt::format("build {} is blocked: {}", step.build_id, blocked->second));
  } else if (has_successor ? has_stayed_down(view, node.id)
                           : has_begun && is_down_for(view, node.id, kTakeoverTimeout)) {
    pause_roll(view, fmt::format("node {} has failed during its upgrade, and is down", node.id));
  } else if (has_begun || (state.pause_reason.empty() && !view.is_down(node.id))) {
    return;
  }
  // The node stops waiting for a permit, and so accepts `node upgrade` again.
  step.state = StepState::kChecked;
  store_step(view, node.id, step);
}

// A drain or a permit can end without a restart, so it is stored only once the process is gone.
bool is_restart_permitted(const NodeInfo& node) {
  return node.is_draining || (node.permit && node.permit->process_id == node.process_id);
}

// Returns false if the node is down, and may have crashed.
bool check_upgraded_node(ClusterView& view, const Participant& participant) {
  const NodeInfo& node = *participant.node;
  RollStep step = participant.step;
  if (node.build_id != step.build_id) {
    pause_roll(view, fmt::format("node {} has left the release for build {}; `vrlog upgrade "
                                 "resume` upgrades it again",
                                 node.id, node.build_id));
    step = {.roll_id = step.roll_id, .previous_build_id = step.previous_build_id};
  } else if (node.process_id != step.process_id) {
    if (!std::exchange(step.is_restart_expected, false))
      pause_roll(view, fmt::format("upgraded node {} has crashed and restarted", node.id));
    step.process_id = node.process_id;
  } else if (view.is_down(node.id) && is_restart_permitted(node)) {
    step.is_restart_expected = true;
  } else if (view.is_down(node.id) && !step.is_restart_expected) {
    if (!has_stayed_down(view, node.id)) return false;
    pause_roll(view, fmt::format("upgraded node {} has crashed or is unreachable", node.id));
    step.is_restart_expected = true;
  }
  store_step(view, node.id, step);
  return true;
}

// A slow node hands over its primaries, and so loses the clients whose latency would show it.
std::string find_slow_nodes(const ClusterView& view, std::span<const Participant> participants) {
  std::vector<NodeId> slow_nodes;
  std::size_t upgraded_count = 0;
  std::size_t other_slow_count = 0;
  for (const Participant& participant : participants) {
    const bool is_slow =
        list_node_problems(view, participant.node->id).contains(NodeProblem::kSlow);
    if (participant.is_finished()) {
      ++upgraded_count;
      if (is_slow) slow_nodes.push_back(participant.node->id);
    } else if (is_slow) {
      ++other_slow_count;
    }
  }
  if (2 * slow_nodes.size() <= upgraded_count ||
      2 * other_slow_count > participants.size() - upgraded_count)
    return {};
  return fmt::format(
      "the latency of upgraded {} is so much worse than that of the other nodes that it counts as "
      "slow",
      format_nodes(slow_nodes));
}

void compare_service(ClusterView& view, const FleetRoll& roll,
                     std::span<const Participant> participants) {
  RollProgress& progress = view.roll_progress;
  if (view.now < progress.comparison_time + kComparisonInterval) return;
  progress.comparison_time = view.now;
  std::vector<UpgradedSample> upgraded;
  std::vector<ServiceSample> others;
  for (const Participant& participant : participants) {
    const NodeId node = participant.node->id;
    const std::optional<LoadSample>& load = view.get_observation(node).report.load;
    if (!load || participant.is_in_progress()) continue;
    if (participant.is_finished()) {
      upgraded.push_back({node, load->service, participant.step.baseline});
    } else {
      others.push_back(load->service);
    }
  }
  std::string regression = find_service_regression(upgraded, others);
  if (regression.empty()) regression = find_slow_nodes(view, participants);
  progress.regression_count = regression.empty() ? 0 : progress.regression_count + 1;
  if (progress.regression_count <
      std::clamp(std::chrono::milliseconds(roll.soak_ms) / (2 * kComparisonInterval),
                 kMinRegressionCount, kMaxRegressionCount))
    return;
  pause_roll(view, regression);
}

}  // namespace

std::string find_service_regression(std::span<const UpgradedSample> upgraded,
                                    std::span<const ServiceSample> others) {
  for (const ServiceMeasure& measure : kMeasures) {
    if (std::string regression = compare_measure(measure, upgraded, others); !regression.empty())
      return regression;
  }
  return {};
}

void update_restart_expectation(const ClusterView& view, NodeInfo& node, net::ProcessId process) {
  std::optional<RollStep>& step = node.roll_step;
  if (!step || step->state != StepState::kUpgraded || step->process_id != node.process_id) return;
  if (process != node.process_id) {
    step->is_restart_expected |= is_restart_permitted(node);
  } else if (view.is_down(node.id)) {
    // The process was only unreachable.
    step->is_restart_expected = false;
  }
}

std::string check_roll_gates(ClusterView& view, const FleetRoll& roll,
                             std::span<const Participant> participants) {
  std::vector<NodeId> suspect_nodes;
  for (const Participant& participant : participants) {
    if (participant.step.state == StepState::kUpgrading) {
      check_upgrading_node(view, participant);
    } else if (participant.step.state == StepState::kUpgraded && !roll.is_roll_back() &&
               roll.phase != RollPhase::kChecking && !check_upgraded_node(view, participant)) {
      suspect_nodes.push_back(participant.node->id);
    }
  }
  const bool is_paused = !view.get_metadata().roll.pause_reason.empty();
  if (is_paused || !roll.compares_service || roll.phase == RollPhase::kChecking) {
    view.roll_progress.regression_count = 0;
  } else {
    compare_service(view, roll, participants);
  }
  if (!is_paused && roll.compares_digests && !view.get_mismatched_groups().empty()) {
    pause_roll(view, fmt::format("the state digests of {} differ",
                                 view.format_group(*view.get_mismatched_groups().begin())));
  }
  if (!suspect_nodes.empty())
    return fmt::format("the return of upgraded {}", format_nodes(suspect_nodes));
  if (view.roll_progress.regression_count > 0)
    return "more samples, because the upgraded nodes have served worse in the last one";
  return {};
}

}  // namespace vrlog::control
