#pragma once

#include <cstdint>

#include "base/strong_integer.h"

namespace vrlog {

// Counts from 1 and is also the Kafka broker ID. NodeId{} means no node.
using NodeId = StrongInteger<struct NodeIdTag, std::uint32_t>;
// Random, chosen by `cluster init`. ClusterId{} means that the node has joined no cluster.
using ClusterId = StrongInteger<struct ClusterIdTag, std::uint64_t>;
// Random, chosen when a data directory is formatted and again when it is found to be restored.
using DiskId = StrongInteger<struct DiskIdTag, std::uint64_t>;
// Distinguishes the successive replicas of one group on one node.
using Incarnation = StrongInteger<struct IncarnationTag, std::uint64_t>;
// Assigned in increasing order by the control group, and never reused.
using TopicId = StrongInteger<struct TopicIdTag, std::uint32_t>;
using MembershipEpoch = StrongInteger<struct MembershipEpochTag, std::uint32_t>;
using View = StrongInteger<struct ViewTag, std::uint32_t>;
// The index of an entry in a group's log. The first entry is op 1.
using Op = StrongInteger<struct OpTag, std::uint64_t>;
// The index of a record in a partition. The first record has offset 0.
using Offset = StrongInteger<struct OffsetTag, std::int64_t>;
// The number of views that have committed their first entry, across all membership epochs.
using LeaderEpoch = StrongInteger<struct LeaderEpochTag, std::int32_t>;
using FormatVersion = StrongInteger<struct FormatVersionTag, std::uint16_t>;
using Checksum = StrongInteger<struct ChecksumTag, std::uint64_t>;

// Names one VSR group: a partition of a user topic or of an internal topic.
struct GroupId {
  TopicId topic;
  std::uint32_t partition = 0;

  constexpr auto operator<=>(const GroupId&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("topic", self.topic);
    field("partition", self.partition);
  }

  template <typename State>
  friend State AbslHashValue(State state, GroupId group) {
    return State::combine(std::move(state),
                          (std::uint64_t{group.topic.value} << 32U) | group.partition);
  }
};

inline constexpr TopicId kControlTopic{0};
inline constexpr TopicId kConsumerGroupTopic{1};
inline constexpr TopicId kFirstUserTopic{16};
inline constexpr GroupId kControlGroup{.topic = kControlTopic, .partition = 0};

}  // namespace vrlog

template <>
struct fmt::formatter<vrlog::GroupId> : fmt::formatter<fmt::string_view> {
  static auto format(vrlog::GroupId group, format_context& context) {
    return fmt::format_to(context.out(), "{}-{}", group.topic, group.partition);
  }
};
