#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>

#include "node/node.h"
#include "node/process/channel.h"

namespace vrlog::node {

// Moves exported client connections from the shards to a successor. Thread-safe.
class ConnectionSender {
 public:
  void add_connection(ExportedConnection connection);
  void finish_connections();

  // Sends connections as they arrive, until the last one or deadline. After a failure, a call with
  // another channel continues with the connections that remain.
  Result<> send_connections(Channel& channel, MonotonicTime deadline);

 private:
  std::optional<ExportedConnection> take_connection(MonotonicTime deadline);

  std::mutex mutex_;
  std::condition_variable has_changed_;
  std::deque<ExportedConnection> connections_;
  bool is_finished_ = false;
};

// Passes on what send_connections sends.
Result<> receive_connections(Channel& channel, bool requires_tls,
                             Function<void(ExportedConnection)> on_connection);

}  // namespace vrlog::node
