#pragma once

#include "kafka/connection/server_context.h"

namespace vrlog::kafka {

// Returns this node, and then the avoided nodes with its address, so that no new connection waits.
std::vector<protocol::Broker> list_rebootstrap_brokers(const ServerContext& context);

// The state of a connection between MetadataHint::kOpenBootstrapConnection and kRebootstrap.
//
// Java closes only the connections to listed brokers, but can send a Metadata request to any listed
// broker. The avoided nodes are therefore listed by a Produce response, once the last Metadata
// request has arrived behind that Produce request.
class JavaRebootstrap {
 public:
  JavaRebootstrap(ServerContext& context, BootstrapClient client);

  // Whether the client has opened its bootstrap connection to this node.
  bool poll_bootstrap_connection();

  // Whether the request in the first frame_size bytes of input should wait for the next request.
  bool should_hold_request(Bytes input, std::size_t frame_size);
  bool is_holding_request() const { return hold_time_.has_value(); }
  // Returns true, and holds no further request, if one has waited too long.
  bool expire_held_request();

  bool should_refuse_batch() const { return stage_ == Stage::kRefusing || should_list_nodes(); }
  bool should_list_nodes() const { return stage_ == Stage::kListedByProduce; }
  // Returns false if a response has listed the avoided nodes. Otherwise the caller's must.
  bool claim_node_listing();

 private:
  enum class Stage : std::uint8_t {
    kConnecting,
    kRefusing,
    // No request has followed the held one, as with max.in.flight.requests.per.connection=1.
    kHoldExpired,
    kListedByProduce,
    kListedByMetadata,
  };

  ServerContext& context_;
  BootstrapClient client_;
  Stage stage_ = Stage::kConnecting;
  std::optional<MonotonicTime> hold_time_;
};

}  // namespace vrlog::kafka
