#pragma once

#include "kafka/protocol/types.h"

namespace vrlog::kafka::protocol {

struct SupportedApi {
  std::int16_t api_key = 0;
  ApiVersion min_version = 0;
  ApiVersion max_version = 0;

  static void visit_fields(auto& self, auto& field) {
    field("api_key", self.api_key);
    field("min_version", self.min_version);
    field("max_version", self.max_version);
  }
};

struct ApiVersionsResponse {
  KafkaError error;
  std::vector<SupportedApi> apis;
  std::int32_t throttle_time_ms = 0;

  static void visit_fields(auto& self, auto& field) {
    field("error", self.error);
    field("apis", self.apis);
    field("throttle_time_ms", self.throttle_time_ms, since(1));
  }
};

struct ApiVersionsRequest {
  static constexpr Api kApi{.name = "ApiVersions",
                            .key = 18,
                            .min_version = 0,
                            .max_version = 4,
                            .first_flexible_version = 3};
  using Response = ApiVersionsResponse;

  std::string software_name;
  std::string software_version;

  static void visit_fields(auto& self, auto& field) {
    field("software_name", self.software_name, since(3));
    field("software_version", self.software_version, since(3));
  }
};

struct MetadataPartition {
  KafkaError error;
  std::int32_t index = 0;
  std::int32_t leader_id = -1;
  std::int32_t leader_epoch = -1;
  std::vector<std::int32_t> replicas;
  std::vector<std::int32_t> in_sync_replicas;
  std::vector<std::int32_t> offline_replicas;

  static void visit_fields(auto& self, auto& field) {
    field("error", self.error);
    field("index", self.index);
    field("leader_id", self.leader_id);
    field("leader_epoch", self.leader_epoch, since(7));
    field("replicas", self.replicas);
    field("in_sync_replicas", self.in_sync_replicas);
    field("offline_replicas", self.offline_replicas, since(5));
  }
};

struct MetadataTopic {
  KafkaError error;
  std::string name;
  Uuid topic_id;
  bool is_internal = false;
  std::vector<MetadataPartition> partitions;
  std::int32_t authorized_operations = INT32_MIN;

  static void visit_fields(auto& self, auto& field) {
    field("error", self.error);
    field("name", self.name);
    field("topic_id", self.topic_id, since(10));
    field("is_internal", self.is_internal, since(1));
    field("partitions", self.partitions);
    field("authorized_operations", self.authorized_operations, since(8));
  }
};

struct MetadataResponse {
  std::int32_t throttle_time_ms = 0;
  std::vector<Broker> brokers;
  std::optional<std::string> cluster_id;
  std::int32_t controller_id = -1;
  std::vector<MetadataTopic> topics;
  std::int32_t authorized_operations = INT32_MIN;
  KafkaError error;

  static void visit_fields(auto& self, auto& field) {
    field("throttle_time_ms", self.throttle_time_ms, since(3));
    field("brokers", self.brokers);
    field("cluster_id", self.cluster_id, since(2));
    field("controller_id", self.controller_id, since(1));
    field("topics", self.topics);
    field("authorized_operations", self.authorized_operations, between(8, 10));
    field("error", self.error, since(13));
  }
};

struct MetadataRequestTopic {
  Uuid topic_id;
  std::string name;

  static void visit_fields(auto& self, auto& field) {
    field("topic_id", self.topic_id, since(10));
    field("name", self.name);
  }
};

// Earlier versions always allow the creation of topics.
inline constexpr ApiVersion kFirstTopicCreationFlagVersion = 4;

struct MetadataRequest {
  static constexpr Api kApi{.name = "Metadata",
                            .key = 3,
                            .min_version = 0,
                            .max_version = 13,
                            .first_flexible_version = 9};
  using Response = MetadataResponse;

  // Null means all topics. So does an empty list, at version 0 only.
  std::optional<std::vector<MetadataRequestTopic>> topics;
  bool allows_topic_creation = false;
  bool includes_cluster_operations = false;
  bool includes_topic_operations = false;

  static void visit_fields(auto& self, auto& field) {
    field("topics", self.topics);
    field("allows_topic_creation", self.allows_topic_creation,
          since(kFirstTopicCreationFlagVersion));
    field("includes_cluster_operations", self.includes_cluster_operations, between(8, 10));
    field("includes_topic_operations", self.includes_topic_operations, since(8));
  }
};

struct ClusterBroker : Broker {
  static constexpr ApiVersion kFirstVersionWithRack = 0;

  bool is_fenced = false;

  static void visit_fields(auto& self, auto& field) {
    Broker::visit_fields(self, field);
    field("is_fenced", self.is_fenced, since(2));
  }
};

struct DescribeClusterResponse {
  std::int32_t throttle_time_ms = 0;
  KafkaError error;
  std::optional<std::string> error_message;
  std::int8_t endpoint_type = 1;
  std::string cluster_id;
  std::int32_t controller_id = -1;
  std::vector<ClusterBroker> brokers;
  std::int32_t authorized_operations = INT32_MIN;

  static void visit_fields(auto& self, auto& field) {
    field("throttle_time_ms", self.throttle_time_ms);
    field("error", self.error);
    field("error_message", self.error_message);
    field("endpoint_type", self.endpoint_type, since(1));
    field("cluster_id", self.cluster_id);
    field("controller_id", self.controller_id);
    field("brokers", self.brokers);
    field("authorized_operations", self.authorized_operations);
  }
};

struct DescribeClusterRequest {
  static constexpr Api kApi{.name = "DescribeCluster",
                            .key = 60,
                            .min_version = 0,
                            .max_version = 2,
                            .first_flexible_version = 0};
  using Response = DescribeClusterResponse;

  bool includes_cluster_operations = false;
  std::int8_t endpoint_type = 1;
  bool includes_fenced_brokers = false;

  static void visit_fields(auto& self, auto& field) {
    field("includes_cluster_operations", self.includes_cluster_operations);
    field("endpoint_type", self.endpoint_type, since(1));
    field("includes_fenced_brokers", self.includes_fenced_brokers, since(2));
  }
};

struct FindCoordinatorResponse {
  std::int32_t throttle_time_ms = 0;
  KafkaError error;
  std::optional<std::string> error_message;
  std::int32_t node_id = -1;
  std::string host;
  std::int32_t port = -1;

  static void visit_fields(auto& self, auto& field) {
    field("throttle_time_ms", self.throttle_time_ms, since(1));
    field("error", self.error);
    field("error_message", self.error_message, since(1));
    field("node_id", self.node_id);
    field("host", self.host);
    field("port", self.port);
  }
};

struct FindCoordinatorRequest {
  static constexpr Api kApi{.name = "FindCoordinator",
                            .key = 10,
                            .min_version = 0,
                            .max_version = 3,
                            .first_flexible_version = 3};
  using Response = FindCoordinatorResponse;

  std::string key;
  // 0 is a consumer group, and 1 a transactional ID.
  std::int8_t key_type = 0;

  static void visit_fields(auto& self, auto& field) {
    field("key", self.key);
    field("key_type", self.key_type, since(1));
  }
};

}  // namespace vrlog::kafka::protocol
