#pragma once

#include "base/checksum.h"
#include "base/ids.h"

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
