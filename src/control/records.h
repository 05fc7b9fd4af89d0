#pragma once

#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/client_quota.h"
#include "control/roll_records.h"
#include "control/state_keys.h"
#include "control/topic_config.h"
#include "format/features.h"
#include "format/membership.h"
#include "net/identity.h"

// The records that make up the cluster metadata.
namespace vrlog::control {

// Names a run of metadata versions. A control group that may have restarted from old disks starts a
// new branch, so a version and its branch together identify one metadata state.
using BranchId = StrongInteger<struct BranchIdTag, std::uint32_t>;

// What a process declares when it registers.
struct NodeRegistration {
  NodeId id;
  DiskId disk_id;
  net::ProcessId process_id;
  std::string rack;
  io::Address peer_address;
  io::Address kafka_address;
  io::Address admin_address;
  std::string build_version;
  std::string build_id;
  format::VersionRange format_versions = format::kSupportedVersions;
  // The largest command that the node's WAL can hold.
  std::uint32_t max_command_size = UINT32_MAX;

  bool operator==(const NodeRegistration&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("id", self.id);
    field("disk_id", self.disk_id);
    field("process_id", self.process_id);
    field("rack", self.rack);
    field("peer_address", self.peer_address);
    field("kafka_address", self.kafka_address);
    field("admin_address", self.admin_address);
    field("build_version", self.build_version);
    field("build_id", self.build_id);
    field("format_versions", self.format_versions);
    field("max_command_size", self.max_command_size);
  }
};

// A decommissioned node holds no replica, and its disk may not register again.
BOOST_DEFINE_FIXED_ENUM_CLASS(NodeState, std::uint8_t, kActive, kDecommissioning, kDecommissioned)

struct RestartPermit {
  // The permit ends by itself once another process of the node has caught up.
  net::ProcessId process_id;
  // Empty for `node drain`.
  std::string target_build_id;

  static void visit_fields(auto& self, auto& field) {
    field("process_id", self.process_id);
    field("target_build_id", self.target_build_id);
  }
};

struct NodeInfo : NodeRegistration {
  // The version that registered process_id. It is also the index of that process's producer ID
  // block. MetadataVersion{} means that the node has only taken part in `cluster init`.
  MetadataVersion registration_version;
  // The build that the node ran before build_id. A restart onto it is a rollback. Empty if the node
  // left that build during a digest mismatch.
  std::string previous_build_id;
  NodeState state = NodeState::kActive;
  // Set by `node drain`, until a process of the node registers outside an upgrade.
  bool is_draining = false;
  std::optional<RestartPermit> permit;
  // It can belong to an earlier roll. See find_roll_step.
  std::optional<RollStep> roll_step;

  bool has_upgrade_permit() const { return permit && !permit->target_build_id.empty(); }
  // If false, the node hands over its primaries and is given none.
  bool can_lead() const { return state == NodeState::kActive && !is_draining; }

  static void visit_fields(auto& self, auto& field) {
    NodeRegistration::visit_fields(self, field);
    field("registration_version", self.registration_version);
    field("previous_build_id", self.previous_build_id);
    field("state", self.state);
    field("is_draining", self.is_draining);
    field("permit", self.permit);
    field("roll_step", self.roll_step, Feature::kFleetRolls);
  }
};

struct Assignment {
  // The founders, or the latest membership that a serving primary reported.
  format::Membership membership;
  // The nodes that should hold the group. The first is the preferred primary.
  std::vector<NodeId> target_nodes;
  // The version in the initial DurableState of every founder.
  FormatVersion founding_format_version = format::kFormat1;
  // The partition was given up for salvage. It must never accept another append.
  bool is_sealed = false;
  // The targets changed during a move that the group may have committed without a report. Its
  // members can then be on any node, and an old copy of a sole member's disk must not resume the
  // epoch. The next membership clears this.
  bool has_abandoned_move = false;
  // It tells apart the groups that two histories of the control group have added with one GroupId.
  std::optional<BranchId> founding_branch;
  // An operator has chosen target_nodes, so automatic balancing does not change them.
  bool is_pinned = false;

  bool has_target(NodeId node) const { return std::ranges::count(target_nodes, node) > 0; }
  bool includes_node(NodeId node) const {
    return has_target(node) || membership.find_member(node) != nullptr;
  }
  // Returns whether the members' nodes differ from target_nodes.
  bool is_moving() const;
  std::vector<NodeId> list_member_nodes() const;

  static void visit_fields(auto& self, auto& field) {
    field("membership", self.membership);
    field("target_nodes", self.target_nodes);
    field("founding_format_version", self.founding_format_version);
    field("is_sealed", self.is_sealed);
    field("has_abandoned_move", self.has_abandoned_move);
    field("founding_branch", self.founding_branch, Feature::kFoundingBranch);
    field("is_pinned", self.is_pinned, Feature::kAutoBalance);
  }
};

struct TopicDefinition {
  TopicId id;
  std::string name;
  std::uint32_t replica_count = 0;
  TopicSettings settings;
  // A primary whose group is at another version proposes kSetFormat.
  FormatVersion format_version = format::kFormat1;
  // A primary whose partition has a lower leader epoch raises it.
  LeaderEpoch min_leader_epoch;
  // Clients see it in place of each lower leader epoch of a record, which another topic of this
  // name may have used too. At most min_leader_epoch.
  LeaderEpoch min_record_epoch;
  TopicState state;

  bool is_internal() const { return id < kFirstUserTopic; }

  // See format/schema.h. Older formats hold state among the settings.
  std::optional<TopicDefinition> convert_to_version(FormatVersion version) const {
    if (has_feature(version, Feature::kTopicState) || state == TopicState{}) return std::nullopt;
    TopicDefinition converted = *this;
    add_state_keys(std::exchange(converted.state, {}), converted.settings);
    return converted;
  }
  void convert_from_version(FormatVersion version) {
    if (!has_feature(version, Feature::kTopicState)) state = take_state_keys(settings);
  }

  static void visit_fields(auto& self, auto& field) {
    field("id", self.id);
    field("name", self.name);
    field("replica_count", self.replica_count);
    field("settings", self.settings);
    field("format_version", self.format_version);
    field("min_leader_epoch", self.min_leader_epoch, Feature::kMinLeaderEpoch);
    field("min_record_epoch", self.min_record_epoch, Feature::kMinRecordEpoch);
    field("state", self.state, Feature::kTopicState);
  }
};

BOOST_DEFINE_FIXED_ENUM_CLASS(ScramMechanism, std::uint8_t, kSha256, kSha512)
BOOST_DEFINE_FIXED_ENUM_CLASS(ResourceKind, std::uint8_t, kTopic, kGroup, kCluster,
                              kTransactionalId)

constexpr FormatVersion get_first_version(ResourceKind kind) {
  return kind == ResourceKind::kTransactionalId ? get_first_version(Feature::kTransactions)
                                                : format::kFormat1;
}

BOOST_DEFINE_FIXED_ENUM_CLASS(Right, std::uint8_t, kRead, kWrite, kAdminister, kDescribe, kCreate,
                              kAll)

constexpr FormatVersion get_first_version(Right right) {
  if (right == Right::kAll) return get_first_version(Feature::kRightAll);
  return right <= Right::kAdminister ? format::kFormat1 : get_first_version(Feature::kKafkaAcls);
}

// The strings hold raw bytes.
struct ScramVerifier {
  std::string salt;
  std::uint32_t iteration_count = 0;
  std::string stored_key;
  std::string server_key;

  static void visit_fields(auto& self, auto& field) {
    field("salt", self.salt);
    field("iteration_count", self.iteration_count);
    field("stored_key", self.stored_key);
    field("server_key", self.server_key);
  }
};

// Allows right on each resource whose name starts with pattern, or equals it if is_exact.
struct Grant {
  ResourceKind resource = ResourceKind::kTopic;
  std::string pattern;
  Right right = Right::kRead;
  bool is_exact = false;
  // Denies right instead, whatever other grants allow.
  bool is_denied = false;

  auto operator<=>(const Grant&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("resource", self.resource);
    field("prefix", self.pattern);
    field("right", self.right);
    field("is_exact", self.is_exact, Feature::kExactGrants);
    field("is_denied", self.is_denied, Feature::kKafkaAcls);
  }
};

struct User {
  std::map<ScramMechanism, ScramVerifier> verifiers;
  std::set<Grant> grants;
  // Each of grants was added as Kafka's ACLs of its own right, so none is a part of an ACL for ALL.
  bool has_only_acls = false;

  static void visit_fields(auto& self, auto& field) {
    field("verifiers", self.verifiers);
    field("grants", self.grants);
    field("has_only_acls", self.has_only_acls, Feature::kRightAll);
  }
};

// An `upgrade finalize` that waits for every node to raise its floor.
struct PendingFinalize {
  FormatVersion version;
  FormatVersion previous_floor;
  // Empty for the whole cluster.
  std::set<TopicId> topics;

  static void visit_fields(auto& self, auto& field) {
    field("version", self.version);
    field("previous_floor", self.previous_floor);
    field("topics", self.topics);
  }
};

// An `upgrade revert` that removes transactions, while only the topics with records convert. It is
// undone if a group reports a blocker.
struct PendingRevert {
  // Empty for the whole cluster.
  std::set<TopicId> topics;
  // The selected topics that had a lower version before.
  std::set<TopicId> older_topics;

  static void visit_fields(auto& self, auto& field) {
    field("topics", self.topics);
    field("older_topics", self.older_topics);
  }
};

struct FormatState {
  // The version of node-wide files and messages, and of new topics.
  FormatVersion level = format::kFormat1;
  // No group is above this version. A node raises its own floor to it at once, and lowers its floor
  // to it when no byte on its disk is newer.
  FormatVersion floor = format::kFormat1;
  std::optional<PendingFinalize> pending_finalize;
  // The last version that changed level, floor or a topic's format_version.
  MetadataVersion change_version;
  // The level before the last change, if that was a finalize which skipped a version.
  std::optional<FormatVersion> previous_level;
  std::optional<PendingRevert> pending_revert;

  static void visit_fields(auto& self, auto& field) {
    field("level", self.level);
    field("floor", self.floor);
    field("pending_finalize", self.pending_finalize);
    field("change_version", self.change_version);
    field("previous_level", self.previous_level, Feature::kPreviousLevel);
    field("pending_revert", self.pending_revert, Feature::kTransactions);
  }
};

struct RollState {
  // While this is not empty, `node upgrade` is granted no permit.
  std::string pause_reason;
  // The nodes whose failure caused the pause, which ends when all of them are back.
  std::set<NodeId> failed_nodes;
  // The reason for each build ID that is granted no permit.
  std::map<std::string, std::string> blocked_builds;
  // Requests that started before the last `upgrade abort` carry a lower count.
  std::uint64_t abort_count = 0;
  std::optional<FleetRoll> fleet_roll;

  static void visit_fields(auto& self, auto& field) {
    field("pause_reason", self.pause_reason);
    field("failed_nodes", self.failed_nodes);
    field("blocked_builds", self.blocked_builds);
    field("abort_count", self.abort_count);
    field("fleet_roll", self.fleet_roll, Feature::kFleetRolls);
  }
};

struct RebalanceState {
  bool is_running = false;
  // Limits the bytes a second that one node copies for groups that are moving. 0 means no limit.
  std::uint64_t bytes_per_second = 0;
  // Automatic balancing has started the rebalance. Only with is_running.
  bool is_automatic = false;
  // Set by `rebalance pause`, until `rebalance start` or a change of kAutoBalanceSetting.
  bool is_auto_balance_paused = false;

  static void visit_fields(auto& self, auto& field) {
    field("is_running", self.is_running);
    field("bytes_per_second", self.bytes_per_second);
    field("is_automatic", self.is_automatic, Feature::kAutoBalance);
    field("is_auto_balance_paused", self.is_auto_balance_paused, Feature::kAutoBalance);
  }
};

// Replaces the records that it holds. A delta from the empty metadata is a snapshot.
struct MetadataDelta {
  // The version after this delta.
  MetadataVersion version;
  // Present only in a snapshot.
  std::optional<ClusterId> cluster_id;
  std::optional<TopicId> next_topic_id;
  std::optional<FormatState> formats;
  std::optional<RollState> roll;
  std::optional<RebalanceState> rebalance;
  std::vector<NodeInfo> nodes;
  std::vector<TopicDefinition> topics;
  // A partition index that equals the topic's partition count adds a partition.
  std::map<GroupId, Assignment> assignments;
  std::vector<TopicId> deleted_topics;
  // No value deletes the user.
  std::map<std::string, std::optional<User>> users;
  std::optional<LeaderEpoch> min_leader_epoch;
  // Empty limits delete the quota.
  QuotaTable quotas;

  bool can_delete_topics() const { return cluster_id || !deleted_topics.empty(); }

  static void visit_fields(auto& self, auto& field) {
    field("version", self.version);
    field("cluster_id", self.cluster_id);
    field("next_topic_id", self.next_topic_id);
    field("formats", self.formats);
    field("roll", self.roll);
    field("rebalance", self.rebalance);
    field("nodes", self.nodes);
    field("topics", self.topics);
    field("assignments", self.assignments);
    field("deleted_topics", self.deleted_topics);
    field("users", self.users);
    field("min_leader_epoch", self.min_leader_epoch, Feature::kMinLeaderEpoch);
    field("quotas", self.quotas, Feature::kQuotas);
  }
};

}  // namespace vrlog::control
