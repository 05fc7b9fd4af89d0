#pragma once

#include <algorithm>
#include <vector>

#include "format/entry.h"
#include "format/features.h"
#include "format/membership.h"
#include "format/pairing.h"

namespace vrlog::format {

// Names a checkpoint file. CheckpointId{} names the initial state, which has no file.
struct CheckpointId {
  // The last entry that the checkpoint includes.
  EntryId entry;
  Offset end_offset;
  Checksum content_checksum;

  bool operator==(const CheckpointId&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("entry", self.entry);
    field("end_offset", self.end_offset);
    field("content_checksum", self.content_checksum);
  }
};

// An entry that the WAL held durably and can no longer read.
struct LostEntry {
  EpochView prepared_in;
  EntryId id;

  auto operator<=>(const LostEntry&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("prepared_in", self.prepared_in);
    field("id", self.id);
  }
};

// An element of LogDamage::lost_heads that stands for completed writes of unknown content. No log
// has its view, so a release that does not know it ignores it.
inline constexpr LostEntry kUnknownLostWrites{
    .prepared_in = {.epoch = MembershipEpoch{UINT32_MAX}, .view = View{UINT32_MAX}}};

// What a replica may have forgotten. Storage adds what boot finds, and makes it durable before it
// overwrites the evidence. Only the protocol clears it, once the replica is repaired.
struct LogDamage {
  // For each damaged WAL write of known extent, the replica's highest op of each view in it.
  std::vector<LostEntry> lost_heads;
  // Acknowledged entries may be missing, and their extent is unknown.
  bool is_head_unknown = false;
  // The disk may be an old copy, so views as well as entries may be missing.
  bool is_restored = false;

  // If false, only a write that a power loss can have torn is known to make the head unknown.
  bool has_unknown_lost_writes() const {
    return std::ranges::count(lost_heads, kUnknownLostWrites) > 0;
  }

  bool operator==(const LogDamage&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("lost_heads", self.lost_heads);
    field("is_head_unknown", self.is_head_unknown);
    field("is_restored", self.is_restored);
  }
};

// The last kViewStart entry up to checkpoint_op. Storage can put a later checkpoint into a durable
// record without changing its other fields.
struct CheckpointViewStart {
  Op checkpoint_op;
  EntryId entry;

  bool operator==(const CheckpointViewStart&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("checkpoint_op", self.checkpoint_op);
    field("entry", self.entry);
  }
};

// The agreement state in a replica's durable record.
struct DurableState {
  GroupId group;
  Member identity;
  FormatVersion format_version = kFormat1;
  Membership membership;
  // The highest view of membership.epoch that the replica may have acted in.
  View view;
  // The last view whose log the replica installed, and the head of that log when this was written.
  EpochView log_view;
  EntryId log_head;
  Op commit;
  CheckpointId checkpoint;
  // No stored entry has an end_offset above this limit. It never decreases.
  Offset offset_limit;
  LogDamage damage;
  // The group has been given up for salvage. It is never cleared.
  bool is_sealed = false;
  // Every member had acknowledged the log up to this op. It only informs operators.
  Op replicated_op;
  // See vsr::Heartbeat::asserted_view_op.
  Op asserted_view_op;
  // The host sets it, so that the history can be compared after a loss of the checkpoint.
  CheckpointViewStart view_start;
  Pairing pairing;

  bool operator==(const DurableState&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("group", self.group);
    field("identity", self.identity);
    field("format_version", self.format_version);
    field("membership", self.membership);
    field("view", self.view);
    field("log_view", self.log_view);
    field("log_head", self.log_head);
    field("commit", self.commit);
    field("checkpoint", self.checkpoint);
    field("offset_limit", self.offset_limit);
    field("damage", self.damage);
    field("is_sealed", self.is_sealed);
    field("replicated_op", self.replicated_op, Feature::kReplicatedOp);
    field("asserted_view_op", self.asserted_view_op, Feature::kForkEvidence);
    field("view_start", self.view_start, Feature::kForkEvidence);
    field("pairing", self.pairing, Feature::kPairings);
  }
};

}  // namespace vrlog::format
