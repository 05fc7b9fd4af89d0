#include "cli/dev/processes.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spawn.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

#include "node/config/values.h"

namespace vrlog::cli {

Result<pid_t> spawn_daemon(const std::vector<std::string>& arguments, const Path& log_path) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, kPublicMode);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);

  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), [](const std::string& argument) {
    return const_cast<char*>(argument.c_str());
  });
  pid_t process = 0;
  const int error =
      posix_spawn(&process, pointers[0], &actions, &attributes, pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error == 0) return process;
  return make_error(ErrorCode::kIo, "cannot run {}: {}", arguments[0], std::strerror(error));
}

std::map<Path, std::vector<pid_t>> find_node_processes() {
  std::map<Path, std::vector<pid_t>> processes;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    const auto process = node::parse_integer(entry.path().filename().string(), 1, INT32_MAX);
    if (!process) continue;
    const std::vector<std::string> arguments =
        absl::StrSplit(read_file(entry.path() / "cmdline").value_or(""), '\0');
    if (arguments.size() < 5 || arguments[1] != "node" || arguments[2] != "start" ||
        arguments[3] != "--config") {
      continue;
    }
    std::error_code error;
    const Path config_path = weakly_canonical(entry.path() / "cwd" / arguments[4], error);
    if (!error) processes[config_path].push_back(*process);
  }
  return processes;
}

ProcessState get_process_state(pid_t process) {
  // Indexes of the fields that follow the command name in proc_pid_stat(5).
  constexpr std::size_t kState = 0;
  constexpr std::size_t kFlags = 6;
  constexpr std::size_t kThreadCount = 17;
  constexpr std::size_t kPendingSignals = 28;
  // PF_SIGNALED and PF_EXITING of the kernel's sched.h.
  constexpr unsigned kExitFlags = 0x400U | 0x4U;
  const std::string text = read_file(fmt::format("/proc/{}/stat", process)).value_or("");
  if (text.empty()) return ProcessState::kExited;
  const std::vector<std::string> fields = absl::StrSplit(text.substr(text.rfind(')') + 2), ' ');
  if (fields.at(kState) == "Z" && std::stoi(fields.at(kThreadCount)) <= 1) {
    return ProcessState::kExited;
  }
  const bool is_exiting = (std::stoul(fields.at(kFlags)) & kExitFlags) != 0 ||
                          (std::stoul(fields.at(kPendingSignals)) & (1U << (SIGKILL - 1))) != 0;
  return is_exiting ? ProcessState::kExiting : ProcessState::kRunning;
}

}  // namespace vrlog::cli
