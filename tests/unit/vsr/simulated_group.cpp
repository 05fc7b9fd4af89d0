#include "simulated_group.h"

#include <cstdlib>

#include "base/log.h"

namespace vrlog::vsr {
namespace {

format::Membership make_founders(std::uint32_t member_count) {
  format::Membership founders;
  for (std::uint32_t id = 1; id <= member_count; ++id) {
    founders.members.push_back({.node = NodeId{id}, .incarnation = Incarnation{id}});
  }
  return founders;
}

}  // namespace

SimulatedGroup::SimulatedGroup(const GroupOptions& initial_options)
    : Scheduler(initial_options.seed),
      options(initial_options),
      reported_membership(make_founders(options.member_count)),
      checker(reported_membership) {
  set_log_level(std::getenv("VRLOG_VSR_TRACE") != nullptr ? LogLevel::kDebug : LogLevel::kOff);
  set_thread_log_sink([this](LogLevel, std::string_view line) {
    fmt::print(stderr, "{:>9}us node={} {}\n", get_time().time_since_epoch() / 1us, current_node_,
               line);
  });
  for (std::uint32_t id = 1; id <= options.member_count + options.spare_count; ++id) {
    nodes.emplace_back(*this, NodeId{id});
  }
  for (const format::Member& member : reported_membership.members) {
    target_nodes.push_back(member.node);
    get_node(member.node).get_disk() = DiskImage{
        .state = make_founder_state(kTestGroup, member, reported_membership, format::kFormat1)};
  }
  for (SimulatedNode& node : nodes) node.start_process(true);
}

SimulatedGroup::~SimulatedGroup() { set_thread_log_sink(nullptr); }

NodeId SimulatedGroup::find_leader() const {
  std::optional<format::EpochView> highest_view;
  NodeId leader;
  for (const SimulatedNode& node : nodes) {
    const Replica* replica = node.get_replica();
    if (replica == nullptr || replica->get_leading_view() <= highest_view) continue;
    highest_view = replica->get_leading_view();
    leader = node.get_id();
  }
  return leader;
}

bool SimulatedGroup::is_converged() {
  const NodeId leader = find_leader();
  if (leader == NodeId{} || get_replica(leader).get_membership() != reported_membership ||
      reported_membership.members.size() != target_nodes.size() ||
      get_replica(leader).get_progress().size() != target_nodes.size() ||
      std::ranges::count_if(nodes, [](SimulatedNode& node) {
        return node.get_disk().has_value();
      }) != std::ssize(target_nodes)) {
    return false;
  }
  return std::ranges::all_of(target_nodes, [&](NodeId id) {
    const Replica* replica = get_node(id).get_replica();
    if (replica == nullptr) return false;
    const format::DurableState& state = replica->get_durable_state();
    return reported_membership.contains(state.identity) && state.damage == format::LogDamage{} &&
           state.log_view == get_replica(leader).get_view() &&
           replica->get_applied_id().op == checker.get_commit() &&
           replica->get_status().head == checker.get_commit() &&
           get_node(id).get_disk()->contains(replica->get_applied_id());
  });
}

std::string SimulatedGroup::describe_replicas() const {
  std::string text;
  for (const SimulatedNode& node : nodes) {
    if (node.get_replica() == nullptr) continue;
    const ReplicaStatus status = node.get_replica()->get_status();
    text += fmt::format("\nnode={} role={} view={} log_view={} head={} commit={} holes={} {}",
                        node.get_id(), format::get_enumerator_name(status.role), status.view,
                        status.log_view, status.head, status.commit, status.has_holes,
                        status.wait_reason);
  }
  return text;
}

void SimulatedGroup::run_for(Duration duration) {
  run_until([] { return false; }, duration);
  // Below Feature::kFailureCodes, only the text carries the code. The host rewords a fork.
  for (const SimulatedNode& node : nodes) {
    if (node.get_replica() == nullptr || node.get_replica()->get_fork()) continue;
    const ReplicaStatus status = node.get_replica()->get_status();
    CHECK(status.problem == format::decode_legacy_problem(status.wait_reason), "wait_reason={:?}",
          status.wait_reason);
  }
}

std::optional<format::EntryId> SimulatedGroup::propose_command(NodeId node,
                                                               std::uint32_t offset_count) {
  std::optional<format::EntryId> id;
  if (get_node(node).get_replica() == nullptr || !get_replica(node).can_propose()) return id;
  get_node(node).call_replica([&](Replica& replica, MonotonicTime now) {
    if (!replica.reserve_offsets(offset_count, now)) return;
    const Buffer body = format::encode_value(draw_integer(), format::kFormat1);
    id = replica.propose_entry(format::EntryKind::kCommand, body, offset_count, now);
  });
  return id;
}

bool SimulatedGroup::commit_command(Duration timeout) {
  std::optional<format::EntryId> id;
  format::EpochView proposal_view;
  const auto is_committed = [&] {
    if (id && checker.is_committed(*id)) return true;
    const NodeId leader = find_leader();
    if (leader != NodeId{} && (!id || get_replica(leader).get_view() > proposal_view)) {
      proposal_view = get_replica(leader).get_view();
      id = propose_command(leader);
    }
    return false;
  };
  return run_until(is_committed, timeout);
}

void SimulatedGroup::kill_process(NodeId id) {
  for (SimulatedNode& node : nodes) {
    if (blocked_links.contains({id, node.get_id()})) continue;
    node.schedule_event(draw_delivery_time(id, node.get_id()), [&node, id] {
      node.call_replica(
          [&](Replica& replica, MonotonicTime now) { replica.handle_peer_reset(id, now); });
    });
  }
  get_node(id).crash_process(/*keeps_witness=*/true);
}

void SimulatedGroup::isolate_node(NodeId id) {
  for (const SimulatedNode& node : nodes) {
    blocked_links.insert({{id, node.get_id()}, {node.get_id(), id}});
  }
}

MonotonicTime SimulatedGroup::draw_delivery_time(NodeId sender, NodeId receiver) {
  MonotonicTime& time = last_delivery_times_[{sender, receiver}];
  const Duration delay = draw_duration(options.min_network_delay, options.max_network_delay);
  time = std::max(time, get_time() + delay);
  return time;
}

void SimulatedGroup::send_frame(NodeId sender, NodeId receiver, const format::Frame& frame,
                                bool is_bundled) {
  if (blocked_frame_types.contains(frame.envelope.type)) {
    if (is_bundled) send_frame(sender, receiver, {}, true);
    return;
  }
  if (blocked_links.contains({sender, receiver}) || draw_percent(options.loss_percent)) return;
  SimulatedNode& node = get_node(receiver);
  const auto deliver_frame = [=, &node] { node.receive_frame(sender, frame, is_bundled); };
  const bool is_reordered = draw_percent(options.reorder_percent);
  if (!is_reordered) node.schedule_event(draw_delivery_time(sender, receiver), deliver_frame);
  if (is_reordered || draw_percent(options.duplicate_percent)) {
    // Unlike a frame on a connection, this one can reach a later boot of the receiver.
    schedule_event(get_time() + draw_duration(100us, 2s), [this, &node, deliver_frame] {
      node.schedule_event(get_time(), deliver_frame);
    });
  }
}

}  // namespace vrlog::vsr
