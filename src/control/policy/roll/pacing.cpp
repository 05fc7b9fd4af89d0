#include "control/policy/roll/pacing.h"

#include <algorithm>
#include <tuple>

#include "base/log.h"
#include "control/policy/health.h"
#include "control/policy/permits.h"

namespace vrlog::control {
namespace {

using std::chrono::milliseconds;

// The gates need this long for a verdict.
constexpr Duration kMinSoak = 10s;
constexpr Duration kMaxSoak = 30min;
// A roll makes up for no more than this much delay, so that no burst follows a stall.
constexpr Duration kMaxBacklog = 1s;
constexpr std::size_t kMaxConcurrentCount = 32;
// A node that cannot restart for this long lets the next one go first.
constexpr Duration kPostponementTimeout = 3s;
// Until the first upgrade has been timed.
constexpr Duration kAssumedUpgradeDuration = 2s;

bool is_control_member(const ClusterView& view, NodeId node) {
  const Assignment* assignment = view.get_metadata().find_assignment(kControlGroup);
  return assignment != nullptr && assignment->includes_node(node);
}

bool can_start(const ClusterView& view, const Participant& participant) {
  return participant.step.state == StepState::kChecked && view.is_up(participant.node->id);
}

// Racks can be far more than the waves that a roll needs.
bool follows_waves(const ClusterView& view, const FleetRoll& roll) {
  return roll.duration_ms == 0 && view.restart_waves != nullptr;
}

// The nodes of one batch rarely share a group. It is a wave or a rack.
using Batch = std::pair<std::size_t, std::string_view>;

Batch get_batch(const ClusterView& view, const FleetRoll& roll, const NodeInfo& node) {
  return follows_waves(view, roll) ? Batch(get_restart_wave(view, node.id), "")
                                   : Batch(0, node.rack);
}

// One batch follows another, so that the majority of each group keeps the old release for as long
// as possible. The same holds for the control group, whose primary decides whether to pause.
std::vector<const Participant*> list_candidates(const ClusterView& view, const FleetRoll& roll,
                                                std::span<const Participant> participants) {
  std::set<Batch> started_batches;
  std::vector<const Participant*> candidates;
  for (const Participant& participant : participants) {
    if (participant.step.state >= StepState::kUpgrading)
      started_batches.insert(get_batch(view, roll, *participant.node));
    if (can_start(view, participant)) candidates.push_back(&participant);
  }
  std::ranges::sort(candidates, {}, [&](const Participant* candidate) {
    const NodeInfo& node = *candidate->node;
    const Batch batch = get_batch(view, roll, node);
    // Its samples would show nothing about the release.
    const bool is_poor_canary = roll.phase == RollPhase::kCanary &&
                                (view.get_observation(node.id).report.records_per_second == 0 ||
                                 list_node_problems(view, node.id).contains(NodeProblem::kSlow));
    return std::tuple(view.roll_progress.postponed_nodes.contains(node.id),
                      is_control_member(view, node.id), node.id == view.control_primary,
                      is_poor_canary, !started_batches.contains(batch), batch, node.id);
  });
  return candidates;
}

// The count at most doubles with each round, which limits what a late defect reaches.
std::size_t get_concurrency_limit(const ClusterView& view, const FleetRoll& roll,
                                  std::span<const Participant> participants) {
  // PermitWindow then limits the load.
  const std::size_t max_count = follows_waves(view, roll) ? SIZE_MAX : kMaxConcurrentCount;
  if (roll.is_roll_back()) return max_count;
  if (roll.phase == RollPhase::kCanary) return 1;
  return std::clamp<std::size_t>(std::ranges::count_if(participants, &Participant::is_finished), 1,
                                 max_count);
}

// find_restart_blocker knows only of the nodes that have their permits. Those of one batch need
// not wait for that.
bool can_run_beside(const ClusterView& view, const FleetRoll& roll, const Participant& candidate,
                    std::span<const Participant* const> running) {
  return std::ranges::all_of(running, [&](const Participant* other) {
    return !is_control_member(view, candidate.node->id) &&
           (get_batch(view, roll, *other->node) == get_batch(view, roll, *candidate.node) ||
            other->node->has_upgrade_permit());
  });
}

void start_node(ClusterView& view, const Participant& participant) {
  const NodeInfo& node = *participant.node;
  log_info("event=roll_node_started node={} rack={:?}", node.id, node.rack);
  RollStep step = participant.step;
  step.state = StepState::kUpgrading;
  step.process_id = node.process_id;
  step.baseline = view.get_observation(node.id).report.load.value_or(LoadSample{}).service;
  store_step(view, node.id, step);
  ++view.roll_progress.started_count;
}

void record_blocked_node(RollProgress& progress, NodeId node, Duration interval) {
  progress.blocked_duration += interval;
  // The node was first although it is postponed, so all are, and their next round begins.
  if (progress.postponed_nodes.contains(node)) progress.postponed_nodes.clear();
  if (progress.blocked_duration >= kPostponementTimeout) progress.postponed_nodes.insert(node);
}

std::string describe_running_nodes(const ClusterView& view,
                                   std::span<const Participant* const> running) {
  std::vector<NodeId> nodes;
  for (const Participant* participant : running) nodes.push_back(participant->node->id);
  const auto request = view.permit_requests.find(nodes.front());
  if (request == view.permit_requests.end() || request->second.waiting_reason.empty())
    return "the upgrade of " + format_nodes(nodes);
  return fmt::format("the permit of node {}: {}", nodes.front(), request->second.waiting_reason);
}

std::string describe_remaining_nodes(const ClusterView& view, const FleetRoll& roll,
                                     std::span<const Participant> participants) {
  std::vector<NodeId> down_nodes;
  for (const Participant& participant : participants) {
    if (participant.is_finished()) continue;
    if (view.is_up(participant.node->id) && !participant.step.problem.empty())
      return fmt::format("node {}: {}", participant.node->id, participant.step.problem);
    if (!view.is_up(participant.node->id)) down_nodes.push_back(participant.node->id);
  }
  if (down_nodes.empty()) return "the check of the remaining nodes";
  return fmt::format("the return of {}{}", format_nodes(down_nodes),
                     roll.is_roll_back() ? "; if the release keeps a node down, run `vrlog node "
                                           "upgrade` with the previous binary on its machine"
                                         : "");
}

}  // namespace

Duration get_default_soak(Duration duration) {
  if (duration == Duration{}) return kMinSoak;
  return std::clamp<Duration>(duration / 10, std::min(kMinSoak, duration / 3), kMaxSoak);
}

void advance_roll_clock(RollProgress& progress, const FleetRoll& roll, Duration interval) {
  const Duration limit = milliseconds(roll.next_start_ms) + kMaxBacklog;
  progress.elapsed = std::max(progress.elapsed, std::min(progress.elapsed + interval, limit));
}

std::string start_due_nodes(ClusterView& view, FleetRoll& roll,
                            std::span<const Participant> participants, Duration interval) {
  RollProgress& progress = view.roll_progress;
  const auto is_due = [&] { return progress.elapsed >= milliseconds(roll.next_start_ms); };
  std::vector<const Participant*> running;
  for (const Participant& participant : participants) {
    if (participant.is_in_progress()) running.push_back(&participant);
  }
  if (!running.empty()) progress.busy_duration += interval;
  if (running.empty() &&
      std::ranges::none_of(participants, std::bind_front(can_start, std::cref(view))))
    return describe_remaining_nodes(view, roll, participants);
  const std::size_t limit = get_concurrency_limit(view, roll, participants);
  std::vector<const Participant*> candidates;
  if (is_due() && running.size() < limit) candidates = list_candidates(view, roll, participants);
  std::size_t remaining_count = candidates.size();
  for (const Participant* candidate : candidates) {
    if (!is_due() || running.size() >= limit || !can_run_beside(view, roll, *candidate, running))
      break;
    const NodeId node = candidate->node->id;
    if (const std::string blocker = find_restart_blocker(view, node); !blocker.empty()) {
      if (!running.empty()) break;
      record_blocked_node(progress, node, interval);
      return fmt::format("the permit of node {}: {}", node, blocker);
    }
    progress.blocked_duration = {};
    start_node(view, *candidate);
    running.push_back(candidate);
    if (--remaining_count > 0 && roll.phase == RollPhase::kRolling &&
        roll.next_start_ms < roll.duration_ms)
      roll.next_start_ms += (roll.duration_ms - roll.next_start_ms) / remaining_count;
  }
  return running.empty() ? "the next node's turn" : describe_running_nodes(view, running);
}

std::optional<Duration> estimate_remaining_time(const ClusterView& view, const FleetRoll& roll,
                                                std::span<const Participant> participants) {
  const RollProgress progress = view.roll_progress.roll_id == roll.id
                                    ? view.roll_progress
                                    : RollProgress{.elapsed = milliseconds(roll.elapsed_ms)};
  const std::int64_t running_count =
      std::ranges::count_if(participants, &Participant::is_in_progress);
  const std::int64_t waiting_count =
      std::ranges::count_if(participants, [&](const Participant& participant) {
        return participant.step.state <= StepState::kChecked && participant.step.problem.empty() &&
               !view.is_down(participant.node->id);
      });
  if (running_count + waiting_count == 0) return std::nullopt;
  const std::int64_t timed_count =
      static_cast<std::int64_t>(progress.started_count) - running_count;
  const Duration node_duration =
      timed_count > 0 ? progress.busy_duration / timed_count : kAssumedUpgradeDuration;
  const Duration work = node_duration * (running_count + waiting_count);
  if (waiting_count == 0) return work;
  Duration soak{};
  if (roll.phase < RollPhase::kSoaking) soak = milliseconds(roll.soak_ms);
  if (roll.phase == RollPhase::kSoaking) soak = milliseconds(roll.next_start_ms) - progress.elapsed;
  return std::max<Duration>(std::max(soak, Duration{}) + work,
                            milliseconds(roll.duration_ms) - progress.elapsed + node_duration);
}

}  // namespace vrlog::control
