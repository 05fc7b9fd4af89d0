#pragma once

#include <atomic>
#include <cstdint>
#include <string>

#include "base/time.h"
#include "format/support.h"
#include "io/disk.h"
#include "io/volatile_memory.h"

namespace vrlog::storage {

struct RecoveredReplica;
struct SupersededReplica;

inline constexpr std::uint64_t kMinWalSize = 128 << 10;

struct StorageOptions {
  // The size of each shard's WAL ring: a multiple of 4 KiB, at least kMinWalSize. It is fixed when
  // the directory is formatted. One write holds at most an eighth of it, and at most 8 MiB.
  std::uint64_t wal_size = 128 << 20;
  std::uint32_t max_wal_writes_in_flight = 2;
  // While a write is in flight, another starts once this many bytes are queued. WalOverlapPolicy
  // decides for the writes that have a copy.
  std::uint64_t min_overlapping_write_size = 128 << 10;
  // A write of at most this size is durable after one flush, and is written twice. A larger one is
  // written once, and waits for a second flush. See journal/design/one-flush.md.
  std::uint64_t max_copied_write_size = 128 << 10;
  // From this many groups with applied entries in the WAL, their checkpoints share state writes.
  std::size_t min_batching_group_count = 256;
  // From this many replicas in a shard, checkpoints carry the records of slow partitions. Fewer
  // replicas can sync their segments at each checkpoint without delaying the WAL.
  std::size_t min_carrying_replica_count = 128;
  // An idle shard declares its last write durable after one to two times this delay.
  Duration marker_delay = 50ms;
  // While a write or a group waits for WAL space, entries that stay unapplied for this long are
  // stalled.
  Duration stall_timeout = 200ms;
  // Moves every stalled entry to an overflow file, even from an empty ring. It only adds writes;
  // the simulator sets it because its entries are too small to fill a ring. See
  // journal/bugs/bug-421-wal-deadlock.md.
  bool should_always_overflow = false;
  // The disk is full while fewer bytes than this are available.
  std::uint64_t min_available_bytes = 256 << 20;
  // Each shard allocates a file of this size, and shrinks it when the disk becomes full.
  std::uint64_t reserve_file_size = 8 << 20;
  // The part of that file that pending segment writes cannot take. It is released in steps, for
  // node files and for overwrites of shared blocks.
  std::uint64_t kept_reserve_size = 0;
  Duration space_poll_interval = 1s;
};

struct DirectoryOptions {
  std::string path;
  // NodeId{} accepts the directory of any node.
  NodeId node_id;
  // An empty directory is formatted with it, and start_volumes applies it to the others.
  std::uint32_t shard_count = 1;
  // A directory that cannot change to shard_count counts as failed if the first one has that count.
  bool may_omit_volumes = true;
  // What the running build reads and writes.
  format::FormatSupport support;
  // False inspects a directory that a running node may hold. Such an inspection cannot be started,
  // and can report concurrent writes as damage.
  bool should_lock = true;
  StorageOptions storage;
  // Holds the ShardWitness of each shard. It may be null.
  io::VolatileMemory* volatile_memory = nullptr;
  // A process that keeps a witness has just released the directory, so it has stayed mounted.
  bool has_witnessing_predecessor = false;
  // Returns once the superseded replica at path may be deleted. Several directories need it.
  Result<> (*release_superseded)(io::Disk& disk, const std::string& path,
                                 const RecoveredReplica& replica,
                                 const SupersededReplica& evidence) = nullptr;
};

}  // namespace vrlog::storage
