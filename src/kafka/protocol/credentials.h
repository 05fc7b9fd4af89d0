#pragma once

#include "kafka/protocol/types.h"

namespace vrlog::kafka::protocol {

inline constexpr std::int8_t kSha256Mechanism = 1;
inline constexpr std::int8_t kSha512Mechanism = 2;

struct CredentialInfo {
  std::int8_t mechanism = 0;
  std::int32_t iteration_count = 0;

  static void visit_fields(auto& self, auto& field) {
    field("mechanism", self.mechanism);
    field("iteration_count", self.iteration_count);
  }
};

struct DescribedUser : NamedResult {
  std::vector<CredentialInfo> credentials;

  static void visit_fields(auto& self, auto& field) {
    NamedResult::visit_fields(self, field);
    field("credentials", self.credentials);
  }
};

struct UserName {
  std::string name;

  static void visit_fields(auto& self, auto& field) { field("name", self.name); }
};

struct DescribeUserScramCredentialsRequest {
  static constexpr Api kApi{
      .name = "DescribeUserScramCredentials", .key = 50, .first_flexible_version = 0};
  using Response = DescriptionResponse<DescribedUser>;

  // An empty list means all users.
  std::vector<UserName> users;

  static void visit_fields(auto& self, auto& field) { field("users", self.users); }
};

struct CredentialId {
  std::string name;
  std::int8_t mechanism = 0;

  static void visit_fields(auto& self, auto& field) {
    field("name", self.name);
    field("mechanism", self.mechanism);
  }
};

struct NewCredential : CredentialId {
  std::int32_t iteration_count = 0;
  Buffer salt;
  Buffer salted_password;

  static void visit_fields(auto& self, auto& field) {
    CredentialId::visit_fields(self, field);
    field("iteration_count", self.iteration_count);
    field("salt", self.salt);
    field("salted_password", self.salted_password);
  }
};

struct AlterUserScramCredentialsRequest {
  static constexpr Api kApi{
      .name = "AlterUserScramCredentials", .key = 51, .first_flexible_version = 0};
  using Response = ChangeResponse<NamedResult, 0>;

  std::vector<CredentialId> deletions;
  std::vector<NewCredential> upsertions;

  static void visit_fields(auto& self, auto& field) {
    field("deletions", self.deletions);
    field("upsertions", self.upsertions);
  }
};

}  // namespace vrlog::kafka::protocol
