#pragma once

#include <map>

#include "io/event_loop.h"
#include "replica/transfer/messages.h"

namespace vrlog::replica {

// Keeps each snapshot that a peer reads in parts, until its last part or a timeout.
class SnapshotSource {
 public:
  explicit SnapshotSource(io::EventLoop& loop) : loop_(loop) {}

  // Returns the snapshot_id for read_part, which is never 0.
  std::uint64_t add_snapshot(ReplicaSnapshot snapshot);
  Result<ReadSnapshotPart::Reply> read_part(const ReadSnapshotPart& arguments);

 private:
  struct RetainedSnapshot {
    ReplicaSnapshot snapshot;
    std::unique_ptr<io::Timer> expiry_timer;
  };

  io::EventLoop& loop_;
  std::map<std::uint64_t, RetainedSnapshot> snapshots_;
};

}  // namespace vrlog::replica
