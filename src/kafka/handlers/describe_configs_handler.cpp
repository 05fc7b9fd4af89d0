#include <absl/strings/numbers.h>

#include <set>

#include "kafka/handlers/current_metadata.h"
#include "kafka/handlers/handlers.h"
#include "kafka/handlers/topic_settings.h"

namespace vrlog::kafka {
namespace {

using namespace protocol;

constexpr std::int8_t kGroupResource = 32;

using ConfigList = tl::expected<std::vector<DescribedConfig>, Outcome>;

// The broker keys of the topic defaults, where they differ from the topic keys.
constexpr auto kBrokerKeys = std::to_array<std::pair<std::string_view, const char*>>({
    {"cleanup.policy", "log.cleanup.policy"},
    {"max.message.bytes", "message.max.bytes"},
    {"message.timestamp.type", "log.message.timestamp.type"},
    {"retention.bytes", "log.retention.bytes"},
    {"retention.ms", "log.retention.ms"},
    {"segment.bytes", "log.segment.bytes"},
    {"segment.ms", "log.roll.ms"},
});

std::int8_t get_config_type(const std::string& name, const std::string& value) {
  if (name.ends_with(kListSettingName) || name.ends_with(".throttled.replicas"))
    return kListConfigType;
  if (name.ends_with(".ms") || name.ends_with("retention.bytes") || name == "flush.messages")
    return kLongConfigType;
  if (name.ends_with(".ratio")) return kDoubleConfigType;
  if (name == "broker.rack") return kStringConfigType;
  if (value == "true" || value == "false") return kBooleanConfigType;
  std::int32_t number = 0;
  return absl::SimpleAtoi(value, &number) ? kIntConfigType : kStringConfigType;
}

ConfigList list_topic_configs(const Call& call, const std::string& name) {
  const TopicAccess access = call.access_topic(Right::kDescribe, name);
  if (access.topic == nullptr) {
    const KafkaError error = access.check_name(name);
    return tl::unexpected(Outcome{error, describe_access_error(error, name)});
  }
  std::vector<DescribedConfig> configs;
  for (const TopicSetting& setting : call.context.backend.list_topic_settings(access.topic->id)) {
    configs.push_back(
        {.name = setting.name, .value = setting.value, .source = get_config_source(setting)});
    // A key of its own would break the tools that pass every described key to AlterConfigs.
    if (setting.enforced_value)
      configs.back().synonyms = {
          {kEnforcedValueSynonym, setting.enforced_value, kTopicConfigSource}};
  }
  return configs;
}

void add_read_only_configs(const ServerContext& context, std::vector<DescribedConfig>& configs) {
  const auto add_config = [&](std::string name, const auto& value, std::int8_t source) {
    configs.push_back({.name = std::move(name),
                       .value = fmt::to_string(value),
                       .is_read_only = true,
                       .source = source});
  };
  for (const TopicSetting& setting : context.backend.list_default_topic_settings()) {
    const auto* const key = std::ranges::find_if(
        kBrokerKeys, [&](const auto& keys) { return keys.first == setting.name; });
    add_config(key != kBrokerKeys.end() ? key->second : setting.name, setting.value,
               kDefaultConfigSource);
  }
  add_config("auto.leader.rebalance.enable", true, kDefaultConfigSource);
  add_config("default.replication.factor", context.backend.get_default_replica_count(),
             kDefaultConfigSource);
  add_config("delete.topic.enable", true, kDefaultConfigSource);
  add_config("unclean.leader.election.enable", false, kDefaultConfigSource);
  const ServerOptions& options = context.options;
  add_config("broker.id", options.node_id.value, kStaticConfigSource);
  add_config("node.id", options.node_id.value, kStaticConfigSource);
  add_config("broker.rack", context.backend.find_broker(options.node_id)->rack,
             kStaticConfigSource);
  add_config("fetch.max.bytes", options.max_fetch_size, kStaticConfigSource);
  add_config("socket.request.max.bytes", options.max_request_size, kStaticConfigSource);
}

// Every user may read these. The empty name selects the cluster settings that were set explicitly.
ConfigList list_broker_configs(const Call& call, const std::string& name) {
  const NodeId node = call.context.options.node_id;
  // Each further spelling of the ID would add all settings to the response.
  if (!name.empty() && name != fmt::to_string(node.value))
    return tl::unexpected(
        Outcome{kInvalidRequest, fmt::format("broker is neither {} nor empty", node)});
  std::vector<DescribedConfig> configs;
  for (const TopicSetting& setting : call.context.backend.list_cluster_settings()) {
    if (name.empty() && setting.is_default) continue;
    configs.push_back({.name = setting.name,
                       .value = setting.value,
                       .source = setting.is_default ? kDefaultConfigSource : kClusterConfigSource});
  }
  if (!name.empty()) add_read_only_configs(call.context, configs);
  return configs;
}

ConfigList list_configs(const Call& call, const ResourceQuery& query) {
  // Only a node without contact with the control group describes its last settings.
  const bool can_exist = query.resource_type != kTopicResource || is_valid_topic_name(query.name);
  const Backend& backend = call.context.backend;
  if (can_exist && call.has_stale_metadata &&
      (backend.get_metadata_state() != MetadataState::kUnconfirmed ||
       backend.has_unstored_metadata()))
    return tl::unexpected(check_metadata_is_current(call));
  if (query.resource_type == kTopicResource) return list_topic_configs(call, query.name);
  if (query.resource_type == kBrokerResource) return list_broker_configs(call, query.name);
  if (query.resource_type == kGroupResource) {
    // Kafka's group settings belong to protocols that vrlog lacks.
    if (call.has_right(Right::kDescribe, ResourceKind::kGroup, query.name)) return {};
    return tl::unexpected(Outcome{kGroupAuthorizationFailed});
  }
  return tl::unexpected(Outcome{
      kInvalidRequest, fmt::format("resource type={} is not supported", query.resource_type)});
}

DescribedResource describe_resource(const Call& call, const ResourceQuery& query,
                                    bool includes_synonyms) {
  ConfigList configs = list_configs(call, query);
  const Outcome outcome = configs ? Outcome{} : configs.error();
  DescribedResource result{{outcome.error, outcome.error_message, query.resource_type, query.name}};
  if (!configs) return result;
  for (DescribedConfig& config : *configs) {
    if (query.keys && !query.keys->empty() && std::ranges::count(*query.keys, config.name) == 0)
      continue;
    config.is_default = config.source == kDefaultConfigSource;
    config.config_type = get_config_type(config.name, *config.value);
    config.synonyms.insert(config.synonyms.begin(), {config.name, config.value, config.source});
    if (!includes_synonyms) config.synonyms.clear();
    result.configs.push_back(std::move(config));
  }
  return result;
}

}  // namespace

void handle_request(const CallPointer& call, const DescribeConfigsRequest& request) {
  DescribeConfigsResponse response;
  // Repeating a name must not multiply the size of the response.
  std::set<std::pair<std::int8_t, std::string_view>> described_resources;
  for (const ResourceQuery& query : request.resources) {
    if (!described_resources.emplace(query.resource_type, query.name).second) continue;
    response.results.push_back(describe_resource(*call, query, request.includes_synonyms));
  }
  call->send_response<DescribeConfigsRequest>(response);
}

}  // namespace vrlog::kafka
