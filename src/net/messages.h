#pragma once

#include "format/envelope.h"
#include "net/identity.h"

// The frames that manage a connection. Builds with disjoint format ranges must be able to tell each
// other so, and therefore every build sends and reads them at kHandshakeVersion.
namespace vrlog::net {

inline constexpr FormatVersion kHandshakeVersion = format::kFormat1;

// The first frame in each direction. The accepting side answers even if it refuses the connection,
// so that both sides can name the reason.
struct Hello {
  static constexpr format::FrameType kFrameType{0x0301};

  PeerIdentity identity;
  std::uint32_t shard_index = 0;
  // Absent for a probe, which ends after the two Hello frames.
  std::optional<Lane> lane;

  static void visit_fields(auto& self, auto& field) {
    field("identity", self.identity);
    field("shard_index", self.shard_index);
    field("lane", self.lane);
  }
};

// The sending shard has moved its lane to this connection. The receiver then ignores the lane's
// connections of lower generations, whose frames would arrive out of order.
struct StartSending {
  static constexpr format::FrameType kFrameType{0x0302};

  std::uint64_t generation = 0;

  static void visit_fields(auto& self, auto& field) { field("generation", self.generation); }
};

// The sender has joined a cluster since its Hello.
struct ClusterJoined {
  static constexpr format::FrameType kFrameType{0x0303};

  ClusterId cluster_id;

  static void visit_fields(auto& self, auto& field) { field("cluster_id", self.cluster_id); }
};

struct Keepalive {
  static constexpr format::FrameType kFrameType{0x0304};

  static void visit_fields(auto& /*self*/, auto& /*field*/) {}
};

// The sender closes the connection but keeps running, so the close is not a process failure.
struct CloseNotice {
  static constexpr format::FrameType kFrameType{0x0305};

  static void visit_fields(auto& /*self*/, auto& /*field*/) {}
};

}  // namespace vrlog::net
