#pragma once

#include <string>

#include "cli/admin_command.h"

// The subcommands of `vrlog upgrade` that start and end a roll.
namespace vrlog::cli {

AdminCommand make_roll_start_command();
AdminCommand make_roll_abort_command(std::function<void(const Json&)> print_status,
                                     std::function<Result<Json>(AdminCall&)> fetch_status);

// Returns one line about the `roll` of a status.
std::string describe_roll(const Json& roll);

// Prints that line and the problems of nodes, if status has a roll.
void print_roll(const Json& status);

}  // namespace vrlog::cli
