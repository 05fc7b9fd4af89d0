#pragma once

#include <sys/types.h>

#include <memory>

#include "node/config/config.h"
#include "node/process/channel.h"
#include "node/process/supervision.h"

namespace vrlog::node {

// A child `node start` process that takes its instructions from a channel. Destroying the object
// kills the process, unless it was detached.
class SuccessorProcess {
 public:
  // Runs binary, and returns once it has passed its preflight. It has then changed nothing, and
  // waits for a BootRequest. A stop request in signals, which may be null, ends any wait.
  // The process uses config_content in place of the present content of source.path.
  static Result<std::unique_ptr<SuccessorProcess>> start_process(
      const std::string& binary, const ConfigSource& source, const PreflightRequest& request,
      SignalQueue* signals, const std::optional<std::string>& config_content = {});

  SuccessorProcess(pid_t process, Channel channel, SignalQueue* signals)
      : process_(process), channel_(std::move(channel)), signals_(signals) {}
  ~SuccessorProcess();

  Result<> wait_for_step(TakeoverStep expected_step, MonotonicTime deadline);
  // Waits for the process to exit, and kills it after grace_period. Returns its wait status, or
  // kTimeout if it survives that.
  Result<int> wait_for_exit(Duration grace_period);
  // Sends SIGTERM, and ends any wait of the process for this one.
  void request_stop();
  void detach_process() { wait_status_ = 0; }

  pid_t get_process_id() const { return process_; }
  Channel& get_channel() { return channel_; }
  const ChannelHello& get_hello() const { return hello_; }

 private:
  Result<> run_preflight(const PreflightRequest& request);
  // Returns whether the process has exited within timeout.
  bool reap_process(Duration timeout);
  // Replaces the error of a closed channel with the way in which the process ended.
  Error explain_error(Error error);

  pid_t process_;
  Channel channel_;
  SignalQueue* signals_;
  ChannelHello hello_;
  std::optional<int> wait_status_;
};

// Replaces this process with a new `node start` of the same binary. It returns only on failure.
Error restart_own_process(const ConfigSource& source);

// Returns the channel to the parent if start_process started this process.
std::optional<Channel> take_predecessor_channel();
// Returns the config_content with which a predecessor has started this process.
std::optional<std::string> take_config_content();

}  // namespace vrlog::node
