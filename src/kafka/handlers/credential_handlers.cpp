#include <absl/strings/ascii.h>

#include "kafka/handlers/current_metadata.h"
#include "kafka/handlers/handlers.h"
#include "kafka/handlers/user_changes.h"
#include "kafka/security/scram.h"

namespace vrlog::kafka {
namespace {

using namespace protocol;

using ChangePlan = tl::expected<UserChange, Outcome>;

std::vector<CredentialInfo> list_credentials(const Backend& backend, const std::string& user_name) {
  const Account account = backend.find_account(user_name).value_or(Account{});
  std::vector<CredentialInfo> credentials{
      {kSha256Mechanism, static_cast<std::int32_t>(account.sha256.iteration_count)},
      {kSha512Mechanism, static_cast<std::int32_t>(account.sha512.iteration_count)}};
  std::erase_if(credentials, [](const CredentialInfo& info) { return info.iteration_count == 0; });
  return credentials;
}

ChangePlan plan_deletion(const CredentialId& credential) {
  if (credential.name.empty())
    return tl::unexpected(Outcome{kUnacceptableCredential, "the user name is empty"});
  if (credential.mechanism != kSha256Mechanism && credential.mechanism != kSha512Mechanism) {
    return tl::unexpected(Outcome{kUnsupportedSaslMechanism,
                                  fmt::format("mechanism={} is unknown", credential.mechanism)});
  }
  return UserChange{
      .kind = UserChange::Kind::kDeleteVerifier,
      .user_name = credential.name,
      .mechanism = credential.mechanism == kSha256Mechanism ? kScramSha256 : kScramSha512};
}

// The control group checks the name, the salt and the iteration count.
ChangePlan plan_upsertion(const NewCredential& credential) {
  ChangePlan change = plan_deletion(credential);
  if (!change) return change;
  change->kind = UserChange::Kind::kSetVerifier;
  const ScramKeys keys = expand_salted_password(get_scram_hash(change->mechanism),
                                                to_string_view(credential.salted_password));
  if (credential.salted_password.size() != keys.stored_key.size()) {
    return tl::unexpected(
        Outcome{kUnacceptableCredential,
                fmt::format("salted password size={} is not {}", credential.salted_password.size(),
                            keys.stored_key.size())});
  }
  change->verifier = {std::string(to_string_view(credential.salt)),
                      static_cast<std::uint32_t>(std::max(credential.iteration_count, 0)),
                      keys.stored_key, keys.server_key};
  return change;
}

// The parameters are the only trace of a verifier's origin. Kafka's Java tools make printable
// salts.
bool resembles_user_set(const ScramVerifier& verifier) {
  return verifier.iteration_count == kIterationCount && verifier.salt.size() == kSaltSize &&
         !std::ranges::all_of(verifier.salt, absl::ascii_isalnum);
}

// `vrlog user set` stores one password for both mechanisms. Returns an error if change, which is
// not applied yet, replaces only one of those verifiers.
Outcome check_password_withdrawal(const Backend& backend, const UserChange& change) {
  const Account account = backend.find_account(change.user_name).value_or(Account{});
  if (change.kind != UserChange::Kind::kSetVerifier || resembles_user_set(change.verifier) ||
      !resembles_user_set(account.sha256) || !resembles_user_set(account.sha512)) {
    return {};
  }
  return {kUnacceptableCredential,
          fmt::format("the {} credential was replaced, but the previous password is still valid "
                      "for {}; replace or delete that credential too",
                      change.mechanism,
                      change.mechanism == kScramSha256 ? kScramSha512 : kScramSha256)};
}

std::map<std::string, ChangePlan> plan_changes(const AlterUserScramCredentialsRequest& request) {
  std::map<std::string, ChangePlan> plans;
  const auto add_plan = [&](const std::string& name, ChangePlan plan) {
    if (!plans.emplace(name, std::move(plan)).second)
      plans.at(name) = tl::unexpected(Outcome{kDuplicateResource, "the request repeats this user"});
  };
  for (const auto& deletion : request.deletions) add_plan(deletion.name, plan_deletion(deletion));
  for (const auto& upsertion : request.upsertions)
    add_plan(upsertion.name, plan_upsertion(upsertion));
  return plans;
}

}  // namespace

void handle_request(const CallPointer& call, const DescribeUserScramCredentialsRequest& request) {
  using Request = DescribeUserScramCredentialsRequest;
  if (const Outcome refusal = check_anonymous_user_access(*call); refusal.error != kNoError)
    return call->send_response<Request>({refusal});
  Request::Response response{call->check_cluster_right(Right::kDescribe)
                                 ? check_metadata_is_current(*call)
                                 : Outcome{kClusterAuthorizationFailed}};
  if (response.error != kNoError) return call->send_response<Request>(response);
  const Backend& backend = call->context.backend;
  std::map<std::string, int> name_counts;
  for (const UserName& user : request.users) ++name_counts[user.name];
  if (request.users.empty()) {
    for (const std::string& name : backend.list_user_names()) name_counts[name] = 0;
  }
  for (const auto& [name, count] : name_counts) {
    std::vector<CredentialInfo> credentials = list_credentials(backend, name);
    if (count == 0 && credentials.empty()) continue;
    DescribedUser& result = response.results.emplace_back();
    result.name = name;
    if (count > 1) {
      result.error = kDuplicateResource;
      result.error_message = "the request repeats this user";
    } else if (credentials.empty()) {
      result.error = kResourceNotFound;
      result.error_message = "the user has no credential";
    } else {
      result.credentials = std::move(credentials);
    }
  }
  call->send_response<Request>(response);
}

void handle_request(const CallPointer& call, const AlterUserScramCredentialsRequest& request) {
  using Request = AlterUserScramCredentialsRequest;
  const Outcome refusal = check_user_changes(*call, Request::kApi.name,
                                             request.deletions.size() + request.upsertions.size());
  Request::Response response;
  if (refusal.error != kNoError) {
    std::set<std::string> names;
    for (const auto& deletion : request.deletions) names.insert(deletion.name);
    for (const auto& upsertion : request.upsertions) names.insert(upsertion.name);
    for (const std::string& name : names) response.results.push_back({refusal, name});
    return call->send_response<Request>(response);
  }
  std::vector<UserChange> changes;
  std::vector<Outcome> withdrawals;
  for (auto& [name, plan] : plan_changes(request)) {
    response.results.push_back({plan ? Outcome{} : plan.error(), name});
    if (!plan) continue;
    withdrawals.push_back(check_password_withdrawal(call->context.backend, *plan));
    changes.push_back(*std::move(plan));
  }
  apply_user_changes(call, Request::kApi.name, std::move(changes),
                     [call, response, withdrawals](std::vector<Outcome> outcomes) mutable {
                       for (std::size_t index = 0; index < outcomes.size(); ++index) {
                         if (outcomes[index].error == kNoError)
                           outcomes[index] = withdrawals[index];
                       }
                       for (auto outcome = outcomes.begin(); Outcome & result : response.results) {
                         if (result.error == kNoError) result = *outcome++;
                       }
                       call->send_response<Request>(response);
                     });
}

}  // namespace vrlog::kafka
