#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <deque>
#include <set>

#include "base/balance_settings.h"
#include "base/topic_name.h"
#include "base/user_names.h"
#include "kafka/handlers/change_log.h"
#include "kafka/handlers/current_metadata.h"
#include "kafka/handlers/handlers.h"
#include "kafka/handlers/topic_settings.h"

namespace vrlog::kafka {
namespace {

using namespace protocol;

constexpr std::size_t kMaxLoggedSettingsSize = 1024;

using ChangePlan = tl::expected<TopicChange, Outcome>;

tl::unexpected<Outcome> refuse_change(KafkaError error, std::string message) {
  return tl::unexpected(Outcome{error, std::move(message)});
}

tl::unexpected<Outcome> refuse_access(const TopicAccess& access, const std::string& name) {
  return refuse_change(access.error, describe_access_error(access.error, name));
}

tl::unexpected<Outcome> refuse_null_value(KafkaError error, const std::string& key) {
  return refuse_change(error, fmt::format("key={:?} has a null value", key));
}

tl::unexpected<Outcome> refuse_repeated_key(const std::string& key) {
  return refuse_change(kInvalidRequest, fmt::format("key={:?} is repeated", key));
}

ChangePlan add_assignments(const NewTopic& topic, TopicChange change) {
  if (change.partition_count || change.replica_count)
    return refuse_change(kInvalidRequest,
                         "with assignments, the partition and replica counts must be -1");
  std::vector<ReplicaAssignment> assignments = topic.assignments;
  std::ranges::sort(assignments, {}, &ReplicaAssignment::index);
  for (ReplicaAssignment& assignment : assignments) {
    if (assignment.index != std::ssize(change.assignments))
      return refuse_change(kInvalidReplicaAssignment,
                           "the partition indexes must be consecutive from 0");
    change.assignments.push_back(std::move(assignment.broker_ids));
  }
  change.partition_count = change.assignments.size();
  change.replica_count = change.assignments.front().size();
  if (std::set{1U, 3U, 5U}.contains(*change.replica_count)) return change;
  return refuse_change(kInvalidReplicaAssignment, "a partition must have 1, 3 or 5 replicas");
}

ChangePlan plan_creation(const NewTopic& topic) {
  if (!is_valid_topic_name(topic.name)) return refuse_access({.error = kInvalidTopic}, topic.name);
  if (topic.partition_count < 1 && topic.partition_count != -1) {
    return refuse_change(kInvalidPartitions,
                         fmt::format("partition count={} is not positive", topic.partition_count));
  }
  if (!std::set{-1, 1, 2, 3, 5}.contains(topic.replica_count)) {
    return refuse_change(kInvalidReplicationFactor,
                         fmt::format("replica count={} is not 1, 2, 3 or 5", topic.replica_count));
  }
  TopicChange change{.kind = TopicChange::Kind::kCreate, .name = topic.name};
  if (topic.partition_count > 0) change.partition_count = topic.partition_count;
  // Two replicas would survive no failure. The response and the log have the real count.
  if (topic.replica_count > 0)
    change.replica_count = topic.replica_count == 2 ? 3 : topic.replica_count;
  for (const ConfigValue& config : topic.configs) {
    if (!config.value) return refuse_null_value(kInvalidConfig, config.name);
    if (!change.settings.emplace(config.name, config.value).second)
      return refuse_repeated_key(config.name);
  }
  return topic.assignments.empty() ? change : add_assignments(topic, change);
}

ChangePlan plan_change(const Call& call, const NewTopic& topic) {
  const TopicAccess access = call.access_topic(Right::kCreate, topic.name);
  if (access.error == kTopicAuthorizationFailed || call.is_right_unconfirmed(Right::kCreate))
    return refuse_access(access, topic.name);
  ChangePlan change = plan_creation(topic);
  if (change || access.topic == nullptr) return change;
  // Applications that create their topics at each start accept only this error.
  return refuse_change(kTopicAlreadyExists, fmt::format("topic={:?} already exists", topic.name));
}

ChangePlan plan_change(const Call& call, const TopicReference& topic) {
  if (topic.name.has_value() == (topic.topic_id != Uuid{}))
    return refuse_change(kInvalidRequest, "pass either a topic name or a topic ID");
  if (topic.name) {
    const TopicAccess access = call.access_topic(Right::kAdminister, *topic.name);
    if (access.topic == nullptr) return refuse_access(access, *topic.name);
    return TopicChange{.kind = TopicChange::Kind::kDelete, .name = *topic.name};
  }
  const TopicAccess access = call.access_topic(Right::kAdminister, topic.topic_id);
  if (access.topic == nullptr) return tl::unexpected(Outcome{access.error});
  return TopicChange{
      .kind = TopicChange::Kind::kDelete, .name = access.topic->name, .id = access.topic->id};
}

ChangePlan plan_change(const Call& call, const NewPartitions& topic) {
  const TopicAccess access = call.access_topic(Right::kAdminister, topic.name);
  if (access.topic == nullptr) return refuse_access(access, topic.name);
  if (std::cmp_less_equal(topic.partition_count, access.topic->partition_count)) {
    return refuse_change(kInvalidPartitions,
                         fmt::format("partition count={} is not above the current count={}",
                                     topic.partition_count, access.topic->partition_count));
  }
  TopicChange change{.kind = TopicChange::Kind::kAlter,
                     .name = topic.name,
                     .partition_count = topic.partition_count};
  if (topic.assignments) {
    for (const auto& assignment : *topic.assignments)
      change.assignments.push_back(assignment.broker_ids);
  }
  return change;
}

tl::expected<void, Outcome> add_setting(const ConfigValue& config, const TopicInfo* /*topic*/,
                                        SettingChanges& settings) {
  if (!config.value) return refuse_null_value(kInvalidRequest, config.name);
  settings[config.name] = config.value;
  return {};
}

tl::expected<void, Outcome> add_setting(const ConfigOperation& config, const TopicInfo* topic,
                                        SettingChanges& settings) {
  if (config.operation == kDeleteConfigOperation) {
    settings[config.name] = std::nullopt;
    return {};
  }
  if (config.operation < kSetConfigOperation || config.operation > kSubtractConfigOperation) {
    return refuse_change(kInvalidRequest, fmt::format("operation={} is unknown", config.operation));
  }
  if (config.operation != kSetConfigOperation && config.name != kListSettingName) {
    return refuse_change(kInvalidConfig, fmt::format("key={:?} is not a list", config.name));
  }
  if (config.operation == kSetConfigOperation || !config.value)
    return add_setting(ConfigValue{config.name, config.value}, topic, settings);
  std::set<std::string> elements;
  if (topic != nullptr && topic->has_compact_policy) elements.insert("compact");
  if (topic != nullptr && topic->has_delete_policy) elements.insert("delete");
  for (const absl::string_view text : absl::StrSplit(*config.value, ',')) {
    const std::string element(absl::StripAsciiWhitespace(text));
    if (config.operation == kSubtractConfigOperation) {
      elements.erase(element);
    } else {
      elements.insert(element);
    }
  }
  if (elements.empty())
    return refuse_change(kInvalidConfig, fmt::format("{} must not be empty", kListSettingName));
  settings[config.name] = absl::StrJoin(elements, ",");
  return {};
}

// Returns the change that restores the default of every setting of a resource.
ChangePlan plan_reset(const Call& call, std::int8_t resource_type, const std::string& name) {
  TopicChange change{.kind = TopicChange::Kind::kAlter, .name = name};
  std::vector<TopicSetting> settings;
  if (resource_type == kTopicResource) {
    const TopicAccess access = call.access_topic(Right::kAdminister, name);
    if (access.topic == nullptr) return refuse_access(access, name);
    settings = call.context.backend.list_topic_settings(access.topic->id);
  } else if (resource_type == kBrokerResource && name.empty()) {
    if (!call.check_cluster_right(Right::kAdminister))
      return tl::unexpected(Outcome{kClusterAuthorizationFailed});
    if (call.is_right_unconfirmed(Right::kAdminister))
      return tl::unexpected(check_metadata_is_current(call));
    change.kind = TopicChange::Kind::kAlterCluster;
    settings = call.context.backend.list_cluster_settings();
  } else {
    return refuse_change(
        kInvalidRequest,
        "only the settings of a topic or the defaults of all brokers can be altered");
  }
  for (const TopicSetting& setting : settings) change.settings[setting.name] = std::nullopt;
  // A request that was written for Kafka omits this key, and must not open restricted resources.
  change.settings.erase(kAnonymousRestrictionSetting);
  // Nor may it disable automatic balancing.
  std::erase_if(change.settings,
                [](const auto& setting) { return is_auto_balance_setting(setting.first); });
  return change;
}

template <typename Config>
ChangePlan plan_change(const Call& call, const ResourceChange<Config>& resource) {
  ChangePlan change = plan_reset(call, resource.resource_type, resource.name);
  if (!change) return change;
  // Only AlterConfigs restores the default of every key that it does not name.
  if constexpr (!std::same_as<Config, ConfigValue>) change->settings.clear();
  std::set<std::string_view> keys;
  const TopicInfo* topic = call.context.backend.find_topic(resource.name);
  for (const Config& config : resource.configs) {
    if (!keys.insert(config.name).second) return refuse_repeated_key(config.name);
    if (auto added = add_setting(config, topic, change->settings); !added) {
      return tl::unexpected(added.error());
    }
  }
  return change;
}

// The resource type, name and topic ID that an element of a request refers to.
using ResourceKey = std::tuple<std::int8_t, std::string, Uuid>;

template <typename Element>
ResourceKey get_resource(const Element& element) {
  if constexpr (std::same_as<Element, TopicReference>) {
    return {kTopicResource, element.name.value_or(""), element.topic_id};
  } else if constexpr (requires { element.resource_type; }) {
    return {element.resource_type, element.name, {}};
  } else {
    return {kTopicResource, element.name, {}};
  }
}

std::string describe_resource(const ResourceKey& resource) {
  const auto& [type, name, id] = resource;
  return id == Uuid{} ? name : fmt::format("id:{:016x}{:016x}", id.high, id.low);
}

std::string describe_change(const TopicChange& change) {
  std::string text = change.kind == TopicChange::Kind::kAlterCluster
                         ? "resource=cluster"
                         : fmt::format("topic={:?}", change.name);
  if (change.partition_count) text += fmt::format(" partitions={}", *change.partition_count);
  if (change.replica_count) text += fmt::format(" replicas={}", *change.replica_count);
  std::string settings;
  for (const auto& [name, value] : change.settings) {
    settings += fmt::format(",{}={}", name, value.value_or("default"));
  }
  if (settings.empty()) return text;
  return fmt::format("{} config={:?}", text, settings.substr(1, kMaxLoggedSettingsSize));
}

void store_created_topic(const ChangedTopic& topic, CreatedTopic& result) {
  result.partition_count = static_cast<std::int32_t>(topic.partition_count);
  result.replica_count = static_cast<std::int16_t>(topic.replica_count);
  for (const TopicSetting& setting : topic.settings) {
    result.configs.push_back(
        {.name = setting.name, .value = setting.value, .source = get_config_source(setting)});
  }
}

// Stores the outcome in result, which on_done keeps alive.
template <typename Request>
void submit_change(const CallPointer& call, const TopicChange& change, auto& result, Task on_done) {
  call->context.backend.change_topic(
      change, [call] { return call->is_client_connected(); },
      [call, change, &result, log = ChangeLog(*call, Request::kApi.name),
       on_done = std::move(on_done)](const Result<ChangedTopic>& topic) mutable {
        if (!topic) {
          result.error = to_topic_error(topic.error());
          result.error_message = topic.error().message;
        } else if constexpr (std::same_as<Request, CreateTopicsRequest>) {
          store_created_topic(*topic, result);
          if (!change.is_dry_run && call->is_active()) {
            result.topic_id = call->context.make_topic_uuid(topic->id);
          }
        }
        if (!change.is_dry_run) log.log_change(describe_change(change), result.error);
        on_done();
      });
}

// Submits the changes of one request, a few at a time. The control primary runs the calls that it
// has received without a pause, and its peers depose it if that takes too long.
template <typename Request>
class ChangeQueue : public std::enable_shared_from_this<ChangeQueue<Request>> {
 public:
  ChangeQueue(CallPointer call, std::shared_ptr<PartialResponse<Request>> response)
      : call_(std::move(call)), response_(std::move(response)) {}

  // The outcome is stored in the result that is now the response's last.
  void add_change(TopicChange change) {
    response_->start_part();
    changes_.emplace_back(std::move(change), response_->message.results.size() - 1);
  }

  void submit_changes() {
    // A change can finish inside submit_change.
    if (std::exchange(is_submitting_, true)) return;
    while (!changes_.empty() && submitted_cost_ < kMaxSubmittedCost && call_->is_active()) {
      const auto [change, index] = std::move(changes_.front());
      changes_.pop_front();
      const std::size_t cost = kBaseCost + change.partition_count.value_or(0);
      submitted_cost_ += cost;
      submit_change<Request>(
          call_, change, response_->message.results[index],
          std::bind_front(&ChangeQueue::finish_change, this->shared_from_this(), index, cost));
    }
    is_submitting_ = false;
  }

 private:
  // The cost of a change is kBaseCost plus the number of partitions to place.
  static constexpr std::size_t kBaseCost = 100;
  static constexpr std::size_t kMaxSubmittedCost = 2000;

  void finish_change(std::size_t index, std::size_t cost) {
    submitted_cost_ -= cost;
    auto& results = response_->message.results;
    // Without a control quorum, each further change would wait for its own timeout.
    if (results[index].error == kRequestTimedOut) {
      for (const auto& [change, skipped_index] : std::exchange(changes_, {})) {
        results[skipped_index].error = kRequestTimedOut;
        results[skipped_index].error_message =
            "not attempted, because another change of the request timed out";
        response_->finish_part();
      }
    }
    response_->finish_part();
    submit_changes();
  }

  CallPointer call_;
  std::shared_ptr<PartialResponse<Request>> response_;
  std::deque<std::pair<TopicChange, std::size_t>> changes_;
  std::size_t submitted_cost_ = 0;
  bool is_submitting_ = false;
};

// Makes the change that each element of a request asks for, and answers when all have finished.
// A resource that the request repeats gets one error and no change.
template <typename Request>
void apply_changes(const CallPointer& call, const auto& elements, bool is_dry_run) {
  std::map<ResourceKey, int> element_counts;
  for (const auto& element : elements) ++element_counts[get_resource(element)];
  const auto response = std::make_shared<PartialResponse<Request>>(call);
  const auto queue = std::make_shared<ChangeQueue<Request>>(call, response);
  // Callbacks refer to the elements, so the vector must not grow.
  response->message.results.reserve(elements.size());
  for (const auto& element : elements) {
    const int element_count = std::exchange(element_counts[get_resource(element)], 0);
    if (element_count == 0) continue;
    auto& result = response->message.results.emplace_back();
    result.name = element.name;
    if constexpr (std::same_as<typename Request::Response, AlterConfigsResponse>) {
      result.resource_type = element.resource_type;
    }
    ChangePlan change = element_count == 1
                            ? plan_change(*call, element)
                            : refuse_change(kInvalidRequest, "the request repeats this name");
    if constexpr (std::same_as<Request, DeleteTopicsRequest>) {
      result.topic_id = element.topic_id;
      if (change) result.name = change->name;
    }
    if (!change) {
      result.error = change.error().error;
      result.error_message = change.error().error_message;
      if (!is_dry_run)
        log_denied_change(*call, Request::kApi.name, describe_resource(get_resource(element)),
                          result.error);
      continue;
    }
    change->is_dry_run = is_dry_run;
    queue->add_change(std::move(*change));
  }
  queue->submit_changes();
  response->finish_part();
}

}  // namespace

void handle_request(const CallPointer& call, const CreateTopicsRequest& request) {
  apply_changes<CreateTopicsRequest>(call, request.topics, request.is_dry_run);
}

void handle_request(const CallPointer& call, const DeleteTopicsRequest& request) {
  std::vector<TopicReference> topics = request.topics;
  for (const std::string& name : request.names) topics.push_back({name});
  apply_changes<DeleteTopicsRequest>(call, topics, false);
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

}  // namespace vrlog::kafka
