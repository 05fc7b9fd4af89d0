#pragma once

#include <thread>

#include "io/linux/listener_table.h"

namespace vrlog::io {

// Keeps the endpoints of a listener's connections in a file, and resets those that the file has at
// boot. A client that waits for a response sends nothing, so it cannot notice that a power loss has
// ended its connection. The file is soft state: without it, clients wait for their timeouts.
class ClientEndpoints {
 public:
  // listeners must already listen on address. should_reset is false after a takeover.
  ClientEndpoints(std::string path, ListenerTable& listeners, Address address, bool should_reset);

 private:
  void maintain_file(const std::stop_token& stop_token, bool should_reset);

  std::string path_;
  ListenerTable& listeners_;
  Address address_;
  std::jthread thread_;
};

}  // namespace vrlog::io
