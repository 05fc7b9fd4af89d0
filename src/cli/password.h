#pragma once

#include "cli/command.h"

// A password is never an argument, because other users can list arguments.
namespace vrlog::cli {

Option make_password_option();

// Returns the first line of the file.
Result<std::string> read_password_file(const std::string& path);
// Returns the first line of --password-file, or else prompts on the terminal: twice if is_new.
Result<std::string> read_password(const Arguments& arguments, bool is_new = false);

}  // namespace vrlog::cli
