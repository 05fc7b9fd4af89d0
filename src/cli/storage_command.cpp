#include "cli/archive_dump.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "io/linux/linux_event_loop.h"
#include "node/directory_check.h"
#include "node/process/preflight.h"
#include "storage/report.h"
#include "storage/volume_set.h"

namespace vrlog::cli {
namespace {

bool is_in_use(const std::string& path) {
  const auto lock = io::get_linux_disk().lock_directory(path);
  return !lock && lock.error().code == ErrorCode::kUnavailable;
}

// Returns the report of a single directory, or {"directories": [report], "failures": [text]}.
Result<Json> report_directories(
    const Arguments& arguments,
    absl::FunctionRef<Result<Json>(const storage::DataDirectory&)> describe_directory) {
  const std::vector<std::string> paths = arguments.get_texts("DIRECTORY");
  const bool has_running_node = std::ranges::any_of(paths, is_in_use);
  const auto make_report = [&](const storage::DataDirectory& directory) -> Result<Json> {
    Json report = TRY(describe_directory(directory));
    report["is_in_use"] = has_running_node;
    // Files that change between two reads look damaged or restored.
    if (has_running_node) report.update({{"is_restored", false}, {"findings", Json::array()}});
    return report;
  };
  const storage::VolumeSet volumes =
      TRY(storage::inspect_volumes(io::get_linux_disk(), node::make_inspection_options({}), paths));
  if (volumes.directories.front().is_empty)
    return make_error(ErrorCode::kNotFound, "{} holds no node's data", paths.front());
  if (paths.size() == 1) return make_report(volumes.directories.front());
  Json result{{"directories", Json::array()}, {"failures", Json::array()}};
  for (const storage::DataDirectory& directory : volumes.directories)
    result["directories"].push_back(TRY(make_report(directory)));
  for (const auto& [path, error] : volumes.failures) result["failures"].push_back(error.message);
  return result;
}

Result<> check_no_failures(const Json& result) {
  const std::vector<std::string> failures = result.value("failures", std::vector<std::string>());
  if (failures.empty()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "a node would boot without {} of the directories: {}", failures.size(),
                    fmt::to_string(fmt::join(failures, "; ")));
}

void print_check_report(Json report) {
  const Json findings = report.at("findings");
  report.erase("findings");
  print_fields(report);
  for (const Json& finding : findings) fmt::print("Finding: {}\n", format_value(finding));
  if (report.at("is_in_use").get<bool>())
    fmt::print(
        "A node is using the directory, so it was not checked for damage; stop the node, or run "
        "`vrlog cluster verify`.\n");
  fmt::print("This binary can open the directory.\n");
}

Result<> run_check(const Arguments& arguments) {
  const auto check_directory = [](const storage::DataDirectory& directory) -> Result<Json> {
    TRY(node::check_replicas(io::get_linux_disk(), directory));
    return storage::summarize_directory(directory);
  };
  const Json result = TRY(report_directories(arguments, check_directory));
  print_result(arguments, result, [](const Json& reports) {
    for (const Json& report : reports.value("directories", Json::array({reports})))
      print_check_report(report);
  });
  return check_no_failures(result);
}

Result<> run_dump(const Arguments& arguments) {
  const Json result = TRY(report_directories(arguments, storage::dump_directory));
  print_json(result);
  return check_no_failures(result);
}

Result<> run_dump_archive(const Arguments& arguments) {
  return dump_archive(arguments.get_text("DIRECTORY"));
}

}  // namespace

Command make_storage_command() {
  Option directories = make_positional("DIRECTORY", "One or more data directories of one node.");
  directories.is_list = true;
  const std::vector<Option> options{directories, make_json_option()};
  return {
      .name = "storage",
      .description = "Inspect a data directory without changing it.",
      .subcommands = {{.name = "check",
                       .description = "Check that this binary can open a directory.",
                       .options = options,
                       .run_command = run_check,
                       .can_refuse_boot = true},
                      {.name = "dump",
                       .description = "Print durable records, checkpoints and WAL entries as JSON.",
                       .options = options,
                       .run_command = run_dump,
                       .can_refuse_boot = true},
                      {.name = "dump-archive",
                       .description = "Print the state and records of a replica that `node "
                                      "resolve-forks` archived, as JSON lines.",
                       .options = {make_positional(
                           "DIRECTORY", "A directory shard-*/*.fork-* of a data_directory.")},
                       .run_command = run_dump_archive}}};
}

}  // namespace vrlog::cli
