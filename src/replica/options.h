#pragma once

#include <cstdint>
#include <string>

#include "base/ids.h"
#include "base/time.h"
#include "format/version.h"
#include "storage/options.h"
#include "storage/segment/segment_cache.h"
#include "vsr/options.h"

namespace vrlog::replica {

// The options of a node that its replicas use.
struct HostOptions {
  NodeId node_id;
  // It differs between any two binaries.
  std::string build_id;
  format::VersionRange format_versions = format::kSupportedVersions;

  vsr::ReplicaOptions replica;
  storage::StorageOptions storage;
  storage::SegmentOptions segments;

  Duration tick_interval = vsr::kTickInterval;
  Duration heartbeat_interval = vsr::kHeartbeatInterval;
  // How long a request waits for its group to have a reachable primary.
  Duration request_hold_timeout = 5s;
  // A replica with unsaved entries takes a checkpoint at least this often.
  Duration checkpoint_interval = 60s;
  // Committed entries that each shard keeps in memory for peers that are catching up.
  std::uint64_t entry_cache_size = std::uint64_t{16} << 20U;
  std::uint64_t transfer_chunk_size = std::uint64_t{1} << 20U;
  // The pause before each pass of the scrubber.
  Duration scrub_interval = 10min;
  // Ticks, and events for all replicas of a shard, reach this many at once, and the others in
  // background jobs. The simulator lowers it.
  std::size_t replica_batch_size = 32;
  // An idle replica needs no visit. As a safeguard, a shard still activates this many in each
  // second, but none more than once in a quiescent interval. The simulator also sets it to 0.
  std::size_t idle_audit_rate = 50;
  // A larger snapshot is encoded and decoded off the event loop. The simulator lowers it.
  std::size_t max_inline_snapshot_size = 32 << 10;
};

}  // namespace vrlog::replica
