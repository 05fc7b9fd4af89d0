#include <unistd.h>

#include "cli/admin_command.h"
#include "cli/cluster_status.h"
#include "cli/commands.h"
#include "cli/progress.h"
#include "cli/upgrade_options.h"
#include "io/linux/linux_event_loop.h"
#include "io/linux/tmpfs_memory.h"
#include "node/config/settings.h"
#include "node/config/stored_settings.h"
#include "node/process/certificate_monitor.h"
#include "node/process/preflight.h"
#include "node/process/run_node.h"
#include "node/process/witness_directory.h"
#include "storage/saved_witness.h"

namespace vrlog::cli {
namespace {

Option make_config_option() {
  return {.name = "--config", .description = "The node's TOML file.", .placeholder = "FILE"};
}

std::vector<Option> make_setting_options() {
  std::vector<Option> options{make_config_option()};
  node::NodeConfig defaults = node::make_default_config(node::Profile::kDefault);
  for (const auto& [name, field, description] : node::bind_settings(defaults)) {
    Option& option = options.emplace_back(Option{node::make_flag_name(name), description});
    if (field.type_name == node::kBooleanType) {
      option.type = ValueType::kFlag;
      continue;
    }
    option.placeholder = field.type_name;
    if (const std::string value = field.format_value(); !value.empty()) {
      option.description += fmt::format(" Default: {}.", value);
    }
  }
  return options;
}

node::ConfigSource make_config_source(const Arguments& arguments) {
  node::ConfigSource source{arguments.get_text("--config"), arguments.get_key_values("--set")};
  node::NodeConfig config;
  for (const node::Setting& setting : node::bind_settings(config)) {
    const std::string flag = node::make_flag_name(setting.name);
    if (arguments.has_value(flag)) source.flags[setting.name] = arguments.get_text(flag);
  }
  return source;
}

Result<> run_start(const Arguments& arguments) {
  return node::run_node(make_config_source(arguments));
}

Result<> run_config(const Arguments& arguments) {
  node::NodeConfig config = TRY(node::load_config(make_config_source(arguments)));
  TRY(node::make_loop_options(config));
  TRY(node::apply_directory_settings(config));
  TRY(node::check_cluster_settings(config));
  Json values;
  for (const node::Setting& setting : node::bind_settings(config)) {
    values[setting.name] = setting.field.format_value();
  }
  print_result(arguments, values, print_fields);
  return {};
}

Result<> run_save_witness(const Arguments& arguments) {
  const node::NodeConfig config = TRY(node::load_config(make_config_source(arguments)));
  const std::string witness_directory = node::get_witness_directory(::geteuid());
  io::TmpfsMemory memory(witness_directory);
  storage::DirectoryOptions options = node::make_inspection_options(config.options);
  options.should_lock = true;
  options.volatile_memory = &memory;
  const std::size_t replica_count = TRY(storage::save_witness(
      io::get_linux_disk(), options, config.options.list_data_directories(),
      std::chrono::floor<std::chrono::milliseconds>(std::chrono::system_clock::now())));
  if (replica_count == 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "witness_directory={} proves no replica fresh; run this as the node's user, "
                      "after the node has stopped and before the machine reboots",
                      witness_directory);
  }
  print_result(arguments, {{"replica_count", replica_count}},
               make_line_printer("The disk holds the proof of {replica_count} replicas."));
  return {};
}

Result<node::UpgradeOutcome> upgrade_with_progress(const Arguments& arguments) {
  ProgressLine progress;
  return node::upgrade_node(make_config_source(arguments), parse_upgrade_options(arguments),
                            [&](const std::string& text) { progress.show_progress(text); });
}

Result<> run_upgrade(const Arguments& arguments) {
  const node::UpgradeOutcome outcome = TRY(upgrade_with_progress(arguments));
  const Json result{{"version", outcome.build.version},
                    {"build_id", outcome.build.id},
                    {"was_running", outcome.was_running}};
  print_result(
      arguments, result,
      make_line_printer(outcome.was_running
                            ? "The node runs {version}+{build_id:.8} and has caught up."
                            : "The node is down. Its next start runs {version}+{build_id:.8}."));
  return {};
}

Result<node::UpgradeOutcome> add_disk_with_progress(const Arguments& arguments) {
  ProgressLine progress;
  return node::add_disk(make_config_source(arguments), arguments.get_text("DIRECTORY"),
                        {.permit_timeout = arguments.get_duration("--timeout")},
                        [&](const std::string& text) { progress.show_progress(text); });
}

Result<> run_add_disk(const Arguments& arguments) {
  const node::UpgradeOutcome outcome = TRY(add_disk_with_progress(arguments));
  print_result(
      arguments,
      {{"data_directory", arguments.get_text("DIRECTORY")}, {"was_running", outcome.was_running}},
      make_line_printer(outcome.was_running
                            ? "The node uses {data_directory}."
                            : "The node is down. Its next start uses {data_directory}."));
  return {};
}

std::vector<Command> make_local_commands() {
  const std::vector<Option> upgrade_options{
      make_config_option(),
      make_list("--set", "A setting that the node was given as a flag.", ValueType::kKeyValue),
      make_json_option()};
  return {{.name = "start",
           .description = "Run a node in the foreground. SIGTERM drains it, and then it exits.",
           .options = make_setting_options(),
           .run_command = run_start,
           .can_refuse_boot = true},
          {.name = "config",
           .description = "Check a configuration and show the value of every setting.",
           .options = join_options(make_setting_options(), {make_json_option()}),
           .run_command = run_config,
           .can_refuse_boot = true},
          {"upgrade", "Switch the node on this machine to a newer or older binary.",
           join_options(upgrade_options, make_upgrade_options("1d")), run_upgrade},
          {"save-witness",
           "Before a reboot, store on the stopped node's disk the proof that it is current.",
           upgrade_options, run_save_witness},
          {"add-disk",
           "Make the node on this machine use a new, replaced or repaired disk, while it serves.",
           join_options(upgrade_options,
                        {make_positional("DIRECTORY", "One of the node's data_directories."),
                         make_permit_timeout_option("1d")}),
           run_add_disk}};
}

// Any address of --admin may answer, so a call that finds no replica has probably reached the wrong
// node.
Result<Json> require_waiting_replicas(const Json& result) {
  if (result.at("replica_count") != 0) return result;
  return make_error(ErrorCode::kFailedPrecondition,
                    "no replica waits for this command on the node that answered; pass only the "
                    "affected node's address as --admin");
}

// Confirming a majority also resumes the other restored members, so a node that was addressed alone
// may have no waiting replica left.
Result<Json> confirm_restore(AdminCall& call) {
  Json result = TRY(call_once(call));
  if (call.client.get_address_count() == 1 || !result.value("replicas", Json()).empty())
    return result;
  return require_waiting_replicas(result);
}

void print_confirmed_replicas(const Json& result) {
  make_line_printer("Confirmed {replica_count} waiting replicas.")(result);
  const Json replicas = result.value("replicas", Json::array());
  if (replicas.empty()) return;
  fmt::print("Records from end_offset on are lost, unless another member has them.\n");
  print_first_objects(replicas, {"topic", "partition", "end_offset"}, replicas.size());
  for (const Json& replica : replicas) {
    if (!replica.value("needs_salvage", false)) continue;
    make_line_printer(
        "Partition {partition} of {topic} has readable records after the lost ones. Unless its "
        "other members are an undamaged majority, it needs `vrlog partition salvage`.")(replica);
  }
}

void print_node_status(Json status) {
  const Json replicas = status["replicas"];
  const Json disks = status.value("disks", Json::array());
  status.erase("replicas");
  status.erase("disks");
  print_fields(status);
  print_first_objects(disks,
                      {"data_directory", "state", "replica_count", "available_bytes", "failure"},
                      disks.size());
  print_first_objects(replicas,
                      {"topic", "partition", "role", "view", "commit_op", "end_offset",
                       "is_damaged", "wait_reason"},
                      replicas.size());
}

void print_attestation(const Json& result) {
  if (!result.at("attested_nodes").empty())
    fmt::print("Attested the disks of nodes {}.\n", format_ranges(result.at("attested_nodes")));
  print_first_objects(result.at("failures"), {"node_id", "reason"}, result.at("failures").size());
}

Result<> check_attestation(const Json& result) {
  const Json& failures = result.at("failures");
  if (failures.empty()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "{} of the nodes were not attested; node {}: {}", failures.size(),
                    format_value(failures[0].at("node_id")),
                    format_value(failures[0].at("reason")));
}

AdminCommand make_attest_command() {
  Option node_ids = make_positional("ID", "The nodes.", ValueType::kPositive);
  node_ids.is_list = true;
  return {
      .operation = "node.attest_disk",
      .description =
          "State that the disks of running nodes were not restored or rolled back, so "
          "that their groups serve without an absent member. If one was, acknowledged "
          "records can be lost.",
      .parameters =
          {{"node_ids", node_ids},
           {"stopped_node_ids",
            make_list("--stopped-node",
                      "State that the machine of this absent node is off, or that its process has "
                      "ended, so that the command does not wait for its lease. If it is only "
                      "paused or cut off, a later restore of an attested disk can lose records.",
                      ValueType::kPositive)}},
      .print_text = print_attestation,
      .check_response = check_attestation};
}

// An orchestrator stops the node after any exit, so only the timeout ends an outage of the nodes.
Result<Json> drain_node(AdminCall& call) {
  Result<Json> response;
  TRY(wait_until_done(call.arguments.get_duration("--timeout"), [&]() -> Result<std::string> {
    response = call.client.call_operation(call.operation, call.request);
    return response ? "" : describe_transient_error(response.error());
  }));
  return poll_until_complete(call, *std::move(response));
}

}  // namespace

Command make_node_command() {
  const Parameter id{"node_id", make_positional("ID", "The node.", ValueType::kPositive)};
  Command command = make_admin_group(
      "node", "Run, upgrade and retire a node.",
      {{"node.status", "Show the node at --admin and its replicas.", {}, print_node_status},
       {"node.drain",
        "Obtain a restart permit for a node and move its primaries to other nodes.",
        {id},
        [](const Json& response) {
          make_line_printer("Node {node_id} is drained and safe to restart.")(response);
          print_unreplicated_groups(response);
        },
        drain_node,
        "10m"},
       {"node.undrain",
        "Cancel a drain or an unfinished decommission.",
        {id},
        make_line_printer("Node {node_id} is active.")},
       {"node.confirm_restore",
        "Accept the loss of all records that were written after the backup of the restored node at "
        "--admin, in each group with no intact majority. Their offsets are reused. This forks a "
        "one-member "
        "group that has grown or moved since.",
        {{"topic", {"--topic", "Confirm only the partitions of this topic."}}},
        print_confirmed_replicas,
        confirm_restore},
       make_attest_command(),
       {"node.resolve_forks",
        "Let the replicas that have stopped at a fork on the node at --admin rejoin their groups. "
        "Their files are kept in archive directories.",
        {},
        make_line_printer("Node {node_id} has {replica_count} stopped replicas. Each rejoins once "
                          "a majority of its group agrees on one history."),
        [](AdminCall& call) { return call_once(call).and_then(require_waiting_replicas); }},
       {"node.decommission",
        "Move all replicas off a node, alive or not, and remove it.",
        {id, make_rack_force_parameter()},
        make_line_printer("Node {node_id} is removed from the cluster."),
        call_until_complete,
        "1d"},
       {"node.recommission",
        "Let a decommissioned node join again with its data, such as a backup that has records "
        "which no other node has.",
        {id},
        make_line_printer("Node {node_id} may join again.")}});
  const std::vector<Command> local_commands = make_local_commands();
  command.subcommands.insert(command.subcommands.begin(), local_commands.begin(),
                             local_commands.end());
  return command;
}

}  // namespace vrlog::cli
