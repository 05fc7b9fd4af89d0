#include "control/policy/roll/fleet_roll.h"

#include <algorithm>
#include <set>

#include "control/policy/roll/gates.h"
#include "control/policy/roll/pacing.h"
#include "control/roll_order.h"

namespace vrlog::control {
namespace {

using std::chrono::milliseconds;

constexpr Duration kStepInterval = 100ms;
// A new control primary repeats at most this much of the roll's time.
constexpr Duration kClockRecordInterval = 30s;

// Returns what the check waits for.
std::string advance_check(const ClusterView& view, FleetRoll& roll,
                          std::span<const Participant> participants) {
  std::vector<NodeId> unchecked_nodes;
  bool has_problem = false;
  for (const auto& [node, step] : participants) {
    has_problem |= !step.problem.empty();
    if (step.state == StepState::kUnchecked && step.problem.empty() && !view.is_down(node->id))
      unchecked_nodes.push_back(node->id);
  }
  if (!unchecked_nodes.empty()) return "the check of " + format_nodes(unchecked_nodes);
  roll.phase = has_problem ? RollPhase::kRefused : RollPhase::kCanary;
  return {};
}

// Returns what the soak waits for, or an empty string if there is none.
std::string advance_soak(const ClusterView& view, FleetRoll& roll,
                         std::span<const Participant> participants) {
  if (roll.phase == RollPhase::kRolling) return {};
  const Duration elapsed = view.roll_progress.elapsed;
  const auto canary = std::ranges::find_if(participants, [&](const Participant& participant) {
    return participant.is_finished() && !participant.step.previous_build_id.empty() &&
           view.is_up(participant.node->id);
  });
  if (canary == participants.end()) {
    if (std::exchange(roll.phase, RollPhase::kCanary) == RollPhase::kSoaking)
      roll.next_start_ms = elapsed / 1ms;
    return {};
  }
  if (std::exchange(roll.phase, RollPhase::kSoaking) == RollPhase::kCanary)
    roll.next_start_ms = (elapsed / 1ms) + roll.soak_ms;
  if (elapsed < milliseconds(roll.next_start_ms))
    return fmt::format("the soak of node {}", canary->node->id);
  roll.phase = RollPhase::kRolling;
  return {};
}

// Returns what the roll waits for.
std::string advance_phase(ClusterView& view, FleetRoll& roll, Duration interval) {
  const std::vector<Participant> participants = list_participants(view.get_metadata(), roll);
  if (roll.phase == RollPhase::kChecking) return advance_check(view, roll, participants);
  if (std::ranges::all_of(participants, &Participant::is_finished)) {
    roll.phase = RollPhase::kComplete;
    return {};
  }
  advance_roll_clock(view.roll_progress, roll, interval);
  if (std::string soak = advance_soak(view, roll, participants); !soak.empty()) return soak;
  return start_due_nodes(view, roll, participants, interval);
}

FleetRoll make_roll_back(const ClusterMetadata& metadata, const FleetRoll& roll) {
  return {.id = metadata.version + 1,
          .release = roll.release,
          .undone_roll_id = roll.id,
          .phase = RollPhase::kRolling,
          .compares_digests = false,
          .compares_service = false};
}

bool has_roll_to_undo(const ClusterMetadata& metadata) {
  const std::optional<FleetRoll>& roll = metadata.roll.fleet_roll;
  if (!roll || roll->phase == RollPhase::kRefused) return false;
  return roll->is_roll_back() || roll->phase != RollPhase::kComplete ||
         !list_participants(metadata, make_roll_back(metadata, *roll)).empty();
}

// Includes in the roll-back each node that has the release's build but has not reported it, such as
// one that an earlier roll has upgraded and that is down.
void record_unreported_upgrades(ClusterView& view, const FleetRoll& roll) {
  const std::vector<Participant> participants = list_participants(view.get_metadata(), roll);
  std::set<std::string> release_builds;
  for (const Participant& participant : participants)
    release_builds.insert(participant.step.build_id);
  for (const Participant& participant : participants) {
    const NodeInfo& node = *participant.node;
    RollStep step = participant.step;
    if (step.state != StepState::kUnchecked || !release_builds.contains(node.build_id)) continue;
    step.process_id = node.process_id;
    store_step(view, node.id, step);
  }
}

}  // namespace

Result<> start_fleet_roll(ClusterView& view, const RollRequest& request) {
  TRY(check_release_name(request.release));
  if (!view.can_use_feature(Feature::kFleetRolls)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "`vrlog upgrade start` needs format version {}, and the cluster is at {}; "
                      "run `vrlog node upgrade` on each machine, or `vrlog upgrade finalize` first",
                      get_first_version(Feature::kFleetRolls),
                      view.get_metadata().get_format_version());
  }
  const Duration soak = request.soak.value_or(get_default_soak(request.duration));
  if (request.duration > Duration{} && soak >= request.duration) {
    return make_error(ErrorCode::kInvalidArgument, "soak_ms={} must be less than duration_ms={}",
                      soak / 1ms, request.duration / 1ms);
  }
  const ClusterMetadata& metadata = view.get_metadata();
  const FleetRoll roll{.id = metadata.version + 1,
                       .release = request.release,
                       .duration_ms = static_cast<std::uint64_t>(request.duration / 1ms),
                       .soak_ms = static_cast<std::uint64_t>(soak / 1ms),
                       .compares_digests = view.get_mismatched_groups().empty()};
  if (const std::optional<FleetRoll> active = find_active_roll(metadata)) {
    if (!active->is_roll_back() && active->release == roll.release &&
        active->duration_ms == roll.duration_ms && active->soak_ms == roll.soak_ms)
      return {};
    return make_error(ErrorCode::kFailedPrecondition,
                      "the {} release {:?} is in progress; wait for its end, or run `vrlog upgrade "
                      "abort`",
                      active->is_roll_back() ? "roll-back from" : "roll to", active->release);
  }
  if (!metadata.roll.pause_reason.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "upgrades are paused until `vrlog upgrade resume`: {}",
                      metadata.roll.pause_reason);
  }
  store_roll(view, roll);
  return {};
}

Result<> abort_fleet_roll(ClusterView& view, bool should_roll_back) {
  RollState state = view.get_metadata().roll;
  if (should_roll_back && !has_roll_to_undo(view.get_metadata())) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "there is no roll of `vrlog upgrade start` to undo; start one to the previous "
        "release, or run `vrlog node upgrade` with its binary");
  }
  if (!state.fleet_roll || (!should_roll_back && !state.fleet_roll->is_active())) return {};
  FleetRoll roll = *state.fleet_roll;
  if (!state.pause_reason.empty() && (roll.has_paused_itself || should_roll_back)) {
    state.pause_reason.clear();
    state.failed_nodes.clear();
    view.change_metadata({.roll = std::move(state)});
  }
  roll.has_paused_itself = false;
  if (!should_roll_back) {
    roll.phase = RollPhase::kAborted;
  } else if (!roll.is_roll_back()) {
    record_unreported_upgrades(view, roll);
    roll = make_roll_back(view.get_metadata(), roll);
  } else if (roll.phase == RollPhase::kAborted) {
    roll.phase = RollPhase::kRolling;
  }
  store_roll(view, roll);
  return {};
}

void record_step_report(ClusterView& view, NodeId node, const StepReport& report) {
  const ClusterMetadata& metadata = view.get_metadata();
  const std::optional<FleetRoll> roll = find_active_roll(metadata);
  if (!roll || roll->id != report.roll_id) return;
  const std::shared_ptr<const NodeInfo> info = metadata.nodes.at(node);
  std::optional<RollStep> step = find_roll_step(*roll, *info);
  if (!step) return;
  if (step->state == StepState::kUpgraded) {
    step->is_restart_expected |= report.is_stopping;
    return store_step(view, node, *step);
  }
  if (report.is_stopping) return;
  step->problem = report.problem;
  step->build_id = report.build_id;
  // After a passed check, the node has recorded its own binary as the previous one.
  if (!roll->is_roll_back() && step->state == StepState::kUnchecked && report.problem.empty() &&
      !report.is_running)
    step->previous_build_id = info->build_id;
  if (const auto blocked = metadata.roll.blocked_builds.find(report.build_id);
      blocked != metadata.roll.blocked_builds.end() && roll->phase == RollPhase::kChecking) {
    step->problem = fmt::format("build {} is blocked until `vrlog upgrade resume`: {}",
                                report.build_id, blocked->second);
  } else if (roll->is_roll_back() && step->problem.empty() &&
             report.build_id != step->previous_build_id) {
    step->problem = fmt::format("its previous binary has been replaced: it has build {}, not {}",
                                report.build_id, step->previous_build_id);
  }
  if (!step->problem.empty()) {
    if (std::exchange(step->state, StepState::kUnchecked) == StepState::kUpgrading)
      pause_roll(view, fmt::format("the upgrade of node {} has failed: {}", node, step->problem));
  } else if (report.is_running) {
    step->state = StepState::kUpgraded;
    step->process_id = info->process_id;
  } else {
    step->state = std::max(step->state, StepState::kChecked);
  }
  store_step(view, node, *step);
}

void advance_fleet_roll(ClusterView& view) {
  const ClusterMetadata& metadata = view.get_metadata();
  const std::optional<FleetRoll> stored = find_active_roll(metadata);
  if (!stored) return;
  RollProgress& progress = view.roll_progress;
  if (progress.roll_id != stored->id) {
    progress = {.roll_id = stored->id,
                .step_time = view.now - kStepInterval,
                .elapsed = milliseconds(stored->elapsed_ms)};
  }
  if (view.now - progress.step_time < kStepInterval) return;
  const Duration interval = view.now - std::exchange(progress.step_time, view.now);
  progress.waiting_for = check_roll_gates(view, *stored, list_participants(metadata, *stored));
  if (!metadata.roll.pause_reason.empty() || !progress.waiting_for.empty()) return;
  FleetRoll roll = *stored;
  progress.waiting_for = advance_phase(view, roll, interval);
  if (roll == *stored && progress.elapsed - milliseconds(roll.elapsed_ms) < kClockRecordInterval)
    return;
  roll.elapsed_ms = progress.elapsed / 1ms;
  store_roll(view, roll);
}

}  // namespace vrlog::control
