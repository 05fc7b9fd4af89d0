#include "cli/dev/roll.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

#include "cli/dev/readiness.h"
#include "cli/progress.h"

namespace vrlog::cli {
namespace {

Result<> roll_node(const LocalNode& node, const node::UpgradeOptions& options) {
  const auto ignore_progress = [](const std::string& /*text*/) {};
  if (TRY(node::upgrade_node({node.config_path}, options, ignore_progress)).was_running) return {};
  NodeLauncher launcher;
  TRY(launcher.start_nodes({node}, options.binary, options.catch_up_timeout));
  return wait_until_nodes_ready({node}, launcher, options.catch_up_timeout);
}

// The worker is killed when this process exits, which cancels an upgrade that has no permit yet.
Result<pid_t> start_worker(const LocalNode& node, const node::UpgradeOptions& options) {
  const pid_t worker = fork();
  if (worker < 0) return make_error(ErrorCode::kIo, "cannot fork: {}", std::strerror(errno));
  if (worker > 0) return worker;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const Result<> result = roll_node(node, options);
  if (!result) fmt::print(stderr, "vrlog: node {}: {}\n", node.id, result.error().message);
  _exit(result ? EXIT_SUCCESS : EXIT_FAILURE);
}

Result<std::string> fetch_waiting_reason(const LocalNode& node) {
  const Json status = TRY(TRY(create_admin_client(node)).call_operation("upgrade.status"));
  const Json& waiting_nodes = status.at("waiting_nodes");
  if (waiting_nodes.empty()) return "";
  return fmt::format("; node {} waits: {}", format_value(waiting_nodes[0].at("node_id")),
                     format_value(waiting_nodes[0].at("reason")));
}

}  // namespace

Result<> roll_nodes(const std::vector<LocalNode>& nodes, const node::UpgradeOptions& options) {
  link_release_directory(nodes);
  std::map<pid_t, LocalNode> workers;
  for (const LocalNode& node : nodes) workers.emplace(TRY(start_worker(node, options)), node);
  MonotonicTime progress_time = std::chrono::steady_clock::now();
  return wait_until_done(Duration::max(), [&]() -> Result<std::string> {
    const MonotonicTime now = std::chrono::steady_clock::now();
    int wait_status = 0;
    for (pid_t worker = 0; (worker = waitpid(-1, &wait_status, WNOHANG)) > 0; progress_time = now) {
      if (wait_status != 0) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "the roll failed at node {}, after {} of {} nodes", workers.at(worker).id,
                          nodes.size() - workers.size(), nodes.size());
      }
      workers.erase(worker);
    }
    if (workers.empty()) return "";
    const bool is_stalled = now - progress_time > 2s;
    return fmt::format(
        "rolled {} of {} nodes{}", nodes.size() - workers.size(), nodes.size(),
        is_stalled ? fetch_waiting_reason(workers.begin()->second).value_or("") : "");
  });
}

}  // namespace vrlog::cli
