#pragma once

#include "kafka/protocol/topic_admin.h"

namespace vrlog::kafka::protocol {

inline constexpr std::int8_t kTopicResource = 2;
inline constexpr std::int8_t kBrokerResource = 4;
inline constexpr std::int8_t kTopicConfigSource = 1;
inline constexpr std::int8_t kClusterConfigSource = 3;
inline constexpr std::int8_t kStaticConfigSource = 4;
inline constexpr std::int8_t kDefaultConfigSource = 5;
inline constexpr std::int8_t kSetConfigOperation = 0;
inline constexpr std::int8_t kDeleteConfigOperation = 1;
inline constexpr std::int8_t kAppendConfigOperation = 2;
inline constexpr std::int8_t kSubtractConfigOperation = 3;
inline constexpr std::int8_t kBooleanConfigType = 1;
inline constexpr std::int8_t kStringConfigType = 2;
inline constexpr std::int8_t kIntConfigType = 3;
inline constexpr std::int8_t kLongConfigType = 5;
inline constexpr std::int8_t kDoubleConfigType = 6;
inline constexpr std::int8_t kListConfigType = 7;

// vrlog's synonym of a shorter retention limit that is in its delay. It has the previous limit.
inline constexpr const char* kEnforcedValueSynonym = "vrlog.enforced.value";

struct ConfigSynonym {
  std::string name;
  std::optional<std::string> value;
  std::int8_t source = 0;

  static void visit_fields(auto& self, auto& field) {
    field("name", self.name);
    field("value", self.value);
    field("source", self.source);
  }
};

struct DescribedConfig {
  std::string name;
  std::optional<std::string> value;
  bool is_read_only = false;
  bool is_default = false;
  std::int8_t source = kDefaultConfigSource;
  bool is_sensitive = false;
  std::vector<ConfigSynonym> synonyms;
  std::int8_t config_type = 0;
  std::optional<std::string> documentation;

  static void visit_fields(auto& self, auto& field) {
    field("name", self.name);
    field("value", self.value);
    field("is_read_only", self.is_read_only);
    field("is_default", self.is_default, between(0, 0));
    field("source", self.source, since(1));
    field("is_sensitive", self.is_sensitive);
    field("synonyms", self.synonyms, since(1));
    field("config_type", self.config_type, since(3));
    field("documentation", self.documentation, since(3));
  }
};

struct ResourceResult {
  KafkaError error;
  std::optional<std::string> error_message;
  std::int8_t resource_type = kTopicResource;
  std::string name;

  static void visit_fields(auto& self, auto& field) {
    field("error", self.error);
    field("error_message", self.error_message);
    field("resource_type", self.resource_type);
    field("name", self.name);
  }
};

struct DescribedResource : ResourceResult {
  std::vector<DescribedConfig> configs;

  static void visit_fields(auto& self, auto& field) {
    ResourceResult::visit_fields(self, field);
    field("configs", self.configs);
  }
};

struct DescribeConfigsResponse {
  std::int32_t throttle_time_ms = 0;
  std::vector<DescribedResource> results;

  static void visit_fields(auto& self, auto& field) {
    field("throttle_time_ms", self.throttle_time_ms);
    field("results", self.results);
  }
};

struct ResourceQuery {
  std::int8_t resource_type = kTopicResource;
  std::string name;
  // Null or empty means all keys.
  std::optional<std::vector<std::string>> keys;

  static void visit_fields(auto& self, auto& field) {
    field("resource_type", self.resource_type);
    field("name", self.name);
    field("keys", self.keys);
  }
};

struct DescribeConfigsRequest {
  static constexpr Api kApi{.name = "DescribeConfigs",
                            .key = 32,
                            .min_version = 0,
                            .max_version = 4,
                            .first_flexible_version = 4};
  using Response = DescribeConfigsResponse;

  std::vector<ResourceQuery> resources;
  bool includes_synonyms = false;
  bool includes_documentation = false;

  static void visit_fields(auto& self, auto& field) {
    field("resources", self.resources);
    field("includes_synonyms", self.includes_synonyms, since(1));
    field("includes_documentation", self.includes_documentation, since(3));
  }
};

template <typename Config>
struct ResourceChange {
  std::int8_t resource_type = kTopicResource;
  std::string name;
  std::vector<Config> configs;

  static void visit_fields(auto& self, auto& field) {
    field("resource_type", self.resource_type);
    field("name", self.name);
    field("configs", self.configs);
  }
};

struct AlterConfigsResponse {
  std::int32_t throttle_time_ms = 0;
  std::vector<ResourceResult> results;

  static void visit_fields(auto& self, auto& field) {
    field("throttle_time_ms", self.throttle_time_ms);
    field("results", self.results);
  }
};

// Replaces all settings of each resource.
struct AlterConfigsRequest {
  static constexpr Api kApi{.name = "AlterConfigs",
                            .key = 33,
                            .min_version = 0,
                            .max_version = 2,
                            .first_flexible_version = 2};
  using Response = AlterConfigsResponse;

  std::vector<ResourceChange<ConfigValue>> resources;
  bool is_dry_run = false;

  static void visit_fields(auto& self, auto& field) {
    field("resources", self.resources);
    field("is_dry_run", self.is_dry_run);
  }
};

struct ConfigOperation {
  std::string name;
  std::int8_t operation = kSetConfigOperation;
  std::optional<std::string> value;

  static void visit_fields(auto& self, auto& field) {
    field("name", self.name);
    field("operation", self.operation);
    field("value", self.value);
  }
};

struct IncrementalAlterConfigsRequest {
  static constexpr Api kApi{.name = "IncrementalAlterConfigs",
                            .key = 44,
                            .min_version = 0,
                            .max_version = 1,
                            .first_flexible_version = 1};
  using Response = AlterConfigsResponse;

  std::vector<ResourceChange<ConfigOperation>> resources;
  bool is_dry_run = false;

  static void visit_fields(auto& self, auto& field) {
    field("resources", self.resources);
    field("is_dry_run", self.is_dry_run);
  }
};

}  // namespace vrlog::kafka::protocol
