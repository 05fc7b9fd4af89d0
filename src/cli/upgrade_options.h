#pragma once

#include "cli/command.h"
#include "cli/files.h"
#include "node/process/upgrade_node.h"

// The options that `node upgrade` and `dev roll` share.
namespace vrlog::cli {

inline Option make_permit_timeout_option(const std::string& default_value) {
  return {.name = "--timeout",
          .description = "Fail after waiting this long for a restart permit.",
          .type = ValueType::kDuration,
          .default_value = default_value};
}

inline std::vector<Option> make_upgrade_options(const std::string& default_permit_timeout) {
  return {{.name = "--binary",
           .description = "The vrlog binary to switch to. It must stay at this path.",
           .placeholder = "PATH",
           .is_required = true},
          make_permit_timeout_option(default_permit_timeout),
          {.name = "--catch-up-timeout",
           .description = "Return to the previous binary if the new one has not caught up by then.",
           .type = ValueType::kDuration,
           .default_value = "2m"}};
}

inline node::UpgradeOptions parse_upgrade_options(const Arguments& arguments) {
  return {.binary = absolute(Path(arguments.get_text("--binary"))),
          .permit_timeout = arguments.get_duration("--timeout"),
          .catch_up_timeout = arguments.get_duration("--catch-up-timeout")};
}

}  // namespace vrlog::cli
