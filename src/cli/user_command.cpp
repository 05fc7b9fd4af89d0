#include <openssl/rand.h>

#include "base/buffer.h"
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

// The grants are removed also if this fails because another one keeps a right.
Result<Json> revoke_rights(AdminCall& call) {
  Json user = TRY(change_rights(call));
  const std::string pattern = call.request.value("resource_name", call.request.value("prefix", ""));
  for (const Json& grant : user.at("grants")) {
    if (grant.at("resource") == call.request.at("resource") && grant.contains("prefix") &&
        grant.value("deny", false) == call.request.value("deny", false) &&
        pattern.starts_with(grant.value("prefix", "")) &&
        std::ranges::count(call.arguments.get_texts("RIGHT"), grant.value("right", "")) != 0) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the grant was removed, but the user keeps {} through the prefix {:?}",
                        format_right(grant), grant.value("prefix", ""));
    }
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
  Option rights = make_list("RIGHT", "read, write, administer, describe or create.");
  rights.is_required = true;
  const std::vector<Parameter> grant{
      {"name", make_positional("NAME", "The user, or 'User:*' for every client.")},
      {"rights", rights},
      {"resource",
       {.name = "--resource", .description = "topic, group or cluster.", .default_value = "topic"}},
      {"resource_name", {"--name", "The rights cover exactly this topic or group."}},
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
