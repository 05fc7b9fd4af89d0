#pragma once

#include "control/leader_table.h"
#include "control/policy/cluster_view.h"
#include "control/primary/broadcast_schedule.h"
#include "control/primary/change_fence.h"
#include "control/primary/history_guard.h"
#include "control/primary/operation_planner.h"
#include "control/primary/placement_planner.h"
#include "control/primary/send_queue.h"
#include "control/primary/session_timeouts.h"
#include "control/primary/state_machine.h"
#include "control/transport.h"

namespace vrlog::control {

// The control primary of one view: it holds a session with each node, makes all decisions on a
// ClusterView, proposes them, and sends committed changes to the nodes.
class Primary {
 public:
  static constexpr std::string_view kReadinessOperation = "node.check_readiness";

  struct Dependencies {
    NodeId local_node;
    const ControlOptions& options;
    const ControlState& state;
    vsr::StateMachineHost& host;
    io::EventLoop& loop;
    Transport& transport;
    std::size_t seed_count = 0;
  };

  // An empty state is initialized from local_metadata, which must then be version 1. leaders is the
  // local node's table: only reports that differ from it are sent to the nodes.
  Primary(const Dependencies& dependencies, const ClusterMetadata& local_metadata,
          LeaderTable leaders);
  // Ends all sessions, and fails the requests whose changes were not proposed.
  ~Primary();

  // While this is false the Primary must be given no request: another one may have replaced it.
  bool has_quorum() const;
  // In a large cluster, sessions outlast a short lapse of the quorum. They are sent nothing then.
  bool can_keep_sessions() const;

  const HistoryGuard& get_history_guard() const { return history_guard_; }

  // The control group may have restarted from old disks. Call it before any request.
  void handle_cold_start(const std::map<NodeId, MetadataVersion>& node_versions);
  // Runs `cluster.recover_metadata` with a node's copy.
  void recover_metadata(const MetadataDelta& snapshot, Function<void(ReplyBody)> on_reply);
  void handle_register(Sender sender, const Register& request);
  // Returns false if sender has no such session.
  bool handle_heartbeat(Sender sender, const Heartbeat& heartbeat);
  void handle_admin(NodeId caller, const AdminRequest& request, Function<void(ReplyBody)> on_reply);
  // Runs kReadinessOperation. See Agent::request_readiness_blocker.
  ReplyBody check_readiness(NodeId caller);
  // Sends a predecessor the deltas after version, and each broadcast until its connection closes.
  ReplyBody add_subscriber(Sender sender, MetadataVersion version);
  void handle_connection_closed(net::ConnectionId connection);
  void handle_tick();

 private:
  struct Session {
    std::uint64_t id = 0;
    net::ConnectionId connection;
    MonotonicTime last_heard_time;
    MonotonicTime last_send_time;
    // The registration is committed and SessionStart is sent.
    bool is_started = false;
    // Until then, what the node has, including the leaders that it has been sent.
    MetadataVersion metadata_version;
    bool reads_early_leaders = false;
    std::vector<std::uint64_t> leader_digests;
    std::size_t leader_frame_count = 0;
    // Updates that wait for the node's next heartbeat, oldest first.
    std::vector<Buffer> pending_frames;
    // The deltas up to this version have been sent ahead of their broadcast.
    MetadataVersion early_version;
  };

  // A process that wants the node ID of one that may still run.
  struct Contender {
    net::ProcessId process_id;
    MonotonicTime first_request_time;
  };

  // Defined in sessions.cpp.
  std::optional<SessionEnd> check_history(const Register& request);
  std::optional<SessionEnd> find_identity_conflict(const NodeRegistration& node);
  std::optional<SessionEnd> check_growth(NodeId node) const;
  Session* find_session(NodeId node, std::uint64_t session_id);
  void schedule_session_start(NodeId node, std::uint64_t session_id);
  std::size_t advance_session_start(NodeId node, Session& session);
  void merge_reports(NodeId node, const ReportSet& reports);
  void add_liveness(Update& update) const;
  void send_keepalive(Session& session);
  void mark_down(NodeId node, Duration grace_period = {});
  void expire_sessions();
  void end_all_sessions();
  void schedule_broadcast();
  void send_pending_frames(Session& session);
  void broadcast_update();
  void send_deferred_deltas(NodeId node);
  void announce_node_changes(const std::vector<MetadataDelta>& deltas);
  void send_deltas_early(const std::set<NodeId>& nodes);

  void refresh_view() {
    view_.now = loop_.get_monotonic_time();
    view_.topic_timers.wall_time = loop_.get_wall_time();
    view_.entry_format_version = host_.get_format_version();
  }
  // Runs a request that changes nothing off the event loop.
  void answer_from_copy(const AdminRequest& request, std::uint64_t delta_count,
                        Function<void(ReplyBody)> on_reply);
  ReplyBody make_admin_reply(const Result<std::string>& result) const;
  // Sends reply once the metadata that it was computed from is known to be committed.
  void finish_admin(ReplyBody reply, std::uint64_t delta_count, Function<void(ReplyBody)> on_reply);
  void start_pending_branch();
  void confirm_quorum();
  void supervise_cluster();
  void propose_witness(NodeId node);
  void propose_volume_witnesses();
  void update_restart_waves();
  // Spreads over several iterations what the next permit would otherwise do at once.
  void classify_groups();
  // Reports kCompleted once all changes made so far are committed under this primary.
  void wait_for_commit(vsr::ProposalCallback on_outcome);
  void schedule_proposal();
  void propose_changes();
  Command take_command();

  const ControlState& state_;
  vsr::StateMachineHost& host_;
  io::EventLoop& loop_;
  Transport& transport_;
  const std::size_t seed_count_;
  ClusterView view_;
  ChangeFence change_fence_{view_.get_metadata().version};
  HistoryGuard history_guard_;
  bool is_branch_pending_ = false;

  std::vector<vsr::ProposalCallback> commit_waiters_;
  // Some of the changes that commit_waiters_ wait for are in an entry that has been proposed.
  bool is_partly_proposed_ = false;
  bool is_proposal_scheduled_ = false;
  MonotonicTime next_proposal_time_ = MonotonicTime::min();
  std::unique_ptr<io::Timer> proposal_timer_ = loop_.create_timer([this] { propose_changes(); });
  MonotonicTime quorum_time_;
  bool is_confirming_quorum_ = false;
  bool was_quorum_lost_ = false;
  // Nodes that have no session are unknown until session_timeout after this, and then down.
  std::optional<MonotonicTime> observation_start_time_;
  MonotonicTime next_decommission_time_;

  std::map<NodeId, Session> sessions_;
  SessionTimeouts timeouts_{loop_, view_};
  std::map<net::ConnectionId, NodeId> nodes_by_connection_;
  std::map<NodeId, Contender> contenders_;
  std::map<net::ConnectionId, Sender> subscribers_;

  std::map<NodeId, WalWitness> witnesses_;
  std::map<NodeId, WalWitness> witnesses_to_propose_;
  MonotonicTime next_witness_time_;
  MonotonicTime next_volume_witness_time_;

  LeaderTable leaders_;
  std::set<GroupId> changed_leaders_;
  MetadataVersion broadcast_version_;
  std::set<NodeId> slow_nodes_;
  // The down nodes or slow_nodes_ have changed since the last broadcast.
  bool has_liveness_changed_ = false;
  BroadcastSchedule broadcasts_{view_};
  // The deadline of broadcast_timer_, or the minimum while a broadcast is being sent.
  MonotonicTime broadcast_time_ = MonotonicTime::max();
  std::unique_ptr<io::Timer> broadcast_timer_;
  SendQueue sends_{loop_};
  ViewWorker reader_{loop_, view_};
  OperationPlanner operations_{loop_, view_, [this](OperationPlanner::Operation operation) {
                                 handle_admin(operation.caller, operation.request,
                                              std::move(operation.on_reply));
                               }};
  bool is_classifying_ = false;
  bool is_planning_waves_ = false;
  PlacementPlanner planner_{
      loop_, view_,
      [this] { return has_quorum() && !history_guard_.is_behind() && !observation_start_time_; },
      [this] { schedule_proposal(); }};
  Lifetime lifetime_;
};

}  // namespace vrlog::control
