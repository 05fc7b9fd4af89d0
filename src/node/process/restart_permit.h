#pragma once

#include "node/process/messages.h"
#include "node/process/node_runtime.h"

namespace vrlog::node {

// This node's request to the control group for permission to restart.
class RestartPermit {
 public:
  // See UpgradeRequester::requires_control_group.
  RestartPermit(NodeRuntime& runtime, bool requires_control_group)
      : runtime_(runtime), requires_control_group_(requires_control_group) {}

  // Returns the reason to wait and call again, or nothing if the node may restart on the build of
  // target. An error ends the upgrade.
  Result<std::optional<std::string>> request_permit(const ChannelHello& target);
  // The delay before the next request_permit.
  Duration get_poll_interval() const { return poll_interval_; }
  // How long the peers need to learn of the granted permit.
  Duration get_delivery_delay() const { return delivery_delay_; }
  // Ends the permit or the request, if this object made one.
  void withdraw_request();

 private:
  NodeRuntime& runtime_;
  bool requires_control_group_;
  bool was_requested_ = false;
  std::optional<std::uint64_t> abort_count_;
  Duration poll_interval_ = 100ms;
  Duration delivery_delay_{};
};

// Lets the next node restart, but not on failed_build. A failure is only logged.
void release_permit(NodeRuntime& runtime, const std::optional<FailedBuild>& failed_build);

}  // namespace vrlog::node
