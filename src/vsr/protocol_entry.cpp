#include "vsr/protocol_entry.h"

namespace vrlog::vsr {
namespace {

Result<> validate_body(const format::Entry& entry, format::VersionRange readable_versions) {
  if (entry.kind == format::EntryKind::kReconfigure) {
    const auto next = TRY(format::decode_value<format::Membership>(entry.body, entry.version));
    if (next.epoch != entry.prepared_in.epoch + 1) {
      return make_error(ErrorCode::kCorruption, "entry op={} of epoch={} opens epoch={}", entry.op,
                        entry.prepared_in.epoch, next.epoch);
    }
    return validate_members(next.members);
  }
  const auto version = TRY(format::decode_value<FormatVersion>(entry.body, entry.version));
  if (!readable_versions.contains(version)) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "entry op={} sets format version={}, outside readable_versions={}", entry.op,
                      version, readable_versions);
  }
  return {};
}

}  // namespace

Result<> validate_members(const std::vector<format::Member>& members) {
  if (members.empty() || members.size() > kMaxMemberCount) {
    return make_error(ErrorCode::kInvalidArgument, "member_count={} is outside [1, {}]",
                      members.size(), kMaxMemberCount);
  }
  for (const format::Member& member : members) {
    if (member.node == NodeId{} ||
        std::ranges::count(members, member.node, &format::Member::node) > 1) {
      return make_error(ErrorCode::kInvalidArgument, "member node={} is zero or repeated",
                        member.node);
    }
  }
  return {};
}

Result<format::Entry> parse_peer_entry(const Buffer& bytes, GroupId group,
                                       format::VersionRange readable_versions) {
  format::Entry entry = TRY(format::parse_entry(bytes, readable_versions));
  if (entry.group != group || entry.op == Op{} || entry.frame.size() != bytes.size()) {
    return make_error(ErrorCode::kCorruption,
                      "entry group={} op={} size={} is invalid in a field of group={} size={}",
                      entry.group, entry.op, entry.frame.size(), group, bytes.size());
  }
  // The upper bound leaves room to add a reservation block.
  if (entry.end_offset < Offset{} || entry.end_offset > Offset{INT64_MAX / 2}) {
    return make_error(ErrorCode::kCorruption, "entry op={} has end_offset={} out of range",
                      entry.op, entry.end_offset);
  }
  if (is_blocking(entry.kind)) TRY(validate_body(entry, readable_versions));
  return entry;
}

format::Membership get_next_membership(const format::Entry& entry) {
  return format::decode_value<format::Membership>(entry.body, entry.version).value();
}

FormatVersion get_next_format_version(const format::Entry& entry) {
  if (entry.kind != format::EntryKind::kSetFormat) return entry.version;
  return format::decode_value<FormatVersion>(entry.body, entry.version).value();
}

}  // namespace vrlog::vsr
