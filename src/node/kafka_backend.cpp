#include "node/kafka_backend.h"

#include <nlohmann/json.hpp>

#include "base/user_names.h"
#include "control/cluster_settings.h"
#include "control/decoy_key.h"
#include "control/retention_delay.h"
#include "format/entry_limits.h"
#include "node/kafka_conversions.h"
#include "node/loop_callback.h"
#include "vsr/request.h"

namespace vrlog::node {
namespace {

// Cached Metadata responses expire this often while they depend on the time, and while the control
// group is silent, so that leaders are looked up again.
constexpr Duration kMetadataCacheLifetime = 200ms;

// How long after a boot or a pause Metadata requests, and all that need a right, wait for the
// control group.
constexpr Duration kMetadataLoadTimeout = 1s;
// Long enough for a view change and for the report of its result.
constexpr Duration kResetLifetime = 2s;
// How long Metadata may wait for the successor of a leader that has exited.
constexpr Duration kMaxFailoverWait = 250ms;
// librdkafka's default reconnect.backoff.max.ms.
constexpr Duration kMaxClientReconnectBackoff = 10s;

kafka::BrokerInfo to_broker(const control::NodeInfo& node) {
  return {.node = node.id,
          .address = node.kafka_address,
          .rack = node.rack,
          .can_lead = node.can_lead()};
}

// Without such a replica, a node that reaches no peer can serve no partition of topic.
bool has_sole_replica(const control::ClusterMetadata& metadata, const kafka::TopicInfo& topic,
                      NodeId node) {
  for (std::uint32_t index = 0; index < topic.partition_count; ++index) {
    if (metadata.find_assignment({topic.id, index})->list_member_nodes() == std::vector{node})
      return true;
  }
  return false;
}

}  // namespace

void KafkaBackend::index_topics(std::size_t max_command_size) {
  bool has_changed = unstored_metadata_ != nullptr;
  if (!has_unstored_metadata()) unstored_metadata_.reset();
  if (const std::pair limits(max_command_size, get_format_version());
      std::exchange(indexed_limits_, limits) != limits) {
    indexed_topics_ = {};
    topics_by_name_.clear();
    topics_.clear();
    recompressing_topics_.clear();
  }
  const auto previous_topics = std::exchange(indexed_topics_, view_.metadata->topics);
  // A name can pass from one topic to another, so all removals come first.
  std::vector<const control::Topic*> changed_topics;
  indexed_topics_.for_each_difference(previous_topics,
                                      [&](TopicId id, const auto* /*previous*/, const auto* topic) {
                                        has_changed = true;
                                        if (const auto removed = topics_.extract(id))
                                          topics_by_name_.erase(removed.mapped().name);
                                        recompressing_topics_.erase(id);
                                        if (topic != nullptr)
                                          changed_topics.push_back(topic->get());
                                      });
  for (const control::Topic* topic : changed_topics) {
    if (!topic->is_internal() && !topic->config.deletion) index_topic(*topic, max_command_size);
  }
  if (has_changed) mark_unknown_partitions();
  upgrades_.record_permits(*view_.metadata, loop_.get_monotonic_time());
}

void KafkaBackend::index_topic(const control::Topic& topic, std::size_t max_command_size) {
  // A mirror also copies records that are older than a lower max.message.bytes.
  const bool is_mirror_target = topic.config.is_mirror_target;
  const bool limits_timestamps = !is_mirror_target && !topic.config.uses_log_append_time;
  const std::size_t max_batch_size =
      std::min<std::size_t>(is_mirror_target ? INT32_MAX : topic.config.max_message_bytes,
                            format::get_max_batch_size(topic.format_version, max_command_size));
  const kafka::TopicInfo& info = topics_[topic.id] = {
      .id = topic.id,
      .name = topic.name,
      .partition_count = static_cast<std::uint32_t>(topic.partitions.size()),
      .max_batch_size = static_cast<std::uint32_t>(max_batch_size),
      .is_mirror_target = is_mirror_target,
      .compression = is_mirror_target ? std::nullopt : find_topic_compression(topic.settings),
      .checks_origins =
          std::min(topic.format_version, get_format_version()) >= vsr::Origin::kFirstVersion,
      .min_record_epoch = topic.min_record_epoch,
      .has_delete_policy = topic.config.has_delete_policy,
      .has_compact_policy = topic.config.has_compact_policy,
      .max_timestamp_lag_ms = limits_timestamps ? topic.config.max_timestamp_lag_ms : INT64_MAX,
      .max_timestamp_lead_ms = limits_timestamps ? topic.config.max_timestamp_lead_ms : INT64_MAX,
      .takes_sparse_batches =
          is_mirror_target &&
          has_feature(std::min(topic.format_version, get_format_version()), Feature::kCompaction)};
  if (info.compression) recompressing_topics_.insert(topic.id);
  topics_by_name_[info.name] = &info;
}

void KafkaBackend::mark_unknown_partitions() {
  for (auto& [id, topic] : topics_) {
    const auto count = peer_partition_counts_.find(id);
    const control::Topic* latest = get_latest_metadata().find_topic(id);
    const bool has_name =
        latest != nullptr && !latest->config.deletion && latest->name == topic.name;
    const auto latest_count = static_cast<std::uint32_t>(has_name ? latest->partitions.size() : 0);
    topic.unstored_partition_count =
        std::max(latest_count, topic.partition_count) - topic.partition_count;
    const bool is_unknown =
        !has_name ||
        (has_peer_reply_ ? count != peer_partition_counts_.end() && count->second > latest_count
                         : latest->state.growth_version ||
                               !has_sole_replica(*view_.metadata, topic, options_.node_id));
    if (std::exchange(topic.has_unknown_partitions, is_unknown) != is_unknown)
      ++cache_expiry_count_;
  }
}

void KafkaBackend::record_peer_reply(const std::map<TopicId, std::uint32_t>& counts) {
  has_peer_reply_ = true;
  for (const auto& [id, count] : counts) peer_partition_counts_[id] = count;
  mark_unknown_partitions();
}

void KafkaBackend::set_unstored_metadata(std::shared_ptr<const control::ClusterMetadata> metadata) {
  unstored_metadata_ = std::move(metadata);
  ++cache_expiry_count_;
  mark_unknown_partitions();
}

void KafkaBackend::confirm_metadata(MonotonicTime deadline) {
  confirmation_deadline_ = deadline;
  first_new_topic_ = first_new_topic_.value_or(view_.metadata->next_topic_id);
  if (has_peer_reply_ && peer_partition_counts_.empty()) return;
  // The peer may have been in a history that a restore has replaced.
  peer_partition_counts_.clear();
  record_peer_reply({});
}

void KafkaBackend::expect_metadata() { load_start_time_ = loop_.get_monotonic_time(); }

kafka::MetadataState KafkaBackend::get_metadata_state() const {
  using enum kafka::MetadataState;
  const MonotonicTime now = loop_.get_monotonic_time();
  if (now < confirmation_deadline_) return kCurrent;
  return now < std::max(load_start_time_, get_resume_time_()) + kMetadataLoadTimeout ? kLoading
                                                                                     : kUnconfirmed;
}

void KafkaBackend::sync_metadata(Function<void(bool)> on_done) {
  auto reply = bind_to_loop(loop_, [this, on_done = std::move(on_done)](
                                       const Result<nlohmann::json>& result) mutable {
    // A control primary of release 1.2 lacks the operation.
    if (!result) return on_done(result.error().code == ErrorCode::kNotFound);
    on_done(view_.metadata->version.value >= result->at("metadata_version").get<std::uint64_t>());
  });
  node_.call_agent([reply = std::move(reply)](control::Agent& agent) mutable {
    agent.call_admin("cluster.sync_metadata", nlohmann::json::object(), std::move(reply));
  });
}

void KafkaBackend::confirm_next_topic_id(GroupId group, Function<void(TopicId)> on_done) {
  const control::LeaderInfo* leader = view_.find_leader(group);
  if (leader == nullptr) return on_done({});
  auto reply = bind_to_loop(loop_, [this, on_done = std::move(on_done)](
                                       const Result<control::PeerTopics>& topics) mutable {
    const control::ClusterMetadata& metadata = *view_.metadata;
    on_done(topics && topics->version <= metadata.version ? metadata.next_topic_id : TopicId{});
  });
  node_.call_agent(
      [node = leader->leader, reply = std::move(reply)](control::Agent& agent) mutable {
        agent.request_topics(node, std::move(reply));
      });
}

std::uint64_t KafkaBackend::get_metadata_generation() const {
  const MonotonicTime now = loop_.get_monotonic_time();
  if (now - cache_check_time_ >= kMetadataCacheLifetime) {
    if (can_have_changed_since(cache_check_time_)) ++cache_expiry_count_;
    cache_check_time_ = now;
  }
  return view_.generation + cache_expiry_count_;
}

bool KafkaBackend::can_have_changed_since(MonotonicTime time) const {
  const auto is_recent = [time](const auto& reset) { return reset.second > time - kResetLifetime; };
  // A session confirms the metadata at least every one and a half heartbeat intervals.
  const MonotonicTime min_deadline = loop_.get_monotonic_time() + options_.control.session_timeout -
                                     (options_.control.heartbeat_interval * 3 / 2);
  return confirmation_deadline_ < min_deadline ||
         upgrades_.has_period_ended(time, loop_.get_monotonic_time()) ||
         std::ranges::any_of(view_.reset_times, is_recent) ||
         std::ranges::any_of(down_times_, is_recent) ||
         was_peer_down_since(time - kMaxClientReconnectBackoff);
}

std::vector<kafka::BrokerInfo> KafkaBackend::list_brokers() const {
  std::vector<kafka::BrokerInfo> brokers{*find_broker(options_.node_id)};
  for (const auto& [id, node] : view_.metadata->nodes) {
    if (id != options_.node_id && node->state != control::NodeState::kDecommissioned &&
        !is_offline(id)) {
      brokers.push_back(to_broker(*node));
    }
  }
  std::ranges::sort(brokers, {}, &kafka::BrokerInfo::node);
  return brokers;
}

std::vector<kafka::BrokerInfo> KafkaBackend::list_offline_brokers() const {
  std::vector<kafka::BrokerInfo> brokers;
  for (const auto& [id, node] : view_.metadata->nodes) {
    if (node->state != control::NodeState::kDecommissioned && is_offline(id))
      brokers.push_back(to_broker(*node));
  }
  return brokers;
}

std::optional<kafka::BrokerInfo> KafkaBackend::find_broker(NodeId node) const {
  const control::NodeInfo* info = view_.metadata->find_node(node);
  if (node == options_.node_id) {
    return kafka::BrokerInfo{node, options_.kafka_advertised_address, options_.rack,
                             info == nullptr || info->can_lead()};
  }
  return info != nullptr ? std::optional(to_broker(*info)) : std::nullopt;
}

std::vector<const kafka::TopicInfo*> KafkaBackend::list_topics() const {
  std::vector<const kafka::TopicInfo*> topics;
  topics.reserve(topics_.size());
  for (const auto& [id, topic] : topics_) topics.push_back(&topic);
  return topics;
}

const kafka::TopicInfo* KafkaBackend::find_topic(std::string_view name) const {
  const auto found = topics_by_name_.find(name);
  return found == topics_by_name_.end() ? nullptr : found->second;
}

const kafka::TopicInfo* KafkaBackend::find_topic_by_id(TopicId id) const {
  const auto found = topics_.find(id);
  return found == topics_.end() ? nullptr : &found->second;
}

std::vector<kafka::TopicSetting> KafkaBackend::list_topic_settings(TopicId id) const {
  const control::Topic* topic = view_.metadata->find_topic(id);
  if (topic == nullptr) return {};
  std::vector<kafka::TopicSetting> settings =
      to_kafka_settings(control::list_effective_settings(topic->settings, topic->replica_count));
  for (kafka::TopicSetting& setting : settings) {
    if (setting.name == control::kCleanupPolicyKey && topic->state.is_compaction_delayed)
      setting.enforced_value = "delete";
    if (std::ranges::count(control::kRetentionKeys, setting.name) == 0) continue;
    const std::int64_t limit = control::get_enforced_limit(*topic, setting.name);
    if (limit != control::get_requested_limit(topic->settings, setting.name))
      setting.enforced_value = std::to_string(limit);
  }
  return settings;
}

std::vector<kafka::TopicSetting> KafkaBackend::list_default_topic_settings() const {
  return to_kafka_settings(control::list_effective_settings({}, get_default_replica_count()));
}

std::vector<kafka::TopicSetting> KafkaBackend::list_cluster_settings() const {
  return to_kafka_settings(control::list_cluster_settings(*view_.metadata));
}

std::uint32_t KafkaBackend::get_default_replica_count() const {
  return control::get_default_replica_count(*view_.metadata);
}

bool KafkaBackend::is_topic_creation_automatic() const {
  return control::is_topic_creation_automatic(*view_.metadata);
}

void KafkaBackend::list_data_directories(
    Function<void(std::vector<kafka::DirectoryUsage>)> on_done) {
  node_.list_data_directories(bind_to_loop(loop_, std::move(on_done)));
}

kafka::PartitionInfo KafkaBackend::describe_partition(GroupId group) {
  const control::Assignment* assignment = view_.metadata->find_assignment(group);
  if (assignment == nullptr) assignment = get_latest_metadata().find_assignment(group);
  if (assignment == nullptr) return {.leader = options_.node_id};
  if (described_groups_.empty()) {
    loop_.defer_task([this] {
      node_.call_agent([groups = std::exchange(described_groups_, {})](control::Agent& agent) {
        for (const GroupId described : groups) agent.refresh_leader(described);
      });
    });
  }
  described_groups_.push_back(group);

  kafka::PartitionInfo info{.replicas = assignment->list_member_nodes()};
  if (const control::LeaderInfo* leader = view_.find_leader(group)) {
    info.leader = leader->leader;
    info.leader_epoch = leader->leader_epoch;
  } else {
    info.leader = info.replicas.front();
    info.is_epoch_known = false;
  }
  info.in_sync_replicas = list_in_sync_nodes(group, *assignment);
  std::ranges::copy_if(info.replicas, std::back_inserter(info.offline_replicas),
                       [this](NodeId node) { return is_offline(node); });
  for (const NodeId node : info.offline_replicas) std::erase(info.in_sync_replicas, node);
  const auto down = down_times_.find(info.leader);
  info.is_primary_disconnected =
      down != down_times_.end() && loop_.get_monotonic_time() >= down->second + kResetLifetime;
  if (is_unavailable(info.leader)) info.leader = choose_substitute_leader(info);
  if (info.leader == options_.node_id && is_isolated())
    info.leader = choose_leader_in_isolation(info);
  const auto refusal = view_.refusal_times.find(info.leader);
  info.was_leader_down = !is_redirecting_ && refusal != view_.refusal_times.end() &&
                         loop_.get_monotonic_time() < refusal->second + kMaxClientReconnectBackoff;
  // Kafka's tools take the first replica for the preferred leader.
  const NodeId preferred = assignment->target_nodes.front();
  std::ranges::rotate(info.replicas, std::ranges::find(info.replicas, preferred));
  const control::NodeInfo* preferred_node = view_.metadata->find_node(preferred);
  info.can_preferred_replica_lead =
      info.replicas.front() == preferred && preferred_node != nullptr && preferred_node->can_lead();
  if (info.can_preferred_replica_lead && !is_redirecting_ && !is_offline(preferred) &&
      upgrades_.is_upgrading(view_, preferred, loop_.get_monotonic_time()))
    info.upgrading_leader = preferred;
  return info;
}

void KafkaBackend::expect_leader_epoch(GroupId group, LeaderEpoch epoch) {
  const control::LeaderInfo* leader = view_.find_leader(group);
  if (leader != nullptr && leader->leader_epoch >= epoch) return;
  // The control group never publishes the epoch of a primary that cannot reach it.
  node_.call_agent([group](control::Agent& agent) { agent.look_up_leader(group); });
}

std::vector<NodeId> KafkaBackend::list_in_sync_nodes(GroupId group,
                                                     const control::Assignment& assignment) const {
  const control::LeaderInfo* leader = view_.find_leader(group);
  if (leader == nullptr) {
    // A group that has never had a primary has no records.
    const bool is_new = first_new_topic_ && group.topic >= *first_new_topic_;
    return is_new ? assignment.list_member_nodes() : std::vector<NodeId>();
  }
  std::vector<NodeId> nodes = leader->in_sync_nodes;
  // Without the control group, no report replaces that of a group which has lost its majority.
  std::erase_if(nodes, [&](NodeId node) {
    const auto refusal = view_.refusal_times.find(node);
    return node != leader->leader && refusal != view_.refusal_times.end() &&
           confirmation_deadline_ &&
           refusal->second > *confirmation_deadline_ - options_.control.session_timeout &&
           get_metadata_state() == kafka::MetadataState::kUnconfirmed;
  });
  return nodes;
}

// Clients refresh their metadata when a leader's connection breaks, which is before the view change
// ends, and then not for a second. Any replica can hold and forward their requests meanwhile. It is
// the one least likely to lead next: librdkafka can stay with the dead node until the named leader
// changes again (journal/design/metadata-after-leader-exit.md).
NodeId KafkaBackend::choose_substitute_leader(const kafka::PartitionInfo& info) const {
  std::vector<NodeId> successors = info.replicas;
  std::ranges::rotate(successors, std::ranges::find(successors, info.leader));
  std::erase_if(successors, [this](NodeId node) { return is_offline(node); });
  if (successors.empty()) return {};
  if (info.is_primary_disconnected && successors.size() > 1)
    std::erase(successors, control_primary_);
  const auto available = std::find_if(successors.rbegin(), successors.rend(),
                                      [this](NodeId node) { return !is_unavailable(node); });
  return available != successors.rend() ? *available : successors.front();
}

// librdkafka asks the node that it has used last for Metadata, so it would never leave this one.
// If the replicas that this node has lost can form a majority, any of them leads or forwards.
NodeId KafkaBackend::choose_leader_in_isolation(const kafka::PartitionInfo& info) const {
  std::vector<NodeId> candidates = info.replicas;
  std::erase_if(candidates, [this](NodeId node) {
    return !lost_majority_.contains(node) || is_unavailable(node);
  });
  return 2 * candidates.size() > info.replicas.size() ? candidates.front() : info.leader;
}

bool KafkaBackend::is_failover_in_progress() {
  const MonotonicTime now = loop_.get_monotonic_time();
  if (std::exchange(failover_generation_, view_.generation) != view_.generation) {
    std::set<NodeId> nodes = view_.down_nodes;
    for (const auto& [node, time] : view_.reset_times) nodes.insert(node);
    std::erase_if(nodes, [this](NodeId node) { return !is_unavailable(node); });
    std::erase_if(failover_deadlines_,
                  [&](const auto& entry) { return !nodes.contains(entry.first); });
    for (const NodeId node : nodes) {
      MonotonicTime& end_time =
          failover_deadlines_.try_emplace(node, now + kMaxFailoverWait).first->second;
      const auto is_led = [node](const auto& entry) {
        return entry.second.leader == node && entry.first.topic >= kFirstUserTopic;
      };
      if (now < end_time && std::ranges::none_of(view_.leaders, is_led)) end_time = now;
    }
  }
  return std::ranges::any_of(failover_deadlines_,
                             [now](const auto& entry) { return now < entry.second; });
}

bool KafkaBackend::is_offline(NodeId node) const {
  if (node == options_.node_id) return false;
  if (view_.down_nodes.contains(node)) return true;
  const auto refusal = view_.refusal_times.find(node);
  return refusal != view_.refusal_times.end() && is_unavailable(node) &&
         loop_.get_monotonic_time() < refusal->second + kResetLifetime;
}

bool KafkaBackend::was_peer_down_since(MonotonicTime time) const {
  return std::ranges::any_of(view_.refusal_times,
                             [time](const auto& refusal) { return refusal.second > time; });
}

bool KafkaBackend::is_unavailable(NodeId node) const {
  if (view_.down_nodes.contains(node)) return true;
  const auto reset = view_.reset_times.find(node);
  return reset != view_.reset_times.end() &&
         loop_.get_monotonic_time() < reset->second + kResetLifetime;
}

bool KafkaBackend::should_serve(GroupId group, bool can_follow_hint) {
  // Other clients move sooner after a closed connection than after an error.
  if (!is_redirecting_ || !can_follow_hint) return true;
  const control::LeaderInfo* leader = view_.find_leader(group);
  return leader == nullptr || leader->leader == options_.node_id;
}

std::uint32_t KafkaBackend::get_coordinator_partition_count() {
  if (const control::Topic* topic = view_.metadata->find_topic(kConsumerGroupTopic)) {
    return topic->partitions.size();
  }
  node_.call_agent([](control::Agent& agent) { agent.create_consumer_group_topic(); });
  return 0;
}

void KafkaBackend::record_leader_change(const control::LeaderInfo& change) {
  const control::LeaderInfo* previous = view_.find_leader(change.group);
  if (previous == nullptr || previous->leader == change.leader) return;
  const MonotonicTime now = loop_.get_monotonic_time();
  if (change.group.topic == kConsumerGroupTopic && previous->leader == options_.node_id)
    coordinator_loss_time_ = now;
  const control::Assignment* assignment = view_.metadata->find_assignment(change.group);
  if (assignment != nullptr && assignment->target_nodes.front() == previous->leader)
    upgrades_.record_leadership_loss(previous->leader, now);
}

bool KafkaBackend::has_lost_coordinator_in_pause() const {
  return loop_.get_monotonic_time() <
         std::min(coordinator_loss_time_, get_resume_time_()) + kResetLifetime;
}

bool KafkaBackend::was_peer_silent(NodeId node) const {
  const auto found = silence_expiry_times_.find(node);
  return found != silence_expiry_times_.end() && loop_.get_monotonic_time() < found->second;
}

void KafkaBackend::set_silent_nodes(const std::set<NodeId>& nodes) {
  for (auto& [node, time] : silence_expiry_times_)
    time = std::min(time, loop_.get_monotonic_time() + kResetLifetime);
  for (const NodeId node : nodes) silence_expiry_times_[node] = MonotonicTime::max();
}

void KafkaBackend::record_down_nodes(const std::set<NodeId>& nodes, NodeId control_primary) {
  control_primary_ = control_primary;
  std::erase_if(down_times_, [&](const auto& entry) { return !nodes.contains(entry.first); });
  for (const NodeId node : nodes) down_times_.try_emplace(node, loop_.get_monotonic_time());
}

void KafkaBackend::allocate_producer_id(Function<void(Result<std::int64_t>)> on_done) {
  node_.call_agent(
      [reply = bind_to_loop(loop_, std::move(on_done))](control::Agent& agent) mutable {
        agent.allocate_producer_id(std::move(reply));
      });
}

void KafkaBackend::change_topic(const kafka::TopicChange& change,
                                Function<bool()> is_client_connected,
                                Function<void(Result<kafka::ChangedTopic>)> on_done) {
  send_change(make_control_call(change), view_.metadata->version, std::move(is_client_connected),
              [on_done = std::move(on_done)](const Result<nlohmann::json>& result) mutable {
                on_done(result.map(parse_changed_topic));
              });
}

void KafkaBackend::change_user(const kafka::UserChange& change,
                               Function<bool()> is_client_connected,
                               Function<void(Result<>)> on_done) {
  send_change(make_control_call(change), view_.metadata->version, std::move(is_client_connected),
              [on_done = std::move(on_done)](const Result<nlohmann::json>& result) mutable {
                on_done(result.map([](const nlohmann::json& /*user*/) {}));
              });
}

void KafkaBackend::send_change(const ControlCall& call, control::MetadataVersion base_version,
                               Function<bool()> is_client_connected,
                               control::Agent::AdminCallback on_done) {
  if (!is_client_connected()) return on_done(control::make_closed_client_error());
  auto reply = bind_to_loop(
      loop_, [this, call, is_client_connected = std::move(is_client_connected),
              on_done = std::move(on_done)](const Result<nlohmann::json>& result) mutable {
        if (!result || !result->contains(control::kRequiredVersionKey)) {
          return on_done(result);
        }
        const auto version = result->at(control::kRequiredVersionKey).get<std::uint64_t>();
        send_change(call, control::MetadataVersion(version), std::move(is_client_connected),
                    std::move(on_done));
      });
  node_.call_agent([call, base_version, reply = std::move(reply)](control::Agent& agent) mutable {
    agent.call_admin_at_version(call.operation, call.arguments, base_version, std::move(reply));
  });
}

void KafkaBackend::change_quota(const kafka::QuotaChange& change,
                                Function<bool()> is_client_connected,
                                Function<void(Result<>)> on_done) {
  send_change({"quota.set", make_quota_arguments(change)}, view_.metadata->version,
              std::move(is_client_connected),
              [on_done = std::move(on_done)](const Result<nlohmann::json>& result) mutable {
                on_done(result.map([](const nlohmann::json& /*quota*/) {}));
              });
}

std::optional<kafka::Account> KafkaBackend::find_account(std::string_view user_name) const {
  const control::User* user = get_latest_metadata().find_user(user_name);
  if (user == nullptr) return std::nullopt;
  return to_kafka_account(*user);
}

bool KafkaBackend::can_have_anonymous_grants() const {
  const control::ClusterMetadata& metadata = get_latest_metadata();
  return !metadata.users.empty() && (metadata.find_user(kWildcardUser) != nullptr ||
                                     metadata.find_user(kAnonymousUser) != nullptr ||
                                     control::is_anonymous_restricted(metadata));
}

std::vector<std::string> KafkaBackend::list_user_names() const {
  std::vector<std::string> names;
  names.reserve(get_latest_metadata().users.size());
  for (const auto& [name, user] : get_latest_metadata().users) names.push_back(name);
  return names;
}

std::string KafkaBackend::get_decoy_key() const {
  return control::get_decoy_key(get_latest_metadata());
}

}  // namespace vrlog::node
