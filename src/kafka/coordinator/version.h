#pragma once

#include <algorithm>
#include "base/checksum.h"

#include "base/ids.h"
#include "base/time.h"

namespace vrlog::kafka {

// Orders the events of one coordinator partition, across its primaries. No value is assigned twice.
struct CoordinatorVersion {
  LeaderEpoch leader_epoch;
  std::uint64_t sequence = 0;

  auto operator<=>(const CoordinatorVersion&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("leader_epoch", self.leader_epoch);
    field("sequence", self.sequence);
  }
};

// CoordinatorVersion::sequence follows the primary's clock, in units of this duration.
inline constexpr Duration kSequenceInterval = 100ns;

// Returns a version below all that were assigned less than age before latest, in its leader epoch.
// The clocks of the two nodes may run at rates that differ by an eighth.
constexpr CoordinatorVersion subtract_age(CoordinatorVersion latest, Duration age) {
  const std::uint64_t count = (age + (age / 8)) / kSequenceInterval;
  return {latest.leader_epoch, latest.sequence - std::min(count, latest.sequence)};
}

// What one client connection has learned from a coordinator partition.
//
// Invariant: the client was still connected after the node received latest_version. Whatever it
// changes after abandoning a request therefore has a higher version than the request's token.
struct FencingToken {
  // Assigned to the connection's first query, so it identifies and orders connections.
  CoordinatorVersion connection_version;
  CoordinatorVersion latest_version;

  static void visit_fields(auto& self, auto& field) {
    field("connection_version", self.connection_version);
    field("latest_version", self.latest_version);
  }
};

// When and by whom offsets were committed.
struct CommitOrigin {
  CoordinatorVersion version;
  CoordinatorVersion connection_version;
  // Of the member ID and the generation. Zero for a client that is not a member.
  Checksum member_checksum;

  static void visit_fields(auto& self, auto& field) {
    field("version", self.version);
    field("connection_version", self.connection_version);
    field("member_checksum", self.member_checksum);
  }
};

}  // namespace vrlog::kafka
