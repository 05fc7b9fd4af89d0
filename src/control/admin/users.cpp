#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include "base/log.h"
#include "base/topic_name.h"
#include "base/user_names.h"
#include "control/admin/handlers.h"
#include "control/right_all.h"
#include "control/text.h"
#include "format/encoder.h"
#include "format/features.h"

namespace vrlog::control {
namespace {

// Each list is in the order of its enum.
constexpr std::array<std::string_view, 2> kMechanismNames{"SCRAM-SHA-256", "SCRAM-SHA-512"};
constexpr std::array<std::size_t, 2> kKeySizes{32, 64};
constexpr std::array<std::string_view, 4> kResourceNames{"topic", "group", "cluster",
                                                         "transactional_id"};
constexpr std::array<std::string_view, 6> kRightNames{"read",     "write",  "administer",
                                                      "describe", "create", "all"};

constexpr std::size_t kMaxNameLength = 255;
constexpr std::size_t kMaxUserCount = 10'000;
constexpr std::size_t kMaxGrantsSize = 8192;
constexpr std::uint32_t kMinIterationCount = 4096;
constexpr std::uint32_t kMaxIterationCount = 16'384;

template <typename Enum>
Result<Enum> parse_enum(std::span<const std::string_view> names, const std::string& text) {
  const auto found = std::ranges::find(names, text);
  if (found == names.end())
    return make_error(ErrorCode::kInvalidArgument, "{:?} is not one of: {}", text,
                      join_values(names, ", "));
  return static_cast<Enum>(found - names.begin());
}

Result<std::string> decode_base64(const Arguments& arguments, std::string_view name,
                                  std::size_t min_size, std::size_t max_size) {
  const std::string text = TRY(arguments.get_value<std::string>(name));
  std::string bytes;
  if (!absl::Base64Unescape(text, &bytes) || bytes.size() < min_size || bytes.size() > max_size) {
    return make_error(ErrorCode::kInvalidArgument, "argument {} must be {} to {} bytes in Base64",
                      name, min_size, max_size);
  }
  return bytes;
}

Result<> add_verifier(User& user, const Json& json) {
  const Arguments fields =
      TRY(Arguments::parse_object(json, "mechanism iteration_count salt stored_key server_key"));
  const auto mechanism = TRY(
      parse_enum<ScramMechanism>(kMechanismNames, TRY(fields.get_value<std::string>("mechanism"))));
  const std::size_t key_size = kKeySizes.at(static_cast<std::size_t>(mechanism));
  ScramVerifier& verifier = user.verifiers[mechanism];
  verifier.salt = TRY(decode_base64(fields, "salt", 1, 128));
  verifier.stored_key = TRY(decode_base64(fields, "stored_key", key_size, key_size));
  verifier.server_key = TRY(decode_base64(fields, "server_key", key_size, key_size));
  verifier.iteration_count = TRY(fields.get_value<std::uint32_t>("iteration_count"));
  if (verifier.iteration_count < kMinIterationCount ||
      verifier.iteration_count > kMaxIterationCount) {
    return make_error(ErrorCode::kInvalidArgument, "iteration_count={} is outside [{}, {}]",
                      verifier.iteration_count, kMinIterationCount, kMaxIterationCount);
  }
  return {};
}

Json make_grant_json(const Grant& grant) {
  Json json{{"resource", kResourceNames.at(static_cast<std::size_t>(grant.resource))},
            {grant.is_exact ? "resource_name" : "prefix", grant.pattern},
            {"right", kRightNames.at(static_cast<std::size_t>(grant.right))}};
  if (grant.is_denied) json["deny"] = true;
  return json;
}

// The response has the only other copy of the grant, and can be lost.
void log_removed_grant(const std::string& name, const Grant& grant) {
  log_info("event=grant_removed user={:?} grant={:?}", name,
           make_grant_json(grant).dump(-1, ' ', false, Json::error_handler_t::replace));
}

Json make_user_json(const std::string& name, const User& user) {
  Json json{{"name", name}, {"mechanisms", Json::array()}, {"grants", Json::array()}};
  for (const auto& [mechanism, verifier] : user.verifiers)
    json["mechanisms"].push_back(kMechanismNames.at(static_cast<std::size_t>(mechanism)));
  for (const Grant& grant : user.grants) json["grants"].push_back(make_grant_json(grant));
  return json;
}

Result<User> get_user(const ClusterView& view, const std::string& name) {
  const User* user = view.get_metadata().find_user(name);
  if (user == nullptr) return make_error(ErrorCode::kNotFound, "user {:?} does not exist", name);
  return *user;
}

// No value of user deletes it.
void replace_user(ClusterView& view, const std::string& name, const std::optional<User>& user) {
  const User previous = get_user(view, name).value_or(User{});
  for (const Grant& grant : previous.grants) {
    if (!user || !user->grants.contains(grant)) log_removed_grant(name, grant);
  }
  view.change_metadata({.users = {{name, user}}});
}

Json store_user(ClusterView& view, const std::string& name, const User& user) {
  replace_user(view, name, user);
  return make_user_json(name, user);
}

// Returns one Grant for each of the rights in arguments.
Result<std::vector<Grant>> parse_grants(const Arguments& arguments) {
  const auto resource_name = TRY(arguments.find_value<std::string>("resource_name"));
  const auto prefix = TRY(arguments.find_value<std::string>("prefix"));
  if (resource_name && prefix)
    return make_error(ErrorCode::kInvalidArgument, "pass resource_name or prefix, not both");
  Grant grant{.pattern = resource_name.value_or(prefix.value_or("")),
              .is_exact = resource_name.has_value()};
  grant.is_denied = TRY(arguments.get_value("deny", false));
  grant.resource = TRY(
      parse_enum<ResourceKind>(kResourceNames, TRY(arguments.get_value<std::string>("resource"))));
  std::vector<Grant> grants;
  const auto rights = TRY(arguments.get_value<std::vector<std::string>>("rights"));
  for (const std::string& right : rights) {
    grant.right = TRY(parse_enum<Right>(kRightNames, right));
    grants.push_back(grant);
  }
  if (grants.empty()) return make_error(ErrorCode::kInvalidArgument, "argument rights is empty");
  return grants;
}

std::string describe_grant(const Grant& grant) {
  return fmt::format("{}{} on {} {} {:?}", grant.is_denied ? "a denial of " : "",
                     kRightNames.at(static_cast<std::size_t>(grant.right)),
                     kResourceNames.at(static_cast<std::size_t>(grant.resource)),
                     grant.is_exact ? "name" : "prefix", grant.pattern);
}

Result<> check_new_grant(const ClusterView& view, const std::string& name, const Grant& grant) {
  const auto refuse_grant = [&](std::string_view cause) {
    return make_error(ErrorCode::kInvalidArgument, "cannot grant {}: {}", describe_grant(grant),
                      cause);
  };
  const std::size_t max_length = grant.resource == ResourceKind::kCluster ? 0 : kMaxNameLength;
  if (grant.pattern.size() > max_length)
    return refuse_grant(fmt::format("the limit for this resource is {} bytes", max_length));
  if (grant.pattern.ends_with('*'))
    return refuse_grant("'*' is no wildcard; pass the text before it as the prefix");
  if (grant.is_exact && grant.pattern.empty()) return refuse_grant("the name is empty");
  // "." is no topic name, but it starts some.
  if (grant.resource == ResourceKind::kTopic && !is_valid_topic_name(grant.pattern) &&
      (grant.is_exact || !is_valid_topic_name(grant.pattern + "a"))) {
    return refuse_grant("no topic name matches it");
  }
  if (grant.right == Right::kCreate && grant.resource == ResourceKind::kGroup)
    return refuse_grant("only topics are created");
  if (grant.is_denied && grant.resource == ResourceKind::kCluster && grant.right <= Right::kWrite)
    return refuse_grant("deny it on the topic or group prefix \"\" instead");
  if (grant.resource == ResourceKind::kTransactionalId && grant.right != Right::kWrite &&
      grant.right != Right::kDescribe && grant.right != Right::kAll)
    return refuse_grant("a transactional ID has only the rights write, describe and all");
  FormatVersion first_version =
      std::max(get_first_version(grant.resource), get_first_version(grant.right));
  if (grant.is_denied || name == kWildcardUser)
    first_version = std::max(first_version, get_first_version(Feature::kKafkaAcls));
  if (!view.can_use_format(first_version)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} needs format version {}; run `vrlog upgrade finalize`",
                      describe_grant(grant), first_version);
  }
  if (grant.is_exact && !view.can_use_feature(Feature::kExactGrants)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "a right on an exact name needs format version {}; run `vrlog upgrade "
                      "finalize`",
                      get_first_version(Feature::kExactGrants));
  }
  return {};
}

tl::unexpected<Error> make_missing_grant_error(const std::string& name, const User& user,
                                               const Grant& missing) {
  std::vector<std::string> descriptions(user.grants.size());
  std::ranges::transform(user.grants, descriptions.begin(), describe_grant);
  return make_error(ErrorCode::kNotFound,
                    "nothing was revoked: user {:?} was not granted {}; its grants are: {}", name,
                    describe_grant(missing),
                    descriptions.empty() ? "none" : join_values(descriptions, ", "));
}

Result<> check_user_creation(const ClusterView& view, const std::string& name) {
  if (name.empty() || name.size() > kMaxNameLength ||
      !std::ranges::all_of(name, absl::ascii_isgraph) || name.find(':') != std::string::npos) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "user name {:?} is invalid: use 1 to {} printable ASCII characters except space and ':'",
        name, kMaxNameLength);
  }
  const auto& users = view.get_metadata().users;
  if (users.size() >= kMaxUserCount && !users.contains(name)) {
    return make_error(ErrorCode::kFailedPrecondition, "the cluster has the maximum of {} users",
                      kMaxUserCount);
  }
  return {};
}

}  // namespace

Result<Json> set_user(ClusterView& view, const Arguments& arguments) {
  const std::string name = TRY(arguments.get_value<std::string>("name"));
  TRY(check_user_creation(view, name));
  const Json* verifiers = arguments.find_json("verifiers");
  if (verifiers == nullptr || !verifiers->is_array() || verifiers->empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "argument verifiers must be an array that is not empty");
  }
  User user = get_user(view, name).value_or(User{});
  if (!TRY(arguments.get_value("keep_other_verifiers", false))) user.verifiers.clear();
  for (const Json& verifier : *verifiers) TRY(add_verifier(user, verifier));
  return store_user(view, name, user);
}

Result<Json> delete_verifier(ClusterView& view, const Arguments& arguments) {
  const std::string name = TRY(arguments.get_value<std::string>("name"));
  const std::string mechanism = TRY(arguments.get_value<std::string>("mechanism"));
  User user = TRY(get_user(view, name));
  if (user.verifiers.erase(TRY(parse_enum<ScramMechanism>(kMechanismNames, mechanism))) == 0)
    return make_error(ErrorCode::kNotFound, "user {:?} has no verifier for {}", name, mechanism);
  if (user.verifiers.empty() && user.grants.empty()) return delete_user(view, arguments);
  return store_user(view, name, user);
}

Result<Json> delete_user(ClusterView& view, const Arguments& arguments) {
  const std::string name = TRY(arguments.get_value<std::string>("name"));
  const User user = TRY(get_user(view, name));
  replace_user(view, name, std::nullopt);
  return make_user_json(name, user);
}

Result<Json> grant_rights(ClusterView& view, const Arguments& arguments) {
  const std::string name = TRY(arguments.get_value<std::string>("name"));
  const bool creates_user = TRY(arguments.get_value("create_user", false));
  if (name != kWildcardUser) {
    if (!creates_user) TRY(get_user(view, name));
    TRY(check_user_creation(view, name));
  }
  User user = get_user(view, name).value_or(User{});
  const std::vector<Grant> grants = TRY(parse_grants(arguments));
  for (const Grant& grant : grants) TRY(check_new_grant(view, name, grant));
  user.has_only_acls = TRY(arguments.get_value("is_acl", false)) &&
                       view.can_use_feature(Feature::kRightAll) &&
                       (user.has_only_acls || user.grants.empty());
  user.grants.insert(grants.begin(), grants.end());
  // A revert stores the expansion.
  if (format::get_encoded_size(expand_grants(user.grants), format::kSupportedVersions.max) >
      kMaxGrantsSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the grants of user {:?} would exceed {} bytes; use shorter prefixes", name,
                      kMaxGrantsSize);
  }
  return store_user(view, name, user);
}

Result<Json> revoke_rights(ClusterView& view, const Arguments& arguments) {
  const std::string name = TRY(arguments.get_value<std::string>("name"));
  User user = TRY(get_user(view, name));
  const std::vector<Grant> grants = TRY(parse_grants(arguments));
  std::size_t revoked_count = 0;
  for (const Grant& grant : grants) revoked_count += user.grants.erase(grant);
  if (revoked_count == 0) return make_missing_grant_error(name, user, grants.front());
  if (user.verifiers.empty() && user.grants.empty()) {
    TRY(delete_user(view, arguments));
    return make_user_json(name, user);
  }
  return store_user(view, name, user);
}

Result<Json> list_users(ClusterView& view, const Arguments& /*arguments*/) {
  Json users = Json::array();
  for (const auto& [name, user] : view.get_metadata().users)
    users.push_back(make_user_json(name, *user));
  return Json{{"has_control_quorum", view.has_control_quorum()}, {"users", std::move(users)}};
}

}  // namespace vrlog::control
