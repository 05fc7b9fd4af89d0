#include "control/policy/rebalance.h"
#include "control/admin/balance_status.h"
#include "control/admin/handlers.h"
#include "control/cluster_settings.h"
#include "control/policy/repair.h"
#include "control/policy/transfer_progress.h"

namespace vrlog::control {
namespace {

constexpr std::uint64_t kDefaultRebalanceRate = std::uint64_t{64} << 20U;
constexpr std::size_t kMaxListedGroupCount = 100;

Json make_plan_json(const ClusterView& view, const std::vector<Move>& plan) {
  Json moves = Json::array();
  std::uint64_t total_size = 0;
  std::size_t primary_change_count = 0;
  for (const Move& move : plan) {
    const Topic* topic = view.get_metadata().find_topic(move.group.topic);
    if (move.old_targets.front() != move.new_targets.front()) ++primary_change_count;
    const std::vector<NodeId> sinks = list_added_nodes(move);
    const std::vector<NodeId> sources =
        list_added_nodes({move.group, move.new_targets, move.old_targets});
    for (std::size_t index = 0; index < sinks.size(); ++index) {
      total_size += view.get_stored_size(move.group);
      moves.push_back({{"topic", topic->name},
                       {"partition", move.group.partition},
                       {"from", sources[index]},
                       {"to", sinks[index]},
                       {"bytes", view.get_stored_size(move.group)}});
    }
  }
  Json json{{"move_count", moves.size()},
            {"move_bytes", total_size},
            {"primary_change_count", primary_change_count}};
  json["moves"] = std::move(moves);
  return json;
}

}  // namespace

Result<Json> get_rebalance_plan(ClusterView& view, const Arguments& /*arguments*/) {
  return make_plan_json(view, plan_rebalance(view));
}

Result<Json> start_rebalance(ClusterView& view, const Arguments& arguments) {
  const std::uint64_t rate = TRY(arguments.get_value("bytes_per_second", kDefaultRebalanceRate));
  TRY(check_nodes_reported(view));
  view.change_metadata({.rebalance = RebalanceState{.is_running = true, .bytes_per_second = rate}});
  ++view.rebalance_command_count;
  view.balance = {};
  if (view.defers_planning) {
    view.pending_moves.reset();
    return Json::object();
  }
  view.pending_moves = std::make_shared<const std::vector<Move>>(plan_rebalance(view));
  return make_plan_json(view, *view.pending_moves);
}

Result<Json> get_rebalance_status(ClusterView& view, const Arguments& /*arguments*/) {
  const RebalanceState& state = view.get_metadata().rebalance;
  std::size_t pending_count = 0;
  std::uint64_t pending_size = 0;
  std::map<NodeId, TransferProgress> sinks;
  const auto get_sink = [&](NodeId node) -> TransferProgress& {
    const auto [sink, is_new] = sinks.try_emplace(node);
    if (is_new) sink->second = get_transfer_progress(view, node);
    return sink->second;
  };
  for (const Move& move :
       view.pending_moves ? std::span(*view.pending_moves) : std::span<const Move>()) {
    const Assignment* assignment = view.get_metadata().find_assignment(move.group);
    if (assignment == nullptr || assignment->target_nodes != move.old_targets) continue;
    for (const NodeId node : list_added_nodes(move)) {
      ++pending_count;
      pending_size += view.get_stored_size(move.group);
      get_sink(node).remaining_size += view.get_stored_size(move.group);
    }
  }
  Json groups = Json::array();
  std::size_t moving_count = 0;
  view.get_metadata().for_each_group([&](GroupId group, const Assignment& assignment) {
    if (assignment.is_sealed || !assignment.is_moving()) return;
    if (++moving_count <= kMaxListedGroupCount) groups.push_back(make_partition_json(view, group));
    for (const NodeId node : assignment.target_nodes) {
      if (assignment.membership.find_member(node) == nullptr) get_sink(node);
    }
  });
  std::uint64_t remaining_size = 0;
  for (const auto& [node, sink] : sinks) remaining_size += sink.remaining_size;
  const std::optional<Duration> remaining_time = estimate_longest_transfer(sinks);
  return Json{{"is_running", state.is_running},
              {"is_automatic", state.is_automatic},
              {"auto_balance", make_auto_balance_json(view)},
              {"is_complete", !state.is_running && pending_count == 0 && moving_count == 0},
              {"bytes_per_second", state.bytes_per_second},
              {"pending_move_count", pending_count},
              {"pending_bytes", pending_size},
              {"remaining_bytes", remaining_size},
              {"remaining_ms", remaining_time ? Json(*remaining_time / 1ms) : Json()},
              {"moving_group_count", moving_count},
              {"moving_groups", std::move(groups)}};
}

Result<Json> pause_rebalance(ClusterView& view, const Arguments& arguments) {
  const RebalanceState& old_state = view.get_metadata().rebalance;
  const RebalanceState state{
      .bytes_per_second = old_state.bytes_per_second,
      .is_auto_balance_paused = is_auto_balance_enabled(view.get_metadata())};
  if (old_state.is_running || old_state.is_auto_balance_paused != state.is_auto_balance_paused)
    view.change_metadata({.rebalance = state});
  return get_rebalance_status(view, arguments);
}

}  // namespace vrlog::control
