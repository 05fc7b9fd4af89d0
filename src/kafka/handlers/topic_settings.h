#pragma once

#include "kafka/backend.h"
#include "kafka/protocol/configs.h"

// What the requests that describe and change topics share.
namespace vrlog::kafka {

// The only supported setting that has Kafka's type LIST.
inline constexpr std::string_view kListSettingName = "cleanup.policy";

inline std::int8_t get_config_source(const TopicSetting& setting) {
  return setting.is_default ? protocol::kDefaultConfigSource : protocol::kTopicConfigSource;
}

// error is that of a TopicAccess or of its check_name.
inline std::string describe_access_error(protocol::KafkaError error, const std::string& name) {
  if (error == protocol::kInvalidTopic) {
    return "a topic name has 1 to 249 characters of [a-zA-Z0-9._-]";
  }
  if (error == protocol::kRequestTimedOut) return "this node has no contact with the control group";
  return error == protocol::kTopicAuthorizationFailed
             ? fmt::format("the user lacks a right on topic={:?}", name)
             : fmt::format("topic={:?} does not exist", name);
}

// error is that of Backend::change_topic.
inline protocol::KafkaError to_topic_error(const Error& error) {
  switch (error.code) {
    case ErrorCode::kAlreadyExists:
      return protocol::kTopicAlreadyExists;
    case ErrorCode::kNotFound:
      return error.cause == ErrorCause::kTopicId ? protocol::kUnknownTopicId
                                                 : protocol::kUnknownTopicOrPartition;
    case ErrorCode::kInvalidArgument:
      if (error.cause == ErrorCause::kAssignments) return protocol::kInvalidReplicaAssignment;
      if (error.cause == ErrorCause::kPartitionCount) return protocol::kInvalidPartitions;
      return error.cause == ErrorCause::kTopicName ? protocol::kInvalidTopic
                                                   : protocol::kInvalidConfig;
    case ErrorCode::kFailedPrecondition:
      return protocol::kInvalidReplicationFactor;
    case ErrorCode::kUnavailable:
    case ErrorCode::kTimeout:
      return protocol::kRequestTimedOut;
    default:
      return protocol::kUnknownServerError;
  }
}

}  // namespace vrlog::kafka
