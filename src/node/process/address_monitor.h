#pragma once

#include <string>

#include "node/config/config.h"

namespace vrlog::node {

// Records NodeProblem::kNewAddress while clients may resolve the node's advertised name to the IP
// address of an earlier process. See journal/design/new-addresses.md.
class AddressMonitor {
 public:
  // It must precede the boot. config must outlive the monitor.
  explicit AddressMonitor(const NodeConfig& config);

  // Call it every few seconds. It does not wait for a name server.
  void poll_address(bool has_had_clients);

 private:
  void start_lookup() const;
  void record_problem();

  const io::Address& address_;
  Duration client_address_ttl_;
  // The file has the name, and the address of this machine under which clients have used it.
  std::string path_;
  MonotonicTime boot_time_ = std::chrono::steady_clock::now();
  // When the last client forgets the previous address.
  MonotonicTime expiry_time_ = boot_time_;
  // The name has not been seen to lead to this machine since the address changed.
  bool is_name_outdated_ = false;
  bool is_finished_ = false;
};

}  // namespace vrlog::node
