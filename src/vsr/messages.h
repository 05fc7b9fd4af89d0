#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "format/durable_state.h"
#include "format/entry.h"
#include "format/features.h"

// What the replicas of one group send to each other. Safety holds if any message is lost,
// duplicated, delayed or reordered. Every frame starts with its group; see peek_group.
namespace vrlog::vsr {

// The quorums in which a DoViewChange counts.
enum class VoteScope : std::uint8_t {
  // The sender is recovering, or has just booted with ColdStartQuorum::kMajority.
  kAllMembers,
  // One more than a majority. The sender is not fresh, or too few members know of its vote.
  kStrictQuorum,
  kMajority,
};
BOOST_DESCRIBE_ENUM(VoteScope, kAllMembers, kStrictQuorum, kMajority)

// How suitable a replica is as the next primary. A view change skips to the best candidate.
enum class Candidacy : std::uint8_t {
  // It is a learner, it reaches no quorum of voters, or its disk is stalled.
  kIneligible,
  // It is unwilling, damaged or far behind, or too few of its peers can acknowledge.
  kFallback,
  kEligible,
};
BOOST_DESCRIBE_ENUM(Candidacy, kIneligible, kFallback, kEligible)

// The sender acts in no earlier view again, and its log ends at head.
struct DoViewChange {
  format::EpochView log_view;
  format::EntryId head;
  // The sender cannot read some entries up to head, or is recovering from more than a torn write.
  bool has_holes = false;
  bool is_recovering = false;

  bool operator==(const DoViewChange&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("log_view", self.log_view);
    field("head", self.head);
    field("has_holes", self.has_holes);
    field("is_recovering", self.is_recovering);
  }
};

// The sender is the primary of its view, and its log ends at head.
struct StartView {
  format::EntryId head;
  // The view has committed its first entry, a majority still acknowledges, and no kReconfigure
  // entry is uncommitted. A release before 1.5.0 omits the last condition.
  bool is_serving = false;

  static void visit_fields(auto& self, auto& field) {
    field("head", self.head);
    field("is_serving", self.is_serving);
  }
};

// The sender durably holds the log of its view up to head. It repeats the last PrepareOk.
struct StartViewOk {
  format::EntryId head;

  static void visit_fields(auto& self, auto& field) { field("head", self.head); }
};

// The checksum of a state machine's snapshot after the kDigest entry at op.
struct StateDigest {
  Op op;
  Checksum checksum;

  bool operator==(const StateDigest&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("op", self.op);
    field("checksum", self.checksum);
  }
};

// No entry has op 0. A replica that has stopped at a fork sends this, which every format can hold.
inline constexpr StateDigest kForkDigest{};

// A replica's protocol state. It is sent as a frame whenever that state changes, and repeated in
// the host's periodic bundle, so the view change needs no retransmission timers.
struct Heartbeat {
  static constexpr format::FrameType kFrameType{0x0101};

  GroupId group;
  Incarnation incarnation;
  // Random for each boot of the sender. sequence orders the heartbeats of one boot.
  std::uint64_t boot_id = 0;
  std::uint64_t sequence = 0;
  // A view message counts only if echoed_nonce is the receiver's current nonce for the sender. That
  // nonce changes when either of them boots.
  std::uint64_t nonce = 0;
  std::uint64_t echoed_nonce = 0;
  bool hears_receiver = false;
  // The sender's durable view.
  format::EpochView view;
  // The view that the sender is making durable, or else view.view.
  View next_view;
  // StartViewChange: the sender asks to leave view. This promises nothing.
  bool requests_view_change = false;
  // False while the sender's disk is stalled, or while it refuses to join the view.
  bool can_acknowledge = false;
  // The sender stores entries only while the group has no majority without it.
  bool is_disk_full = false;
  // See Replica::seal_group.
  bool is_sealed = false;
  VoteScope vote_scope = VoteScope::kAllMembers;
  Candidacy candidacy = Candidacy::kIneligible;
  format::EntryId commit;
  std::optional<std::variant<DoViewChange, StartView, StartViewOk>> view_message;
  std::optional<StateDigest> digest;
  // FormatPolicy::target of the sender.
  FormatVersion target_format;
  // The sender's vote rests on an operator's statement about its disk, and not on a proof.
  bool is_vote_asserted = false;
  // The highest op at which a view has started with such a vote. That view may have dropped
  // acknowledged entries, which a replica with a lower commit point can still hold.
  Op asserted_view_op;
  // From the sender's durable record.
  format::Pairing pairing;
  // The sender is fresh and in PairingPhase::kPaired.
  bool covers_partner = false;
  // The sender is not fresh, and its vote_scope holds only in a quorum with its partner.
  bool is_covered = false;

  // Precedes the encoding at version.
  void clear_newer_fields(FormatVersion version) {
    if (has_feature(version, Feature::kPairings)) return;
    pairing = {};
    covers_partner = is_covered = false;
    if (has_feature(version, Feature::kForkEvidence)) return;
    is_vote_asserted = false;
    asserted_view_op = {};
  }

  template <typename Message>
  const Message* find_message() const {
    return view_message ? std::get_if<Message>(&*view_message) : nullptr;
  }

  static void visit_fields(auto& self, auto& field) {
    field("group", self.group);
    field("incarnation", self.incarnation);
    field("boot_id", self.boot_id);
    field("sequence", self.sequence);
    field("nonce", self.nonce);
    field("echoed_nonce", self.echoed_nonce);
    field("hears_receiver", self.hears_receiver);
    field("view", self.view);
    field("next_view", self.next_view);
    field("requests_view_change", self.requests_view_change);
    field("can_acknowledge", self.can_acknowledge);
    field("is_disk_full", self.is_disk_full);
    field("is_sealed", self.is_sealed);
    field("vote_scope", self.vote_scope);
    field("candidacy", self.candidacy);
    field("commit", self.commit);
    field("view_message", self.view_message);
    field("digest", self.digest);
    field("target_format", self.target_format);
    field("is_vote_asserted", self.is_vote_asserted, Feature::kForkEvidence);
    field("asserted_view_op", self.asserted_view_op, Feature::kForkEvidence);
    field("pairing", self.pairing, Feature::kPairings);
    field("covers_partner", self.covers_partner, Feature::kPairings);
    field("is_covered", self.is_covered, Feature::kPairings);
  }
};

// A new entry from the primary of the view in which the entry was prepared.
struct Prepare {
  static constexpr format::FrameType kFrameType{0x0102};

  GroupId group;
  Op commit;
  Buffer entry;
  // Every member has acknowledged the log up to this op.
  Op replicated_op;

  static void visit_fields(auto& self, auto& field) {
    field("group", self.group);
    field("commit", self.commit);
    field("entry", self.entry);
    field("replicated_op", self.replicated_op, Feature::kReplicatedOp);
  }
};

// The sender durably holds the log of view up to head.
struct PrepareOk {
  static constexpr format::FrameType kFrameType{0x0103};

  GroupId group;
  Incarnation incarnation;
  format::EpochView view;
  format::EntryId head;

  static void visit_fields(auto& self, auto& field) {
    field("group", self.group);
    field("incarnation", self.incarnation);
    field("view", self.view);
    field("head", self.head);
  }
};

// Asks for the receiver's log from first_op. If missing is set and the receiver has not committed
// first_op, it asks instead for that entry and its ancestors down to first_op.
struct GetEntries {
  static constexpr format::FrameType kFrameType{0x0104};

  GroupId group;
  std::uint64_t request_id = 0;
  Op first_op;
  std::optional<format::EntryId> missing;

  static void visit_fields(auto& self, auto& field) {
    field("group", self.group);
    field("request_id", self.request_id);
    field("first_op", self.first_op);
    field("missing", self.missing);
  }
};

// Answers GetEntries with consecutive entries in op order. Those up to commit are committed.
struct Entries {
  static constexpr format::FrameType kFrameType{0x0105};

  GroupId group;
  std::uint64_t request_id = 0;
  Op first_cached_op;
  Op commit;
  std::vector<Buffer> entries;

  static void visit_fields(auto& self, auto& field) {
    field("group", self.group);
    field("request_id", self.request_id);
    field("first_cached_op", self.first_cached_op);
    field("commit", self.commit);
    field("entries", self.entries);
  }
};

using Message = std::variant<Heartbeat, Prepare, PrepareOk, GetEntries, Entries>;

// Returns the group of a frame of FrameFamily::kVsr, without decoding the rest.
Result<GroupId> peek_group(const format::Frame& frame);

}  // namespace vrlog::vsr
