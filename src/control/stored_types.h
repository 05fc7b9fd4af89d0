#pragma once

#include "control/reports.h"
#include "format/envelope.h"
#include "format/features.h"

namespace vrlog::control {

// The last VolumeReport of one data directory, and the process that sent it.
struct VolumeWitness {
  std::uint64_t directory_id = 0;
  net::ProcessId process_id;
  std::uint32_t restore_count = 0;
  std::vector<std::uint64_t> positions;

  bool operator==(const VolumeWitness&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("directory_id", self.directory_id);
    field("process_id", self.process_id);
    field("restore_count", self.restore_count);
    field("positions", self.positions);
  }
};

// The last WAL positions that the control primary heard from a process.
struct WalWitness {
  DiskId disk_id;
  net::ProcessId process_id;
  std::vector<std::uint64_t> positions;
  // The volumes of that process, and then those that only earlier ones had.
  std::vector<VolumeWitness> volumes;

  bool operator==(const WalWitness&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("disk_id", self.disk_id);
    field("process_id", self.process_id);
    field("positions", self.positions);
    field("volumes", self.volumes, Feature::kVolumePositions);
  }
};

// The body of a control group entry. It holds the primary's decisions, not the requests behind
// them, so builds with different placement or validation rules apply it alike. A snapshot of the
// state machine is a Command too.
struct Command {
  std::vector<MetadataDelta> deltas;
  std::map<NodeId, WalWitness> witnesses;

  static void visit_fields(auto& self, auto& field) {
    field("deltas", self.deltas);
    field("witnesses", self.witnesses);
  }
};

struct MetadataFile {
  static constexpr format::FrameType kFrameType{0x0510};

  // With base_checksum, it holds only the records that have changed since that base.
  MetadataDelta snapshot;
  // The envelope checksum of another MetadataFile, which is a whole snapshot.
  std::optional<Checksum> base_checksum;

  static void visit_fields(auto& self, auto& field) {
    field("snapshot", self.snapshot);
    field("base_checksum", self.base_checksum, Feature::kMetadataBase);
  }
};

struct ProducerIdFile {
  static constexpr format::FrameType kFrameType{0x0511};

  DiskId disk_id;
  MetadataVersion block;
  // No ID at or above this index of the block has been issued.
  std::uint64_t reserved_count = 0;

  static void visit_fields(auto& self, auto& field) {
    field("disk_id", self.disk_id);
    field("block", self.block);
    field("reserved_count", self.reserved_count);
  }
};

// Returns the value in a node-wide file, or nothing if the file is missing or damaged.
template <typename File>
std::optional<File> parse_node_file(const Buffer& content, format::VersionRange versions) {
  Result<File> file = format::parse_frame(content, versions).and_then(format::decode_frame<File>);
  if (!file) return std::nullopt;
  return *std::move(file);
}

}  // namespace vrlog::control
