#include "control/policy/roll/fleet_roll.h"

#include <array>

#include "control/admin/handlers.h"
#include "control/policy/roll/pacing.h"

namespace vrlog::control {
namespace {

constexpr Duration kMaxRollDuration = 30 * 24h;
// These keep a NodeInfo and the pause reason within one entry.
constexpr std::size_t kMaxProblemSize = 600;
constexpr std::size_t kMaxBuildIdSize = 64;

// In the order of RollPhase.
constexpr auto kPhaseNames = std::to_array<std::string_view>(
    {"checking", "canary", "soaking", "rolling", "complete", "refused", "aborted"});

Result<std::optional<Duration>> find_duration(const Arguments& arguments, std::string_view name) {
  const std::optional<std::uint64_t> value = TRY(arguments.find_value<std::uint64_t>(name));
  if (!value) return std::optional<Duration>();
  if (std::cmp_less_equal(*value, kMaxRollDuration / 1ms))
    return std::optional<Duration>(std::chrono::milliseconds(*value));
  return make_error(ErrorCode::kInvalidArgument, "{}={} exceeds {} days", name, *value,
                    kMaxRollDuration / 24h);
}

}  // namespace

Json make_roll_json(const ClusterView& view) {
  const RollState& state = view.get_metadata().roll;
  if (!state.fleet_roll) return nullptr;
  const FleetRoll& roll = *state.fleet_roll;
  const std::vector<Participant> participants = list_participants(view.get_metadata(), roll);
  Json json{{"roll_id", roll.id},
            {"release", roll.release},
            {"is_roll_back", roll.is_roll_back()},
            {"state", kPhaseNames.at(static_cast<std::size_t>(roll.phase))},
            {"is_active", roll.is_active()},
            {"duration_ms", roll.duration_ms},
            {"soak_ms", roll.soak_ms},
            {"node_count", participants.size()},
            {"finished_node_count", std::ranges::count_if(participants, &Participant::is_finished)},
            {"upgrading_nodes", Json::array()},
            {"down_nodes", Json::array()},
            {"problems", Json::array()},
            {"waiting_for", ""},
            {"remaining_ms", nullptr}};
  for (const Participant& participant : participants) {
    const NodeId node = participant.node->id;
    if (!participant.step.problem.empty())
      json["problems"].push_back({{"node_id", node}, {"reason", participant.step.problem}});
    if (!roll.is_active()) continue;
    if (participant.is_in_progress()) json["upgrading_nodes"].push_back(node);
    if (!participant.is_finished() && view.is_down(node)) json["down_nodes"].push_back(node);
  }
  if (!roll.is_active()) return json;
  if (!state.pause_reason.empty()) {
    json["state"] = "paused";
    json["waiting_for"] = "`vrlog upgrade resume` or `vrlog upgrade abort`: " + state.pause_reason;
  } else if (!view.has_control_quorum()) {
    json["waiting_for"] = "a control quorum";
  } else if (view.roll_progress.roll_id == roll.id) {
    json["waiting_for"] = view.roll_progress.waiting_for;
  }
  if (const std::optional<Duration> remaining = estimate_remaining_time(view, roll, participants))
    json["remaining_ms"] = *remaining / 1ms;
  return json;
}

Result<Json> start_upgrade(ClusterView& view, const Arguments& arguments) {
  const RollRequest request{
      .release = TRY(arguments.get_value<std::string>("release")),
      .duration = TRY(find_duration(arguments, "duration_ms")).value_or(Duration{}),
      .soak = TRY(find_duration(arguments, "soak_ms"))};
  TRY(start_fleet_roll(view, request));
  return Json{{"roll", make_roll_json(view)}};
}

Result<Json> get_roll_progress(ClusterView& view, const Arguments& /*arguments*/) {
  return Json{{"roll", make_roll_json(view)}};
}

Result<Json> report_roll_step(ClusterView& view, const Arguments& arguments) {
  const auto node = TRY(get_node(view, TRY(arguments.get_value<NodeId>("node_id"))));
  const StepReport report{
      .roll_id = TRY(arguments.get_value<MetadataVersion>("roll_id")),
      .problem = TRY(arguments.get_value<std::string>("problem", "")).substr(0, kMaxProblemSize),
      .build_id = TRY(arguments.get_value<std::string>("build_id", "")).substr(0, kMaxBuildIdSize),
      .is_running = TRY(arguments.get_value("is_running", false)),
      .is_stopping = TRY(arguments.get_value("is_stopping", false))};
  record_step_report(view, node->id, report);
  return Json::object();
}

}  // namespace vrlog::control
