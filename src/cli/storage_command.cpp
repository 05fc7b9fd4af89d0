#include "cli/archive_dump.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "io/linux/linux_event_loop.h"
#include "node/directory_check.h"
#include "node/process/preflight.h"
#include "storage/report.h"

namespace vrlog::cli {
namespace {

Result<storage::DataDirectory> read_directory(const Arguments& arguments) {
  const std::string path = arguments.get_text("DIRECTORY");
  storage::DataDirectory directory = TRY(storage::inspect_directory(
      io::get_linux_disk(), node::make_inspection_options({.data_directory = path})));
  if (directory.is_empty) return make_error(ErrorCode::kNotFound, "{} holds no node's data", path);
  return directory;
}

void print_check_report(Json report) {
  const Json findings = report.at("findings");
  report.erase("findings");
  print_fields(report);
  for (const Json& finding : findings) fmt::print("Finding: {}\n", format_value(finding));
  fmt::print("This binary can open the directory.\n");
}

Result<> run_check(const Arguments& arguments) {
  const storage::DataDirectory directory = TRY(read_directory(arguments));
  TRY(node::check_replicas(io::get_linux_disk(), directory));
  print_result(arguments, storage::summarize_directory(directory), print_check_report);
  return {};
}

Result<> run_dump(const Arguments& arguments) {
  print_json(storage::dump_directory(TRY(read_directory(arguments))));
  return {};
}

Result<> run_dump_archive(const Arguments& arguments) {
  return dump_archive(arguments.get_text("DIRECTORY"));
}

}  // namespace

Command make_storage_command() {
  const std::vector<Option> options{make_positional("DIRECTORY", "A node's data_directory."),
                                    make_json_option()};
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
