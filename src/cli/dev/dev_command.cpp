#include <csignal>

#include "cli/admin_command.h"
#include "cli/commands.h"
#include "cli/dev/layout.h"
#include "cli/dev/readiness.h"
#include "cli/dev/roll.h"
#include "cli/upgrade_options.h"

namespace vrlog::cli {
namespace {

Result<std::vector<LocalNode>> find_selected_nodes(const Arguments& arguments) {
  return find_local_nodes(arguments.get_text("--dir"), arguments.get_integers("ID"));
}

std::optional<Path> get_binary(const Arguments& arguments) {
  if (!arguments.has_value("--binary")) return std::nullopt;
  return arguments.get_text("--binary");
}

void print_nodes(const Arguments& arguments, std::string_view action,
                 const std::vector<LocalNode>& nodes) {
  std::vector<std::int64_t> node_ids(nodes.size());
  std::ranges::transform(nodes, node_ids.begin(),
                         [](const LocalNode& node) { return node.id.value; });
  print_result(arguments, {{"node_ids", node_ids}}, [&](const Json&) {
    fmt::print("{} node{} {}.\n", action, nodes.size() == 1 ? "" : "s", format_ranges(node_ids));
  });
}

Result<Json> describe_addresses(const std::vector<LocalNode>& nodes) {
  Json result{{"node_count", nodes.size()}};
  for (const LocalNode& node : std::span(nodes).first(std::min<std::size_t>(nodes.size(), 3))) {
    const node::NodeConfig config = TRY(node::load_config({node.config_path}));
    const io::Address& admin_address = config.options.admin_advertised_address;
    result["bootstrap"].push_back(fmt::format("{}", config.options.kafka_advertised_address));
    result["admin"].push_back(fmt::format("{}", admin_address));
    result.emplace("status_page",
                   fmt::format("http{}://{}/", config.has_tls() ? "s" : "", admin_address));
  }
  return result;
}

Result<> run_up(const Arguments& arguments) {
  const Duration timeout = arguments.get_duration("--timeout");
  const auto nodes = TRY(create_missing_nodes(arguments.get_text("--dir"), arguments));
  NodeLauncher launcher;
  TRY(launcher.start_nodes(nodes, get_binary(arguments), timeout));
  TRY(initialize_if_new(nodes, launcher, timeout));
  TRY(confirm_restore_if_alone(nodes, launcher, timeout));
  TRY(wait_until_nodes_ready(nodes, launcher, timeout));
  TRY(wait_until_cluster_healthy(nodes[0], launcher, timeout));
  print_result(arguments, TRY(describe_addresses(nodes)),
               make_line_printer("The {node_count}-node cluster is ready.\n"
                                 "  --bootstrap {bootstrap}\n"
                                 "  --admin {admin}\n"
                                 "  Status page: {status_page}"));
  return {};
}

Result<> run_stop(int signal_number, const Arguments& arguments) {
  const auto nodes = TRY(find_selected_nodes(arguments));
  TRY(stop_nodes(nodes, signal_number, arguments.get_duration("--timeout")));
  print_nodes(arguments, signal_number == SIGKILL ? "Killed" : "Stopped", nodes);
  return {};
}

Result<> run_start(const Arguments& arguments) {
  const auto nodes = TRY(find_selected_nodes(arguments));
  const Duration timeout = arguments.get_duration("--timeout");
  const auto all_nodes = TRY(find_local_nodes(arguments.get_text("--dir"), {}));
  NodeLauncher launcher;
  TRY(launcher.start_nodes(nodes, get_binary(arguments), timeout));
  TRY(confirm_restore_if_alone(all_nodes, launcher, timeout));
  print_nodes(arguments, "Started", nodes);
  return {};
}

Result<> run_roll(const Arguments& arguments) {
  const auto nodes = TRY(find_selected_nodes(arguments));
  TRY(roll_nodes(nodes, parse_upgrade_options(arguments)));
  print_nodes(arguments, "Rolled", nodes);
  return {};
}

}  // namespace

Command make_dev_command() {
  const Option directory{.name = "--dir",
                         .description = "The cluster's directory.",
                         .placeholder = "DIR",
                         .is_required = true};
  const std::vector<Option> common{directory, make_timeout_option("5m"), make_json_option()};
  const Option binary{"--binary",
                      "Default: the binary that each node last booted, or else this one.",
                      ValueType::kText, "PATH"};
  const Option optional_ids = make_list("ID", "A node. Default: all.", ValueType::kPositive);
  Option ids = make_list("ID", "A node.", ValueType::kPositive);
  ids.is_required = true;
  return {
      .name = "dev",
      .description = "Manage a cluster of real processes on this machine.",
      .subcommands = {
          {.name = "up",
           .description =
               "Start all nodes, create the cluster if it is new, and wait until it is ready.",
           .options = join_options(join_options(common, make_layout_options()), {binary}),
           .run_command = run_up,
           .can_refuse_boot = true},
          {"down", "Stop all nodes and keep their data.", common,
           std::bind_front(run_stop, SIGTERM)},
          {"stop", "Send SIGTERM to nodes and wait until they have exited.",
           join_options(common, {ids}), std::bind_front(run_stop, SIGTERM)},
          {"kill", "Send SIGKILL to nodes and wait until they have exited.",
           join_options(common, {ids}), std::bind_front(run_stop, SIGKILL)},
          {.name = "start",
           .description = "Start nodes and wait until they listen.",
           .options = join_options(common, {ids, binary}),
           .run_command = run_start,
           .can_refuse_boot = true},
          {"roll", "Run `node upgrade` on nodes and wait until they have caught up.",
           join_options({directory, optional_ids, make_json_option()}, make_upgrade_options("30m")),
           run_roll}}};
}

}  // namespace vrlog::cli
