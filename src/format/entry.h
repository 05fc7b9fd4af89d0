#pragma once

#include "format/envelope.h"

namespace vrlog::format {

// Orders views across membership changes.
struct EpochView {
  MembershipEpoch epoch;
  View view;

  auto operator<=>(const EpochView&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("epoch", self.epoch);
    field("view", self.view);
  }
};

// Identifies an entry and, through the parent checksums, the whole log up to it.
// EntryId{} identifies the empty log.
struct EntryId {
  Op op;
  Checksum checksum;

  auto operator<=>(const EntryId&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("op", self.op);
    field("checksum", self.checksum);
  }
};

enum class EntryKind : std::uint8_t {
  // The first entry of a view. It increments the leader epoch.
  kViewStart,
  // The body belongs to the group's state machine.
  kCommand,
  // Changes nothing. Its commit proves that the primary still led when it was prepared.
  kBarrier,
  // The last entry of a membership epoch. The body is the next Membership.
  kReconfigure,
  // The body is the FormatVersion that governs all later entries.
  kSetFormat,
  // Every replica computes a digest of its state at this op, and the replicas compare them.
  kDigest,
};
BOOST_DESCRIBE_ENUM(EntryKind, kViewStart, kCommand, kBarrier, kReconfigure, kSetFormat, kDigest)

struct EntryContent {
  static constexpr FrameType kFrameType{0x0001};

  GroupId group;
  // The view whose primary prepared the entry. A view change never rewrites it.
  EpochView prepared_in;
  Op op;
  Checksum parent;
  // The offset that follows the last record of the log up to and including this entry.
  Offset end_offset;
  EntryKind kind = EntryKind::kCommand;
  Buffer body;

  static void visit_fields(auto& self, auto& field) {
    field("group", self.group);
    field("prepared_in", self.prepared_in);
    field("op", self.op);
    field("parent", self.parent);
    field("end_offset", self.end_offset);
    field("kind", self.kind);
    field("body", self.body);
  }
};

// One entry of a group's log. The primary encodes frame once; messages and the WAL carry those
// bytes unchanged. body is a slice of frame, and checksum and version come from its envelope.
struct Entry : EntryContent {
  Checksum checksum;
  FormatVersion version;
  Buffer frame;

  EntryId get_id() const { return {.op = op, .checksum = checksum}; }
};

Entry make_entry(const EntryContent& content, FormatVersion version);

// Verifies and decodes the entry at the start of bytes, which may continue past it.
Result<Entry> parse_entry(const Buffer& bytes, VersionRange readable_versions = kSupportedVersions);

}  // namespace vrlog::format

template <>
struct fmt::formatter<vrlog::format::EpochView> : fmt::formatter<fmt::string_view> {
  static auto format(vrlog::format::EpochView value, format_context& context) {
    return fmt::format_to(context.out(), "{}.{}", value.epoch, value.view);
  }
};
