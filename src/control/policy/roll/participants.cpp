#include "control/policy/roll/participants.h"

#include <span>

#include "base/log.h"
#include "control/roll_order.h"
#include "control/text.h"

namespace vrlog::control {

std::vector<Participant> list_participants(const ClusterMetadata& metadata, const FleetRoll& roll) {
  std::vector<Participant> participants;
  participants.reserve(metadata.nodes.size());
  for (const auto& [id, node] : metadata.nodes) {
    if (std::optional<RollStep> step = find_roll_step(roll, *node))
      participants.push_back({node, *std::move(step)});
  }
  return participants;
}

std::optional<FleetRoll> find_active_roll(const ClusterMetadata& metadata) {
  const std::optional<FleetRoll>& roll = metadata.roll.fleet_roll;
  return roll && roll->is_active() ? roll : std::nullopt;
}

void store_roll(ClusterView& view, const FleetRoll& roll) {
  RollState state = view.get_metadata().roll;
  if (state.fleet_roll == roll) return;
  if (!state.fleet_roll || state.fleet_roll->id != roll.id ||
      state.fleet_roll->phase != roll.phase) {
    log_info("event=roll_phase_changed roll_id={} release={:?} is_roll_back={} phase={}", roll.id,
             roll.release, roll.is_roll_back(), format::get_enumerator_name(roll.phase).substr(1));
  }
  state.fleet_roll = roll;
  view.change_metadata({.roll = std::move(state)});
}

void store_step(ClusterView& view, NodeId node, const RollStep& step) {
  if (view.get_metadata().find_node(node)->roll_step == step) return;
  view.change_node(node, [&](NodeInfo& info) { info.roll_step = step; });
}

void pause_roll(ClusterView& view, const std::string& reason) {
  RollState state = view.get_metadata().roll;
  if (!state.fleet_roll || state.pause_reason == reason) return;
  log_warning("event=roll_paused reason={:?}", reason);
  // An operator's pause outlasts an abort, also if a defect has replaced its reason.
  state.fleet_roll->has_paused_itself |= state.pause_reason.empty();
  state.pause_reason = reason;
  view.change_metadata({.roll = std::move(state)});
}

std::string format_nodes(const std::vector<NodeId>& nodes) {
  constexpr std::size_t kMaxCount = 10;
  if (nodes.size() == 1) return fmt::format("node {}", nodes.front());
  const std::size_t leading_count = nodes.size() > kMaxCount ? kMaxCount : nodes.size() - 1;
  return fmt::format("nodes {} and {}", join_values(std::span(nodes).first(leading_count), ", "),
                     nodes.size() > kMaxCount ? fmt::format("{} more", nodes.size() - kMaxCount)
                                              : fmt::format("{}", nodes.back()));
}

}  // namespace vrlog::control
