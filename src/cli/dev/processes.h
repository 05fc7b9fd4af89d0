#pragma once

#include <sys/types.h>

#include <map>
#include <string>
#include <vector>

#include "cli/files.h"

namespace vrlog::cli {

// Starts a program in its own session, with its output appended to log_path.
Result<pid_t> spawn_daemon(const std::vector<std::string>& arguments, const Path& log_path);

// Returns the processes that run `node start --config`, by the canonical path of that file. Unlike
// a pid file, this includes a node that is booting and both processes of a takeover, and never
// names an unrelated process that reused an ID.
std::map<Path, std::vector<pid_t>> find_node_processes();

// kExiting processes may still hold their locks and sockets. A zombie is kExited.
enum class ProcessState : std::uint8_t { kRunning, kExiting, kExited };

ProcessState get_process_state(pid_t process);

}  // namespace vrlog::cli
