#include "control/agent/session.h"

#include "base/log.h"
#include "base/probe.h"

namespace vrlog::control {
namespace {

constexpr Duration kMinHeartbeatInterval = 10ms;
// The primary merges one message in one iteration of its event loop, in about 2 us for each report.
constexpr std::size_t kMaxReportCount = 256;
constexpr Duration kRetryDelayStep = 20ms;
constexpr Duration kMaxRetryDelay = 400ms;
// A node asks its seeds only after the control nodes that it knows have failed this often.
constexpr std::uint32_t kFailureCountBeforeSearch = 8;
constexpr Duration kMinStandbyInterval = 2s;
// Relative to session_timeout. Neither a failover nor a short overload may cause handovers.
constexpr int kLinkTimeoutFactor = 3;
// The same. A round of attempts at all control nodes waits twice for the primary.
constexpr int kHintLifetimeFactor = 5;

}  // namespace

Session::Session(AgentContext& context, MetadataCache& cache, Discovery& discovery,
                 LeaderTracker& leaders)
    : context_(context),
      cache_(cache),
      discovery_(discovery),
      leaders_(leaders),
      last_update_time_(context.get_time()),
      attempt_timer_(context.loop.create_timer(
          [this] { target_ == NodeId{} ? start_attempt() : abandon_target(); })),
      heartbeat_timer_(context.loop.create_timer([this] { handle_heartbeat_timer(); })),
      standby_timer_(context.loop.create_timer([this] { prepare_standby_connections(); })) {
  attempt_timer_->start_timer({});
  heartbeat_timer_->start_timer(context.options.control.heartbeat_interval);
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
  record_group_change(report.group);
  // A change of size alone waits for the next regular heartbeat.
  previous.stored_size = report.stored_size;
  if (!is_new && previous == report) return;
  previous = std::move(report);
  leaders_.merge_leader(make_leader_info(context_.get_node_id(), previous));
  schedule_heartbeat();
}

void Session::withdraw_group(GroupId group) {
  if (groups_.erase(group) == 0) return;
  record_group_change(group);
  schedule_heartbeat();
}

void Session::record_group_change(GroupId group) {
  for (auto& [node, registration] : registrations_) registration.changed_groups.insert(group);
}

void Session::report_replica_problem(GroupId group, std::string reason, ReplicaProblem code) {
  const auto found = problems_.find(group);
  const bool had_problem = found != problems_.end();
  if (had_problem ? found->second == reason : reason.empty()) return;
  for (auto& [node, registration] : registrations_) registration.changed_problems.insert(group);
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
  registrations_.clear();
  abandon_target();
}

void Session::handle_start(NodeId sender, const SessionStart& start) {
  const auto registration = registrations_.find(sender);
  if (registration == registrations_.end() || start.session_id != registration->second.session_id ||
      context_.is_stopped)
    return;
  log_info("event=control_session_started primary={}", sender);
  ++context_.statistics.session_count;
  registration->second.is_accepted = true;
  registration->second.is_started = true;
  establish_session(sender);
  apply_update(registration->second, start.update);
  if (is_established_) failure_count_ = 0;
}

void Session::handle_update(NodeId sender, const Update& update) {
  const auto found = registrations_.find(sender);
  if (found == registrations_.end()) return;
  unheard_primary_.reset();
  Registration& registration = found->second;
  if (!registration.is_started) {
    // The sender is the primary, and may need some time for the registration.
    registration.is_accepted = true;
    for (const LeaderInfo& leader : update.leaders) leaders_.merge_leader(leader);
    target_ = sender;
    attempt_timer_->start_timer(context_.options.control.session_timeout);
    return;
  }
  if (!is_established_) {
    hit_probe<"control.session_resumed">();
    log_info("event=control_session_resumed primary={}", sender);
    establish_session(sender);
    failure_count_ = 0;
  }
  apply_update(registration, update);
}

void Session::establish_session(NodeId primary) {
  std::erase_if(registrations_, [primary](const auto& entry) { return entry.first != primary; });
  target_ = primary;
  is_established_ = true;
  attempt_timer_->cancel_timer();
  retry_reason_.clear();
  unheard_primary_.reset();
  schedule_heartbeat();
}

void Session::apply_update(Registration& registration, const Update& update) {
  const ControlOptions& options = context_.options.control;
  const MonotonicTime now = context_.get_time();
  // The updates that were queued during a pause of this process can be arbitrarily old.
  if (now - std::exchange(last_update_time_, now) >= options.session_timeout)
    backlog_end_time_ = now + (options.heartbeat_interval / 2);
  if (const Result<> result = cache_.apply_deltas(update.deltas); !result) {
    log_warning("event=metadata_update_refused primary={} reason={:?}", target_,
                result.error().message);
    return close_registration(target_);
  }
  if (std::ranges::any_of(update.deltas, &MetadataDelta::can_delete_topics))
    leaders_.remove_deleted_topics();
  for (const LeaderInfo& leader : update.leaders) leaders_.merge_leader(leader);
  if (update.down_nodes) {
    registration.down_nodes = *update.down_nodes;
    slow_nodes_ = update.slow_nodes;
  }
  publish_down_nodes(registration.down_nodes);
  if (now < backlog_end_time_) return;
  confirmation_end_time_ = now + options.session_timeout;
  cache_.confirm_latest();
}

void Session::handle_end(NodeId sender, const SessionEnd& end) {
  const auto registration = registrations_.find(sender);
  if (registration == registrations_.end() || end.session_id != registration->second.session_id ||
      context_.is_stopped)
    return;
  if (end.cause == SessionEndCause::kRetry) {
    if (!end.reason.empty() && std::exchange(retry_reason_, end.reason) != end.reason) {
      log_error("event=registration_deferred primary={} reason={:?}", sender, end.reason);
    }
    discovery_.learn_contacts(end.contacts);
    if (unheard_primary_ && unheard_primary_->node == sender) unheard_primary_.reset();
  } else if (end.cause == SessionEndCause::kDiskRollback) {
    context_.is_stopped = true;
    context_.host.handle_disk_rollback(end.reason);
  } else {
    context_.refuse_join(
        {end.cause == SessionEndCause::kRefused ? ErrorCode::kRefused
                                                : ErrorCode::kUnsupportedVersion,
         fmt::format("the control primary, node {}, refuses this node: {}", sender, end.reason)});
  }
  close_registration(sender);
}

// A node names a primary only while it has a session with it.
void Session::record_primary_hint(NodeId primary) {
  const MonotonicTime now = context_.get_time();
  if (!unheard_primary_ || unheard_primary_->node != primary) unheard_primary_ = {primary, now};
  unheard_primary_->last_hint_time = now;
}

void Session::publish_link_state() {
  const Duration timeout = context_.options.control.session_timeout;
  if (unheard_primary_ &&
      context_.get_time() - unheard_primary_->last_hint_time > kHintLifetimeFactor * timeout)
    unheard_primary_.reset();
  const bool is_failed =
      unheard_primary_ && unheard_primary_->last_hint_time - unheard_primary_->first_hint_time >=
                              kLinkTimeoutFactor * timeout;
  if (std::exchange(is_link_failed_, is_failed) == is_failed) return;
  if (is_failed) {
    log_warning("event=control_link_failed primary={}", unheard_primary_->node);
  }
  context_.host.publish_control_link_failure(is_failed);
}

void Session::handle_disconnected(NodeId node) { close_registration(node); }

void Session::close_registration(NodeId node) {
  registrations_.erase(node);
  if (node == target_) abandon_target();
}

void Session::handle_heartbeat_timer() {
  if (context_.is_stopped) return;
  const ControlOptions& options = context_.options.control;
  is_heartbeat_scheduled_ = false;
  last_heartbeat_time_ = context_.get_time();
  heartbeat_timer_->start_timer(options.heartbeat_interval);
  if (is_established_ && last_heartbeat_time_ - last_update_time_ >= options.session_timeout)
    abandon_target();
  publish_link_state();
  for (auto& [node, registration] : registrations_) {
    if (registration.is_accepted) send_heartbeat(node, registration);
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

void Session::start_attempt() {
  if (context_.is_stopped) return;
  if (!context_.may_register) return attempt_timer_->start_timer(1ms);
  cache_.flush_changes();
  const bool has_hint = discovery_.has_primary_hint();
  target_ = discovery_.choose_control_node();
  if (has_hint) record_primary_hint(target_);
  // Stale hints during an ordinary failover also add up to that many failures.
  if (target_ == NodeId{} || (failure_count_ >= kFailureCountBeforeSearch &&
                              get_outage_duration() >= discovery_.get_connection_period())) {
    discovery_.search_cluster();
  }
  if (target_ == NodeId{}) return abandon_target();
  attempt_timer_->start_timer(context_.options.control.session_timeout /
                              (failure_count_ < kFailureCountBeforeSearch ? 4 : 1));
  const auto open = registrations_.find(target_);
  if (open == registrations_.end()) return send_register();
  // A node that has not received or has forgotten the Register answers with SessionEnd.
  send_heartbeat(target_, open->second);
}

void Session::send_register() {
  Registration& registration = registrations_[target_];
  registration.session_id =
      Register::make_session_id(cache_.get_latest().lineage->branch,
                                static_cast<std::uint32_t>(context_.loop.generate_random()));
  for (const auto& [group, report] : groups_)
    registration.changed_groups.insert(registration.changed_groups.end(), group);
  for (const auto& [group, reason] : problems_)
    registration.changed_problems.insert(registration.changed_problems.end(), group);
  context_.options.node.max_command_size = context_.host.get_max_command_size();
  context_.transport.send_request(
      target_, Register{.session_id = registration.session_id,
                        .node = context_.options.node,
                        .boot_wal_positions = context_.options.boot_wal_positions,
                        .metadata_version = cache_.get_latest().version,
                        .leader_digests = leaders_.get_table().get_digests(),
                        .reports = take_changes(registration)});
}

void Session::send_heartbeat(NodeId node, Registration& registration) {
  context_.transport.send_request(node,
                                  Heartbeat{registration.session_id, take_changes(registration)});
  if (!registration.changed_groups.empty()) schedule_heartbeat();
}

// A group without a report blocks permits, but a replica without a problem counts as in sync. Only
// the reports of groups may therefore wait for a later message.
ReportSet Session::take_changes(Registration& registration) {
  ReportSet changes{.node = context_.host.get_node_report()};
  for (const GroupId group : std::exchange(registration.changed_problems, {})) {
    const auto problem = problems_.find(group);
    changes.replica_problems[group] = problem != problems_.end() ? problem->second : "";
    if (const auto code = problem_codes_.find(group); code != problem_codes_.end())
      changes.problem_codes.insert(*code);
  }
  std::set<GroupId>& groups = registration.changed_groups;
  auto next = groups.lower_bound(registration.next_group);
  for (std::size_t count = 0; count < kMaxReportCount && !groups.empty(); ++count) {
    if (next == groups.end()) next = groups.begin();
    if (const auto report = groups_.find(*next); report != groups_.end()) {
      changes.groups.push_back(report->second);
    } else {
      changes.withdrawn_groups.push_back(*next);
    }
    next = groups.erase(next);
  }
  registration.next_group = next == groups.end() ? GroupId{} : *next;
  return changes;
}

void Session::schedule_heartbeat() {
  if (!is_established_ || std::exchange(is_heartbeat_scheduled_, true)) return;
  heartbeat_timer_->start_timer(
      std::max(Duration{}, last_heartbeat_time_ + kMinHeartbeatInterval - context_.get_time()));
}

void Session::abandon_target() {
  if (std::exchange(is_established_, false)) {
    log_info("event=control_session_ended primary={}", target_);
    end_time_ = context_.get_time();
  }
  target_ = {};
  publish_down_nodes({});
  // Hints can be stale and form a cycle, so only the first few are followed at once.
  ++failure_count_;
  const bool is_immediate =
      discovery_.has_primary_hint() && failure_count_ < kFailureCountBeforeSearch;
  attempt_timer_->start_timer(
      is_immediate
          ? Duration{}
          : context_.add_jitter(std::min(kMaxRetryDelay, kRetryDelayStep * failure_count_)));
}

void Session::publish_down_nodes(const std::set<NodeId>& down_nodes) {
  if (down_nodes == down_nodes_) return;
  down_nodes_ = down_nodes;
  context_.host.publish_down_nodes(down_nodes, target_);
}

}  // namespace vrlog::control
