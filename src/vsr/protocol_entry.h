#pragma once

#include "format/entry.h"
#include "format/membership.h"

// The parts of an entry that the protocol interprets.
namespace vrlog::vsr {

// The most members that a durable record holds.
inline constexpr std::size_t kMaxMemberCount = 9;

inline format::EntryId get_parent_id(const format::Entry& entry) {
  return {.op = entry.op - 1, .checksum = entry.parent};
}

// Returns whether no entry may follow one of this kind until it is committed.
constexpr bool is_blocking(format::EntryKind kind) {
  return kind == format::EntryKind::kReconfigure || kind == format::EntryKind::kSetFormat;
}

// Requires 1 to kMaxMemberCount members, each on a different node.
Result<> validate_members(const std::vector<format::Member>& members);

// Verifies an entry from a peer, including the body of a kReconfigure or kSetFormat entry.
Result<format::Entry> parse_peer_entry(const Buffer& bytes, GroupId group,
                                       format::VersionRange readable_versions);

// Returns the body of a verified kReconfigure entry.
format::Membership get_next_membership(const format::Entry& entry);

// Returns the format version of the entry that follows a verified entry.
FormatVersion get_next_format_version(const format::Entry& entry);

}  // namespace vrlog::vsr
