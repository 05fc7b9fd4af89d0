#pragma once

#include <algorithm>
#include <map>
#include <variant>
#include <vector>

#include "format/durable_state.h"
#include "format/features.h"
#include "format/support.h"

// The stored types of record tables, checkpoint files and node files. See
// docs/internals/formats.md.
namespace vrlog::storage {

// A byte position in the WAL. It increases forever; the file position is this modulo the ring size.
using WalPosition = std::uint64_t;

// These keep a ReplicaRecord and a ShardRecord within one slot.
inline constexpr std::size_t kMaxLostHeadCount = 6;
inline constexpr std::size_t kMaxReportedDamageCount = 32;

// Returns false, and changes nothing, if that would exceed kMaxLostHeadCount.
inline bool add_lost_head(std::vector<format::LostEntry>& heads, const format::LostEntry& head) {
  const auto same_view =
      std::ranges::find(heads, head.prepared_in, &format::LostEntry::prepared_in);
  if (same_view != heads.end()) {
    // The entries of one view form one chain, so the highest head implies the others.
    *same_view = std::max(*same_view, head);
    return true;
  }
  if (heads.size() >= kMaxLostHeadCount) return false;
  heads.push_back(head);
  return true;
}

// It keeps a NodeRecord within one slot.
inline constexpr std::size_t kMaxVolumeCount = 24;

// What each data directory of a node knows about one of them.
struct VolumeRecord {
  // It has durably reached a DiskGeneration with this boot count.
  std::uint16_t boot_count = 0;
  // Writes of the node record and the node files have completed without it.
  bool is_stale = false;

  bool operator==(const VolumeRecord&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("boot_count", self.boot_count);
    field("is_stale", self.is_stale);
  }
};

struct VolumeList {
  // Increases with each change.
  std::uint32_t revision = 0;
  // By directory_id: the data directories that the last boot used. Empty if it used only one.
  std::map<std::uint64_t, VolumeRecord> records;

  bool operator==(const VolumeList&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("revision", self.revision);
    field("records", self.records);
  }
};

struct NodeRecord {
  NodeId node_id;
  ClusterId cluster_id;
  DiskId disk_id;
  // Random and constant. It binds the shards' record tables to this record.
  std::uint64_t directory_id = 0;
  std::uint32_t shard_count = 0;
  // How often the directory was found to be a copy or an old state of itself.
  std::uint32_t restore_count = 0;
  // The version of node-wide files and messages.
  FormatVersion format_level;
  // A build whose highest version is below this refuses the directory. At least format_level.
  FormatVersion format_floor;
  // The fingerprints of the versions up to format_floor. Storage maintains it.
  format::FormatSupport support;
  // Not 0 while the shards of a committed change of shard_count are being renamed.
  std::uint32_t next_shard_count = 0;
  VolumeList volumes;

  // The version of the record's frame. A build that would misread the directory cannot decode it.
  FormatVersion get_frame_version() const {
    const bool is_plain = next_shard_count == 0 && volumes == VolumeList{};
    return is_plain ? format_level : std::max(format_level, get_first_version(Feature::kVolumes));
  }

  bool operator==(const NodeRecord&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("node_id", self.node_id);
    field("cluster_id", self.cluster_id);
    field("disk_id", self.disk_id);
    field("directory_id", self.directory_id);
    field("shard_count", self.shard_count);
    field("restore_count", self.restore_count);
    field("format_level", self.format_level);
    field("format_floor", self.format_floor);
    field("support", self.support);
    field("next_shard_count", self.next_shard_count, Feature::kVolumes);
    field("volumes", self.volumes, Feature::kVolumes);
  }
};

enum class WalPhase : std::uint8_t {
  // Writes may follow durable_position.
  kOpen,
  // The shard stopped cleanly at durable_position.
  kClosed,
  // Boot chose durable_position as the head, and is overwriting what follows it.
  kErasing,
};
BOOST_DESCRIBE_ENUM(WalPhase, kOpen, kClosed, kErasing)

struct WalRecord {
  std::uint64_t size = 0;
  // Part of every sector checksum, so that no sector of another ring is valid in this one.
  std::uint32_t salt = 0;
  // Boot reads from here. The ring never overwrites this position.
  WalPosition tail = 0;
  // Every write below this position has completed.
  WalPosition durable_position = 0;
  // The sum of all undecidable writes that boots have discarded. Peers may have heard of them, so
  // the position that is reported to peers includes it.
  std::uint64_t discarded_size = 0;
  WalPhase phase = WalPhase::kOpen;
  // Fingerprints of the damaged writes that a boot has already added to the replicas' records.
  std::vector<Checksum> reported_damage;

  bool operator==(const WalRecord&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("size", self.size);
    field("salt", self.salt);
    field("tail", self.tail);
    field("durable_position", self.durable_position);
    field("discarded_size", self.discarded_size);
    field("phase", self.phase);
    field("reported_damage", self.reported_damage);
  }
};

// Slot 0 of a shard's record table.
struct ShardRecord {
  std::uint32_t slot_count = 0;
  // Below the node's restore_count until every replica of the shard is marked as restored.
  std::uint32_t restore_count = 0;
  std::uint64_t wal_inode = 0;
  std::int64_t wal_birth_time_ns = 0;
  WalRecord wal;

  bool operator==(const ShardRecord&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("slot_count", self.slot_count);
    field("restore_count", self.restore_count);
    field("wal_inode", self.wal_inode);
    field("wal_birth_time_ns", self.wal_birth_time_ns);
    field("wal", self.wal);
  }
};

struct ReplicaRecord {
  format::DurableState state;
  // Entries of the group below this position belong to an earlier replica.
  WalPosition first_wal_position = 0;
  // Every write below this position had completed when the record was written.
  WalPosition durable_wal_position = 0;

  static void visit_fields(auto& self, auto& field) {
    field("state", self.state);
    field("first_wal_position", self.first_wal_position);
    field("durable_wal_position", self.durable_wal_position);
  }
};

// A replica that has no agreement state.
struct ReplicaTombstone {
  GroupId group;
  // True: its directory is being deleted. False: its record was lost or is being replaced.
  bool is_removed = false;

  static void visit_fields(auto& self, auto& field) {
    field("group", self.group);
    field("is_removed", self.is_removed);
  }
};

struct FreeSlot {
  static void visit_fields(auto& /*self*/, auto& /*field*/) {}
};

using SlotContent =
    std::variant<FreeSlot, NodeRecord, ShardRecord, ReplicaRecord, ReplicaTombstone>;

struct RecordSlot {
  static constexpr format::FrameType kFrameType{0x0201};

  // table_id and index expose a misdirected write.
  std::uint64_t table_id = 0;
  std::uint32_t index = 0;
  // The number of the table-wide batch that wrote this content.
  std::uint64_t sequence = 0;
  // The frame checksum of the slot's previous content.
  Checksum parent;
  SlotContent content;

  static void visit_fields(auto& self, auto& field) {
    field("table_id", self.table_id);
    field("index", self.index);
    field("sequence", self.sequence);
    field("parent", self.parent);
    field("content", self.content);
  }
};

struct CheckpointFile {
  static constexpr format::FrameType kFrameType{0x0202};

  GroupId group;
  format::CheckpointId id;
  Buffer content;

  static void visit_fields(auto& self, auto& field) {
    field("group", self.group);
    field("id", self.id);
    field("content", self.content);
  }
};

struct NodeFile {
  static constexpr format::FrameType kFrameType{0x0203};

  std::string name;
  Buffer content;

  static void visit_fields(auto& self, auto& field) {
    field("name", self.name);
    field("content", self.content);
  }
};

// Bytes that the caller encoded at version.
struct VersionedContent {
  Buffer content;
  FormatVersion version;

  bool operator==(const VersionedContent&) const = default;
};

}  // namespace vrlog::storage
