#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <vector>

#include "partition/context.h"

namespace vrlog::partition {

// Decides on the primary whether a batch without idempotence keeps its producer's order.
//
// A producer has one connection to each node for a partition's batches, so only a batch that came
// through another node can overtake one of its batches. That batch was stored after the overtaken
// one's connection was opened, and after all earlier batches of that connection. Every batch that
// fits this description is refused, whatever Metadata has named and however long it was delayed.
// See journal/design/order-without-idempotence.md.
class UnsequencedOrder {
 public:
  explicit UnsequencedOrder(Context& context) : context_(context) {}

  void start_leading();
  // Returns false if a later batch of the same producer may be stored below next_offset.
  bool admit_batch(const vsr::Origin& origin, Offset next_offset);
  // An admitted batch was added to the open entry, which has log_time and now ends at end_offset.
  void record_batch(const vsr::Origin& origin, Offset end_offset, LogTime log_time);
  // Returns AppendCommand::origins of the open entry, which is being proposed or discarded.
  std::vector<BatchOrigin> take_entry_origins() { return std::exchange(entry_origins_, {}); }
  // Commits the log time, which tells the next primary how old the stored batches are.
  void prepare_handover();

 private:
  // Returns a log time at which the connection of origin was not open yet.
  LogTime estimate_connect_time(const vsr::Origin& origin) const;

  Context& context_;
  // Includes the proposed batches.
  OriginTable origins_;
  std::vector<BatchOrigin> entry_origins_;
  // The nonces of the last refused connections. Their batches in flight must not be stored ahead
  // of the retry. The first set replaces the second when it is full.
  std::array<absl::flat_hash_set<std::uint64_t>, 2> refused_connections_;
  LogTime next_commit_time_;
};

}  // namespace vrlog::partition
