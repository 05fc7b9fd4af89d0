#pragma once

#include "kafka/connection/server_context.h"

namespace vrlog::kafka {

class Connection;

// Finds out whether the client of one connection still waits for its Produce responses.
//
// A producer that times out closes its connection, and continues on a new one. Its kernel still
// delivers the requests of the old one, and the close only follows them. A delayed batch without
// idempotence is therefore held if a newer connection of its client ID has appended. A probe sends
// the first byte of the next response, which is 0 and known in advance. An open socket acknowledges
// that byte, and a closed one answers with a reset.
class ClientLiveness final : public vsr::RequesterConnection {
 public:
  enum class Verdict : std::uint8_t { kConnected, kLeft, kNeedsProbe };

  ClientLiveness(ServerContext& context, Connection& connection)
      : context_(context), connection_(connection) {}

  // The delay of the first batch counts from time. That is the start of a new connection, or the
  // last output of one that comes from another process or event loop.
  void set_contact_time(MonotonicTime time) { contact_time_ = time; }
  bool has_client_left() override;
  // Precedes each request that has batches without idempotence, and a response.
  Verdict check_client();

  // Calls on_done(is_connected) later, once the output of this call or a later one is acknowledged.
  // has_output is false if the pipeline has not written any yet, and will call record_output.
  void start_probe(Function<void(bool)> on_done, bool has_output);
  void record_output() { has_probe_output_ = true; }
  bool is_probing() const { return on_probe_done_ != nullptr; }
  void cancel_probe();

 private:
  void poll_probe();
  void record_connected(MonotonicTime time);

  ServerContext& context_;
  Connection& connection_;
  // No connection that began to append before this time replaces this one. Absent before the first
  // batch.
  std::optional<MonotonicTime> connected_time_;
  MonotonicTime contact_time_;
  MonotonicTime probe_time_ = MonotonicTime::min();
  // The coarse time of the last system call of has_client_left.
  MonotonicTime close_check_time_ = MonotonicTime::min();
  bool has_left_ = false;
  bool has_probe_output_ = false;
  Function<void(bool)> on_probe_done_;
  std::unique_ptr<io::Timer> timer_;
};

}  // namespace vrlog::kafka
