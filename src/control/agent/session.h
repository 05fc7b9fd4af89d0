#pragma once

#include "control/agent/discovery.h"
#include "control/agent/leader_tracker.h"

namespace vrlog::control {

// A node's side of its session with the control primary. It registers, sends what changed in the
// node's reports, applies Updates, and looks for the next primary when the session ends.
//
// A control node that is silent may only be overloaded, and a further Register would add to its
// backlog. A registration therefore stays open during the search, and its next answer resumes it.
class Session {
 public:
  Session(AgentContext& context, MetadataCache& cache, Discovery& discovery,
          LeaderTracker& leaders);

  // Returns NodeId{} while there is no session.
  NodeId get_primary() const { return is_established_ ? target_ : NodeId{}; }
  // Returns how long there has been no session.
  Duration get_outage_duration() const;
  // Returns when the last session ended, or else the start of the process.
  MonotonicTime get_end_time() const { return end_time_; }
  // Returns whether a control primary has confirmed the node's metadata within session_timeout.
  bool is_recently_confirmed() const { return context_.get_time() < confirmation_end_time_; }
  // Returns why a control primary last deferred the registration, or an empty string.
  const std::string& get_retry_reason() const { return retry_reason_; }
  const std::set<NodeId>& get_slow_nodes() const { return slow_nodes_; }
  ReportSet make_full_report() const;

  void report_group(GroupReport report);
  void withdraw_group(GroupId group);
  void report_replica_problem(GroupId group, std::string reason, ReplicaProblem code);

  // Abandons the session, if any, for one with primary.
  void connect_to(NodeId primary);
  void handle_start(NodeId sender, const SessionStart& start);
  void handle_update(NodeId sender, const Update& update);
  void handle_end(NodeId sender, const SessionEnd& end);
  void handle_disconnected(NodeId node);

 private:
  // A Register that its receiver has not ended.
  struct Registration {
    std::uint64_t session_id = 0;
    // The receiver is the primary, and expects heartbeats.
    bool is_accepted = false;
    bool is_started = false;
    std::set<NodeId> down_nodes;
    // What the receiver has yet to be told.
    std::set<GroupId> changed_groups;
    std::set<GroupId> changed_problems;
    // The first group to consider for the next message.
    GroupId next_group;
  };

  // A control primary that other nodes have named since this node has last heard any.
  struct UnheardPrimary {
    NodeId node;
    MonotonicTime first_hint_time;
    MonotonicTime last_hint_time;
  };

  void handle_heartbeat_timer();
  void record_primary_hint(NodeId primary);
  void publish_link_state();
  void prepare_standby_connections();
  void start_attempt();
  void send_register();
  void send_heartbeat(NodeId node, Registration& registration);
  ReportSet take_changes(Registration& registration);
  void record_group_change(GroupId group);
  void schedule_heartbeat();
  void establish_session(NodeId primary);
  void apply_update(Registration& registration, const Update& update);
  void close_registration(NodeId node);
  // Leaves the registration with target_ open, and schedules the next attempt.
  void abandon_target();
  void publish_down_nodes(const std::set<NodeId>& down_nodes);

  AgentContext& context_;
  MetadataCache& cache_;
  Discovery& discovery_;
  LeaderTracker& leaders_;

  // NodeId{} between two attempts.
  NodeId target_;
  // Only that with target_ remains while is_established_.
  std::map<NodeId, Registration> registrations_;
  bool is_established_ = false;
  bool is_heartbeat_scheduled_ = false;
  std::uint32_t failure_count_ = 0;
  std::string retry_reason_;
  std::optional<UnheardPrimary> unheard_primary_;
  bool is_link_failed_ = false;
  MonotonicTime backlog_end_time_;
  MonotonicTime confirmation_end_time_ = MonotonicTime::min();
  MonotonicTime last_update_time_;
  MonotonicTime end_time_ = last_update_time_;
  MonotonicTime last_heartbeat_time_;
  std::set<NodeId> down_nodes_;
  std::set<NodeId> slow_nodes_;
  std::unique_ptr<io::Timer> attempt_timer_;
  std::unique_ptr<io::Timer> heartbeat_timer_;
  std::unique_ptr<io::Timer> standby_timer_;

  std::map<GroupId, GroupReport> groups_;
  std::map<GroupId, std::string> problems_;
  std::map<GroupId, ReplicaProblem> problem_codes_;
};

}  // namespace vrlog::control
