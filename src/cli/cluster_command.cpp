#include <future>

#include "cli/admin_command.h"
#include "cli/cluster_status.h"
#include "cli/commands.h"
#include "cli/progress.h"

namespace vrlog::cli {
namespace {

void print_verification(const Json& result) {
  constexpr std::size_t kMaxLineCount = 20;
  make_line_printer(
      "Compared {record_count} records in {replica_count} replicas of {group_count} groups.")(
      result);
  if (result.at("is_consistent")) fmt::print("All replicas are identical.\n");
  print_first_lines(result.at("differences"), kMaxLineCount);
}

Result<Json> verify_with_progress(AdminCall& call) {
  auto response =
      std::async(std::launch::async, [&] { return call.client.call_operation(call.operation); });
  for (ProgressLine progress; response.wait_for(1s) == std::future_status::timeout;) {
    progress.show_progress("comparing replicas");
  }
  return response.get();
}

Result<> check_verification(const Json& result) {
  if (result.at("is_consistent")) return {};
  return make_error(ErrorCode::kCorruption, "{} groups differ or could not be compared",
                    result.at("differences").size());
}

Result<Json> initialize_cluster(AdminCall& call) {
  if (!call.arguments.has_value("--if-needed")) return call_once(call);
  Result<Json> response;
  TRY(wait_until_done(call.arguments.get_duration("--timeout"), [&]() -> Result<std::string> {
    response = call.client.call_operation(call.operation, call.request);
    if (response) {
      (*response)["was_created"] = true;
    } else if (response.error().code == ErrorCode::kAlreadyExists) {
      response = Json{{"was_created", false}};
    } else {
      return describe_transient_error(response.error());
    }
    return "";
  }));
  return response;
}

void print_initialization(const Json& result) {
  make_line_printer(result.value("was_created", true)
                        ? "Created cluster {cluster_id} with control nodes {control_nodes}."
                        : "The cluster exists already.")(result);
}

void print_settings(const Json& result) {
  for (const auto& [key, value] : result.at("config").items())
    fmt::print("{}={}\n", key, value.get<std::string>());
}

Result<Json> alter_settings(AdminCall& call) {
  if (!call.request.contains("config"))
    return make_error(ErrorCode::kInvalidArgument, "pass --config");
  for (Json& value : call.request["config"]) {
    if (value.get<std::string>().empty()) value = nullptr;
  }
  return call_once(call);
}

void print_merge(const Json& result) {
  for (const Json& change : result.value("changes", Json::array()))
    fmt::print("{}\n", format_value(change));
  make_line_printer("The control group is at metadata version {metadata_version}.")(result);
}

}  // namespace

Command make_cluster_command() {
  const Parameter control_nodes{
      "control_nodes", make_list("--control-nodes", "The 1, 3 or 5 nodes of the control group.",
                                 ValueType::kPositive)};
  const Parameter format_version{
      "format_version",
      {"--format-version", "Start at an older format version.", ValueType::kPositive}};
  const Parameter max_groups{
      "max_groups",
      {"--max-groups", "The limit on listed groups (default 100).", ValueType::kInteger}};
  return make_admin_group(
      "cluster", "Create and inspect the cluster.",
      {{"cluster.init",
        "Create the cluster, once, after its first nodes have started.",
        {control_nodes,
         format_version,
         make_rack_force_parameter(),
         {"",
          {"--if-needed", "Wait for the nodes to start, and succeed if the cluster exists.",
           ValueType::kFlag}}},
        print_initialization,
        initialize_cluster},
       {"cluster.status",
        "Show whether a restart is safe, nodes, builds and unhealthy groups.",
        {max_groups},
        print_cluster_status},
       {"cluster.settings", "Show the settings of the whole cluster.", {}, print_settings},
       {"cluster.alter",
        "Change settings of the whole cluster.",
        {{"config",
          make_list("--config",
                    "A key of `cluster settings`, such as num.partitions=6. An empty value "
                    "restores the default.",
                    ValueType::kKeyValue)}},
        print_settings,
        alter_settings},
       {"cluster.verify",
        "Compare the stored records of all replicas.",
        {},
        print_verification,
        verify_with_progress,
        "1d",
        check_verification},
       {"cluster.set_control_nodes",
        "Move the control group.",
        {control_nodes, make_rack_force_parameter()},
        make_line_printer("The control group is on nodes {control_nodes}."),
        call_until_complete,
        "10m"},
       {"cluster.recover_metadata",
        "Give a control group that was restored from an old copy the newer metadata of the node at "
        "--admin.",
        {},
        print_merge},
       {"rack.confirm_loss",
        "Rebuild the replicas of a rack whose nodes are all permanently lost.",
        {{"rack", make_positional("RACK", "The rack.")}},
        make_line_printer("Rebuilding {move_count} replicas.")}});
}

}  // namespace vrlog::cli
