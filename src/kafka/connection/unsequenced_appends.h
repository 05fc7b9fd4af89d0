#pragma once

#include <map>
#include <set>

#include "kafka/connection/server_context.h"
#include "kafka/connection/session.h"

namespace vrlog::kafka {

class Connection;

// One connection's side of partition::UnsequencedOrder. It describes the origin of each batch
// without idempotence, and chooses the cheapest way in which the client recovers from a refusal.
//
// A connection is misdirected for a partition if this node would name another one as its leader.
// Its client must refresh its metadata. Any other client needs a new connection.
class UnsequencedAppends {
 public:
  UnsequencedAppends(ServerContext& context, Session& session, Connection& connection)
      : context_(context), session_(session), connection_(connection) {}

  vsr::Origin make_origin(GroupId partition);
  void record_stored_batch(GroupId partition, Offset base_offset);
  // Returns an error on which the client refreshes its metadata, or nothing if the connection must
  // close. After an error, partition refuses every later batch of this connection.
  std::optional<protocol::KafkaError> redirect_client(GroupId partition);
  // Returns the partitions that the next Metadata response must show without a leader. librdkafka
  // can stay with a former leader for as long as every response names the same new one.
  std::set<GroupId> take_stuck_partitions() { return std::exchange(stuck_partitions_, {}); }

 private:
  bool is_misdirected(GroupId partition);

  ServerContext& context_;
  Session& session_;
  Connection& connection_;
  // When redirect_client first returned an error for each partition.
  std::map<GroupId, MonotonicTime> redirection_times_;
  std::set<GroupId> stuck_partitions_;
};

}  // namespace vrlog::kafka
