#pragma once

#include <atomic>
#include <memory>
#include <set>

#include "base/histogram.h"
#include "io/event_loop.h"
#include "kafka/backend.h"
#include "kafka/bulk_queue.h"
#include "kafka/producer_arrivals.h"
#include "kafka/quota_ledger.h"
#include "kafka/traffic_meter.h"
#include "vsr/request.h"

namespace vrlog::kafka {

// docs/reference/kafka.md explains each limit. Budgets are per Server.
struct ServerOptions {
  NodeId node_id;
  // Clients must authenticate with SASL, and then have only the rights of their Account.
  bool requires_authentication = false;
  // Whether clients may list and change credentials if requires_authentication is false.
  bool allows_anonymous_user_access = true;
  // Whether transactional producers can start.
  bool allows_transactions = true;
  Duration authentication_timeout = 10s;
  // Closes a connection that stops sending in the middle of a request.
  Duration incomplete_request_timeout = 30s;
  // Limits node_connection_count.
  std::uint64_t max_connection_count = 100'000;
  std::uint32_t max_request_size = 32U << 20U;
  // Caps the record bytes of one Fetch response, except for its first batch.
  std::uint32_t max_fetch_size = 8U << 20U;
  // Limits incomplete requests and, separately, appends that wait for their commit.
  std::uint64_t input_budget = std::uint64_t{64} << 20U;
  // Limits responses that are being read from partitions or wait for their clients.
  std::uint64_t output_budget = std::uint64_t{128} << 20U;
  // Shared by the Servers of one node.
  std::shared_ptr<QuotaLedger> quota_ledger = std::make_shared<QuotaLedger>();
  std::shared_ptr<BulkQueue> bulk_queue = std::make_shared<BulkQueue>();
  std::shared_ptr<ProducerArrivals> producer_arrivals = std::make_shared<ProducerArrivals>();
  std::shared_ptr<std::atomic_uint64_t> node_connection_count =
      std::make_shared<std::atomic_uint64_t>();
};

struct ServerStatistics {
  // Gauges.
  std::uint64_t connection_count = 0;
  std::uint64_t incomplete_input_size = 0;
  std::uint64_t pending_append_size = 0;
  std::uint64_t output_size = 0;

  // Counters.
  std::uint64_t refused_connection_count = 0;
  // Connections that the server closed: malformed input, a timeout, or the order of refusals.
  std::uint64_t aborted_connection_count = 0;
  std::uint64_t detached_connection_count = 0;
  std::uint64_t failed_authentication_count = 0;
  std::uint64_t failed_handshake_count = 0;
  std::uint64_t denied_access_count = 0;
  std::uint64_t request_count = 0;
  std::uint64_t appended_batch_count = 0;
  std::uint64_t appended_record_count = 0;
  std::uint64_t appended_byte_count = 0;
  std::uint64_t refused_batch_count = 0;
  std::uint64_t fetched_byte_count = 0;
  // Requests that were refused so that their clients would leave a node.
  std::uint64_t hint_count = 0;
  // Large Produce requests that waited so that other clients would not.
  std::uint64_t deferred_request_count = 0;
  // Requests after which a quota paused the connection.
  std::uint64_t throttled_request_count = 0;
  // From the dispatch of a batch to its acknowledgement.
  LatencyHistogram append_latency;
};

// A client connection between two Servers of one process. Destroying it closes the connection.
class DetachedConnection {
 public:
  virtual ~DetachedConnection() = default;
};

// Serves the Kafka clients of one shard. Call it only on that shard.
class Server {
 public:
  using ExportCallback = Function<void(std::unique_ptr<io::Socket> socket, Buffer session)>;
  using DetachCallback = Function<void(std::unique_ptr<DetachedConnection>)>;

  virtual ~Server() = default;

  // Serves a newly accepted connection, or closes it if there are max_connection_count already.
  virtual void adopt_socket(std::unique_ptr<io::Socket> socket) = 0;

  // Passes each connection to on_connection once none of its appends is in progress, and then calls
  // on_done. A request that only waits (Fetch, JoinGroup) travels in the session, and the importer
  // answers it. on_connection is kept, and also receives any socket that is adopted later.
  virtual void export_connections(ExportCallback on_connection, Task on_done) = 0;
  // Continues an exported connection. It is closed if session does not decode.
  virtual void import_connection(std::unique_ptr<io::Socket> socket, const Buffer& session) = 0;

  // Passes fraction of the connections, rounded down, to on_connection, each once it has no request
  // in progress. Successive calls select them in rotation, and each cancels the previous one.
  virtual void detach_connections(double fraction, DetachCallback on_connection) = 0;
  // No callback of an earlier detach_connections runs after this call.
  virtual void cancel_detaching() = 0;
  virtual void attach_connection(std::unique_ptr<DetachedConnection> connection) = 0;

  // Makes clients leave avoided_nodes and, if should_shed, this node, as far as that is harmless.
  virtual void move_clients(std::set<NodeId> avoided_nodes, bool should_shed) = 0;
  // Closes each connection of a producer without idempotence that has no request in progress. The
  // client then refreshes its metadata, and the move costs its batches one retry instead of two.
  virtual void close_idle_producers() = 0;
  virtual void expect_bootstrap_client(BootstrapClient client) = 0;

  virtual const ServerStatistics& get_statistics() const = 0;
  virtual TrafficSample take_traffic_sample() = 0;
};

// loop, router and backend must outlive the Server, and router must not call back after it.
std::unique_ptr<Server> create_server(const ServerOptions& options, io::EventLoop& loop,
                                      vsr::RequestRouter& router, Backend& backend);

}  // namespace vrlog::kafka
