#include "control/agent/session.h"

#include "base/log.h"

namespace vrlog::control {
namespace {

constexpr Duration kMinHeartbeatInterval = 10ms;
constexpr Duration kRetryDelayStep = 20ms;
constexpr Duration kMaxRetryDelay = 400ms;
// A node asks its seeds only after the control nodes that it knows have failed this often.
constexpr std::uint32_t kFailureCountBeforeSearch = 8;
constexpr Duration kMinStandbyInterval = 2s;

}  // namespace

Session::Session(AgentContext& context, MetadataCache& cache, Discovery& discovery,
                 LeaderTracker& leaders)
    : context_(context),
      cache_(cache),
      discovery_(discovery),
      leaders_(leaders),
      last_update_time_(context.get_time()),
      timer_(context.loop.create_timer([this] { handle_timer(); })),
      standby_timer_(context.loop.create_timer([this] { prepare_standby_connections(); })) {
  timer_->start_timer({});
  prepare_standby_connections();
}

Duration Session::get_outage_duration() const {
  return is_established_ ? Duration{} : context_.get_time() - last_update_time_;
}

ReportSet Session::make_full_report() const {
  ReportSet reports{.node = context_.host.get_node_report(),
                    .replica_problems = problems_,
                    .problem_codes = problem_codes_};
  for (const auto& [group, report] : groups_) reports.groups.push_back(report);
  return reports;
}

void Session::report_group(GroupReport report) {
  const auto [entry, is_new] = groups_.try_emplace(report.group);
  GroupReport& previous = entry->second;
  if (!is_new && previous == report) return;
  changed_groups_.insert(report.group);
  // A change of size alone waits for the next regular heartbeat.
  previous.stored_size = report.stored_size;
  if (!is_new && previous == report) return;
  previous = std::move(report);
  leaders_.merge_leader(make_leader_info(context_.get_node_id(), previous));
  schedule_heartbeat();
}

void Session::withdraw_group(GroupId group) {
  if (groups_.erase(group) == 0) return;
  changed_groups_.insert(group);
  schedule_heartbeat();
}

void Session::report_replica_problem(GroupId group, std::string reason, ReplicaProblem code) {
  const auto found = problems_.find(group);
  const bool had_problem = found != problems_.end();
  if (had_problem ? found->second == reason : reason.empty()) return;
  changed_problems_[group] = reason;
  problem_codes_.erase(group);
  if (code != ReplicaProblem::kOther) problem_codes_[group] = code;
  if (!had_problem || reason.empty()) schedule_heartbeat();
  if (reason.empty()) {
    problems_.erase(found);
  } else {
    problems_[group] = std::move(reason);
  }
}

void Session::connect_to(NodeId primary) {
  discovery_.learn_contacts({.primary = primary});
  failure_count_ = 0;
  end_session();
}

void Session::handle_start(NodeId sender, const SessionStart& start) {
  if (sender != target_ || start.session_id != session_id_ || context_.is_stopped) return;
  log_info("event=control_session_started primary={}", sender);
  ++context_.statistics.session_count;
  is_established_ = true;
  retry_reason_.clear();
  schedule_heartbeat();
  handle_update(sender, start.update);
  if (is_established_) failure_count_ = 0;
}

void Session::handle_update(NodeId sender, const Update& update) {
  if (sender != target_) return;
  if (!is_established_) {
    // The target is the primary, and may need some time for the registration.
    timer_->start_timer(context_.options.control.session_timeout);
    return;
  }
  const ControlOptions& options = context_.options.control;
  const MonotonicTime now = context_.get_time();
  // The updates that were queued during a pause of this process can be arbitrarily old.
  if (now - std::exchange(last_update_time_, now) >= options.session_timeout)
    backlog_end_time_ = now + (options.heartbeat_interval / 2);
  if (const Result<> result = cache_.apply_deltas(update.deltas); !result) {
    log_warning("event=metadata_update_refused primary={} reason={:?}", sender,
                result.error().message);
    end_session();
    return;
  }
  if (std::ranges::any_of(update.deltas, &MetadataDelta::can_delete_topics))
    leaders_.remove_deleted_topics();
  for (const LeaderInfo& leader : update.leaders) leaders_.merge_leader(leader);
  if (update.down_nodes) {
    publish_down_nodes(*update.down_nodes);
    slow_nodes_ = update.slow_nodes;
  }
  if (now < backlog_end_time_) return;
  confirmation_end_time_ = now + options.session_timeout;
  cache_.confirm_latest();
}

void Session::handle_end(NodeId sender, const SessionEnd& end) {
  if (sender != target_ || end.session_id != session_id_ || context_.is_stopped) return;
  if (end.cause == SessionEndCause::kRetry) {
    if (!end.reason.empty() && std::exchange(retry_reason_, end.reason) != end.reason) {
      log_error("event=registration_deferred primary={} reason={:?}", sender, end.reason);
    }
    discovery_.learn_contacts(end.contacts);
  } else if (end.cause == SessionEndCause::kDiskRollback) {
    context_.is_stopped = true;
    context_.host.handle_disk_rollback(end.reason);
  } else {
    context_.refuse_join(
        {end.cause == SessionEndCause::kRefused ? ErrorCode::kRefused
                                                : ErrorCode::kUnsupportedVersion,
         fmt::format("the control primary, node {}, refuses this node: {}", sender, end.reason)});
  }
  end_session();
}

void Session::handle_disconnected(NodeId node) {
  if (node == target_) end_session();
}

void Session::handle_timer() {
  if (context_.is_stopped) return;
  if (target_ == NodeId{}) {
    send_register();
  } else if (is_established_ &&
             context_.get_time() - last_update_time_ < context_.options.control.session_timeout) {
    send_heartbeat();
  } else {
    end_session();
  }
}

// Otherwise, a failover would begin with one handshake for each node at each control node.
void Session::prepare_standby_connections() {
  if (context_.is_stopped) return;
  standby_timer_->start_timer(
      context_.add_jitter(std::max(kMinStandbyInterval, discovery_.get_connection_period())));
  if (!is_established_) return;
  for (const auto& [node, address] : discovery_.make_contacts({}).control_nodes) {
    if (node != target_ && node != context_.get_node_id())
      context_.network.prepare_connection(node, net::Lane::kRequest);
  }
}

void Session::send_register() {
  if (!context_.may_register) return timer_->start_timer(1ms);
  cache_.flush_changes();
  target_ = discovery_.choose_control_node();
  // Stale hints during an ordinary failover also add up to that many failures.
  if (target_ == NodeId{} || (failure_count_ >= kFailureCountBeforeSearch &&
                              get_outage_duration() >= discovery_.get_connection_period())) {
    discovery_.search_cluster();
  }
  if (target_ == NodeId{}) {
    end_session();
    return;
  }
  context_.options.node.max_command_size = context_.host.get_max_command_size();
  session_id_ =
      Register::make_session_id(cache_.get_latest().lineage->branch,
                                static_cast<std::uint32_t>(context_.loop.generate_random()));
  changed_groups_.clear();
  changed_problems_.clear();
  timer_->start_timer(context_.options.control.session_timeout /
                      (failure_count_ < kFailureCountBeforeSearch ? 4 : 1));
  context_.transport.send_request(
      target_, Register{.session_id = session_id_,
                        .node = context_.options.node,
                        .boot_wal_positions = context_.options.boot_wal_positions,
                        .metadata_version = cache_.get_latest().version,
                        .leader_digests = leaders_.get_table().get_digests(),
                        .reports = make_full_report()});
}

void Session::send_heartbeat() {
  is_heartbeat_scheduled_ = false;
  last_heartbeat_time_ = context_.get_time();
  timer_->start_timer(context_.options.control.heartbeat_interval);
  ReportSet changes{.node = context_.host.get_node_report(),
                    .replica_problems = std::exchange(changed_problems_, {})};
  for (const auto& [group, reason] : changes.replica_problems) {
    if (const auto code = problem_codes_.find(group); code != problem_codes_.end())
      changes.problem_codes.insert(*code);
  }
  for (const GroupId group : std::exchange(changed_groups_, {})) {
    if (const auto report = groups_.find(group); report != groups_.end()) {
      changes.groups.push_back(report->second);
    } else {
      changes.withdrawn_groups.push_back(group);
    }
  }
  context_.transport.send_request(target_, Heartbeat{session_id_, std::move(changes)});
}

void Session::schedule_heartbeat() {
  if (!is_established_ || std::exchange(is_heartbeat_scheduled_, true)) return;
  timer_->start_timer(
      std::max(Duration{}, last_heartbeat_time_ + kMinHeartbeatInterval - context_.get_time()));
}

void Session::end_session() {
  if (std::exchange(is_established_, false))
    log_info("event=control_session_ended primary={}", target_);
  target_ = {};
  is_heartbeat_scheduled_ = false;
  publish_down_nodes({});
  // Hints can be stale and form a cycle, so only the first few are followed at once.
  ++failure_count_;
  const bool is_immediate =
      discovery_.has_primary_hint() && failure_count_ < kFailureCountBeforeSearch;
  timer_->start_timer(is_immediate ? Duration{}
                                   : context_.add_jitter(std::min(
                                         kMaxRetryDelay, kRetryDelayStep * failure_count_)));
}

void Session::publish_down_nodes(const std::set<NodeId>& down_nodes) {
  if (down_nodes == down_nodes_) return;
  down_nodes_ = down_nodes;
  context_.host.publish_down_nodes(down_nodes, target_);
}

}  // namespace vrlog::control
