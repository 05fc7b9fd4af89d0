#include "bench/command/command.h"

#include <nlohmann/json.hpp>

#include <fstream>

#include "base/memory.h"
#include "bench/command/linux_runtime.h"
#include "bench/report/render.h"
#include "io/linux/tls_context.h"

namespace vrlog::bench {
namespace {

Result<History> record_history(const Arguments& arguments) {
  io::LoopOptions loop_options{.write_method = io::WriteMethod::kThreads};
  if (const ClientOptions& client = arguments.run.client; !client.tls_ca_file.empty()) {
    loop_options.client_tls = TRY(io::TlsContext::load_context(
        {client.tls_ca_file, client.tls_certificate_file, client.tls_key_file},
        io::TlsVerification::kServerHost));
  }
  HistoryWriter writer;
  if (!arguments.output_history_path.empty()) TRY(writer.open_file(arguments.output_history_path));
  LinuxRuntime runtime(loop_options, arguments.is_quiet);
  return run_benchmark(runtime, arguments.driver.create_driver, arguments.run, writer);
}

Result<std::vector<Event>> load_events(const std::string& path) {
  std::ifstream input(path);
  if (!input) return make_error(ErrorCode::kIo, "cannot open events={:?}", path);
  return parse_events(input).map_error([&](const Error& error) {
    return Error{error.code, fmt::format("events={:?} {}", path, error.message)};
  });
}

// Returns whether the run succeeded.
Result<bool> execute_arguments(Arguments arguments) {
  const History history =
      TRY(arguments.input_history_paths.empty() ? record_history(arguments)
                                                : load_histories(arguments.input_history_paths));
  std::optional<CheckResult> check;
  if (arguments.run.should_verify) {
    check = TRY(check_history(history, arguments.run.consumers.partitions));
  }
  // An invalid events file fails the command only after the measurements have been printed.
  Result<std::vector<Event>> events;
  if (!arguments.events_path.empty()) events = load_events(arguments.events_path);
  if (events) arguments.report.events = *events;
  const Json report = TRY(build_report(history, check, arguments.report));
  fmt::print("{}", arguments.is_json
                       ? report.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n"
                       : render_text_report(report));
  if (!arguments.plot_path.empty() &&
      !(std::ofstream(arguments.plot_path) << render_timeline_plot(report) << std::flush)) {
    return make_error(ErrorCode::kIo, "cannot write plot={:?}", arguments.plot_path);
  }
  TRY(events);
  return report["ok"].get<bool>();
}

}  // namespace

int run_command(std::span<const char* const> command_line,
                const std::vector<NamedDriver>& drivers) {
  configure_heap();
  const std::variant<Arguments, int> parsed = parse_arguments(command_line, drivers);
  if (const int* exit_status = std::get_if<int>(&parsed)) return *exit_status;
  const Result<bool> result = execute_arguments(std::get<Arguments>(parsed));
  if (!result) fmt::print(stderr, "error: {}\n", result.error().message);
  return result.value_or(false) ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace vrlog::bench
