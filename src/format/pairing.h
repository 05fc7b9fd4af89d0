#pragma once

#include <boost/describe/enum.hpp>
#include <cstdint>

#include "base/ids.h"

namespace vrlog::format {

// A replica passes through a subset of these in each round, in this order.
enum class PairingPhase : std::uint8_t {
  kUnpaired,
  // In this and the later phases, the replica forms no majority without its partner.
  kPromised,
  // The partner has promised the same, and the replica holds every committed entry.
  kPaired,
  // The replica no longer relies on the partner's promise.
  kReleasing,
};
BOOST_DESCRIBE_ENUM(PairingPhase, kUnpaired, kPromised, kPaired, kReleasing)

// An agreement between two of three members while the third is absent. See
// docs/internals/protocol.md.
struct Pairing {
  std::uint32_t round = 0;
  PairingPhase phase = PairingPhase::kUnpaired;
  // NodeId{} in PairingPhase::kUnpaired.
  NodeId partner;
  // The promise ends once the control group has a later registration of the third member's node.
  std::uint64_t registration_version = 0;

  bool has_partner() const { return phase != PairingPhase::kUnpaired; }
  // Whether the replica relies on the promise of its partner, or may come to in this round.
  bool is_active() const { return has_partner() && phase != PairingPhase::kReleasing; }

  bool operator==(const Pairing&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("round", self.round);
    field("phase", self.phase);
    field("partner", self.partner);
    field("registration_version", self.registration_version);
  }
};

}  // namespace vrlog::format
