#pragma once

#include <set>

#include "format/version.h"
#include "kafka/backend.h"

namespace vrlog::kafka {

inline constexpr const char* kTopic = "trucks";
inline constexpr std::uint32_t kPartitionCount = 4;

// A cluster of two brokers, as node 1 sees it.
class FakeBackend : public Backend {
 public:
  ClusterId get_cluster_id() const override { return ClusterId(7); }
  FormatVersion get_format_version() const override { return format_version; }
  FormatVersion get_format_floor() const override { return format_floor; }
  std::uint64_t get_metadata_generation() const override { return generation; }

  void sync_metadata(Function<void(bool)> on_done) override {
    if (has_control_quorum) {
      for (TopicInfo& topic : std::exchange(unsynced_topics, {})) {
        topics.push_back(std::move(topic));
        ++generation;
      }
    }
    on_done(has_control_quorum);
  }

  std::vector<BrokerInfo> list_brokers() const override {
    return {*find_broker(NodeId(1)), *find_broker(NodeId(2))};
  }

  std::vector<BrokerInfo> list_offline_brokers() const override {
    return {*find_broker(NodeId(3))};
  }

  std::optional<BrokerInfo> find_broker(NodeId node) const override {
    return BrokerInfo{node, {fmt::format("node-{}", node), 9092}, "rack"};
  }

  std::vector<const TopicInfo*> list_topics() const override {
    std::vector<const TopicInfo*> result;
    result.reserve(topics.size());
    for (const TopicInfo& topic : topics) result.push_back(&topic);
    return result;
  }

  const TopicInfo* find_topic(std::string_view name) const override {
    return find_topic_by(&TopicInfo::name, name);
  }

  bool has_recompressing_topic() const override {
    return !topics.empty() && topics.front().compression;
  }

  const TopicInfo* find_topic_by_id(TopicId id) const override {
    return find_topic_by(&TopicInfo::id, id);
  }

  std::vector<TopicSetting> list_topic_settings(TopicId /*id*/) const override {
    return {{"retention.ms", "1000", false}, {"segment.bytes", "4096", true}};
  }

  std::vector<TopicSetting> list_default_topic_settings() const override {
    return {{"segment.bytes", "4096"}};
  }
  std::vector<TopicSetting> list_cluster_settings() const override {
    return {{"auto.create.topics.enable", "false", true}, {"num.partitions", "4", false}};
  }
  std::uint32_t get_default_replica_count() const override { return 1; }
  bool is_topic_creation_automatic() const override { return creates_topics; }
  void list_data_directories(Function<void(std::vector<DirectoryUsage>)> on_done) override {
    on_done({{"/data",
              false,
              100,
              60,
              {{{kFirstUserTopic, 0}, 10}, {{kFirstUserTopic, 2}, 30}, {{TopicId(99), 0}, 5}}},
             {"/failed", true}});
  }

  PartitionInfo describe_partition(GroupId group) override {
    if (partitions.contains(group)) return partitions.at(group);
    return {NodeId(should_serve(group, true) && !forwarded_groups.contains(group) ? 1 : 2),
            LeaderEpoch(3),
            {NodeId(1), NodeId(2)},
            {NodeId(1)}};
  }

  bool should_serve(GroupId group, bool /*can_follow_hint*/) override {
    return !redirected_groups.contains(group);
  }
  void announce_bootstrap_client(const BootstrapClient& client) override {
    bootstrap_clients.push_back(client);
  }
  std::uint32_t get_coordinator_partition_count() override { return coordinator_partition_count; }

  void allocate_producer_id(Function<void(Result<std::int64_t>)> on_done) override {
    on_done(next_producer_id++);
  }

  void change_topic(const TopicChange& change, Function<bool()> /*is_client_connected*/,
                    Function<void(Result<ChangedTopic>)> on_done) override {
    changes.push_back(change);
    on_done(change_result);
  }

  const std::shared_ptr<const QuotaTable>& get_quotas() const override { return quotas; }
  void change_quota(const QuotaChange& change, Function<bool()> /*is_client_connected*/,
                    Function<void(Result<>)> on_done) override {
    quota_changes.push_back(change);
    on_done({});
  }

  std::vector<std::string> list_user_names() const override {
    std::vector<std::string> names;
    names.reserve(accounts.size());
    for (const auto& [name, account] : accounts) names.push_back(name);
    return names;
  }

  void change_user(const UserChange& change, Function<bool()> /*is_client_connected*/,
                   Function<void(Result<>)> on_done) override {
    user_changes.push_back(change);
    Account& account = accounts[change.user_name];
    std::vector<Grant>& grants = account.grants;
    if (change.kind == UserChange::Kind::kGrant) {
      account.has_only_acls = change.is_acl && (account.has_only_acls || grants.empty());
      grants.push_back(change.grant);
    }
    if (change.kind == UserChange::Kind::kRevoke) std::erase(grants, change.grant);
    ++generation;
    on_done({});
  }

  std::string get_decoy_key() const override { return decoy_key; }
  std::optional<Account> find_account(std::string_view user_name) const override {
    const auto account = accounts.find(std::string(user_name));
    return account == accounts.end() ? std::nullopt : std::optional(account->second);
  }

  std::uint64_t generation = 1;
  std::int64_t next_producer_id = 42;
  std::uint32_t coordinator_partition_count = 1;
  std::vector<TopicInfo> topics{{kFirstUserTopic, kTopic, kPartitionCount}};
  // Node 2 leads both.
  std::set<GroupId> redirected_groups;
  std::set<GroupId> forwarded_groups;
  std::vector<BootstrapClient> bootstrap_clients;
  std::vector<TopicChange> changes;
  Result<ChangedTopic> change_result;
  // Topics that another node has acknowledged, and that this one learns in sync_metadata.
  std::vector<TopicInfo> unsynced_topics;
  bool has_control_quorum = true;
  std::map<std::string, Account> accounts;
  std::shared_ptr<const QuotaTable> quotas;
  std::vector<QuotaChange> quota_changes;
  std::vector<UserChange> user_changes;
  std::map<GroupId, PartitionInfo> partitions;
  bool creates_topics = false;
  std::string decoy_key = "secret";
  FormatVersion format_version = format::kFormat1;
  FormatVersion format_floor = format::kSupportedVersions.max;

 private:
  const TopicInfo* find_topic_by(auto member, const auto& value) const {
    const auto topic = std::ranges::find(topics, value, member);
    return topic == topics.end() ? nullptr : &*topic;
  }
};

}  // namespace vrlog::kafka
