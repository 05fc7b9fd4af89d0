#pragma once

#include <memory>
#include <string_view>

#include "base/shared_containers.h"
#include "control/lineage.h"
#include "control/records.h"

namespace vrlog::control {

struct Topic : TopicDefinition {
  // Derived from settings.
  TopicConfig config;
  SharedVector<std::shared_ptr<const Assignment>> partitions;
};

// What frequent decisions need to know about all nodes.
struct NodeSummary {
  std::set<NodeId> permit_holders;
  // The rest omits decommissioned nodes. Each map counts the nodes that have a value.
  std::size_t node_count = 0;
  std::map<std::uint32_t, std::size_t> max_command_sizes;
  std::map<FormatVersion, std::size_t> max_format_versions;
  // The build IDs of the nodes without a permit.
  std::map<std::string, std::size_t> settled_builds;

  void add_node(const NodeInfo& node);
  void remove_node(const NodeInfo& node);
};

// The replicated state of the cluster. Copies share their unchanged records, so a record whose
// address is equal in two versions has not changed between them. A delta invalidates all iterators.
struct ClusterMetadata {
  // ClusterId{} until the node has joined a cluster.
  ClusterId cluster_id;
  MetadataVersion version;
  // Above the ID of every topic that has existed.
  TopicId next_topic_id = kFirstUserTopic;
  // Exceeds the leader epochs of all topics that were removed.
  LeaderEpoch min_leader_epoch;
  FormatState formats;
  RollState roll;
  RebalanceState rebalance;
  // Derived from the settings of kControlTopic.
  std::shared_ptr<const Lineage> lineage = std::make_shared<const Lineage>();
  SharedMap<NodeId, std::shared_ptr<const NodeInfo>> nodes;
  NodeSummary node_summary;
  // Includes kControlTopic, and kConsumerGroupTopic once it exists.
  SharedMap<TopicId, std::shared_ptr<const Topic>> topics;
  SharedMap<std::string, TopicId> topic_ids;
  SharedMap<std::string, std::shared_ptr<const User>> users;
  // Null if there is no quota.
  std::shared_ptr<const QuotaTable> quotas;

  // Each returns null if there is no such record.
  const NodeInfo* find_node(NodeId node) const;
  const Topic* find_topic(TopicId topic) const;
  const Topic* find_topic(std::string_view name) const;
  const Assignment* find_assignment(GroupId group) const;
  // Whether a merge of two histories has replaced the group of member by another with its ID.
  bool is_displaced(GroupId group, const format::Member& member) const;
  bool is_displaced(GroupId group, const format::Membership& membership) const;
  const User* find_user(std::string_view name) const;

  // Returns the largest command that the WAL of every node can hold.
  std::size_t get_max_command_size() const;

  // Returns the highest version whose fields the metadata may use.
  FormatVersion get_format_version() const;

  // Returns whether this history has created the user topic.
  bool has_issued_topic_id(TopicId topic) const;
  TopicId get_new_topic_id() const { return std::max(next_topic_id, lineage->first_topic_id); }
  // Returns whether this history contains all changes of branch up to copy_version.
  bool includes_version(BranchId branch, MetadataVersion copy_version) const;

  bool is_topic_deleted(TopicId topic) const {
    return !topics.contains(topic) && has_issued_topic_id(topic);
  }

  // Calls callback(GroupId, const Assignment&) for each group, in order.
  void for_each_group(auto callback) const {
    for (const auto& [id, topic] : topics) {
      for (std::uint32_t index = 0; index < topic->partitions.size(); ++index) {
        callback(GroupId{.topic = id, .partition = index}, *topic->partitions[index]);
      }
    }
  }

  // delta is a snapshot or has the next version. An error leaves the metadata unchanged.
  Result<> apply_delta(const MetadataDelta& delta);
  MetadataDelta make_snapshot() const;
};

// An entry of the leader table, which is soft state and may be stale.
struct LeaderInfo {
  GroupId group;
  NodeId leader;
  LeaderEpoch leader_epoch;
  // The nodes whose members are voting and caught up, the leader included.
  std::vector<NodeId> in_sync_nodes;

  bool operator==(const LeaderInfo&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("group", self.group);
    field("leader", self.leader);
    field("leader_epoch", self.leader_epoch);
    field("in_sync_nodes", self.in_sync_nodes);
  }
};

}  // namespace vrlog::control
