#pragma once

#include "base/lifetime.h"
#include "replica/replica_context.h"

namespace vrlog::replica {

// Compares one replica's committed history with a peer's, and changes nothing. An error means that
// the peer did not answer. No callback runs inside the call that takes it.
class HistoryComparer {
 public:
  using Callback = Function<void(Result<Ancestry>)>;

  HistoryComparer(ReplicaContext& context, const HostedReplica& replica)
      : context_(context), replica_(replica) {}

  // Compares the lineages, and the last common records if those prove nothing.
  void compare_logs(NodeId peer, Callback on_done);
  // Compares the last records below end that both store.
  void compare_last_records(NodeId peer, Offset end, Callback on_done);
  // Compares the first megabytes of range. The result is kUnknown if they are unreadable here.
  void compare_range(NodeId peer, vsr::OffsetRange range, Callback on_done);

 private:
  vsr::RecordStore* get_records() const;

  ReplicaContext& context_;
  const HostedReplica& replica_;
  Lifetime lifetime_;
};

}  // namespace vrlog::replica
