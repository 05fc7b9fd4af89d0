#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/client_quota.h"
#include "base/function.h"
#include "base/ids.h"
#include "base/result.h"
#include "base/time.h"
#include "io/network.h"
#include "kafka/bootstrap_client.h"
#include "kafka/security/account.h"
#include "partition/compression.h"

namespace vrlog::kafka {

struct BrokerInfo {
  NodeId node;
  // The advertised Kafka address.
  io::Address address;
  std::string rack;
  // False for a node that is being drained or decommissioned.
  bool can_lead = true;
};

struct TopicInfo {
  TopicId id;
  std::string name;
  std::uint32_t partition_count = 0;
  // max.message.bytes: the largest record batch, after compression.
  std::uint32_t max_batch_size = (1U << 20U) + 12;
  // Only `vrlog mirror` may append.
  bool is_mirror_target = false;
  // compression.type, unless that keeps the codec of each producer.
  std::optional<partition::Compression> compression;
  // A peer with newer metadata has reported more than partition_count partitions, or no peer has
  // answered yet, or the topic has lost its name in metadata that the node cannot store.
  bool has_unknown_partitions = false;
  // The partitions that such metadata adds. Only describe_partition knows them.
  std::uint32_t unstored_partition_count = 0;
  // The formats of the cluster and of the topic let its partitions check each vsr::Origin.
  bool checks_origins = false;
  // Clients see it in place of each lower leader epoch of a record.
  LeaderEpoch min_record_epoch;
  // cleanup.policy contains each of them.
  bool has_delete_policy = true;
  bool has_compact_policy = false;
  // message.timestamp.before.max.ms and message.timestamp.after.max.ms, where they apply.
  std::int64_t max_timestamp_lag_ms = INT64_MAX;
  std::int64_t max_timestamp_lead_ms = INT64_MAX;
  // The formats of the cluster and of the topic let a mirror copy offsets without records.
  bool takes_sparse_batches = false;
};

struct PartitionInfo {
  // The last known primary, or else another replica, because some clients reject a whole Metadata
  // response in which one partition has no leader. Empty only while every replica is offline.
  NodeId leader;
  // A lower bound. It is 0 unless is_epoch_known.
  LeaderEpoch leader_epoch;
  // The first is the preferred primary, unless that is still to become a replica.
  std::vector<NodeId> replicas;
  std::vector<NodeId> in_sync_replicas;
  // The replicas that list_brokers omits.
  std::vector<NodeId> offline_replicas;
  // A report of a primary has reached this node since its boot.
  bool is_epoch_known = true;
  // leader refused connections so recently that a client may still be backing off from it.
  bool was_leader_down = false;
  // leader substitutes for a primary that is reported down and has had no successor for longer than
  // a view change. It may have lost only its link to the control primary.
  bool is_primary_disconnected = false;
  // The group hands over to the first of replicas whenever that is in sync.
  bool can_preferred_replica_lead = true;
  // The preferred primary, if it is being upgraded or has just been. It forwards meanwhile, and
  // Metadata names it so that no producer changes its connection.
  std::optional<NodeId> upgrading_leader;
};

struct TopicSetting {
  std::string name;
  std::string value;
  bool is_default = true;
  // The previous retention limit, while value is shorter and in its delay.
  std::optional<std::string> enforced_value;
};

// Kafka's configuration keys. No value restores the default.
using SettingChanges = std::map<std::string, std::optional<std::string>>;

struct TopicChange {
  // kAlterCluster changes the cluster settings for new topics, and has no name.
  enum class Kind : std::uint8_t { kCreate, kAlter, kDelete, kAlterCluster };

  Kind kind = Kind::kCreate;
  std::string name;
  // For kDelete: the topic must have this ID.
  std::optional<TopicId> id;
  // Absent means the default for kCreate, and no change for kAlter.
  std::optional<std::uint32_t> partition_count;
  std::optional<std::uint32_t> replica_count;
  // The nodes of each new partition. If it is empty, the control group chooses them.
  std::vector<std::vector<std::int32_t>> assignments;
  SettingChanges settings;
  // Check the change, and do not make it.
  bool is_dry_run = false;
};

// A topic as a TopicChange leaves it, or would leave it.
struct ChangedTopic {
  TopicId id;
  std::uint32_t partition_count = 0;
  std::uint32_t replica_count = 0;
  std::vector<TopicSetting> settings;
};

struct QuotaChange {
  QuotaEntity entity;
  // By Kafka's key. No value removes the limit.
  std::map<std::string, std::optional<double>> limits;
  bool is_dry_run = false;
};

struct UserChange {
  enum class Kind : std::uint8_t { kGrant, kRevoke, kSetVerifier, kDeleteVerifier };

  Kind kind = Kind::kGrant;
  std::string user_name;
  Grant grant;
  // The SASL name of the verifier's mechanism.
  std::string mechanism;
  ScramVerifier verifier;
  // Whether kGrant creates a missing user, without a credential.
  bool creates_user = false;
  // Whether kGrant is certain to be no part of an ACL for ALL.
  bool is_acl = false;
};

struct DirectoryUsage {
  std::string path;
  bool has_failed = false;
  std::uint64_t total_bytes = 0;
  std::uint64_t available_bytes = 0;
  std::map<GroupId, std::uint64_t> replica_sizes;
};

enum class MetadataState : std::uint8_t {
  // The node expects the latest metadata shortly, as after a boot, or a successor that has it.
  kLoading,
  // The node has no contact with the control group, so it may not know every topic.
  kUnconfirmed,
  kCurrent,
};

// What one shard's Server needs from its node. All calls and callbacks run on that shard, and a
// callback may run inside the call. Returned pointers are valid until control returns to the event
// loop. Only user topics are visible by name or ID.
class Backend {
 public:
  virtual ~Backend() = default;

  // Empty while the node has no metadata at all.
  virtual ClusterId get_cluster_id() const = 0;
  virtual MetadataState get_metadata_state() const { return MetadataState::kCurrent; }
  // Whether the node has received metadata that its disk keeps it from applying.
  virtual bool has_unstored_metadata() const { return false; }
  // Whether this node reaches neither the control group nor a majority of its peers.
  virtual bool is_isolated() const { return false; }
  // Reports true once the metadata has every change that any node had acknowledged before this
  // call, or false if the control group does not confirm that.
  virtual void sync_metadata(Function<void(bool)> on_done) = 0;
  // Reports the lowest ID that no topic has had, if the leader of group answers that its metadata
  // is not newer than this node's. Otherwise it reports TopicId{}. It needs no control quorum.
  virtual void confirm_next_topic_id(GroupId /*group*/, Function<void(TopicId)> on_done) {
    on_done({});
  }
  // The version at which this node encodes requests to groups and exported sessions.
  virtual FormatVersion get_format_version() const = 0;
  // Every node reads this version, and no group is above it.
  virtual FormatVersion get_format_floor() const = 0;
  // Changes whenever a broker, topic, partition or account does. The Server caches by it.
  virtual std::uint64_t get_metadata_generation() const = 0;

  // Omits the nodes that are down, because clients send some requests to every broker. Includes
  // this node, and every node that describe_partition names as a leader.
  virtual std::vector<BrokerInfo> list_brokers() const = 0;
  virtual std::vector<BrokerInfo> list_offline_brokers() const = 0;
  virtual std::optional<BrokerInfo> find_broker(NodeId node) const = 0;

  virtual std::vector<const TopicInfo*> list_topics() const = 0;
  // Called for each append.
  virtual const TopicInfo* find_topic(std::string_view name) const = 0;
  // Whether any topic has a compression. Called for each Produce request.
  virtual bool has_recompressing_topic() const = 0;
  virtual const TopicInfo* find_topic_by_id(TopicId id) const = 0;
  // Returns every supported key with its effective value.
  virtual std::vector<TopicSetting> list_topic_settings(TopicId id) const = 0;
  virtual std::vector<TopicSetting> list_default_topic_settings() const = 0;
  virtual std::vector<TopicSetting> list_cluster_settings() const = 0;
  virtual std::uint32_t get_default_replica_count() const = 0;
  virtual bool is_topic_creation_automatic() const = 0;
  // Reports those of this node.
  virtual void list_data_directories(Function<void(std::vector<DirectoryUsage>)> on_done) = 0;

  // Runs on_done once describe_partition reflects the exit of any peer that preceded this call.
  virtual void check_peers(Task on_done) { on_done(); }
  // Whether describe_partition names a substitute for a leader that has just exited, and will
  // probably name the next primary in a moment.
  virtual bool is_failover_in_progress() { return false; }
  // Returns whether any peer has refused a connection after time.
  virtual bool was_peer_down_since(MonotonicTime /*time*/) const { return false; }
  // Returns whether this node avoids node for its silence, or has just done so. Other nodes may
  // still hear it.
  virtual bool was_peer_silent(NodeId /*node*/) const { return false; }
  // group is a partition of a visible topic or of kConsumerGroupTopic.
  virtual PartitionInfo describe_partition(GroupId group) = 0;
  // A Fetch was fenced by epoch of group. Its client waits until describe_partition reports that.
  virtual void expect_leader_epoch(GroupId /*group*/, LeaderEpoch /*epoch*/) {}
  // Returns whether to pass requests for group to the router, which may forward them. Otherwise the
  // client is redirected to describe_partition(group).leader. Called for each append.
  // can_follow_hint is set for a producer that moves without a Metadata request.
  virtual bool should_serve(GroupId group, bool can_follow_hint) = 0;
  // Calls Server::expect_bootstrap_client on every shard and frontend of this node.
  virtual void announce_bootstrap_client(const BootstrapClient& client) = 0;
  // Returns the partition count of kConsumerGroupTopic, which never changes. While the topic does
  // not exist, it returns 0 and starts to create it.
  virtual std::uint32_t get_coordinator_partition_count() = 0;
  // Whether this node has just resumed, and found that another leads one of its coordinators.
  virtual bool has_lost_coordinator_in_pause() const { return false; }

  // Reports a producer ID that the cluster has never issued.
  virtual void allocate_producer_id(Function<void(Result<std::int64_t>)> on_done) = 0;
  // Reports kAlreadyExists, kNotFound, kInvalidArgument, kFailedPrecondition (too few
  // nodes for replica_count), or kUnavailable or kTimeout (no control quorum). The change does not
  // overwrite one that is made after is_client_connected() has become false.
  virtual void change_topic(const TopicChange& change, Function<bool()> is_client_connected,
                            Function<void(Result<ChangedTopic>)> on_done) = 0;

  // Null if there is no quota. Each change replaces the table. Called for each request.
  virtual const std::shared_ptr<const QuotaTable>& get_quotas() const = 0;
  virtual void change_quota(const QuotaChange& change, Function<bool()> is_client_connected,
                            Function<void(Result<>)> on_done) = 0;

  virtual std::vector<std::string> list_user_names() const = 0;
  // Reports kNotFound for a missing user, grant or verifier. Otherwise like change_topic.
  virtual void change_user(const UserChange& change, Function<bool()> is_client_connected,
                           Function<void(Result<>)> on_done) = 0;
  virtual std::optional<Account> find_account(std::string_view user_name) const = 0;
  // Whether any grant can concern kAnonymousUser. Called for each append without SASL.
  virtual bool can_have_anonymous_grants() const { return true; }
  // A secret that all nodes share and no client can learn. It derives the salts of unknown users.
  virtual std::string get_decoy_key() const = 0;
};

}  // namespace vrlog::kafka
