#include "cli/dev/local_node.h"

#include <absl/strings/str_split.h>
#include <sys/wait.h>
#include <sysexits.h>
#include <unistd.h>

#include <csignal>
#include <nlohmann/json.hpp>
#include <set>

#include "cli/dev/processes.h"
#include "cli/progress.h"
#include "format/support.h"
#include "node/config/values.h"

namespace vrlog::cli {
namespace {

// Returns 0 if the file is missing or invalid.
pid_t read_pid_file(const LocalNode& node) {
  const std::string text = read_file(node.pid_path).value_or("");
  return node::parse_integer(text.substr(0, text.find('\n')), 1, INT32_MAX).value_or(0);
}

std::string read_last_log_lines(const LocalNode& node, std::uintmax_t position) {
  constexpr std::size_t kMaxLineCount = 3;
  const std::vector<std::string> lines =
      absl::StrSplit(read_file(node.log_path, position).value_or(""), '\n', absl::SkipEmpty());
  return fmt::to_string(
      fmt::join(lines.end() - std::min(lines.size(), kMaxLineCount), lines.end(), "\n  "));
}

bool is_refusal(int wait_status) {
  return WIFEXITED(wait_status) && WEXITSTATUS(wait_status) == EX_CONFIG;
}

std::string describe_exit(int wait_status) {
  if (is_refusal(wait_status)) return "refused to boot or join";
  if (WIFEXITED(wait_status)) return fmt::format("exited with status {}", WEXITSTATUS(wait_status));
  return fmt::format("was terminated by signal {}", WTERMSIG(wait_status));
}

// Also waits for any process of nodes that something else has killed but that has not exited yet.
Result<> wait_for_exits(const std::vector<LocalNode>& nodes, std::map<pid_t, NodeId> processes,
                        Duration timeout) {
  for (const LocalNode& node : nodes) {
    const pid_t process = read_pid_file(node);
    if (get_process_state(process) == ProcessState::kExiting) processes[process] = node.id;
  }
  return wait_until_done(timeout, [&]() -> Result<std::string> {
    std::erase_if(processes, [](const auto& entry) {
      return get_process_state(entry.first) == ProcessState::kExited;
    });
    if (processes.empty()) return "";
    return fmt::format("waiting for {} processes to exit, including pid={} of node {}",
                       processes.size(), processes.begin()->first, processes.begin()->second);
  });
}

// Scripts pass --binary for whichever of the nodes are down, so a running one is no error.
void report_other_binaries(const std::vector<LocalNode>& nodes, const Path& binary) {
  auto processes = find_node_processes();
  for (const LocalNode& node : nodes) {
    for (const pid_t process : processes[weakly_canonical(node.config_path)]) {
      std::error_code error;
      if (equivalent(Path(fmt::format("/proc/{}/exe", process)), binary, error)) continue;
      fmt::print(stderr,
                 "Node {} was already running another binary; `vrlog dev roll` changes it.\n",
                 node.id);
    }
  }
}

// A program that reports no version is left to fail in its start.
Result<> check_binary_release(const Path& binary, const Path& output_path) {
  const pid_t process = TRY(spawn_daemon({absolute(binary), "version", "--json"}, output_path));
  TEMP_FAILURE_RETRY(waitpid(process, nullptr, 0));
  const auto build = nlohmann::json::parse(read_file(output_path).value_or(""), nullptr, false);
  remove(output_path);
  if (!build.contains("max_format_version")) return {};
  const FormatVersion version{build.at("max_format_version").get<std::uint16_t>()};
  const Result<> result =
      format::check_support_window(format::kSupportedVersions, {.max = version});
  if (result) return {};
  return make_error(result.error().code, "{} is refused: {}", binary.string(),
                    result.error().message);
}

}  // namespace

Result<std::vector<LocalNode>> find_local_nodes(const Path& cluster_directory,
                                                const std::vector<std::int64_t>& node_ids) {
  const Path directory = weakly_canonical(absolute(cluster_directory));
  std::set<std::int64_t> existing_ids;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    const std::string name = entry.path().filename();
    const auto id = node::parse_integer(name.substr(name.find('-') + 1), 1, INT32_MAX);
    if (id && LocalNode(directory, NodeId(*id)).directory == entry.path()) existing_ids.insert(*id);
  }
  if (existing_ids.empty()) {
    return make_error(ErrorCode::kNotFound, "{} holds no cluster; `vrlog dev up` creates one",
                      directory.string());
  }
  std::vector<LocalNode> nodes;
  for (const std::int64_t id :
       node_ids.empty() ? existing_ids : std::set(node_ids.begin(), node_ids.end())) {
    if (!existing_ids.contains(id)) {
      return make_error(ErrorCode::kNotFound, "{} has no node {}", directory.string(), id);
    }
    nodes.emplace_back(directory, NodeId(id));
  }
  return nodes;
}

void link_release_directory(const std::vector<LocalNode>& nodes) {
  // An existing directory or link stays.
  std::error_code error;
  for (const LocalNode& node : nodes) {
    create_directory(node.directory.parent_path() / "releases", error);
    create_directory_symlink("../releases", node.directory / "releases", error);
  }
}

std::vector<LocalNode> select_stopped_nodes(std::vector<LocalNode> nodes) {
  const auto processes = find_node_processes();
  std::erase_if(nodes, [&](const LocalNode& node) {
    return processes.contains(weakly_canonical(node.config_path));
  });
  return nodes;
}

Result<> stop_nodes(const std::vector<LocalNode>& nodes, int signal_number, Duration timeout) {
  // A node that is being upgraded can start its successor between the scan and the signal.
  std::map<pid_t, NodeId> targets;
  do {
    targets.clear();
    auto processes = find_node_processes();
    for (const LocalNode& node : nodes) {
      for (const pid_t process : processes[weakly_canonical(node.config_path)]) {
        targets[process] = node.id;
      }
    }
    for (const auto& [process, id] : targets) {
      // SIGCONT lets a paused node handle SIGTERM.
      if ((kill(process, signal_number) != 0 || kill(process, SIGCONT) != 0) && errno == EPERM) {
        return make_error(ErrorCode::kPermissionDenied, "pid={} of node {} belongs to another user",
                          process, id);
      }
    }
    TRY(wait_for_exits(nodes, targets, timeout));
  } while (!targets.empty());
  return {};
}

Result<> NodeLauncher::start_nodes(const std::vector<LocalNode>& nodes,
                                   const std::optional<Path>& binary, Duration timeout) {
  TRY(wait_for_exits(nodes, {}, timeout));
  link_release_directory(nodes);
  if (binary) {
    TRY(check_binary_release(*binary, nodes.front().directory / "version.json"));
    report_other_binaries(nodes, *binary);
  }
  for (const LocalNode& node : select_stopped_nodes(nodes)) {
    const Path program =
        binary ? absolute(*binary)
               : read_symlink(is_symlink(node.binary_link) ? node.binary_link : "/proc/self/exe");
    const std::uintmax_t log_size = exists(node.log_path) ? file_size(node.log_path) : 0;
    const pid_t process =
        TRY(spawn_daemon({program, "node", "start", "--config", node.config_path}, node.log_path));
    children_.push_back({node, process, log_size});
  }
  Result<> wait_result = wait_until_done(timeout, [&]() -> Result<std::string> {
    static_cast<void>(check_exits());
    const auto pending_count = std::ranges::count_if(children_, [](const Child& child) {
      return !child.wait_status && read_pid_file(child.node) != child.process;
    });
    if (pending_count == 0) return "";
    return fmt::format("waiting for {} of {} nodes to listen", pending_count, children_.size());
  });
  TRY(check_exits());
  return wait_result;
}

Result<> NodeLauncher::check_exits() {
  ErrorCode code = ErrorCode::kUnavailable;
  std::vector<std::string> reports;
  for (Child& child : children_) {
    int wait_status = 0;
    if (waitpid(child.process, &wait_status, WNOHANG) > 0) child.wait_status = wait_status;
    if (!child.wait_status) continue;
    if (is_refusal(*child.wait_status)) code = ErrorCode::kRefused;
    reports.push_back(fmt::format("node {} {}; {} ends with:\n  {}", child.node.id,
                                  describe_exit(*child.wait_status), child.node.log_path.string(),
                                  read_last_log_lines(child.node, child.initial_log_size)));
  }
  if (reports.empty()) return {};
  return make_error(code, "{}", fmt::to_string(fmt::join(reports, "\n")));
}

}  // namespace vrlog::cli
