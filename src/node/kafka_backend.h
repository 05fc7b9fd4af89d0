#pragma once

#include "io/event_loop.h"
#include "kafka/backend.h"
#include "node/cluster_view.h"
#include "node/node_services.h"
#include "node/options.h"
#include "node/upgrade_tracker.h"

namespace vrlog::node {

struct ControlCall;

// Presents the cluster metadata and the control plane's operations to one shard's kafka::Server.
class KafkaBackend final : public kafka::Backend {
 public:
  KafkaBackend(const NodeOptions& options, io::EventLoop& loop, const ClusterView& view,
               NodeServices& node, Function<void(Task)> peer_check,
               std::function<MonotonicTime()> get_resume_time = &MonotonicTime::min)
      : options_(options),
        loop_(loop),
        view_(view),
        node_(node),
        peer_check_(std::move(peer_check)),
        get_resume_time_(std::move(get_resume_time)) {}

  // Follows each change of the view's metadata. No batch may exceed max_command_size once packed.
  void index_topics(std::size_t max_command_size);
  // From now on, requests for partitions that another node is known to lead are not forwarded.
  void redirect_clients() { is_redirecting_ = true; }

  // The control group has confirmed the metadata, which counts as current until deadline.
  void confirm_metadata(MonotonicTime deadline);
  // A peer has answered. counts are from its metadata, if that is newer.
  void record_peer_reply(const std::map<TopicId, std::uint32_t>& counts);
  // Supplies the users, quotas and partition counts until the view has its version.
  void set_unstored_metadata(std::shared_ptr<const control::ClusterMetadata> metadata);
  // Unconfirmed metadata counts as kLoading for a short time from now.
  void expect_metadata();
  // Precedes each change of the view's leaders.
  void record_leader_change(const control::LeaderInfo& change);
  void copy_state(const KafkaBackend& source) {
    load_start_time_ = source.load_start_time_;
    confirmation_deadline_ = source.confirmation_deadline_;
    is_redirecting_ = source.is_redirecting_;
    first_new_topic_ = source.first_new_topic_;
    upgrades_ = source.upgrades_;
    silence_expiry_times_ = source.silence_expiry_times_;
    lost_majority_ = source.lost_majority_;
    down_times_ = source.down_times_;
    control_primary_ = source.control_primary_;
    unstored_metadata_ = source.unstored_metadata_;
    if (source.has_peer_reply_) record_peer_reply(source.peer_partition_counts_);
  }

  // Whether node has just exited or is reported as down. After a crash, either can come first.
  bool is_unavailable(NodeId node) const;

  kafka::MetadataState get_metadata_state() const override;
  bool has_unstored_metadata() const override {
    return unstored_metadata_ && unstored_metadata_->version > view_.metadata->version;
  }
  void sync_metadata(Function<void(bool)> on_done) override;
  void confirm_next_topic_id(GroupId group, Function<void(TopicId)> on_done) override;
  ClusterId get_cluster_id() const override { return view_.metadata->cluster_id; }
  FormatVersion get_format_version() const override { return view_.metadata->formats.level; }
  FormatVersion get_format_floor() const override { return view_.metadata->formats.floor; }
  std::uint64_t get_metadata_generation() const override;
  std::vector<kafka::BrokerInfo> list_brokers() const override;
  std::vector<kafka::BrokerInfo> list_offline_brokers() const override;
  std::optional<kafka::BrokerInfo> find_broker(NodeId node) const override;
  std::vector<const kafka::TopicInfo*> list_topics() const override;
  const kafka::TopicInfo* find_topic(std::string_view name) const override;
  bool has_recompressing_topic() const override { return !recompressing_topics_.empty(); }
  const kafka::TopicInfo* find_topic_by_id(TopicId id) const override;
  std::vector<kafka::TopicSetting> list_topic_settings(TopicId id) const override;
  std::vector<kafka::TopicSetting> list_default_topic_settings() const override;
  std::vector<kafka::TopicSetting> list_cluster_settings() const override;
  std::uint32_t get_default_replica_count() const override;
  bool is_topic_creation_automatic() const override;
  void list_data_directories(Function<void(std::vector<kafka::DirectoryUsage>)> on_done) override;
  void check_peers(Task on_done) override { peer_check_(std::move(on_done)); }
  bool is_failover_in_progress() override;
  bool was_peer_down_since(MonotonicTime time) const override;
  kafka::PartitionInfo describe_partition(GroupId group) override;
  void expect_leader_epoch(GroupId group, LeaderEpoch epoch) override;
  bool should_serve(GroupId group, bool can_follow_hint) override;
  void announce_bootstrap_client(const kafka::BootstrapClient& client) override {
    node_.announce_bootstrap_client(client);
  }
  std::uint32_t get_coordinator_partition_count() override;
  bool has_lost_coordinator_in_pause() const override;
  bool was_peer_silent(NodeId node) const override;
  void set_silent_nodes(const std::set<NodeId>& nodes);
  bool is_isolated() const override {
    return !lost_majority_.empty() && get_metadata_state() == kafka::MetadataState::kUnconfirmed;
  }
  void set_lost_majority(const std::set<NodeId>& nodes) { lost_majority_ = nodes; }
  void record_down_nodes(const std::set<NodeId>& nodes, NodeId control_primary);
  void allocate_producer_id(Function<void(Result<std::int64_t>)> on_done) override;
  void change_topic(const kafka::TopicChange& change, Function<bool()> is_client_connected,
                    Function<void(Result<kafka::ChangedTopic>)> on_done) override;
  const std::shared_ptr<const QuotaTable>& get_quotas() const override {
    return get_latest_metadata().quotas;
  }
  void change_quota(const kafka::QuotaChange& change, Function<bool()> is_client_connected,
                    Function<void(Result<>)> on_done) override;
  std::vector<std::string> list_user_names() const override;
  void change_user(const kafka::UserChange& change, Function<bool()> is_client_connected,
                   Function<void(Result<>)> on_done) override;
  bool can_have_anonymous_grants() const override;
  std::optional<kafka::Account> find_account(std::string_view user_name) const override;
  std::string get_decoy_key() const override;

 private:
  const control::ClusterMetadata& get_latest_metadata() const {
    return has_unstored_metadata() ? *unstored_metadata_ : *view_.metadata;
  }
  // Sets TopicInfo::has_unknown_partitions.
  void index_topic(const control::Topic& topic, std::size_t max_command_size);
  void mark_unknown_partitions();
  // Unlike is_unavailable, it is false for a node whose connections a takeover has reset.
  bool is_offline(NodeId node) const;
  // Whether a Metadata response from time can be outdated although the view has not changed.
  bool can_have_changed_since(MonotonicTime time) const;
  std::vector<NodeId> list_in_sync_nodes(GroupId group,
                                         const control::Assignment& assignment) const;
  // Returns the replica to name in place of the unavailable info.leader.
  NodeId choose_substitute_leader(const kafka::PartitionInfo& info) const;
  NodeId choose_leader_in_isolation(const kafka::PartitionInfo& info) const;
  void send_change(const ControlCall& call, control::MetadataVersion base_version,
                   Function<bool()> is_client_connected, control::Agent::AdminCallback on_done);

  const NodeOptions& options_;
  io::EventLoop& loop_;
  const ClusterView& view_;
  NodeServices& node_;
  Function<void(Task)> peer_check_;
  // Returns when the shard last resumed after a pause.
  std::function<MonotonicTime()> get_resume_time_;
  MonotonicTime coordinator_loss_time_ = MonotonicTime::min();
  // Until when was_peer_silent is true for each node.
  std::map<NodeId, MonotonicTime> silence_expiry_times_;
  // See SilenceDetector::list_lost_majority.
  std::set<NodeId> lost_majority_;
  // When control_primary_ reported each of the nodes that are down.
  std::map<NodeId, MonotonicTime> down_times_;
  NodeId control_primary_;
  // Until when Metadata waits for each unavailable node's successors, as of this view generation.
  std::map<NodeId, MonotonicTime> failover_deadlines_;
  std::uint64_t failover_generation_ = 0;
  std::map<TopicId, kafka::TopicInfo> topics_;
  // The inputs from which topics_ was derived.
  decltype(control::ClusterMetadata::topics) indexed_topics_;
  std::pair<std::size_t, FormatVersion> indexed_limits_;
  // The keys are the names in topics_.
  absl::flat_hash_map<std::string_view, const kafka::TopicInfo*> topics_by_name_;
  // The groups whose leaders the agent is about to be asked to refresh.
  std::vector<GroupId> described_groups_;
  MonotonicTime load_start_time_ = loop_.get_monotonic_time();
  std::optional<MonotonicTime> confirmation_deadline_;
  // The topics from this ID on were created while this process had current metadata.
  std::optional<TopicId> first_new_topic_;
  std::map<TopicId, std::uint32_t> peer_partition_counts_;
  std::shared_ptr<const control::ClusterMetadata> unstored_metadata_;
  // A peer or the control group has answered this process.
  bool has_peer_reply_ = false;
  UpgradeTracker upgrades_;
  mutable MonotonicTime cache_check_time_ = load_start_time_;
  mutable std::uint64_t cache_expiry_count_ = 0;
  bool is_redirecting_ = false;
  std::set<TopicId> recompressing_topics_;
};

}  // namespace vrlog::node
