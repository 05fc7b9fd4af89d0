#pragma once

#include <latch>
#include <thread>

#include "io/linux/listener_table.h"

namespace vrlog::io {

// Keeps the endpoints of a listener's connections in a file, and resets those that the file has at
// boot. A client that waits for a response sends nothing, so it cannot notice that a power loss has
// ended its connection. The file is soft state: without it, clients wait for their timeouts.
class ClientEndpoints {
 public:
  // Starts an idle thread, so that a lack of threads fails the boot and not a serving node.
  // should_reset is false after a takeover.
  ClientEndpoints(std::string path, ListenerTable& listeners, Address address, bool should_reset);
  ~ClientEndpoints();

  // listeners must listen on address by now.
  void start_tracking();

 private:
  void maintain_file(const std::stop_token& stop_token, bool should_reset);

  std::string path_;
  ListenerTable& listeners_;
  Address address_;
  std::latch start_latch_{1};
  std::jthread thread_;
};

}  // namespace vrlog::io
