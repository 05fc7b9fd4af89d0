#pragma once

#include <cstdint>
#include <string>

namespace vrlog::kafka {

// A Java producer that a Metadata response has told to open a bootstrap connection to this node.
struct BootstrapClient {
  // It has opened that connection, and has got MetadataHint::kSelectConnections on it.
  bool is_connected = false;
  std::string host;
  std::string client_id;
  // Of that Metadata request. A Java client has one counter for all its connections.
  std::int32_t correlation_id = 0;

  auto operator<=>(const BootstrapClient&) const = default;
};

}  // namespace vrlog::kafka
