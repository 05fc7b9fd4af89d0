#include "control/roll_order.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace vrlog::control {
namespace {

// RollStep::previous_build_id and its link outlast their roll while that build is the node's
// predecessor, so that a roll-back also covers earlier rolls to the same release.
RollStep make_first_step(const FleetRoll& roll, const NodeInfo& node) {
  const std::optional<RollStep>& stored = node.roll_step;
  if (!stored || stored->previous_build_id != node.previous_build_id) return {.roll_id = roll.id};
  return {.roll_id = roll.id,
          .previous_build_id = stored->previous_build_id,
          .baseline = stored->baseline};
}

// Whether something other than the roll has changed the node's build since its check.
bool is_check_outdated(const RollStep& step, const NodeInfo& node) {
  if (node.build_id == step.previous_build_id) return false;
  return step.state == StepState::kChecked ||
         (step.state == StepState::kUpgrading && node.build_id != step.build_id);
}

// A step has a process ID once the node has been told to upgrade, or runs the release.
bool can_be_undone(const RollStep& step) {
  return !step.previous_build_id.empty() && step.process_id != net::ProcessId{};
}

}  // namespace

Result<> check_release_name(const std::string& release) {
  constexpr std::size_t kMaxSize = 100;
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) ||
           std::string_view("._+~-").find(character) != std::string_view::npos;
  };
  if (!release.empty() && release.size() <= kMaxSize && absl::ascii_isalnum(release.front()) &&
      std::ranges::all_of(release, is_allowed))
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "release={:?} must name a directory in each node's release_directory: at most "
                    "{} letters, digits and characters of \"._+~-\", the first a letter or a digit",
                    release.substr(0, 2 * kMaxSize), kMaxSize);
}

std::optional<RollStep> find_roll_step(const FleetRoll& roll, const NodeInfo& node) {
  if (node.state == NodeState::kDecommissioned) return std::nullopt;
  const std::optional<RollStep>& stored = node.roll_step;
  if (stored && stored->roll_id == roll.id) {
    RollStep step = *stored;
    if (!roll.is_roll_back() && is_check_outdated(step, node)) step.state = StepState::kUnchecked;
    return step;
  }
  // A node that joins after the end of a roll has no part in it.
  if (!roll.is_roll_back())
    return roll.phase == RollPhase::kComplete ? std::nullopt
                                              : std::optional(make_first_step(roll, node));
  if (!stored || stored->roll_id != roll.undone_roll_id || !can_be_undone(*stored))
    return std::nullopt;
  return RollStep{.roll_id = roll.id, .previous_build_id = stored->previous_build_id};
}

std::optional<RollOrder> find_roll_order(const ClusterMetadata& metadata, NodeId node,
                                         net::ProcessId process) {
  const std::optional<FleetRoll>& roll = metadata.roll.fleet_roll;
  const NodeInfo* info = metadata.find_node(node);
  if (!roll || !roll->is_active() || info == nullptr || info->process_id != process)
    return std::nullopt;
  const std::optional<RollStep> step = find_roll_step(*roll, *info);
  if (!step) return std::nullopt;
  return RollOrder{.roll_id = roll->id,
                   .release = roll->release,
                   .is_roll_back = roll->is_roll_back(),
                   .state = step->state,
                   .is_successor = step->state == StepState::kUpgrading &&
                                   step->process_id != process && step->build_id == info->build_id};
}

}  // namespace vrlog::control
