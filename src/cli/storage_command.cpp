#include "cli/commands.h"
#include "cli/output.h"
#include "io/linux/linux_event_loop.h"
#include "node/directory_check.h"
#include "node/process/preflight.h"
#include "node/schemas.h"
#include "storage/report.h"

namespace vrlog::cli {
namespace {

Result<Json> read_directory(const Arguments& arguments, decltype(storage::check_directory) read) {
  return read(io::get_linux_disk(), arguments.get_text("DIRECTORY"),
              node::make_format_support(format::kSupportedVersions));
}

void print_check_report(Json report) {
  const Json findings = report.at("findings");
  report.erase("findings");
  print_fields(report);
  for (const Json& finding : findings) fmt::print("Finding: {}\n", format_value(finding));
  fmt::print("This binary can open the directory.\n");
}

Result<> run_check(const Arguments& arguments) {
  const auto options =
      node::make_inspection_options({.data_directory = arguments.get_text("DIRECTORY")});
  io::Disk& disk = io::get_linux_disk();
  TRY(node::check_replicas(disk, TRY(storage::inspect_directory(disk, options))));
  print_result(arguments, TRY(read_directory(arguments, storage::check_directory)),
               print_check_report);
  return {};
}

Result<> run_dump(const Arguments& arguments) {
  print_json(TRY(read_directory(arguments, storage::dump_directory)));
  return {};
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
                       .can_refuse_boot = true}}};
}

}  // namespace vrlog::cli
