#include <absl/strings/numbers.h>

#include <set>

#include "kafka/handlers/handlers.h"
#include "kafka/handlers/topic_settings.h"

namespace vrlog::kafka {
namespace {

using namespace protocol;

std::int8_t get_config_type(const TopicSetting& setting) {
  if (setting.name == kListSettingName) return kListConfigType;
  if (setting.name.ends_with(".ms") || setting.name == "retention.bytes") return kLongConfigType;
  std::int32_t number = 0;
  return absl::SimpleAtoi(setting.value, &number) ? kIntConfigType : kStringConfigType;
}

DescribedResource describe_resource(const Call& call, const ResourceQuery& query,
                                    bool includes_synonyms) {
  DescribedResource result{{.resource_type = query.resource_type, .name = query.name}};
  // A node has none of Kafka's broker settings. Tools ask for them, and accept an empty list.
  if (query.resource_type == kBrokerResource) return result;
  if (query.resource_type != kTopicResource) {
    result.error = kInvalidRequest;
    result.error_message = fmt::format("resource type={} is not supported", query.resource_type);
    return result;
  }
  const TopicAccess access = call.access_topic(Right::kDescribe, query.name);
  if (access.topic == nullptr) {
    result.error = access.check_name(query.name);
    result.error_message = describe_access_error(result.error, query.name);
    return result;
  }
  for (const TopicSetting& setting : call.context.backend.list_topic_settings(access.topic->id)) {
    if (query.keys && !query.keys->empty() && std::ranges::count(*query.keys, setting.name) == 0) {
      continue;
    }
    DescribedConfig config{.name = setting.name,
                           .value = setting.value,
                           .is_default = setting.is_default,
                           .source = get_config_source(setting),
                           .config_type = get_config_type(setting)};
    if (includes_synonyms) config.synonyms = {{config.name, config.value, config.source}};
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
