#include "control/agent/admin_client.h"

#include "control/admin/arguments.h"
#include "control/text.h"

namespace vrlog::control {
namespace {

constexpr Duration kRetryDelay = 20ms;
// The number of nodes that an answer without a control primary asks for their reports.
constexpr std::size_t kMaxSurveyedNodeCount = 64;

}  // namespace

void AdminClient::call_operation(const std::string& name, const nlohmann::json& arguments,
                                 Precondition precondition, Agent::AdminCallback on_done) {
  const Result<OperationKind> kind = validate_operation(name, arguments);
  if (!kind) {
    on_done(tl::make_unexpected(kind.error()));
    return;
  }
  const ControlOptions& options = context_.options.control;
  // A change waits through a failover, but not through an outage that has already lasted long.
  const Duration change_timeout =
      std::max(options.session_timeout, options.admin_timeout - session_.get_outage_duration());
  const std::uint64_t call_id = ++last_call_id_;
  const auto* fixed_version = std::get_if<MetadataVersion>(&precondition);
  const MetadataVersion base_version =
      fixed_version != nullptr ? *fixed_version : cache_.get_latest().version;
  calls_[call_id] = {
      .request = {.operation = name, .arguments_json = serialize_json(arguments)},
      .kind = *kind,
      .precondition = std::move(precondition),
      .deadline = context_.get_time() +
                  (*kind == OperationKind::kRead ? options.session_timeout : change_timeout),
      .on_done = std::move(on_done),
      .timer = context_.loop.create_timer([this, call_id] { continue_call(call_id); })};
  start_at_version(call_id, base_version);
}

// base_version precedes the check, so whatever the client changes after it has abandoned the call
// has a higher version.
void AdminClient::start_at_version(std::uint64_t call_id, MetadataVersion base_version) {
  PendingCall& call = calls_.at(call_id);
  const auto* is_client_connected = std::get_if<ClientCheck>(&call.precondition);
  if (call.kind != OperationKind::kRead && is_client_connected != nullptr &&
      !(*is_client_connected)())
    return finish_call(call_id, make_closed_client_error());
  call.request.base_version = base_version;
  continue_call(call_id);
}

void AdminClient::continue_call(std::uint64_t call_id) {
  PendingCall& call = calls_.at(call_id);
  const Duration session_timeout = context_.options.control.session_timeout;
  const Duration remaining = call.deadline - context_.get_time();
  const bool is_expired = remaining <= Duration{};
  const bool is_outage =
      is_expired || (!context_.is_stopped && session_.get_outage_duration() > session_timeout);
  if (call.result_json && call.request.operation == "topic.delete") {
    wait_for_fencing(call_id);
  } else if (call.result_json) {
    finish_call(call_id, *call.result_json);
  } else if (is_outage && discovery_.make_contacts({}).control_nodes.empty() &&
             cache_.get_cluster_id() == ClusterId{}) {
    finish_call(
        call_id,
        make_error(ErrorCode::kUnavailable,
                   "node {} has not joined a cluster; check its seeds, or run `vrlog cluster init`",
                   context_.get_node_id()));
  } else if (is_outage && call.kind == OperationKind::kRead &&
             cache_.get_latest().version > MetadataVersion{1}) {
    answer_locally(call_id);
  } else if (is_expired && !session_.get_retry_reason().empty()) {
    finish_call(call_id,
                make_error(ErrorCode::kFailedPrecondition, "{}", session_.get_retry_reason()));
  } else if (is_expired && call.refusal && session_.get_outage_duration() == Duration{}) {
    finish_call(call_id, tl::make_unexpected(*call.refusal));
  } else if (is_expired) {
    std::vector<NodeId> nodes;
    for (const auto& [node, address] : discovery_.make_contacts({}).control_nodes)
      nodes.push_back(node);
    finish_call(
        call_id,
        make_error(ErrorCode::kUnavailable,
                   "the control group has no quorum: node {} reaches no primary among nodes {}",
                   context_.get_node_id(), join_values(nodes, ", ")));
  } else if (const NodeId primary = get_primary(); primary == NodeId{}) {
    call.timer->start_timer(kRetryDelay);
  } else {
    // A shorter timeout for the last attempt of a change would make its refusal an unknown outcome.
    Duration timeout = session_timeout;
    if (call.kind == OperationKind::kRead) timeout = std::min(remaining, timeout);
    if (call.kind == OperationKind::kNonIdempotent)
      timeout = context_.options.control.admin_timeout;
    context_.transport.call_node<AdminReply>(
        primary, call.request, timeout,
        [this, call_id](const Result<AdminReply>& reply) { handle_reply(call_id, reply); });
  }
}

void AdminClient::handle_reply(std::uint64_t call_id, const Result<AdminReply>& reply) {
  PendingCall& call = calls_.at(call_id);
  if (!reply) {
    const ErrorCode code = reply.error().code;
    call.has_unknown_outcome |= code == ErrorCode::kTimeout && call.kind != OperationKind::kRead;
    if (code == ErrorCode::kUnavailable) {
      call.refusal = reply.error();
    } else if (code != ErrorCode::kTimeout || call.kind == OperationKind::kNonIdempotent) {
      return finish_call(call_id, tl::make_unexpected(reply.error()));
    }
    follower_.renew_subscription();
    call.timer->start_timer(kRetryDelay);
  } else if (reply->is_outdated && call.has_unknown_outcome) {
    // A newer base version could repeat the change after another one has replaced it.
    finish_call(call_id, make_error(ErrorCode::kTimeout,
                                    "its reply was lost, and a later change may have followed it"));
  } else if (reply->is_outdated && std::holds_alternative<MetadataVersion>(call.precondition)) {
    finish_call(call_id, serialize_json({{kRequiredVersionKey, reply->version.value}}));
  } else if (reply->is_outdated) {
    start_at_version(call_id, reply->version);
  } else if (call.kind == OperationKind::kRead) {
    finish_call(call_id, reply->result_json);
  } else {
    call.result_json = reply->result_json;
    wait_for_publication(call_id, reply->version);
  }
}

void AdminClient::wait_for_publication(std::uint64_t call_id, MetadataVersion version) {
  calls_.at(call_id).timer->start_timer(context_.options.control.session_timeout);
  if (version > cache_.get_latest().version) follower_.renew_subscription();
  cache_.expedite_version(version);
  Task finish = [this, call_id] {
    if (calls_.contains(call_id)) continue_call(call_id);
  };
  // Only the calling shard needs the version of this operation.
  if (calls_.at(call_id).request.operation == "cluster.sync_metadata")
    return cache_.wait_for_version(version, std::move(finish));
  cache_.wait_for_version(version, [this, version, finish = std::move(finish)]() mutable {
    context_.host.wait_until_applied([this, version, finish = std::move(finish)]() mutable {
      follower_.wait_for_other_process(version, std::move(finish));
    });
  });
}

// Members that are cut off from the control group keep acknowledging appends, which a confirmed
// deletion must not precede.
void AdminClient::wait_for_fencing(std::uint64_t call_id) {
  PendingCall& call = calls_.at(call_id);
  const TopicId id(parse_json(*call.result_json).value_or(Json::object()).value("topic_id", 0U));
  const ClusterMetadata& metadata = cache_.get_latest();
  const Topic* topic = metadata.find_topic(id);
  if (metadata.is_topic_deleted(id) ||
      (topic != nullptr && topic->config.deletion && topic->config.deletion->has_stopped))
    return finish_call(call_id, *call.result_json);
  if (context_.get_time() >= call.deadline) {
    const std::string reason = call.refusal ? call.refusal->message : "no control primary answers";
    return finish_call(call_id,
                       make_error(ErrorCode::kTimeout, "the deletion is not complete: {}", reason));
  }
  const NodeId primary = get_primary();
  if (primary == NodeId{}) return call.timer->start_timer(kRetryDelay);
  call.timer->cancel_timer();
  context_.transport.call_node<AdminReply>(
      primary, AdminRequest{"topic.check_deletion", serialize_json({{"topic_id", id.value}})},
      context_.options.control.session_timeout,
      std::bind_front(&AdminClient::handle_fencing_reply, this, call_id));
}

void AdminClient::handle_fencing_reply(std::uint64_t call_id, const Result<AdminReply>& reply) {
  const auto call = calls_.find(call_id);
  if (call == calls_.end()) return;
  // A control primary before release 1.5 lacks the operation.
  if (reply || reply.error().code == ErrorCode::kNotFound)
    return finish_call(call_id, *call->second.result_json);
  call->second.refusal = reply.error();
  call->second.timer->start_timer(kRetryDelay);
}

NodeId AdminClient::get_primary() const {
  return context_.is_stopped ? follower_.get_primary() : session_.get_primary();
}

void AdminClient::answer_locally(std::uint64_t call_id) {
  auto view = std::make_shared<ClusterView>(cache_.get_latest(), context_.options.control);
  auto pending_nodes = std::make_shared<std::set<NodeId>>();
  pending_nodes->insert(context_.get_node_id());
  for (const auto& [node, address] : discovery_.make_contacts({}).control_nodes)
    pending_nodes->insert(node);
  for (const auto& node : view->list_nodes()) {
    if (pending_nodes->size() < kMaxSurveyedNodeCount) pending_nodes->insert(node->id);
  }
  for (const NodeId node : *pending_nodes) {
    auto on_reply = [this, call_id, view, pending_nodes, node](const Result<ReportSet>& reports) {
      if (view->get_metadata().nodes.contains(node))
        view->set_liveness(node, reports ? Liveness::kUp : Liveness::kDown);
      if (reports) view->merge_reports(node, *reports);
      // A control primary that cannot commit may still report that it leads.
      if (reports)
        view->merge_reports(node, {.node = reports->node, .withdrawn_groups = {kControlGroup}});
      pending_nodes->erase(node);
      if (!pending_nodes->empty()) return;
      const AdminRequest& request = calls_.at(call_id).request;
      Result<std::string> result = run_operation(*view, request.operation, request.arguments_json);
      if (!result && result.error().code == ErrorCode::kNotFound) {
        result = make_error(ErrorCode::kUnavailable,
                            "the control group has no quorum, and in the metadata of node {}, {}",
                            context_.get_node_id(), result.error().message);
      }
      finish_call(call_id, result);
    };
    context_.transport.call_node<ReportSet>(
        node, ReportRequest{}, context_.options.control.session_timeout / 2, std::move(on_reply));
  }
}

void AdminClient::finish_call(std::uint64_t call_id, const Result<std::string>& result_json) {
  auto entry = calls_.extract(call_id);
  PendingCall& call = entry.mapped();
  if (result_json || !call.has_unknown_outcome)
    return call.on_done(result_json.and_then(parse_json));
  call.on_done(
      make_error(ErrorCode::kTimeout,
                 "the outcome of {} is unknown, and the control group may have no quorum: {}",
                 call.request.operation, result_json.error().message));
}

}  // namespace vrlog::control
