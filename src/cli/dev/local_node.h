#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "cli/files.h"

namespace vrlog::cli {

// One node of a cluster that `vrlog dev` manages.
struct LocalNode {
  LocalNode(const Path& cluster_directory, NodeId node_id)
      : id(node_id), directory(cluster_directory / fmt::format("node-{}", node_id)) {}

  NodeId id;
  Path directory;
  Path config_path = directory / "node.toml";
  Path log_path = directory / "node.log";
  Path pid_path = directory / "pid";
  Path data_directory = directory / "data";
  // Points to the binary that the node last booted.
  Path binary_link = directory / "vrlog";
};

// Returns the nodes with the given IDs, or all nodes if node_ids is empty, in order of ID.
Result<std::vector<LocalNode>> find_local_nodes(const Path& cluster_directory,
                                                const std::vector<std::int64_t>& node_ids = {});

// Links each node to DIR/releases. A setting would keep older releases from reading node.toml.
void link_release_directory(const std::vector<LocalNode>& nodes);

std::vector<LocalNode> select_stopped_nodes(std::vector<LocalNode> nodes);

// Signals all nodes at once, and waits until they have exited.
Result<> stop_nodes(const std::vector<LocalNode>& nodes, int signal_number, Duration timeout);

// Starts nodes in the background, and reports those that exit.
class NodeLauncher {
 public:
  // Starts each stopped node on binary, or else on the binary that it last booted, or else on this
  // one. Waits until each of them listens or has exited.
  Result<> start_nodes(const std::vector<LocalNode>& nodes, const std::optional<Path>& binary,
                       Duration timeout);

  // Fails with the last log lines of each started node that has exited: kRefused for status 78.
  Result<> check_exits();

 private:
  struct Child {
    LocalNode node;
    pid_t process = 0;
    std::uintmax_t initial_log_size = 0;
    std::optional<int> wait_status;
  };

  std::vector<Child> children_;
};

}  // namespace vrlog::cli
