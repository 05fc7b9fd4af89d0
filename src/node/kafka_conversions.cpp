#include "node/kafka_conversions.h"

#include <absl/strings/escaping.h>

namespace vrlog::node {
namespace {

kafka::ScramVerifier find_verifier(const control::User& user, control::ScramMechanism mechanism) {
  const auto found = user.verifiers.find(mechanism);
  if (found == user.verifiers.end()) return {};
  const control::ScramVerifier& verifier = found->second;
  return {verifier.salt, verifier.iteration_count, verifier.stored_key, verifier.server_key};
}

}  // namespace

ControlCall make_control_call(const kafka::TopicChange& change) {
  using Kind = kafka::TopicChange::Kind;
  nlohmann::json arguments{{"name", change.name}, {"dry_run", change.is_dry_run}};
  if (change.id) arguments["topic_id"] = change.id->value;
  if (change.kind == Kind::kDelete) return {"topic.delete", arguments};
  if (change.partition_count) arguments["partitions"] = *change.partition_count;
  if (change.replica_count) arguments["replicas"] = *change.replica_count;
  if (!change.assignments.empty()) arguments["assignments"] = change.assignments;
  for (const auto& [name, value] : change.settings) {
    arguments["config"][name] = value ? nlohmann::json(*value) : nlohmann::json();
  }
  if (change.kind == Kind::kAlterCluster) {
    arguments.erase("name");
    return {"cluster.alter", arguments};
  }
  return {change.kind == Kind::kCreate ? "topic.create" : "topic.alter", arguments};
}

ControlCall make_control_call(const kafka::UserChange& change) {
  using Kind = kafka::UserChange::Kind;
  // In the order of kafka::ResourceKind and kafka::Right.
  constexpr std::array kResourceNames{"topic", "group", "cluster", "transactional_id"};
  constexpr std::array kRightNames{"describe", "read", "write", "administer", "create", "all"};
  nlohmann::json arguments{{"name", change.user_name}};
  if (change.kind == Kind::kDeleteVerifier) {
    arguments["mechanism"] = change.mechanism;
    return {"user.delete_verifier", arguments};
  }
  if (change.kind == Kind::kSetVerifier) {
    arguments["verifiers"].push_back(make_verifier_json(change.mechanism, change.verifier));
    arguments["keep_other_verifiers"] = true;
    return {"user.set", arguments};
  }
  const kafka::Grant& grant = change.grant;
  arguments["resource"] = kResourceNames.at(static_cast<std::size_t>(grant.kind));
  arguments[grant.is_exact ? "resource_name" : "prefix"] = grant.pattern;
  arguments["rights"].push_back(kRightNames.at(static_cast<std::size_t>(grant.right)));
  if (grant.is_denied) arguments["deny"] = true;
  if (change.creates_user) arguments["create_user"] = true;
  if (change.is_acl) arguments["is_acl"] = true;
  return {change.kind == Kind::kGrant ? "user.grant" : "user.revoke", arguments};
}

nlohmann::json make_verifier_json(std::string_view mechanism,
                                  const kafka::ScramVerifier& verifier) {
  return {{"mechanism", mechanism},
          {"iteration_count", verifier.iteration_count},
          {"salt", absl::Base64Escape(verifier.salt)},
          {"stored_key", absl::Base64Escape(verifier.stored_key)},
          {"server_key", absl::Base64Escape(verifier.server_key)}};
}

nlohmann::json make_quota_arguments(const kafka::QuotaChange& change) {
  nlohmann::json arguments{{"dry_run", change.is_dry_run}, {"limits", nlohmann::json::object()}};
  for (const auto& [key, selector] :
       {std::pair("user", change.entity.user), std::pair("client_id", change.entity.client_id)}) {
    if (selector.scope == QuotaScope::kNamed) arguments[key] = selector.name;
    arguments[fmt::format("default_{}", key)] = selector.scope == QuotaScope::kDefault;
  }
  for (const auto& [key, limit] : change.limits) {
    arguments["limits"][key] = limit ? nlohmann::json(*limit) : nlohmann::json();
  }
  return arguments;
}

kafka::ChangedTopic parse_changed_topic(const nlohmann::json& topic) {
  // The result of cluster.alter has no topic.
  if (!topic.contains("topic_id")) return {};
  return {.id = TopicId(topic.at("topic_id").get<std::uint32_t>()),
          .partition_count = topic.at("partition_count"),
          .replica_count = topic.at("replica_count"),
          .settings = to_kafka_settings(control::list_effective_settings(
              topic.at("config").get<control::TopicSettings>(), topic.at("replica_count")))};
}

std::vector<kafka::TopicSetting> to_kafka_settings(
    const std::vector<control::EffectiveSetting>& effective_settings) {
  std::vector<kafka::TopicSetting> settings;
  settings.reserve(effective_settings.size());
  for (const auto& setting : effective_settings)
    settings.push_back({setting.name, setting.value, setting.is_default});
  return settings;
}

std::optional<partition::Compression> find_topic_compression(
    const control::TopicSettings& settings) {
  // In the order of partition::Compression.
  constexpr std::array kNames{"uncompressed", "gzip", "snappy", "lz4", "zstd"};
  const auto* const name =
      std::ranges::find(kNames, control::get_setting(settings, "compression.type"));
  if (name == kNames.end()) return std::nullopt;
  return static_cast<partition::Compression>(name - kNames.begin());
}

kafka::Account to_kafka_account(const control::User& user) {
  using enum kafka::Right;
  // In the order of control::ResourceKind and control::Right.
  constexpr std::array kKinds{kafka::ResourceKind::kTopic, kafka::ResourceKind::kGroup,
                              kafka::ResourceKind::kCluster, kafka::ResourceKind::kTransactionalId};
  constexpr std::array kRights{kRead, kWrite, kAdminister, kDescribe, kCreate, kAll};
  kafka::Account account{.sha256 = find_verifier(user, control::ScramMechanism::kSha256),
                         .sha512 = find_verifier(user, control::ScramMechanism::kSha512),
                         .has_only_acls = user.has_only_acls};
  for (const control::Grant& grant : user.grants) {
    account.grants.push_back({kKinds.at(static_cast<std::size_t>(grant.resource)), grant.pattern,
                              kRights.at(static_cast<std::size_t>(grant.right)), grant.is_exact,
                              grant.is_denied});
  }
  return account;
}

}  // namespace vrlog::node
