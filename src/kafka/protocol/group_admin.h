#pragma once

#include "format/features.h"
#include "kafka/protocol/types.h"

namespace vrlog::kafka::protocol {

struct DescribedMember {
  std::string member_id;
  std::optional<std::string> instance_id;
  std::string client_id;
  std::string client_host;
  Buffer metadata;
  Buffer assignment;

  static void visit_fields(auto& self, auto& field) {
    field("member_id", self.member_id);
    field("instance_id", self.instance_id, since(4));
    field("client_id", self.client_id);
    field("client_host", self.client_host);
    field("metadata", self.metadata);
    field("assignment", self.assignment);
  }
};

struct DescribedGroup {
  KafkaError error;
  std::string group_id;
  std::string state;
  std::string protocol_type;
  std::string protocol_name;
  std::vector<DescribedMember> members;
  std::int32_t authorized_operations = INT32_MIN;

  static void visit_fields(auto& self, auto& field) {
    field("error", self.error);
    field("group_id", self.group_id);
    field("state", self.state);
    field("protocol_type", self.protocol_type);
    field("protocol_name", self.protocol_name);
    field("members", self.members);
    field("authorized_operations", self.authorized_operations, since(3));
  }
};

struct DescribeGroupsResponse {
  std::int32_t throttle_time_ms = 0;
  std::vector<DescribedGroup> groups;

  static void visit_fields(auto& self, auto& field) {
    field("throttle_time_ms", self.throttle_time_ms, since(1));
    field("groups", self.groups);
  }
};

struct DescribeGroupsRequest {
  static constexpr Api kApi{.name = "DescribeGroups",
                            .key = 15,
                            .min_version = 0,
                            .max_version = 5,
                            .first_flexible_version = 5};
  using Response = DescribeGroupsResponse;

  std::vector<std::string> group_ids;
  bool includes_operations = false;

  static void visit_fields(auto& self, auto& field) {
    field("group_ids", self.group_ids);
    field("includes_operations", self.includes_operations, since(3));
  }
};

struct ListedGroup {
  std::string group_id;
  std::string protocol_type;
  std::string state;
  std::string type;

  static void visit_fields(auto& self, auto& field) {
    field("group_id", self.group_id);
    field("protocol_type", self.protocol_type);
    field("state", self.state, since(4));
    field("type", self.type, client_only_since(5, Feature::kKafka4Requests));
  }
};

struct ListGroupsResponse {
  std::int32_t throttle_time_ms = 0;
  KafkaError error;
  std::vector<ListedGroup> groups;

  static void visit_fields(auto& self, auto& field) {
    field("throttle_time_ms", self.throttle_time_ms, since(1));
    field("error", self.error);
    field("groups", self.groups);
  }
};

struct ListGroupsRequest {
  static constexpr Api kApi{.name = "ListGroups",
                            .key = 16,
                            .min_version = 0,
                            .max_version = 5,
                            .first_flexible_version = 3};
  using Response = ListGroupsResponse;

  // An empty list means all states, or all types.
  std::vector<std::string> states;
  std::vector<std::string> types;

  static void visit_fields(auto& self, auto& field) {
    field("states", self.states, since(4));
    field("types", self.types, client_only_since(5, Feature::kKafka4Requests));
  }
};

struct DeletedGroup {
  std::string group_id;
  KafkaError error;

  static void visit_fields(auto& self, auto& field) {
    field("group_id", self.group_id);
    field("error", self.error);
  }
};

struct DeleteGroupsResponse {
  std::int32_t throttle_time_ms = 0;
  std::vector<DeletedGroup> groups;

  static void visit_fields(auto& self, auto& field) {
    field("throttle_time_ms", self.throttle_time_ms);
    field("groups", self.groups);
  }
};

struct DeleteGroupsRequest {
  static constexpr Api kApi{.name = "DeleteGroups",
                            .key = 42,
                            .min_version = 0,
                            .max_version = 2,
                            .first_flexible_version = 2};
  using Response = DeleteGroupsResponse;

  std::vector<std::string> group_ids;

  static void visit_fields(auto& self, auto& field) { field("group_ids", self.group_ids); }
};

}  // namespace vrlog::kafka::protocol
