#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"
#include "format/version.h"

namespace vrlog::vsr {

// How often the host calls Replica::handle_tick and Replica::collect_heartbeats.
inline constexpr Duration kTickInterval = 50ms;
inline constexpr Duration kHeartbeatInterval = 100ms;
// A replica whose last heartbeats are older than this many failure timeouts is not quiescent, so a
// peer's heartbeat makes the host send new ones. Release 1.5.0 expects them, and sends its own, at
// this interval.
inline constexpr int kQuiescentIntervalFactor = 4;
// On a node that has not failed, a replica may be silent, or take to start its view, for this many
// failure timeouts. Such a node is usually overloaded, and a view change would add to its load.
inline constexpr int kReplicaTimeoutFactor = 20;

// A partner's cover and a control replica's saved witness prove a rebooted disk for at most this
// long. See journal/design/proof-leases.md.
inline constexpr Duration kProofLeaseDuration = 10min;
// An attestation waits this much longer, because the clocks of two machines differ.
inline constexpr Duration kProofLeaseMargin = 10s;

// The members that a replica needs after a boot, when its disk may have been rolled back.
enum class ColdStartQuorum : std::uint8_t {
  kMajority,
  // One more than a majority: 3 of 3, or 4 of 5.
  kStrict,
};

struct ReplicaOptions {
  // A node that is silent, or a write that is incomplete, for this long has failed.
  Duration failure_timeout = 500ms;
  // How long after a boot a view change needs every member.
  Duration boot_wait = 2s;
  ColdStartQuorum cold_start_quorum = ColdStartQuorum::kStrict;
  // How long a member of three is absent before the other two pair.
  Duration pairing_delay = 55s;
  // The number of offsets that one write of the durable record reserves.
  std::int64_t offset_block_size = 1 << 20;
  // can_propose is false while the unapplied or unwritten entries reach this many bytes.
  std::size_t max_pipeline_size = 4 << 20;
  // An Entries message ends with the entry that reaches this many bytes.
  std::size_t fetch_window_size = 1 << 20;
  format::VersionRange readable_versions = format::kSupportedVersions;

  Duration get_quiescent_interval() const { return kQuiescentIntervalFactor * failure_timeout; }
};

}  // namespace vrlog::vsr
