#include <set>

#include "base/topic_name.h"
#include "kafka/handlers/handlers.h"

namespace vrlog::kafka {
namespace {

using namespace protocol;

struct Refusal {
  KafkaError error;
  std::string message;
};

using ChangePlan = tl::expected<TopicChange, Refusal>;

tl::unexpected<Refusal> refuse_change(KafkaError error, std::string message) {
  return tl::unexpected(Refusal{error, std::move(message)});
}

tl::unexpected<Refusal> refuse_access(const TopicAccess& access, const std::string& name) {
  return refuse_change(access.error, access.error == kTopicAuthorizationFailed
                                         ? fmt::format("the user lacks a right on topic={:?}", name)
                                         : fmt::format("topic={:?} does not exist", name));
}

tl::unexpected<Refusal> refuse_assignments() {
  return refuse_change(kInvalidReplicaAssignment,
                       "vrlog places replicas itself; use `vrlog partition move` afterwards");
}

KafkaError to_kafka_error(ErrorCode code) {
  switch (code) {
    case ErrorCode::kAlreadyExists:
      return kTopicAlreadyExists;
    case ErrorCode::kNotFound:
      return kUnknownTopicOrPartition;
    case ErrorCode::kInvalidArgument:
      return kInvalidConfig;
    case ErrorCode::kFailedPrecondition:
      return kInvalidReplicationFactor;
    case ErrorCode::kUnavailable:
    case ErrorCode::kTimeout:
      return kRequestTimedOut;
    default:
      return kUnknownServerError;
  }
}

ChangePlan plan_change(const Call& call, const NewTopic& topic) {
  const TopicAccess access = call.access_topic(Right::kAdminister, topic.name);
  if (access.error == kTopicAuthorizationFailed) return refuse_access(access, topic.name);
  if (!is_valid_topic_name(topic.name)) {
    return refuse_change(kInvalidTopic, "a topic name has 1 to 249 characters of [a-zA-Z0-9._-]");
  }
  if (!topic.assignments.empty()) return refuse_assignments();
  if (topic.partition_count < 1 && topic.partition_count != -1) {
    return refuse_change(kInvalidPartitions,
                         fmt::format("partition count={} is not positive", topic.partition_count));
  }
  if (!std::set{-1, 1, 3, 5}.contains(topic.replica_count)) {
    return refuse_change(kInvalidReplicationFactor,
                         fmt::format("replica count={} is not 1, 3 or 5", topic.replica_count));
  }
  TopicChange change{.kind = TopicChange::Kind::kCreate, .name = topic.name};
  if (topic.partition_count > 0) change.partition_count = topic.partition_count;
  if (topic.replica_count > 0) change.replica_count = topic.replica_count;
  for (const ConfigValue& config : topic.configs) change.settings[config.name] = config.value;
  return change;
}

// The elements of a DeleteTopics request are names.
ChangePlan plan_change(const Call& call, const std::string& name) {
  const TopicAccess access = call.access_topic(Right::kAdminister, name);
  if (access.topic == nullptr) return refuse_access(access, name);
  return TopicChange{.kind = TopicChange::Kind::kDelete, .name = name};
}

ChangePlan plan_change(const Call& call, const NewPartitions& topic) {
  const TopicAccess access = call.access_topic(Right::kAdminister, topic.name);
  if (access.topic == nullptr) return refuse_access(access, topic.name);
  if (topic.assignments && !topic.assignments->empty()) return refuse_assignments();
  if (std::cmp_less_equal(topic.partition_count, access.topic->partition_count)) {
    return refuse_change(kInvalidPartitions,
                         fmt::format("partition count={} is not above the current count={}",
                                     topic.partition_count, access.topic->partition_count));
  }
  return TopicChange{.kind = TopicChange::Kind::kAlter,
                     .name = topic.name,
                     .partition_count = topic.partition_count};
}

template <typename Config>
ChangePlan plan_change(const Call& call, const ResourceChange<Config>& resource) {
  if (resource.resource_type != kTopicResource) {
    return refuse_change(kInvalidRequest, "only topic configurations can be altered");
  }
  const TopicAccess access = call.access_topic(Right::kAdminister, resource.name);
  if (access.topic == nullptr) return refuse_access(access, resource.name);
  TopicChange change{.kind = TopicChange::Kind::kAlter, .name = resource.name};
  if constexpr (std::same_as<Config, ConfigValue>) {
    // AlterConfigs restores the default of every key that it does not name.
    for (const TopicSetting& setting : call.context.backend.list_topic_settings(access.topic->id)) {
      change.settings[setting.name] = std::nullopt;
    }
  }
  for (const Config& config : resource.configs) {
    change.settings[config.name] = config.value;
    if constexpr (std::same_as<Config, ConfigOperation>) {
      if (config.operation == kDeleteConfigOperation) {
        change.settings[config.name] = std::nullopt;
      } else if (config.operation != kSetConfigOperation) {
        return refuse_change(kInvalidConfig, fmt::format("key={:?} is not a list", config.name));
      }
    }
  }
  return change;
}

// Makes the change that each element of a request asks for, and answers when all have finished.
template <typename Request>
void apply_changes(const CallPointer& call, const auto& elements, bool is_dry_run) {
  const auto response = std::make_shared<PartialResponse<Request>>(call);
  const auto is_connected = [call] { return call->is_client_connected(); };
  // Callbacks refer to the elements, so the vector must not grow.
  response->message.results.reserve(elements.size());
  for (const auto& element : elements) {
    auto& result = response->message.results.emplace_back();
    if constexpr (std::same_as<Request, DeleteTopicsRequest>) {
      result.name = element;
    } else {
      result.name = element.name;
    }
    if constexpr (std::same_as<Request, CreateTopicsRequest>) {
      result.partition_count = element.partition_count;
      result.replica_count = element.replica_count;
    } else if constexpr (std::same_as<typename Request::Response, AlterConfigsResponse>) {
      result.resource_type = element.resource_type;
    }
    ChangePlan change = plan_change(*call, element);
    if (!change) {
      result.error = change.error().error;
      result.error_message = change.error().message;
      continue;
    }
    change->is_dry_run = is_dry_run;
    response->start_part();
    call->context.backend.change_topic(*change, is_connected,
                                       [response, &result](const Result<>& outcome) {
                                         if (!outcome) {
                                           result.error = to_kafka_error(outcome.error().code);
                                           result.error_message = outcome.error().message;
                                         }
                                         response->finish_part();
                                       });
  }
  response->finish_part();
}

DescribedResource describe_resource(const Call& call, const ResourceQuery& query) {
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
    result.error = access.error;
    result.error_message = refuse_access(access, query.name).value().message;
    return result;
  }
  for (const TopicSetting& setting : call.context.backend.list_topic_settings(access.topic->id)) {
    if (query.keys && !query.keys->empty() && std::ranges::count(*query.keys, setting.name) == 0) {
      continue;
    }
    result.configs.push_back(
        {.name = setting.name,
         .value = setting.value,
         .is_default = setting.is_default,
         .source = setting.is_default ? kDefaultConfigSource : kTopicConfigSource});
  }
  return result;
}

}  // namespace

void handle_request(const CallPointer& call, const CreateTopicsRequest& request) {
  apply_changes<CreateTopicsRequest>(call, request.topics, request.is_dry_run);
}

void handle_request(const CallPointer& call, const DeleteTopicsRequest& request) {
  apply_changes<DeleteTopicsRequest>(call, request.topics, false);
}

void handle_request(const CallPointer& call, const CreatePartitionsRequest& request) {
  apply_changes<CreatePartitionsRequest>(call, request.topics, request.is_dry_run);
}

void handle_request(const CallPointer& call, const AlterConfigsRequest& request) {
  apply_changes<AlterConfigsRequest>(call, request.resources, request.is_dry_run);
}

void handle_request(const CallPointer& call, const IncrementalAlterConfigsRequest& request) {
  apply_changes<IncrementalAlterConfigsRequest>(call, request.resources, request.is_dry_run);
}

void handle_request(const CallPointer& call, const DescribeConfigsRequest& request) {
  DescribeConfigsResponse response;
  // Repeating a name must not multiply the size of the response.
  std::set<std::pair<std::int8_t, std::string_view>> described_resources;
  for (const ResourceQuery& query : request.resources) {
    if (!described_resources.emplace(query.resource_type, query.name).second) continue;
    response.results.push_back(describe_resource(*call, query));
  }
  call->send_response<DescribeConfigsRequest>(response);
}

}  // namespace vrlog::kafka
