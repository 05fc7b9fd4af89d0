#pragma once

#include <optional>

#include "control/roll_order.h"
#include "node/process/node_process.h"

namespace vrlog::node {

// Performs this node's part of `vrlog upgrade start` on the main thread.
class RollFollower {
 public:
  explicit RollFollower(NodeProcess& process) : process_(process) {}

  // Checks the roll's binary or upgrades to it, as the latest order says. Call it after each change
  // of the order, and periodically. The result is that of serve_upgrade.
  Result<bool> follow_order();
  // Keeps the roll from taking the exit of this process for a crash.
  void announce_stop();

 private:
  Result<bool> run_step(const control::RollOrder& order, const std::string& binary);
  void send_report(const control::RollOrder& order, nlohmann::json report);

  NodeProcess& process_;
  // A step that has not changed its order is repeated at retry_time_.
  std::optional<control::RollOrder> last_order_;
  MonotonicTime retry_time_;
};

}  // namespace vrlog::node
