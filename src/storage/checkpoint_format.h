#pragma once

#include <optional>

#include "base/checksum.h"
#include "format/features.h"
#include "storage/records.h"

// The stored types of the checkpoint log, and what the host passes to it. See
// docs/internals/formats.md.
namespace vrlog::storage {

// The only frame of the log. content is a CheckpointRoot, a link or the batches of a run.
struct CheckpointPart {
  static constexpr format::FrameType kFrameType{0x0205};
  static constexpr FormatVersion kFirstVersion = get_first_version(Feature::kCheckpointLog);

  GroupId group;
  Buffer content;

  static void visit_fields(auto& self, auto& field) {
    field("group", self.group);
    field("content", self.content);
  }
};

// A part is named by its group and this checksum, never by its position.
inline Checksum compute_content_checksum(Bytes content, FormatVersion version) {
  return compute_checksum(content, Checksum{version.value});
}

// A run ends where the next one starts, and the last at the checkpoint's end_offset.
struct RunReference {
  Offset start;
  Checksum checksum;

  static void visit_fields(auto& self, auto& field) {
    field("start", self.start);
    field("checksum", self.checksum);
  }
};

// Converts between the checksum of a root and CheckpointId::content_checksum, in both directions.
// The ID of a checkpoint file is the checksum of its content, which a link of the log can have too.
inline Checksum complement_checksum(Checksum checksum) { return Checksum{~checksum.value}; }

// The part that a CheckpointId names.
struct CheckpointRoot {
  static constexpr FormatVersion kFirstVersion = get_first_version(Feature::kCheckpointLog);

  // The base, and then the deltas.
  std::vector<Checksum> links;
  std::vector<RunReference> runs;
  std::uint16_t segment_layout = 0;
  Buffer annex;

  static void visit_fields(auto& self, auto& field) {
    field("links", self.links);
    field("runs", self.runs);
    field("segment_layout", self.segment_layout);
    field("annex", self.annex);
  }
};

// The record batches [start, end), which a checkpoint carries because no synced segment holds them.
struct RecordRun {
  Offset start;
  Offset end;
  std::uint16_t segment_layout = 0;
  // Empty if boot found the run damaged.
  Buffer batches;
};

struct CarriedRecords {
  // The checkpoint also carries the runs that ShardStore::pin_carried_records described.
  bool keeps_pinned_runs = false;
  // It ends at the checkpoint's end_offset, and can be empty.
  RecordRun run;
};

struct CheckpointOptions {
  Buffer annex;
  // Makes the content a delta. Requires ShardStore::can_extend_checkpoint.
  std::optional<format::CheckpointId> parent;
  // The result of compute_content_checksum, if the caller has computed it off the event loop.
  std::optional<Checksum> content_checksum;
  // Requires a result of ShardStore::pin_carried_records.
  std::optional<CarriedRecords> carried;
  // Uses a file in the replica's directory in every version. It excludes parent and carried.
  bool is_standalone = false;
};

// content is the newest link.
struct RecoveredCheckpoint : VersionedContent {
  // The earlier links, base first.
  std::vector<Buffer> predecessors;
  // Absent for a checkpoint file, which read_checkpoint_annex reads.
  std::optional<Buffer> annex;
  std::vector<RecordRun> runs;
};

}  // namespace vrlog::storage
