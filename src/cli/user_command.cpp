#include <openssl/rand.h>

#include "base/buffer.h"
#include "base/user_names.h"
#include "cli/admin_command.h"
#include "cli/commands.h"
#include "cli/password.h"
#include "kafka/security/scram.h"
#include "node/kafka_conversions.h"

namespace vrlog::cli {
namespace {

Json make_verifier(const std::string& mechanism, const std::string& password) {
  std::array<std::uint8_t, kafka::kSaltSize> salt{};
  CHECK(RAND_bytes(salt.data(), salt.size()) == 1);
  const kafka::ScramKeys keys =
      kafka::derive_keys(kafka::get_scram_hash(mechanism), password,
                         std::string(to_string_view(salt)), kafka::kIterationCount);
  return node::make_verifier_json(mechanism, keys);
}

// The password never leaves this process.
Result<Json> set_password(AdminCall& call) {
  const std::string password = TRY(read_password(call.arguments, /*is_new=*/true));
  if (password.empty()) return make_error(ErrorCode::kInvalidArgument, "the password is empty");
  call.request["verifiers"] = {make_verifier(kafka::kScramSha256, password),
                               make_verifier(kafka::kScramSha512, password)};
  return call_once(call);
}

Result<Json> change_rights(AdminCall& call) {
  if (call.arguments.has_value("--name") == call.arguments.has_value("--prefix"))
    return make_error(ErrorCode::kInvalidArgument, "pass either --name or --prefix");
  return call_once(call);
}

std::string format_right(const Json& grant) {
  return (grant.value("deny", false) ? "deny " : "") + grant.value("right", "");
}

kafka::Grant parse_grant(const Json& grant, const std::string& right) {
  using enum kafka::Right;
  using enum kafka::ResourceKind;
  const std::map<std::string, kafka::ResourceKind> kinds{{"topic", kTopic},
                                                         {"group", kGroup},
                                                         {"cluster", kCluster},
                                                         {"transactional_id", kTransactionalId}};
  const std::map<std::string, kafka::Right> rights{
      {"describe", kDescribe},     {"read", kRead},     {"write", kWrite},
      {"administer", kAdminister}, {"create", kCreate}, {"all", kAll}};
  return {.kind = kinds.at(grant.at("resource")),
          .pattern = grant.value("resource_name", grant.value("prefix", "")),
          .right = rights.at(right),
          .is_exact = grant.contains("resource_name"),
          .is_denied = grant.value("deny", false)};
}

// Returns whether grant allows or denies all that other does.
bool includes_grant(const kafka::Grant& grant, const kafka::Grant& other) {
  return grant.is_denied == other.is_denied && grant.covers_right(other.right, other.kind) &&
         (grant.is_exact ? other.is_exact && other.pattern == grant.pattern
                         : other.pattern.starts_with(grant.pattern));
}

// Fails if a grant of holder includes one that the request has revoked.
Result<> check_revocation(const AdminCall& call, const Json& holder) {
  for (const std::string& right : call.arguments.get_texts("RIGHT")) {
    for (const Json& json : holder.at("grants")) {
      const kafka::Grant grant = parse_grant(json, json.at("right"));
      if (!includes_grant(grant, parse_grant(call.request, right))) continue;
      return make_error(ErrorCode::kFailedPrecondition,
                        "the grant was removed, but the user keeps {} through the {} {:?} of "
                        "resource={}, granted to {:?}",
                        format_right(json), grant.is_exact ? "name" : "prefix", grant.pattern,
                        json.value("resource", ""), holder.value("name", ""));
    }
  }
  return {};
}

// The grants are removed also if this fails because another one keeps a right.
Result<Json> revoke_rights(AdminCall& call) {
  Json user = TRY(change_rights(call));
  TRY(check_revocation(call, user));
  const Result<Json> list = call.client.call_operation("user.list");
  if (!list) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the grant was removed, but the grants of {:?} could not be checked: {}",
                      kWildcardUser, list.error().message);
  }
  for (const Json& holder : list->at("users")) {
    if (holder.value("name", "") == kWildcardUser) TRY(check_revocation(call, holder));
  }
  return user;
}

void print_users(const Json& users) {
  std::vector<Row> rows{{"USER", "RIGHT", "RESOURCE", "NAMES"}};
  for (const Json& user : users) {
    const std::string name = format_value(user.at("name"));
    if (user.at("grants").empty()) rows.push_back({name, "none"});
    for (const Json& grant : user.at("grants")) {
      rows.push_back({name, format_right(grant), grant.at("resource"),
                      format_value(grant.value("resource_name", grant.value("prefix", "") + "*"))});
    }
  }
  print_table(rows);
}

void print_user(const Json& user) { print_users(Json::array({user})); }

void print_deleted_user(const Json& user) {
  make_line_printer("Deleted user {name}. It had these rights:")(user);
  print_user(user);
}

}  // namespace

Command make_user_command() {
  const Parameter name{"name", make_positional("NAME", "The user.")};
  Option rights = make_list("RIGHT", "read, write, administer, describe, create or all.");
  rights.is_required = true;
  const std::vector<Parameter> grant{
      {"name", make_positional("NAME", "The user, or 'User:*' for every client.")},
      {"rights", rights},
      {"resource",
       {.name = "--resource",
        .description = "topic, group, transactional_id or cluster.",
        .default_value = "topic"}},
      {"resource_name",
       {"--name", "The rights cover exactly this topic, group or transactional ID."}},
      {"prefix",
       {"--prefix", "Instead of --name: all names that start with this. '' covers every name."}},
      {"deny",
       {"--deny", "A denial of the rights, which overrides every grant.", ValueType::kFlag}}};
  // VRLOG_PASSWORD_FILE holds the operator's own password.
  Option password_file = make_password_option();
  password_file.environment_variable.clear();
  return make_admin_group(
      "user", "Manage the credentials and rights of Kafka clients.",
      {{"user.set",
        "Create a user, who has no rights, or change a password.",
        {name, {"verifiers", password_file}},
        print_user,
        set_password},
       {"user.list",
        "List users and their rights.",
        {},
        [](const Json& result) { print_users(result.at("users")); }},
       {"user.grant", "Give a user rights.", grant, print_user, change_rights},
       {"user.revoke", "Remove rights that were granted with the same name or prefix.", grant,
        print_user, revoke_rights},
       {"user.delete", "Delete a user.", {name}, print_deleted_user}});
}

}  // namespace vrlog::cli
