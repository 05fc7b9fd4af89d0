#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <set>
#include <variant>

#include "format/entry.h"
#include "format/features.h"
#include "format/schema.h"
#include "kafka/coordinator/version.h"
#include "kafka/protocol/group_admin.h"
#include "kafka/protocol/group_membership.h"
#include "kafka/transaction/transaction_record.h"

// The replicated state of one coordinator partition, and the changes that its entries hold.
namespace vrlog::kafka {

enum class GroupPhase : std::uint8_t { kEmpty, kPreparingRebalance, kCompletingRebalance, kStable };
BOOST_DESCRIBE_ENUM(GroupPhase, kEmpty, kPreparingRebalance, kCompletingRebalance, kStable)

// Returns Kafka's name of the state, such as "Stable".
std::string get_phase_name(GroupPhase phase);

struct MemberRecord {
  // Present for a static member.
  std::optional<std::string> instance_id;
  std::string client_id;
  std::string client_host;
  std::int32_t session_timeout_ms = 0;
  std::int32_t rebalance_timeout_ms = 0;
  // In the member's order of preference.
  std::vector<protocol::GroupProtocol> protocols;
  Buffer assignment;
  // The member has joined this generation, and has not asked for its assignment.
  bool is_sync_pending = false;

  // Returns null if the member does not support the protocol.
  const Buffer* find_metadata(std::string_view protocol_name) const;
  // Returns nothing if the subscription is malformed.
  std::optional<std::set<std::string>> list_subscribed_topics() const;

  static void visit_fields(auto& self, auto& field) {
    field("instance_id", self.instance_id);
    field("client_id", self.client_id);
    field("client_host", self.client_host);
    field("session_timeout_ms", self.session_timeout_ms);
    field("rebalance_timeout_ms", self.rebalance_timeout_ms);
    field("protocols", self.protocols);
    field("assignment", self.assignment);
    field("is_sync_pending", self.is_sync_pending, Feature::kMemberSyncState);
  }
};

// All that a new primary needs to continue a group without a rebalance.
struct GroupRecord {
  GroupPhase phase = GroupPhase::kEmpty;
  std::int32_t generation = 0;
  std::string protocol_type;
  std::string protocol_name;
  std::string leader_id;
  // By member ID.
  std::map<std::string, MemberRecord> members;

  // Returns the topics that the members subscribe to, or nothing if a subscription is malformed.
  std::optional<std::set<std::string>> list_subscribed_topics() const;
  void clear_pending_syncs() {
    for (auto& [member_id, member] : members) member.is_sync_pending = false;
  }

  static void visit_fields(auto& self, auto& field) {
    field("phase", self.phase);
    field("generation", self.generation);
    field("protocol_type", self.protocol_type);
    field("protocol_name", self.protocol_name);
    field("leader_id", self.leader_id);
    field("members", self.members);
  }
};

struct CommittedOffset {
  std::int64_t offset = -1;
  std::int32_t leader_epoch = -1;
  std::string metadata;

  static void visit_fields(auto& self, auto& field) {
    field("offset", self.offset);
    field("leader_epoch", self.leader_epoch);
    field("metadata", self.metadata);
  }
};

// The key has the topic's ID, so a recreated topic starts with no committed offsets.
using OffsetMap = absl::btree_map<GroupId, CommittedOffset>;
using OriginMap = absl::btree_map<GroupId, CommitOrigin>;

struct GroupContent {
  GroupRecord record;
  OffsetMap offsets;
  // Has the keys of offsets.
  OriginMap origins;

  static void visit_fields(auto& self, auto& field) {
    field("record", self.record);
    field("offsets", self.offsets);
    field("origins", self.origins);
  }
};

struct StoredGroup : GroupContent {
  // The hours since the last change, counted while the group has no members.
  std::uint32_t idle_hours = 0;

  static void visit_fields(auto& self, auto& field) {
    GroupContent::visit_fields(self, field);
    field("idle_hours", self.idle_hours);
  }
};

struct GroupChanged {
  std::string group_id;
  GroupRecord record;

  static void visit_fields(auto& self, auto& field) {
    field("group_id", self.group_id);
    field("record", self.record);
  }
};

struct OffsetsCommitted {
  std::string group_id;
  OffsetMap offsets;
  // Set by the primary.
  CommitOrigin origin;

  static void visit_fields(auto& self, auto& field) {
    field("group_id", self.group_id);
    field("offsets", self.offsets);
    field("origin", self.origin);
  }
};

struct GroupDeleted {
  std::string group_id;

  static void visit_fields(auto& self, auto& field) { field("group_id", self.group_id); }
};

// The primary has led for another hour of monotonic time, so no clock jump can expire offsets.
struct HourElapsed {
  // Deletes the groups that have been idle for longer.
  std::uint32_t retention_hours = 0;
  // Sorted. Deletes their offsets from every group.
  std::vector<TopicId> deleted_topics;

  static void visit_fields(auto& self, auto& field) {
    field("retention_hours", self.retention_hours);
    field("deleted_topics", self.deleted_topics);
  }
};

// Deletes one group's offsets of whole topics and of single partitions.
struct OffsetsDeleted {
  static constexpr FormatVersion kFirstVersion = get_first_version(Feature::kDeleteOffsets);

  std::string group_id;
  // Sorted.
  std::vector<TopicId> topics;
  std::vector<GroupId> partitions;

  static void visit_fields(auto& self, auto& field) {
    field("group_id", self.group_id);
    field("topics", self.topics);
    field("partitions", self.partitions);
  }
};

// Resets MemberRecord::is_sync_pending, without the cost of a GroupChanged.
struct MemberSynced {
  static constexpr FormatVersion kFirstVersion = get_first_version(Feature::kMemberSyncState);

  std::string group_id;
  std::string member_id;

  static void visit_fields(auto& self, auto& field) {
    field("group_id", self.group_id);
    field("member_id", self.member_id);
  }
};

// A producer that commits offsets in its transactions.
struct OffsetProducer : partition::ParticipantState {
  // The commits of the open transaction. No two have the same group and partition.
  std::vector<OffsetsCommitted> commits;

  bool is_idle() const { return commits.empty(); }

  static void visit_fields(auto& self, auto& field) {
    partition::ParticipantState::visit_fields(self, field);
    field("commits", self.commits);
  }
};

struct OffsetProducerChanged {
  static constexpr FormatVersion kFirstVersion = partition::kTransactionVersion;

  std::int64_t producer_id = -1;
  OffsetProducer producer;

  static void visit_fields(auto& self, auto& field) {
    field("producer_id", self.producer_id);
    field("producer", self.producer);
  }
};

using CoordinatorChange =
    std::variant<GroupChanged, OffsetsCommitted, GroupDeleted, HourElapsed, OffsetsDeleted,
                 MemberSynced, TransactionChanged, OffsetProducerChanged>;
// The body of an entry.
using CoordinatorCommand = std::vector<CoordinatorChange>;

template <typename Value>
struct DatedValue {
  Value value;
  // The hour_count at its last change.
  std::uint32_t change_hour = 0;

  static void visit_fields(auto& self, auto& field) {
    field("value", self.value);
    field("change_hour", self.change_hour);
  }
};

struct TransactionSnapshot {
  // The number of HourElapsed changes since the first row.
  std::uint32_t hour_count = 0;
  std::map<std::string, DatedValue<TransactionRecord>> records;
  std::map<std::int64_t, DatedValue<OffsetProducer>> offset_producers;
  // That of the last entry.
  format::EpochView last_view;

  static void visit_fields(auto& self, auto& field) {
    field("hour_count", self.hour_count);
    field("records", self.records);
    field("offset_producers", self.offset_producers);
    field("last_view", self.last_view, Feature::kCoordinatorLosses);
  }
};

struct CoordinatorSnapshot {
  std::map<std::string, StoredGroup> groups;
  TransactionSnapshot transactions;

  static void visit_fields(auto& self, auto& field) {
    field("groups", self.groups);
    field("transactions", self.transactions, Feature::kTransactions);
  }
};

}  // namespace vrlog::kafka
