#include <sys/ioctl.h>
#include <unistd.h>

#include <thread>

#include "cli/admin_client.h"
#include "cli/commands.h"

namespace vrlog::cli {
namespace {

constexpr Duration kRefreshInterval = 2s;
constexpr int kDefaultRowCount = 10;
constexpr std::string_view kClearScreen = "\x1b[H\x1b[J";

struct Column {
  const char* header;
  std::string key;
};

std::string format_cell(const std::string& key, const Json& value) {
  if (key.ends_with("bytes_per_second")) return format_bytes(value);
  if (key.ends_with("_us") && value != 0)
    return fmt::format("{:.1f} ms", value.get<double>() / 1000);
  return key.ends_with("_us") ? "-" : format_value(value);
}

void print_rows(const Json& objects, std::vector<Column> columns) {
  if (objects.empty()) return;
  if (objects[0].contains("appended_bytes_per_second")) {
    columns.insert(columns.end(), {{"RECORDS/S", "appended_records_per_second"},
                                   {"APPENDED/S", "appended_bytes_per_second"},
                                   {"FETCHED/S", "fetched_bytes_per_second"}});
  }
  std::vector<Row> rows(objects.size() + 1);
  for (const auto& [header, key] : columns) {
    rows[0].emplace_back(header);
    for (std::size_t index = 0; index < objects.size(); ++index)
      rows[index + 1].push_back(format_cell(key, objects[index].at(key)));
  }
  fmt::print("\n");
  print_table(rows);
}

void print_load(const Json& load) {
  const std::size_t node_count = load.at("node_count");
  fmt::print("{} of {} nodes: {} records/s, {}/s appended, {}/s fetched\n",
             node_count - load.at("missing_nodes").size(), node_count,
             format_value(load.at("appended_records_per_second")),
             format_bytes(load.at("appended_bytes_per_second")),
             format_bytes(load.at("fetched_bytes_per_second")));
  std::map<std::string, std::vector<std::int64_t>> nodes_by_reason;
  for (const Json& node : load.at("missing_nodes"))
    nodes_by_reason[format_value(node.at("reason"))].push_back(node.at("node_id"));
  for (const auto& [reason, nodes] : nodes_by_reason) {
    fmt::print("Without {} {}: {}\n", nodes.size() == 1 ? "node" : "nodes", format_ranges(nodes),
               reason);
  }
  if (!load.at("is_lag_complete"))
    fmt::print("The lag is incomplete: a coordinator or a partition did not answer.\n");
  print_rows(load.at("topics"), {{"TOPIC", "topic"}});
  print_rows(load.at("partitions"), {{"TOPIC", "topic"}, {"PARTITION", "partition"}});
  // Without authentication, the only user has no name.
  if (const Json& users = load.at("users");
      users.size() != 1 || !users[0].value("user", "").empty())
    print_rows(users, {{"USER", "user"}});
  print_rows(load.at("clients"), {{"CLIENT", "client_id"}, {"USER", "user"}});
  print_rows(load.at("groups"), {{"GROUP", "group"}, {"LAG", "lag"}});
  print_rows(load.at("nodes"),
             {{"NODE", "node_id"}, {"RACK", "rack"}, {"APPEND_P99", "append_p99_us"}});
}

std::int64_t choose_row_count(const Arguments& arguments, bool is_refreshing) {
  constexpr int kTableCount = 6;
  constexpr int kOtherLineCount = 2 * kTableCount + 4;
  if (arguments.has_value("--limit")) return arguments.get_integer("--limit");
  winsize size{};
  if (!is_refreshing || ioctl(STDOUT_FILENO, TIOCGWINSZ, &size) != 0 || size.ws_row == 0)
    return kDefaultRowCount;
  return std::clamp((size.ws_row - kOtherLineCount) / kTableCount, 1, kDefaultRowCount);
}

Result<> run_top(const Arguments& arguments) {
  const bool is_refreshing = isatty(STDOUT_FILENO) != 0 && !arguments.is_enabled("--json") &&
                             !arguments.is_enabled("--once");
  AdminClient client(arguments);
  for (bool is_first = true;; is_first = false) {
    Result<Json> load = client.call_operation(
        "cluster.top", {{"limit", choose_row_count(arguments, is_refreshing)}});
    if (!load && is_first) return tl::unexpected(load.error());
    if (is_refreshing) fmt::print("{}", kClearScreen);
    if (load) {
      print_result(arguments, *load, print_load);
    } else {
      fmt::print("Retrying: {}\n", load.error().message);
    }
    if (!is_refreshing) return {};
    std::this_thread::sleep_for(kRefreshInterval);
  }
}

}  // namespace

Command make_top_command() {
  const std::vector<Option> options{
      {"--limit", "The rows of each table, at most 100. Default: 10, or as many as fit a terminal.",
       ValueType::kPositive},
      {"--once", "Print one sample, also on a terminal.", ValueType::kFlag}};
  return {"top",
          "Show the busiest topics, partitions, users and clients, lagging groups and slow nodes.",
          join_options(options, make_admin_options("30s")), run_top};
}

}  // namespace vrlog::cli
