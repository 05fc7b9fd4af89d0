#pragma once

#include <span>
#include <string>
#include <variant>
#include <vector>

#include "bench/load/driver.h"
#include "bench/report/report.h"

namespace vrlog::bench {

struct NamedDriver {
  std::string name;
  DriverFactory create_driver = nullptr;
};

struct Arguments {
  // Empty for `run` and `read`.
  std::vector<std::string> input_history_paths;
  NamedDriver driver;
  RunOptions run;
  ReportOptions report;
  std::string output_history_path;
  std::string events_path;
  std::string plot_path;
  bool is_json = false;
  bool is_quiet = false;
};

// Returns an exit status instead after it has printed help or a usage error. The first driver is
// the default.
std::variant<Arguments, int> parse_arguments(std::span<const char* const> command_line,
                                             const std::vector<NamedDriver>& drivers);

}  // namespace vrlog::bench
