#pragma once

#include "format/features.h"
#include "kafka/protocol/types.h"

namespace vrlog::kafka::protocol {

struct GroupProtocol {
  std::string name;
  Buffer metadata;

  static void visit_fields(auto& self, auto& field) {
    field("name", self.name);
    field("metadata", self.metadata);
  }
};

struct JoinedMember {
  std::string member_id;
  std::optional<std::string> instance_id;
  Buffer metadata;

  static void visit_fields(auto& self, auto& field) {
    field("member_id", self.member_id);
    field("instance_id", self.instance_id, since(5));
    field("metadata", self.metadata);
  }
};

struct JoinGroupResponse {
  std::int32_t throttle_time_ms = 0;
  KafkaError error;
  std::int32_t generation = -1;
  std::optional<std::string> protocol_type;
  std::string protocol_name;
  std::string leader_id;
  std::string member_id;
  std::vector<JoinedMember> members;
  bool skips_assignment = false;

  static void visit_fields(auto& self, auto& field) {
    field("throttle_time_ms", self.throttle_time_ms, since(2));
    field("error", self.error);
    field("generation", self.generation);
    field("protocol_type", self.protocol_type, since(7));
    field("protocol_name", self.protocol_name);
    field("leader_id", self.leader_id);
    field("skips_assignment", self.skips_assignment, client_only_since(9, Feature::kJoinGroup9));
    field("member_id", self.member_id);
    field("members", self.members);
  }
};

struct JoinGroupRequest {
  static constexpr Api kApi{.name = "JoinGroup",
                            .key = 11,
                            .min_version = 0,
                            .max_version = 9,
                            .first_flexible_version = 6};
  using Response = JoinGroupResponse;

  std::string group_id;
  std::int32_t session_timeout_ms = 0;
  std::int32_t rebalance_timeout_ms = -1;
  std::string member_id;
  std::optional<std::string> instance_id;
  std::string protocol_type;
  std::vector<GroupProtocol> protocols;
  std::optional<std::string> reason;

  static void visit_fields(auto& self, auto& field) {
    field("group_id", self.group_id);
    field("session_timeout_ms", self.session_timeout_ms);
    field("rebalance_timeout_ms", self.rebalance_timeout_ms, since(1));
    field("member_id", self.member_id);
    field("instance_id", self.instance_id, since(5));
    field("protocol_type", self.protocol_type);
    field("protocols", self.protocols);
    field("reason", self.reason, client_only_since(8, Feature::kJoinGroup9));
  }
};

struct MemberAssignment {
  std::string member_id;
  Buffer assignment;

  static void visit_fields(auto& self, auto& field) {
    field("member_id", self.member_id);
    field("assignment", self.assignment);
  }
};

struct SyncGroupResponse {
  std::int32_t throttle_time_ms = 0;
  KafkaError error;
  std::optional<std::string> protocol_type;
  std::optional<std::string> protocol_name;
  Buffer assignment;

  static void visit_fields(auto& self, auto& field) {
    field("throttle_time_ms", self.throttle_time_ms, since(1));
    field("error", self.error);
    field("protocol_type", self.protocol_type, since(5));
    field("protocol_name", self.protocol_name, since(5));
    field("assignment", self.assignment);
  }
};

struct SyncGroupRequest {
  static constexpr Api kApi{.name = "SyncGroup",
                            .key = 14,
                            .min_version = 0,
                            .max_version = 5,
                            .first_flexible_version = 4};
  using Response = SyncGroupResponse;

  std::string group_id;
  std::int32_t generation = 0;
  std::string member_id;
  std::optional<std::string> instance_id;
  std::optional<std::string> protocol_type;
  std::optional<std::string> protocol_name;
  std::vector<MemberAssignment> assignments;

  static void visit_fields(auto& self, auto& field) {
    field("group_id", self.group_id);
    field("generation", self.generation);
    field("member_id", self.member_id);
    field("instance_id", self.instance_id, since(3));
    field("protocol_type", self.protocol_type, since(5));
    field("protocol_name", self.protocol_name, since(5));
    field("assignments", self.assignments);
  }
};

struct HeartbeatResponse {
  std::int32_t throttle_time_ms = 0;
  KafkaError error;

  static void visit_fields(auto& self, auto& field) {
    field("throttle_time_ms", self.throttle_time_ms, since(1));
    field("error", self.error);
  }
};

struct HeartbeatRequest {
  static constexpr Api kApi{.name = "Heartbeat",
                            .key = 12,
                            .min_version = 0,
                            .max_version = 4,
                            .first_flexible_version = 4};
  using Response = HeartbeatResponse;

  std::string group_id;
  std::int32_t generation = 0;
  std::string member_id;
  std::optional<std::string> instance_id;

  static void visit_fields(auto& self, auto& field) {
    field("group_id", self.group_id);
    field("generation", self.generation);
    field("member_id", self.member_id);
    field("instance_id", self.instance_id, since(3));
  }
};

struct LeavingMember {
  std::string member_id;
  std::optional<std::string> instance_id;

  static void visit_fields(auto& self, auto& field) {
    field("member_id", self.member_id);
    field("instance_id", self.instance_id);
  }
};

struct LeavingMemberResponse {
  std::string member_id;
  std::optional<std::string> instance_id;
  KafkaError error;

  static void visit_fields(auto& self, auto& field) {
    field("member_id", self.member_id);
    field("instance_id", self.instance_id);
    field("error", self.error);
  }
};

struct LeaveGroupResponse {
  std::int32_t throttle_time_ms = 0;
  KafkaError error;
  std::vector<LeavingMemberResponse> members;

  static void visit_fields(auto& self, auto& field) {
    field("throttle_time_ms", self.throttle_time_ms, since(1));
    field("error", self.error);
    field("members", self.members, since(3));
  }
};

struct LeaveGroupRequest {
  static constexpr Api kApi{.name = "LeaveGroup",
                            .key = 13,
                            .min_version = 0,
                            .max_version = 4,
                            .first_flexible_version = 4};
  using Response = LeaveGroupResponse;

  std::string group_id;
  std::string member_id;
  std::vector<LeavingMember> members;

  static void visit_fields(auto& self, auto& field) {
    field("group_id", self.group_id);
    field("member_id", self.member_id, between(0, 2));
    field("members", self.members, since(3));
  }
};

}  // namespace vrlog::kafka::protocol
