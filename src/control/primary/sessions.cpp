#include "base/log.h"
#include "base/probe.h"
#include "control/policy/health.h"
#include "control/policy/permits.h"
#include "control/policy/topic_fencing.h"
#include "control/primary/admission.h"
#include "control/primary/primary.h"
#include "control/primary/volume_witness.h"
#include "format/features.h"

namespace vrlog::control {
namespace {

// Encoding or merging this many takes about 0.5 ms.
constexpr std::size_t kMaxLeaderCountPerFrame = 512;
// The table can change faster than it is sent.
constexpr std::size_t kMaxLeaderFrameCount = 256;

}  // namespace

void Primary::handle_register(Sender sender, const Register& request) {
  refresh_view();
  const NodeId node = sender.node;
  std::optional<SessionEnd> refusal = check_history(request);
  if (!refusal) refusal = find_identity_conflict(request.node);
  if (!refusal) refusal = check_growth(node);
  if (!refusal) {
    const auto witness = witnesses_.find(node);
    refusal =
        find_refusal(view_, request, witness == witnesses_.end() ? nullptr : &witness->second);
  }
  if (refusal) {
    if (refusal->cause != SessionEndCause::kRetry)
      log_warning("event=node_refused node={} reason={:?}", node, refusal->reason);
    refusal->session_id = request.session_id;
    // A deposed primary must not stop a node on outdated metadata.
    wait_for_commit(
        [&transport = transport_, sender, end = *std::move(refusal)](vsr::Outcome outcome) mutable {
          if (outcome != vsr::Outcome::kCompleted) end = {.session_id = end.session_id};
          transport.send_reply(sender, std::move(end));
        });
    return;
  }
  fence_outdated_process(view_, request.node, request.metadata_version);
  const MetadataVersion old_version = view_.get_metadata().version;
  register_process(view_, request.node);
  const bool is_new_process =
      view_.get_metadata().find_node(node)->registration_version > old_version;
  nodes_by_connection_.erase(sessions_[node].connection);
  nodes_by_connection_[sender.connection] = node;
  sessions_[node] = {.id = request.session_id,
                     .connection = sender.connection,
                     .last_heard_time = view_.now,
                     .metadata_version = request.metadata_version,
                     // Release 1.5.0 ignores what precedes SessionStart.
                     .reads_early_leaders =
                         has_feature(request.node.format_versions.max, Feature::kPartitionLimits),
                     .leader_digests = request.leader_digests};
  timeouts_.add_session(node, is_new_process);
  const bool was_down = view_.is_down(node);
  view_.set_liveness(node, Liveness::kUp);
  if (was_down) {
    log_info("event=node_up node={}", node);
    broadcasts_.record_liveness_change(node);
    has_liveness_changed_ = true;
  }
  merge_reports(node, request.reports);
  // The next primary would take the lower positions of a restored volume for another restore.
  if (std::ranges::any_of(request.reports.node.volumes, &VolumeReport::is_restored))
    witnesses_to_propose_[node] = witnesses_.at(node);
  send_keepalive(sessions_[node]);
  const std::uint64_t session_id = request.session_id;
  wait_for_commit(lifetime_.guard_callback([=, this](vsr::Outcome outcome) {
    if (find_session(node, session_id) == nullptr) return;
    // Its heartbeats would keep a session open that never starts.
    if (outcome != vsr::Outcome::kCompleted) return mark_down(node);
    schedule_session_start(node, session_id);
    schedule_broadcast();
  }));
}

// While the control group is behind, each node keeps serving from its own copy.
std::optional<SessionEnd> Primary::check_history(const Register& request) {
  history_guard_.record_copy(view_.get_metadata(), request.node.id,
                             {request.get_branch(), request.metadata_version, view_.now});
  start_pending_branch();
  if (!history_guard_.is_behind()) return std::nullopt;
  is_branch_pending_ = true;
  end_all_sessions();
  return SessionEnd{.reason = history_guard_.describe_problem()};
}

// Only the seeds tell a backup of a one-node cluster that the cluster may have grown since.
std::optional<SessionEnd> Primary::check_growth(NodeId node) const {
  const ClusterMetadata& metadata = view_.get_metadata();
  const auto is_user_topic = [](const auto& entry) { return entry.first >= kFirstUserTopic; };
  const auto is_present = [](const auto& entry) {
    return entry.second->state != NodeState::kDecommissioned;
  };
  if (seed_count_ > 1 || metadata.nodes.contains(node) ||
      std::ranges::count_if(metadata.nodes, is_present) > 1 ||
      std::ranges::none_of(metadata.topics, is_user_topic)) {
    return std::nullopt;
  }
  return SessionEnd{
      .reason = fmt::format("node {0} is the cluster's only node and has seed_count={1}, so a "
                            "backup of it would serve alone; list both nodes in the seeds of node "
                            "{0}, and restart it",
                            view_.control_primary, seed_count_)};
}

// A process with another disk or address replaces the registered one only once that one is down. It
// is refused if the registered one is still sending heartbeats well after its first request.
std::optional<SessionEnd> Primary::find_identity_conflict(const NodeRegistration& node) {
  const NodeInfo* known = view_.get_metadata().find_node(node.id);
  if (known == nullptr || known->process_id == node.process_id || view_.is_down(node.id) ||
      (known->peer_address == node.peer_address &&
       (known->disk_id == node.disk_id || !view_.is_up(node.id)))) {
    return std::nullopt;
  }
  Contender& contender = contenders_[node.id];
  if (contender.process_id != node.process_id) contender = {node.process_id, view_.now};
  const auto session = sessions_.find(node.id);
  if (session == sessions_.end() ||
      session->second.last_heard_time <
          contender.first_request_time + view_.options.session_timeout) {
    return SessionEnd{.contacts = {.primary = view_.control_primary}};
  }
  hit_probe<"control.duplicate_node_refused">();
  return SessionEnd{.cause = SessionEndCause::kRefused,
                    .reason = describe_duplicate_node(node.id, known->peer_address)};
}

Primary::Session* Primary::find_session(NodeId node, std::uint64_t session_id) {
  const auto session = sessions_.find(node);
  return session != sessions_.end() && session->second.id == session_id ? &session->second
                                                                        : nullptr;
}

void Primary::schedule_session_start(NodeId node, std::uint64_t session_id) {
  sends_.enqueue_send([this, node, session_id] {
    Session* session = find_session(node, session_id);
    return session != nullptr ? advance_session_start(node, *session) : 0;
  });
}

// The leader table precedes SessionStart, after which the node answers clients from it.
std::size_t Primary::advance_session_start(NodeId node, Session& session) {
  session.last_heard_time = loop_.get_monotonic_time();
  timeouts_.record_activity(node);
  const bool can_split =
      session.reads_early_leaders && ++session.leader_frame_count <= kMaxLeaderFrameCount;
  const std::size_t max_count = can_split ? kMaxLeaderCountPerFrame : SIZE_MAX;
  Update update{.leaders = leaders_.list_differences(session.leader_digests, max_count)};
  if (update.leaders.size() >= max_count) {
    transport_.send_encoded_reply(session.connection, transport_.encode_frame(std::move(update)));
    schedule_session_start(node, session.id);
    return SendQueue::kIterationBudget;
  }
  session.is_started = true;
  session.leader_digests = {};
  update.deltas = state_.list_deltas(session.metadata_version);
  add_liveness(update);
  const Buffer frame = transport_.encode_frame(SessionStart{session.id, std::move(update)},
                                               state_.get_metadata().get_format_version());
  transport_.send_encoded_reply(session.connection, frame);
  return frame.size();
}

// An Update, even an empty one, tells the node that this primary has a quorum.
void Primary::send_keepalive(Session& session) {
  session.last_send_time = view_.now;
  transport_.send_encoded_reply(session.connection, transport_.encode_frame(Update{}));
}

bool Primary::handle_heartbeat(Sender sender, const Heartbeat& heartbeat) {
  Session* session = find_session(sender.node, heartbeat.session_id);
  if (session == nullptr || session->connection != sender.connection) return false;
  refresh_view();
  // A snapshot from before the finalize registers without volumes. Its next Register has them.
  if (!describe_volume_rollback(witnesses_.at(sender.node),
                                view_.get_metadata().find_node(sender.node)->process_id,
                                heartbeat.changes.node.volumes)
           .empty())
    return false;
  // A heartbeat with news is sent before it is due.
  const Duration delay = view_.now - std::exchange(session->last_heard_time, view_.now) -
                         view_.options.heartbeat_interval;
  if (delay >= Duration{} && !has_permit(view_.get_metadata(), sender.node))
    view_.permit_window.record_heartbeat_delay(delay);
  timeouts_.record_activity(sender.node);
  merge_reports(sender.node, heartbeat.changes);
  record_process_activity(view_, sender.node);
  if (view_.now - session->last_send_time <= view_.options.heartbeat_interval / 2 || !has_quorum())
    return true;
  if (session->pending_frames.empty()) {
    send_keepalive(*session);
  } else {
    send_pending_frames(*session);
  }
  return true;
}

void Primary::merge_reports(NodeId node, const ReportSet& reports) {
  const NodeInfo& info = *view_.get_metadata().find_node(node);
  WalWitness& witness = witnesses_[node];
  witness = {info.disk_id, info.process_id, reports.node.wal_positions, std::move(witness.volumes)};
  record_volumes(witness, info.process_id, reports.node.volumes);
  if (!has_feature(host_.get_format_version(), Feature::kVolumePositions)) witness.volumes.clear();
  view_.merge_reports(node, reports);
  const bool is_slow =
      view_.get_observation(node).replica_problems.contains(get_problem_key(NodeProblem::kSlow));
  if (is_slow ? slow_nodes_.insert(node).second : slow_nodes_.erase(node) > 0) {
    has_liveness_changed_ = true;
    schedule_broadcast();
  }
  if (reports.groups.empty()) return;
  record_memberships(view_, reports.groups);
  for (const GroupReport& report : reports.groups) {
    if (view_.find_last_report(report.group) == nullptr ||
        view_.get_metadata().is_displaced(report.group, report.membership))
      continue;
    const LeaderInfo* previous = leaders_.find_leader(report.group);
    const NodeId previous_leader = previous != nullptr ? previous->leader : NodeId{};
    const LeaderInfo leader = make_leader_info(node, report);
    if (!leaders_.merge_leader(leader)) continue;
    changed_leaders_.insert(report.group);
    broadcasts_.record_leader_change(previous_leader, leader);
  }
  schedule_proposal();
  schedule_broadcast();
}

void Primary::add_liveness(Update& update) const {
  update.down_nodes = view_.get_down_nodes();
  if (has_feature(state_.get_metadata().get_format_version(), Feature::kHealthReports))
    update.slow_nodes = slow_nodes_;
}

ReplyBody Primary::add_subscriber(Sender sender, MetadataVersion version) {
  if (history_guard_.is_behind())
    return Failure{FailureCode::kUnavailable, history_guard_.describe_problem()};
  subscribers_[sender.connection] = sender;
  const ClusterMetadata& metadata = state_.get_metadata();
  transport_.send_encoded_reply(
      sender.connection, transport_.encode_frame(Update{.deltas = state_.list_deltas(version)},
                                                 metadata.get_format_version()));
  // A predecessor passes on its clients only once its successor has the same metadata.
  send_deferred_deltas(sender.node);
  return AdminReply{.version = metadata.version};
}

void Primary::handle_connection_closed(net::ConnectionId connection) {
  subscribers_.erase(connection);
  const auto found = nodes_by_connection_.find(connection);
  if (found == nodes_by_connection_.end()) return;
  refresh_view();
  mark_down(found->second);
}

void Primary::mark_down(NodeId node, Duration grace_period) {
  timeouts_.remove_session(node);
  if (const auto session = sessions_.extract(node)) {
    nodes_by_connection_.erase(session.mapped().connection);
    witnesses_to_propose_[node] = witnesses_.at(node);
    schedule_proposal();
  }
  if (view_.get_metadata().find_node(node)->state != NodeState::kDecommissioned)
    log_info("event=node_down node={}", node);
  view_.set_liveness(node, Liveness::kDown, grace_period);
  slow_nodes_.erase(node);
  broadcasts_.record_liveness_change(node);
  has_liveness_changed_ = true;
  schedule_broadcast();
}

void Primary::expire_sessions() {
  const Duration timeout = view_.options.session_timeout;
  std::vector<NodeId> silent_nodes;
  if (observation_start_time_) {
    bool is_node_expected = false;
    for (const auto& [id, node] : view_.get_metadata().nodes) {
      if (view_.get_observation(id).liveness != Liveness::kUnknown) continue;
      if (node->state == NodeState::kDecommissioned ||
          view_.now - *observation_start_time_ > timeout) {
        silent_nodes.push_back(id);
      } else {
        is_node_expected = true;
      }
    }
    if (!is_node_expected) observation_start_time_.reset();
  }
  for (const NodeId node : silent_nodes) mark_down(node);
  for (const NodeId node : timeouts_.take_expired_nodes()) {
    // It waits for this primary. A node of release 1.5.0 sends no heartbeat meanwhile.
    if (!sessions_.at(node).is_started && !sessions_.at(node).reads_early_leaders) {
      timeouts_.add_session(node, /*is_new_process=*/true);
    } else {
      mark_down(node, timeouts_.get_grace_period());
    }
  }
}

void Primary::end_all_sessions() {
  for (const auto& [node, session] : std::exchange(sessions_, {})) {
    transport_.send_reply({node, session.connection}, SessionEnd{.session_id = session.id});
    timeouts_.remove_session(node);
  }
  nodes_by_connection_.clear();
  for (const auto& [connection, sender] : std::exchange(subscribers_, {}))
    transport_.send_reply(sender, SessionEnd{});
}

void Primary::schedule_broadcast() {
  if (broadcast_version_ == state_.get_metadata().version && changed_leaders_.empty() &&
      !has_liveness_changed_)
    return;
  const MonotonicTime due_time = broadcasts_.get_due_time();
  if (due_time >= broadcast_time_) return;
  broadcast_time_ = due_time;
  broadcast_timer_->start_timer(std::max(Duration{}, due_time - loop_.get_monotonic_time()));
}

// A node finishes an admin call only once it has the metadata of the reply.
void Primary::send_deferred_deltas(NodeId node) {
  if (broadcasts_.is_deferred()) return send_deltas_early({node});
  if (const auto session = sessions_.find(node); session != sessions_.end())
    send_pending_frames(session->second);
}

// A node acts on its own permit and roll step. Its peers must have the permit before they get its
// primaries. That permit ends unless they soon report that they compare digests with its new build.
void Primary::announce_node_changes(const std::vector<MetadataDelta>& deltas) {
  std::set<NodeId> receivers;
  for (const MetadataDelta& delta : deltas) {
    for (const NodeInfo& node : delta.nodes) {
      if (node.has_upgrade_permit() || node.roll_step) receivers.insert(node.id);
      if (node.has_upgrade_permit() ||
          (node.registration_version == delta.version && broadcasts_.is_deferred()))
        receivers.merge(view_.list_peers(node.id));
    }
  }
  send_deltas_early(receivers);
}

void Primary::send_deltas_early(const std::set<NodeId>& nodes) {
  const ClusterMetadata& metadata = state_.get_metadata();
  // By the version that precedes their first delta.
  std::map<MetadataVersion, Buffer> frames;
  for (const NodeId node : nodes) {
    const auto found = sessions_.find(node);
    if (found == sessions_.end() || !found->second.is_started) continue;
    Session& session = found->second;
    const MetadataVersion version =
        std::max(broadcast_version_, std::exchange(session.early_version, metadata.version));
    if (version < metadata.version) {
      const auto [frame, is_new] = frames.try_emplace(version);
      if (is_new) {
        frame->second = transport_.encode_frame(Update{.deltas = state_.list_deltas(version)},
                                                metadata.get_format_version());
      }
      session.pending_frames.push_back(frame->second);
    }
    send_pending_frames(session);
  }
}

void Primary::send_pending_frames(Session& session) {
  if (session.pending_frames.empty() || !has_quorum()) return;
  session.last_send_time = view_.now;
  sends_.enqueue_send(
      [this, connection = session.connection, frames = std::exchange(session.pending_frames, {})] {
        std::size_t size = 0;
        for (const Buffer& frame : frames) {
          transport_.send_encoded_reply(connection, frame);
          size += frame.size();
        }
        return size;
      });
}

void Primary::broadcast_update() {
  broadcast_time_ = MonotonicTime::min();
  const bool should_piggyback = broadcasts_.should_piggyback();
  broadcasts_.record_broadcast(loop_.get_monotonic_time(), sessions_.size());
  Update update{.deltas = state_.list_deltas(broadcast_version_)};
  broadcast_version_ = state_.get_metadata().version;
  if (std::ranges::any_of(update.deltas, &MetadataDelta::can_delete_topics))
    leaders_.remove_deleted_topics(state_.get_metadata());
  for (const GroupId group : std::exchange(changed_leaders_, {})) {
    if (const LeaderInfo* leader = leaders_.find_leader(group)) update.leaders.push_back(*leader);
  }
  if (std::exchange(has_liveness_changed_, false)) add_liveness(update);
  const Buffer frame =
      transport_.encode_frame(std::move(update), state_.get_metadata().get_format_version());
  for (auto& [node, session] : sessions_) {
    if (!session.is_started) continue;
    session.pending_frames.push_back(frame);
    if (!should_piggyback) send_pending_frames(session);
  }
  // The next primary can send each node just its missing leaders only if none is ahead of it.
  for (const NodeId node : view_.get_metadata().find_assignment(kControlGroup)->target_nodes) {
    if (const auto session = sessions_.find(node); session != sessions_.end())
      send_pending_frames(session->second);
  }
  for (const auto& [connection, sender] : subscribers_) {
    transport_.send_encoded_reply(connection, frame);
    if (const auto successor = sessions_.find(sender.node); successor != sessions_.end())
      send_pending_frames(successor->second);
  }
  // Changes accumulate until this broadcast has been sent.
  sends_.enqueue_send([this]() -> std::size_t {
    broadcast_time_ = MonotonicTime::max();
    schedule_broadcast();
    return 0;
  });
}

}  // namespace vrlog::control
