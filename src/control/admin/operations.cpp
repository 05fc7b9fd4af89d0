#include "control/admin/operations.h"

#include "control/admin/handlers.h"

namespace vrlog::control {
namespace {

using enum OperationKind;

struct Operation {
  std::string_view name;
  Handler* handler;
  OperationKind kind;
  std::string_view argument_names;
};

// It is not of kind kRead, so that it needs a quorum and its caller's node waits for the version.
Result<Json> get_metadata_version(ClusterView& view, const Arguments& /*arguments*/) {
  return Json{{"metadata_version", view.get_metadata().version}};
}

constexpr auto kOperations = std::to_array<Operation>({
    {"cluster.status", get_cluster_status, kRead, "max_groups"},
    {"cluster.sync_metadata", get_metadata_version, kIdempotent, ""},
    {"cluster.settings", get_cluster_settings, kRead, ""},
    {"cluster.alter", alter_cluster, kIdempotent, "config dry_run"},
    {"topic.create", create_topic, kNonIdempotent,
     "name partitions replicas assignments config dry_run mirror"},
    {"topic.alter", alter_topic, kIdempotent,
     "name partitions replicas assignments config dry_run force"},
    {"topic.delete", delete_topic, kNonIdempotent, "name topic_id dry_run purge force"},
    {"topic.undelete", undelete_topic, kNonIdempotent, "name new_name force"},
    {"topic.promote", promote_topic, kIdempotent, "name is_poll"},
    {"topic.demote", demote_topic, kIdempotent, "name is_poll"},
    {"topic.check_deletion", check_deletion, kRead, "topic_id"},
    {"topic.confirm_deletions", confirm_deletions, kIdempotent, "node_id metadata_version"},
    {"topic.list", list_topics, kRead, "include_internal deleted"},
    {"topic.describe", describe_topic, kRead, "name"},
    {"topic.create_consumer_offsets", create_consumer_offsets, kIdempotent, ""},
    {"cluster.set_control_nodes", set_control_nodes, kIdempotent, "control_nodes force is_poll"},
    {"partition.move", move_partition, kIdempotent, "topic partition nodes from to force is_poll"},
    {"partition.pin", pin_partitions, kIdempotent, "topic partition"},
    {"partition.unpin", unpin_partitions, kIdempotent, "topic partition"},
    {"partition.seal", seal_partition, kIdempotent, "topic partition force"},
    {"rebalance.plan", get_rebalance_plan, kIdempotent, ""},
    {"rebalance.start", start_rebalance, kIdempotent, "bytes_per_second"},
    {"rebalance.status", get_rebalance_status, kIdempotent, ""},
    {"rebalance.pause", pause_rebalance, kIdempotent, ""},
    {"node.drain", drain_node, kIdempotent, "node_id is_poll"},
    {"node.recommission", recommission_node, kIdempotent, "node_id"},
    {"node.undrain", undrain_node, kIdempotent, "node_id"},
    {"node.decommission", decommission_node, kIdempotent, "node_id force is_poll"},
    {"rack.drain", drain_rack, kIdempotent, "rack node_ids is_poll started_node_ids"},
    {"rack.undrain", undrain_rack, kIdempotent, "rack"},
    {"rack.decommission", decommission_rack, kIdempotent, "rack node_ids force is_poll"},
    {"rack.confirm_loss", confirm_rack_loss, kIdempotent, "rack"},
    {"permit.request", request_permit, kIdempotent,
     "node_id build_id build_version min_format_version max_format_version abort_count"},
    {"permit.release", return_permit, kIdempotent, "node_id build_id failed_build_id reason"},
    {"permit.report", report_roll_step, kIdempotent,
     "node_id roll_id problem build_id is_running is_stopping"},
    {"roll.status", get_roll_progress, kRead, ""},
    {"upgrade.start", start_upgrade, kIdempotent, "release duration_ms soak_ms"},
    {"upgrade.pause", pause_upgrade, kIdempotent, ""},
    {"upgrade.resume", resume_upgrade, kIdempotent, "skip_comparison"},
    {"upgrade.abort", abort_upgrade, kIdempotent, "roll_back"},
    {"upgrade.status", get_upgrade_status, kRead, ""},
    {"upgrade.finalize", finalize_upgrade, kIdempotent, "topics format_version is_poll"},
    // Without format_version, a repetition goes back one more version.
    {"upgrade.revert", revert_upgrade, kNonIdempotent, "topics format_version is_poll"},
    {"user.set", set_user, kIdempotent, "name verifiers keep_other_verifiers"},
    {"user.delete_verifier", delete_verifier, kNonIdempotent, "name mechanism"},
    {"user.delete", delete_user, kNonIdempotent, "name"},
    {"user.grant", grant_rights, kIdempotent,
     "name resource resource_name prefix rights deny create_user is_acl"},
    {"user.revoke", revoke_rights, kNonIdempotent,
     "name resource resource_name prefix rights deny"},
    {"user.list", list_users, kRead, ""},
    {"quota.set", set_quota, kIdempotent,
     "user default_user client_id default_client_id limits dry_run"},
    {"quota.delete", delete_quota, kNonIdempotent, "user default_user client_id default_client_id"},
    {"quota.list", list_quotas, kRead, ""},
});

Result<Operation> get_operation(std::string_view name) {
  const auto* const operation = std::ranges::find(kOperations, name, &Operation::name);
  if (operation == kOperations.end())
    return make_error(ErrorCode::kNotFound, "operation {:?} is unknown", name);
  return *operation;
}

}  // namespace

bool is_read_operation(std::string_view name) {
  const Result<Operation> operation = get_operation(name);
  return operation && operation->kind == kRead;
}

bool is_read_only_operation(std::string_view name) {
  return is_read_operation(name) || name == "rebalance.plan" || name == "rebalance.status";
}

std::vector<ChangeSubject> list_change_subjects(std::string_view name,
                                                const std::string& arguments_json) {
  const Result<Json> json = parse_json(arguments_json);
  if (is_read_only_operation(name) || !json || !json->is_object()) return {};
  const auto get_argument = [&](const char* key) { return json->value(key, Json()); };
  const std::string_view family = name.substr(0, name.find('.'));
  if (family == "upgrade" || family == "rebalance") return {std::string(family)};
  if (family == "user") return {"user " + serialize_json(get_argument("name"))};
  if (family == "quota")
    return {"quota " + serialize_json(get_argument("user")) +
            serialize_json(get_argument("client_id"))};
  if (name == "cluster.alter" || name == "cluster.set_control_nodes")
    return {fmt::format("topic {}", kControlTopicName)};
  if (const Json rack = get_argument("rack"); rack.is_string()) return {RackName{rack}};
  if (const Json node = get_argument("node_id"); node.is_number_unsigned())
    return {NodeId{node.get<std::uint32_t>()}};
  std::vector<ChangeSubject> topics;
  for (const char* key : {"name", "new_name", "topic"}) {
    if (const Json topic = get_argument(key); topic.is_string())
      topics.emplace_back(fmt::format("topic {}", get_original_name(topic.get<std::string>())));
  }
  return topics;
}

std::vector<std::string_view> list_operation_names() {
  std::vector<std::string_view> names;
  std::ranges::transform(kOperations, std::back_inserter(names), &Operation::name);
  return names;
}

Result<OperationKind> validate_operation(std::string_view name, const nlohmann::json& arguments) {
  const Operation operation = TRY(get_operation(name));
  TRY(Arguments::parse_object(arguments, operation.argument_names));
  return operation.kind;
}

Result<std::string> run_operation(ClusterView& view, std::string_view name,
                                  const std::string& arguments_json) {
  const Operation operation = TRY(get_operation(name));
  const Json json = TRY(parse_json(arguments_json));
  const Arguments arguments = TRY(Arguments::parse_object(json, operation.argument_names));
  return operation.handler(view, arguments).map(serialize_json);
}

Result<std::shared_ptr<const Topic>> get_topic(const ClusterView& view, const std::string& name) {
  const Topic* topic = view.get_metadata().find_topic(name);
  if (topic == nullptr) return make_error(ErrorCode::kNotFound, "topic {:?} does not exist", name);
  return view.get_metadata().topics.at(topic->id);
}

Result<std::shared_ptr<const NodeInfo>> get_node(const ClusterView& view, NodeId node) {
  if (!view.get_metadata().nodes.contains(node))
    return make_error(ErrorCode::kNotFound, "node {} is not registered", node);
  return view.get_metadata().nodes.at(node);
}

Json make_progress_json(const std::string& waiting_for) {
  return {{"is_complete", waiting_for.empty()}, {"waiting_for", waiting_for}};
}

Result<> check_may_start(const Arguments& arguments, std::string_view process_name) {
  if (!TRY(arguments.get_value("is_poll", false))) return {};
  return make_error(ErrorCode::kFailedPrecondition, ErrorCause::kEndedProcess,
                    "a later change has ended the {}", process_name);
}

}  // namespace vrlog::control
