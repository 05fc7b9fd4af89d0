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
  FormatVersion get_format_version() const override { return format::kFormat1; }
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

  const TopicInfo* find_topic_by_id(TopicId id) const override {
    return find_topic_by(&TopicInfo::id, id);
  }

  std::vector<TopicSetting> list_topic_settings(TopicId /*id*/) const override {
    return {{"retention.ms", "1000", false}, {"segment.bytes", "4096", true}};
  }

  PartitionInfo describe_partition(GroupId group) override {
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

  void allocate_producer_id(Function<void(Result<std::int64_t>)> on_done) override { on_done(42); }

  void change_topic(const TopicChange& change, Function<bool()> /*is_client_connected*/,
                    Function<void(Result<ChangedTopic>)> on_done) override {
    changes.push_back(change);
    on_done(change_result);
  }

  const std::shared_ptr<const QuotaTable>& get_quotas() const override { return quotas; }
  void change_quota(const QuotaChange& change, Function<void(Result<>)> on_done) override {
    quota_changes.push_back(change);
    on_done({});
  }

  std::string get_decoy_key() const override { return decoy_key; }
  std::optional<Account> find_account(std::string_view user_name) const override {
    const auto account = accounts.find(std::string(user_name));
    return account == accounts.end() ? std::nullopt : std::optional(account->second);
  }

  std::uint64_t generation = 1;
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
  std::string decoy_key = "secret";
  FormatVersion format_floor = format::kSupportedVersions.max;

 private:
  const TopicInfo* find_topic_by(auto member, const auto& value) const {
    const auto topic = std::ranges::find(topics, value, member);
    return topic == topics.end() ? nullptr : &*topic;
  }
};

}  // namespace vrlog::kafka
