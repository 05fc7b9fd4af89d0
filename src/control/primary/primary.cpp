#include "control/primary/primary.h"

#include <nlohmann/json.hpp>

#include "base/log.h"
#include "base/probe.h"
#include "control/admin/arguments.h"
#include "control/admin/operations.h"
#include "control/decoy_key.h"
#include "control/policy/formats.h"
#include "control/policy/health.h"
#include "control/policy/history.h"
#include "control/policy/permits.h"
#include "control/policy/repair.h"
#include "control/policy/roll/fleet_roll.h"
#include "control/policy/topic_lifecycle.h"

namespace vrlog::control {
namespace {

constexpr Duration kDecommissionInterval = 500ms;
constexpr Duration kWitnessInterval = 10s;
// With more nodes, only the primary's own witness is committed more often than that.
constexpr std::size_t kMaxPromptWitnessCount = 32;
// With more nodes or groups, a read runs on a copy of the view off the event loop.
constexpr std::size_t kMaxInlineReadNodeCount = 32;
// In one iteration, at about 1 us each.
constexpr std::size_t kMaxClassifiedGroupCount = 512;
// In a large cluster, the requests of kProposalInterval share one round of the control group.
constexpr Duration kProposalInterval = 20ms;
// Without a quorum, the sessions of a large cluster end after this many times session_timeout.
constexpr int kLargeQuorumTimeoutFactor = 5;

// Returns whether result_json tells an operator that a setting or state is now as requested.
bool confirms_change(const AdminRequest& request, const std::string& result_json) {
  if (request.operation.starts_with("permit.") || request.operation == "topic.confirm_deletions" ||
      list_change_subjects(request.operation, request.arguments_json).empty())
    return false;
  Json arguments = parse_json(request.arguments_json).value_or(Json());
  Json result = parse_json(result_json).value_or(Json());
  return arguments["dry_run"] != Json(true) && arguments["is_poll"] != Json(true) &&
         (result["is_complete"] != Json(false) || request.operation == "rebalance.pause");
}

}  // namespace

Primary::Primary(const Dependencies& dependencies, const ClusterMetadata& local_metadata,
                 LeaderTable leaders)
    : state_(dependencies.state),
      host_(dependencies.host),
      loop_(dependencies.loop),
      transport_(dependencies.transport),
      seed_count_(dependencies.seed_count),
      view_(state_.get_metadata(), dependencies.options),
      quorum_time_(loop_.get_monotonic_time()),
      observation_start_time_(quorum_time_),
      witnesses_(state_.get_witnesses()),
      leaders_(std::move(leaders)),
      broadcast_version_(state_.get_metadata().version),
      broadcast_timer_(loop_.create_timer([this] { broadcast_update(); })) {
  refresh_view();
  view_.control_primary = dependencies.local_node;
  view_.leaders = &leaders_;
  log_info("event=control_primary_started metadata_version={}", broadcast_version_);
  if (broadcast_version_ == MetadataVersion{}) {
    view_.change_metadata(local_metadata.make_snapshot());
    schedule_proposal();
  }
  leaders_.remove_deleted_topics(view_.get_metadata());
}

Primary::~Primary() {
  log_info("event=control_primary_stopped");
  end_all_sessions();
  for (vsr::ProposalCallback& on_outcome : commit_waiters_)
    on_outcome(is_partly_proposed_ ? vsr::Outcome::kUnknown : vsr::Outcome::kNotExecuted);
  // Freeing the reports of 10,000 groups takes over 10 ms.
  if (view_.count_groups() > ViewWorker::kGroupsPerIteration)
    host_.release_in_background(std::make_shared<const ClusterView>(std::move(view_)));
}

bool Primary::has_quorum() const {
  return loop_.get_monotonic_time() - quorum_time_ < view_.options.session_timeout;
}

bool Primary::can_keep_sessions() const {
  return loop_.get_monotonic_time() - quorum_time_ <
         view_.options.session_timeout * (view_.is_large() ? kLargeQuorumTimeoutFactor : 1);
}

void Primary::handle_cold_start(const std::map<NodeId, MetadataVersion>& node_versions) {
  for (const auto& [node, version] : node_versions) {
    history_guard_.record_copy(view_.get_metadata(), node,
                               {.version = version, .report_time = view_.now});
  }
  is_branch_pending_ = view_.get_metadata().version > MetadataVersion{1};
  start_pending_branch();
}

void Primary::start_pending_branch() {
  if (!history_guard_.is_behind() && std::exchange(is_branch_pending_, false))
    start_branch(view_, loop_.generate_random());
}

void Primary::recover_metadata(const MetadataDelta& snapshot, Function<void(ReplyBody)> on_reply) {
  refresh_view();
  if (!history_guard_.is_behind()) {
    return on_reply(Failure{FailureCode::kFailedPrecondition,
                            "no node has reported metadata that the control group lacks"});
  }
  const MetadataVersion old_version = view_.get_metadata().version;
  const auto changes = merge_metadata(view_, snapshot, loop_.generate_random());
  if (!changes) return on_reply(make_failure(changes.error()));
  const MetadataVersion version = view_.get_metadata().version;
  is_branch_pending_ = false;
  change_fence_ = ChangeFence(version);
  history_guard_.remove_copies(view_.get_metadata(),
                               view_.now - (2 * view_.options.session_timeout));
  finish_admin(AdminReply{version, nlohmann::json{{"changes", *changes}}.dump()},
               version - old_version, std::move(on_reply));
}

void Primary::handle_admin(NodeId caller, const AdminRequest& request,
                           Function<void(ReplyBody)> on_reply) {
  refresh_view();
  if (history_guard_.is_behind())
    return on_reply(Failure{FailureCode::kUnavailable, history_guard_.describe_problem()});
  // The quorum can lapse while an operation is planned.
  if (!has_quorum())
    return on_reply(Failure{FailureCode::kUnavailable, "the node is not the control primary"});
  view_.defers_planning = view_.get_metadata().nodes.size() > kMaxInlineReadNodeCount ||
                          view_.count_groups() > ViewWorker::kGroupsPerIteration;
  if (view_.defers_planning && is_read_only_operation(request.operation))
    return answer_from_copy(request, 0, std::move(on_reply));
  const MetadataVersion old_version = view_.get_metadata().version;
  if (change_fence_.is_outdated(view_.get_metadata(), request)) {
    return finish_admin(AdminReply{.version = old_version, .is_outdated = true}, 0,
                        std::move(on_reply));
  }
  const Result<std::string> result =
      run_operation(view_, request.operation, request.arguments_json);
  if (view_.requested_plan)
    return operations_.enqueue_operation({caller, request, std::move(on_reply)});
  // Setting the present value is how an operator cancels a request that may still be under way.
  if (result && view_.get_metadata().version == old_version && confirms_change(request, *result))
    view_.change_metadata({});
  const MetadataVersion version = view_.get_metadata().version;
  if (version != old_version) {
    change_fence_.record_change(view_.get_metadata(), request);
    log_info("event=admin_change operation={:?} metadata_version={}", request.operation, version);
  }
  // A node that polls its permit needs no metadata, which could take a second to reach it.
  if (result && version == old_version && request.operation.starts_with("permit.")) {
    return finish_admin(
        AdminReply{view_.is_large() ? std::min(version, request.base_version) : version, *result},
        0, std::move(on_reply));
  }
  if (result && view_.defers_planning && request.operation == "rebalance.start") {
    answer_from_copy({.operation = "rebalance.plan", .arguments_json = "{}"}, version - old_version,
                     std::move(on_reply));
  } else {
    finish_admin(make_admin_reply(result), version - old_version, std::move(on_reply));
  }
  wait_for_commit(lifetime_.guard_callback([this, caller](vsr::Outcome outcome) {
    if (outcome == vsr::Outcome::kCompleted) send_deferred_deltas(caller);
  }));
}

// It takes time only for the classes of the caller's groups, and so needs no copy of the view. It
// relies on has_quorum, because wait_for_commit would add an entry to the log for each probe.
ReplyBody Primary::check_readiness(NodeId caller) {
  refresh_view();
  if (history_guard_.is_behind() || !view_.is_up(caller))
    return Failure{FailureCode::kUnavailable, "the node has no control session"};
  return make_admin_reply(serialize_json({{"blocker", find_readiness_blocker(view_, caller)}}));
}

void Primary::answer_from_copy(const AdminRequest& request, std::uint64_t delta_count,
                               Function<void(ReplyBody)> on_reply) {
  reader_.submit_job([this, request, delta_count,
                      on_reply = std::move(on_reply)](ClusterView& copy) mutable -> Task {
    return [this, delta_count, on_reply = std::move(on_reply),
            result = run_operation(copy, request.operation, request.arguments_json)]() mutable {
      finish_admin(make_admin_reply(result), delta_count, std::move(on_reply));
    };
  });
}

ReplyBody Primary::make_admin_reply(const Result<std::string>& result) const {
  return result ? ReplyBody(AdminReply{view_.get_metadata().version, *result})
                : make_failure(result.error());
}

void Primary::finish_admin(ReplyBody reply, std::uint64_t delta_count,
                           Function<void(ReplyBody)> on_reply) {
  wait_for_commit([delta_count, reply = std::move(reply),
                   on_reply = std::move(on_reply)](vsr::Outcome outcome) mutable {
    if (outcome == vsr::Outcome::kCompleted) {
      on_reply(std::move(reply));
      return;
    }
    // Several deltas can be in several entries, and outcome is that of the last.
    const bool may_commit =
        delta_count > 1 || (delta_count == 1 && outcome == vsr::Outcome::kUnknown);
    on_reply(Failure{may_commit ? FailureCode::kTimeout : FailureCode::kUnavailable,
                     "the control primary changed"});
  });
}

void Primary::handle_tick() {
  refresh_view();
  confirm_quorum();
  const bool is_serving = has_quorum() && !history_guard_.is_behind();
  if (!std::exchange(was_quorum_lost_, !is_serving) && !is_serving && !sessions_.empty()) {
    hit_probe<"control.primary_lost_quorum">();
    log_warning("event=control_quorum_lost session_count={}", sessions_.size());
  }
  if (is_serving) {
    expire_sessions();
    supervise_cluster();
  } else if (!can_keep_sessions() || history_guard_.is_behind()) {
    end_all_sessions();
    view_.clear_observations();
    observation_start_time_ = view_.now;
  }
  schedule_proposal();
}

void Primary::confirm_quorum() {
  if (is_confirming_quorum_ || view_.now - quorum_time_ < view_.options.session_timeout / 3) return;
  is_confirming_quorum_ = true;
  host_.confirm_leadership(
      lifetime_.guard_callback([this, request_time = view_.now](vsr::Outcome outcome) {
        is_confirming_quorum_ = false;
        if (outcome == vsr::Outcome::kCompleted) quorum_time_ = request_time;
      }));
}

void Primary::classify_groups() {
  is_classifying_ = view_.classify_pending_groups(kMaxClassifiedGroupCount);
  if (is_classifying_) loop_.post_task(lifetime_.guard_callback([this] { classify_groups(); }));
}

void Primary::update_restart_waves() {
  if (!needs_restart_waves(view_)) return view_.restart_waves.reset();
  if (view_.restart_waves || std::exchange(is_planning_waves_, true)) return;
  reader_.submit_job_without_groups([this](const ClusterView& copy) -> Task {
    return [this,
            waves = std::make_shared<const RestartWaves>(plan_restart_waves(copy.get_metadata()))] {
      view_.restart_waves = waves;
      is_planning_waves_ = false;
    };
  });
}

void Primary::supervise_cluster() {
  if (!is_classifying_) classify_groups();
  store_decoy_key(view_);
  update_restart_waves();
  advance_roll(view_);
  advance_topic_lifecycles(view_);
  propose_volume_witnesses();
  // Plans need the reports of all nodes that are up.
  if (observation_start_time_) return;
  advance_fleet_roll(view_);
  advance_format_change(view_);
  planner_.handle_tick();
  if (view_.now >= next_decommission_time_) {
    next_decommission_time_ = view_.now + kDecommissionInterval;
    finish_decommissions(view_);
  }
  if (view_.now >= next_witness_time_) {
    next_witness_time_ = view_.now + kWitnessInterval;
    for (const auto& [node, witness] : witnesses_) propose_witness(node);
  }
}

void Primary::propose_witness(NodeId node) {
  const auto committed = state_.get_witnesses().find(node);
  if (committed == state_.get_witnesses().end() || committed->second != witnesses_.at(node))
    witnesses_to_propose_[node] = witnesses_.at(node);
}

// A node that boots without one of its volumes has a new DiskId, for which its peers know no
// position. Only the control group can detect a restore then, also if this primary has failed.
void Primary::propose_volume_witnesses() {
  if (view_.now < next_volume_witness_time_ || host_.is_disk_full()) return;
  next_volume_witness_time_ = view_.now + view_.options.heartbeat_interval;
  for (const auto& [node, witness] : witnesses_) {
    if (node != view_.control_primary && witnesses_.size() > kMaxPromptWitnessCount) continue;
    const bool has_failed_volume = view_.get_observation(node).replica_problems.contains(
        get_problem_key(NodeProblem::kDiskFailure));
    if (witness.volumes.size() > (has_failed_volume ? 0 : 1)) propose_witness(node);
  }
}

void Primary::wait_for_commit(vsr::ProposalCallback on_outcome) {
  commit_waiters_.push_back(std::move(on_outcome));
  schedule_proposal();
}

void Primary::schedule_proposal() {
  if (!view_.has_changes() && witnesses_to_propose_.empty() && commit_waiters_.empty()) return;
  if (std::exchange(is_proposal_scheduled_, true)) return;
  const MonotonicTime now = loop_.get_monotonic_time();
  if (now < next_proposal_time_) return proposal_timer_->start_timer(next_proposal_time_ - now);
  loop_.defer_task(lifetime_.guard_callback([this] { propose_changes(); }));
}

// One entry is in flight at a time, so a burst of requests shares the next one.
void Primary::propose_changes() {
  const bool has_command = view_.has_changes() || !witnesses_to_propose_.empty();
  if (has_command && !host_.can_propose()) {
    is_proposal_scheduled_ = false;
    return;
  }
  if (view_.is_large()) next_proposal_time_ = loop_.get_monotonic_time() + kProposalInterval;
  const Command command = take_command();
  // The waiters go with the entry that holds the last of their changes.
  std::vector<vsr::ProposalCallback> waiters;
  if (!view_.has_changes()) waiters.swap(commit_waiters_);
  const bool is_split = std::exchange(is_partly_proposed_, view_.has_changes());
  auto record_deltas =
      lifetime_.guard_callback([this, deltas = command.deltas](vsr::Outcome outcome) {
        broadcasts_.record_deltas(deltas);
        if (outcome == vsr::Outcome::kCompleted) announce_node_changes(deltas);
      });
  auto continue_proposing = lifetime_.guard_callback([this] {
    is_proposal_scheduled_ = false;
    schedule_broadcast();
    schedule_proposal();
  });
  auto on_outcome = [waiters = std::move(waiters), has_command, is_split,
                     record_deltas = std::move(record_deltas),
                     continue_proposing](vsr::Outcome outcome) mutable {
    record_deltas(outcome);
    if (is_split && outcome == vsr::Outcome::kNotExecuted) outcome = vsr::Outcome::kUnknown;
    for (vsr::ProposalCallback& waiter : waiters) waiter(outcome);
    // Later deltas depend on a command, so none may follow one that failed. The view is ending.
    if (!has_command || outcome == vsr::Outcome::kCompleted) continue_proposing();
  };
  if (has_command) {
    host_.propose_command(format::encode_value(command, host_.get_format_version()), 0,
                          std::move(on_outcome));
  } else {
    host_.confirm_leadership(std::move(on_outcome));
  }
}

Command Primary::take_command() {
  const std::size_t size_limit = host_.get_max_command_size();
  Command command{.deltas = view_.take_changes(size_limit / 2)};
  for (std::size_t size = 0; size < size_limit / 4 && !witnesses_to_propose_.empty();) {
    const auto first = witnesses_to_propose_.begin();
    if (!has_feature(host_.get_format_version(), Feature::kVolumePositions))
      first->second.volumes.clear();
    size += format::get_encoded_size(*first, host_.get_format_version());
    command.witnesses.insert(witnesses_to_propose_.extract(first));
  }
  return command;
}

}  // namespace vrlog::control
