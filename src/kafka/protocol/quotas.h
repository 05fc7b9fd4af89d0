#pragma once

#include "kafka/protocol/types.h"

namespace vrlog::kafka::protocol {

inline constexpr const char* kUserEntityType = "user";
inline constexpr const char* kClientIdEntityType = "client-id";
inline constexpr std::int8_t kMatchName = 0;
inline constexpr std::int8_t kMatchDefault = 1;
inline constexpr std::int8_t kMatchAny = 2;

// No name means the default.
struct QuotaComponent {
  std::string type;
  std::optional<std::string> name;

  static void visit_fields(auto& self, auto& field) {
    field("type", self.type);
    field("name", self.name);
  }
};

struct QuotaValue {
  std::string key;
  double value = 0;

  static void visit_fields(auto& self, auto& field) {
    field("key", self.key);
    field("value", self.value);
  }
};

struct DescribedQuota {
  std::vector<QuotaComponent> entity;
  std::vector<QuotaValue> values;

  static void visit_fields(auto& self, auto& field) {
    field("entity", self.entity);
    field("values", self.values);
  }
};

struct DescribeClientQuotasResponse {
  std::int32_t throttle_time_ms = 0;
  KafkaError error;
  std::optional<std::string> error_message;
  std::optional<std::vector<DescribedQuota>> entries;

  static void visit_fields(auto& self, auto& field) {
    field("throttle_time_ms", self.throttle_time_ms);
    field("error", self.error);
    field("error_message", self.error_message);
    field("entries", self.entries);
  }
};

struct QuotaFilter {
  std::string type;
  std::int8_t match_type = kMatchName;
  std::optional<std::string> name;

  static void visit_fields(auto& self, auto& field) {
    field("type", self.type);
    field("match_type", self.match_type);
    field("name", self.name);
  }
};

struct DescribeClientQuotasRequest {
  static constexpr Api kApi{.name = "DescribeClientQuotas",
                            .key = 48,
                            .min_version = 0,
                            .max_version = 1,
                            .first_flexible_version = 1};
  using Response = DescribeClientQuotasResponse;

  std::vector<QuotaFilter> filters;
  bool is_strict = false;

  static void visit_fields(auto& self, auto& field) {
    field("filters", self.filters);
    field("is_strict", self.is_strict);
  }
};

struct AlteredQuota {
  KafkaError error;
  std::optional<std::string> error_message;
  std::vector<QuotaComponent> entity;

  static void visit_fields(auto& self, auto& field) {
    field("error", self.error);
    field("error_message", self.error_message);
    field("entity", self.entity);
  }
};

struct AlterClientQuotasResponse {
  std::int32_t throttle_time_ms = 0;
  std::vector<AlteredQuota> entries;

  static void visit_fields(auto& self, auto& field) {
    field("throttle_time_ms", self.throttle_time_ms);
    field("entries", self.entries);
  }
};

struct QuotaOperation {
  std::string key;
  double value = 0;
  bool is_removal = false;

  static void visit_fields(auto& self, auto& field) {
    field("key", self.key);
    field("value", self.value);
    field("is_removal", self.is_removal);
  }
};

struct QuotaAlteration {
  std::vector<QuotaComponent> entity;
  std::vector<QuotaOperation> operations;

  static void visit_fields(auto& self, auto& field) {
    field("entity", self.entity);
    field("operations", self.operations);
  }
};

struct AlterClientQuotasRequest {
  static constexpr Api kApi{.name = "AlterClientQuotas",
                            .key = 49,
                            .min_version = 0,
                            .max_version = 1,
                            .first_flexible_version = 1};
  using Response = AlterClientQuotasResponse;

  std::vector<QuotaAlteration> entries;
  bool is_dry_run = false;

  static void visit_fields(auto& self, auto& field) {
    field("entries", self.entries);
    field("is_dry_run", self.is_dry_run);
  }
};

}  // namespace vrlog::kafka::protocol
