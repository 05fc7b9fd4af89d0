#include "kafka/connection/server_context.h"

#include "base/log.h"
#include "base/user_names.h"

namespace vrlog::kafka {
namespace {

using namespace protocol;

}  // namespace

Broker to_protocol_broker(const BrokerInfo& broker) {
  return {.node_id = static_cast<std::int32_t>(broker.node.value),
          .host = broker.address.host,
          .port = broker.address.port,
          .rack = broker.rack.empty() ? std::nullopt : std::optional(broker.rack)};
}

TopicAccess ServerContext::access_topic(const std::string& user_name, Right right,
                                        std::string_view topic_name, TopicAccess access) {
  if (!has_right(user_name, right, ResourceKind::kTopic, topic_name)) {
    ++statistics.denied_access_count;
    return {.error = kTopicAuthorizationFailed};
  }
  access.topic = backend.find_topic(topic_name);
  if (access.topic != nullptr) return access;
  access.error = is_valid_topic_name(topic_name) ? access.deny_existence(kUnknownTopicOrPartition)
                                                 : kUnknownTopicOrPartition;
  return access;
}

KafkaError ServerContext::check_serving(const TopicAccess& access, std::int32_t index) {
  const KafkaError error = access.check_partition(index);
  if (error != kNoError) return error;
  return backend.should_serve(access.get_group(index), false) ? kNoError : kNotLeaderOrFollower;
}

std::optional<LeaderHint> ServerContext::add_leader_hint(GroupId group,
                                                         std::vector<Broker>& endpoints,
                                                         bool may_name_local_node) {
  if (group.topic == TopicId{}) return std::nullopt;
  const PartitionInfo partition = backend.describe_partition(group);
  const std::optional<BrokerInfo> leader = backend.find_broker(
      may_name_local_node ? migration.get_advertised_leader(partition) : partition.leader);
  if (!leader || (leader->node == options.node_id && !may_name_local_node)) return std::nullopt;
  const Broker endpoint = to_protocol_broker(*leader);
  if (std::ranges::count(endpoints, endpoint.node_id, &Broker::node_id) == 0) {
    endpoints.push_back(endpoint);
  }
  return LeaderHint{endpoint.node_id, partition.leader_epoch.value};
}

Uuid ServerContext::make_topic_uuid(TopicId id) const {
  return {.high = backend.get_cluster_id().value, .low = id.value};
}

const TopicInfo* ServerContext::find_topic(Uuid uuid) const {
  const TopicId id(static_cast<std::uint32_t>(uuid.low));
  return make_topic_uuid(id) == uuid ? backend.find_topic_by_id(id) : nullptr;
}

TopicAccess ServerContext::access_topic(const std::string& user_name, Right right, Uuid uuid,
                                        TopicAccess access) {
  const TopicInfo* topic = find_topic(uuid);
  if (topic == nullptr) return {.error = access.deny_existence(kUnknownTopicId)};
  return access_topic(user_name, right, topic->name, access);
}

std::unique_ptr<RestrictedResources> ServerContext::collect_restricted_resources() const {
  const std::vector<TopicSetting> settings = backend.list_cluster_settings();
  const auto setting =
      std::ranges::find(settings, kAnonymousRestrictionSetting, &TopicSetting::name);
  if (setting == settings.end() || setting->value != "true") return nullptr;
  auto resources = std::make_unique<RestrictedResources>();
  for (const std::string& name : backend.list_user_names()) {
    const Account account = backend.find_account(name).value_or(Account{});
    for (const Grant& grant : account.grants) resources->add_grant(grant);
  }
  return resources;
}

const ServerContext::CachedUser& ServerContext::get_user(const std::string& user_name) {
  const std::uint64_t generation = backend.get_metadata_generation();
  if (std::exchange(cache_generation_, generation) != generation) cached_users_.clear();
  const auto [entry, is_new] = cached_users_.try_emplace(user_name);
  if (is_new) {
    Account account =
        backend.find_account(options.requires_authentication ? user_name : kAnonymousUser)
            .value_or(Account{});
    const Account wildcard = backend.find_account(kWildcardUser).value_or(Account{});
    account.grants.insert(account.grants.end(), wildcard.grants.begin(), wildcard.grants.end());
    CachedUser& user = entry->second;
    // On other resources, a client without SASL has every right that is not denied.
    if (!options.requires_authentication) {
      user.restricted_resources = collect_restricted_resources();
      user.own_grants = account.grants;
      for (const Right right : {Right::kRead, Right::kWrite, Right::kAdminister})
        account.grants.push_back({.kind = ResourceKind::kCluster, .right = right});
    }
    user.grants = std::move(account.grants);
    user.verifier_checksums = {compute_checksum(to_bytes(account.sha256.stored_key)),
                               compute_checksum(to_bytes(account.sha512.stored_key))};
  }
  return entry->second;
}

bool ServerContext::can_list_group(const std::string& user_name, std::string_view group_id) {
  if (has_right(user_name, Right::kDescribe, ResourceKind::kGroup, group_id)) return true;
  const CachedUser& user = get_user(user_name);
  const std::vector<Grant>& grants =
      options.requires_authentication ? user.grants : user.own_grants;
  if (!is_granted(grants, Right::kDescribe, ResourceKind::kCluster, "")) return false;
  std::vector<Grant> group_grants{{.kind = ResourceKind::kGroup, .right = Right::kDescribe}};
  std::ranges::copy_if(grants, std::back_inserter(group_grants), &Grant::is_denied);
  return is_granted(group_grants, Right::kDescribe, ResourceKind::kGroup, group_id);
}

bool ServerContext::has_write_grant(const std::string& user_name) {
  return !has_access_control() ||
         std::ranges::any_of(get_user(user_name).grants, [](const Grant& grant) {
           return !grant.is_denied && grant.covers_right(Right::kWrite, ResourceKind::kTopic);
         });
}

MonotonicTime ServerContext::refresh_coarse_time() {
  time_reset_call_.schedule_call();
  inline_batch_count_ = 0;
  return coarse_time_.emplace(loop.get_monotonic_time());
}

bool ServerContext::admit_refusal_line() {
  return refusal_limiter_.admit_line(loop.get_monotonic_time());
}

void ServerContext::log_refusal(const io::Address& client, std::string_view reason) {
  if (admit_refusal_line()) log_info("event=client_refused client={} reason={:?}", client, reason);
}

}  // namespace vrlog::kafka
