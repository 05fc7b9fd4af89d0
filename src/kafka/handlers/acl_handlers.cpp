#include "base/user_names.h"
#include "format/features.h"
#include "kafka/handlers/change_log.h"
#include "kafka/handlers/current_metadata.h"
#include "kafka/handlers/handlers.h"
#include "kafka/handlers/user_changes.h"
#include "kafka/security/acl_refusals.h"

namespace vrlog::kafka {
namespace {

using namespace protocol;

// Limits the ACLs that the filters of one DeleteAcls request match, as in Kafka.
constexpr std::size_t kMaxMatchCount = 10'000;

// The changes of one request, and the parts of its response that depend on each. Those that reduce
// rights come first, so no user ever has a right that it lacks both before and after the request.
class GrantChanges : public std::enable_shared_from_this<GrantChanges> {
 public:
  // See UserChange for is_acl.
  explicit GrantChanges(UserChange::Kind kind, bool is_acl = false)
      : kind_(kind), is_acl_(is_acl) {}

  void add_change(const std::string& user_name, const Grant& grant, Outcome& result) {
    (is_reduction(grant.is_denied) ? reductions_ : extensions_)[{user_name, grant}].push_back(
        &result);
  }

  void record_failure(const std::string& principal, bool is_denial, KafkaError error) {
    if (is_reduction(is_denial)) reduction_errors_.emplace(principal, error);
  }

  // response holds the results of add_change.
  template <typename Request>
  void apply_and_respond(const CallPointer& call,
                         std::shared_ptr<typename Request::Response> response) {
    apply_changes(call, Request::kApi.name, reductions_, [this, call, response] {
      refuse_unsafe_extensions();
      apply_changes(call, Request::kApi.name, extensions_,
                    [call, response] { call->send_response<Request>(*response); });
    });
  }

 private:
  using ResultMap = std::map<std::pair<std::string, Grant>, std::vector<Outcome*>>;

  static void set_results(const std::vector<Outcome*>& results, const Outcome& outcome) {
    for (Outcome* result : results) {
      if (result->error == kNoError) *result = outcome;
    }
  }

  bool is_reduction(bool is_denial) const {
    return is_denial == (kind_ == UserChange::Kind::kGrant);
  }

  void apply_changes(const CallPointer& call, std::string_view operation, const ResultMap& results,
                     Task on_done) {
    std::vector<UserChange> changes;
    changes.reserve(results.size());
    const bool creates_user =
        kind_ == UserChange::Kind::kGrant &&
        has_feature(call->context.backend.get_format_version(), Feature::kKafkaAcls);
    for (const auto& [key, parts] : results) {
      changes.push_back({.kind = kind_,
                         .user_name = key.first,
                         .grant = key.second,
                         .creates_user = creates_user,
                         .is_acl = is_acl_});
    }
    apply_user_changes(
        call, operation, std::move(changes),
        [self = shared_from_this(), &results,
         on_done = std::move(on_done)](const std::vector<Outcome>& outcomes) mutable {
          for (auto outcome = outcomes.begin(); const auto& [key, parts] : results) {
            set_results(parts, *outcome);
            if (outcome->error != kNoError)
              self->record_failure(make_principal(key.first), key.second.is_denied, outcome->error);
            ++outcome;
          }
          on_done();
        });
  }

  // A reduction that failed may have been the exception to an extension for the same user.
  void refuse_unsafe_extensions() {
    if (reduction_errors_.empty()) return;
    std::erase_if(extensions_, [this](const auto& entry) {
      const std::string principal = make_principal(entry.first.first);
      auto failure = principal == kWildcardUser ? reduction_errors_.begin()
                                                : reduction_errors_.find(principal);
      if (failure == reduction_errors_.end()) failure = reduction_errors_.find(kWildcardUser);
      if (failure == reduction_errors_.end()) return false;
      set_results(entry.second, {failure->second,
                                 "not changed, because a change of this request that reduces "
                                 "the rights of the same user has failed"});
      return true;
    });
  }

  UserChange::Kind kind_;
  bool is_acl_;
  ResultMap reductions_;
  ResultMap extensions_;
  // By principal.
  std::map<std::string, KafkaError> reduction_errors_;
};

void load_user(const Backend& backend, const std::string& user_name, AclTable& table) {
  const Account account = backend.find_account(user_name).value_or(Account{});
  if (account.has_only_acls) table.exact_principals.insert(make_principal(user_name));
  for (const Grant& grant : account.grants) {
    for (const Acl& acl : list_equivalent_acls(user_name, grant)) {
      table.acls.insert(acl);
      table.grants.emplace(acl, grant);
    }
  }
}

// Loads the users that filters can match.
AclTable load_acls(const Backend& backend, const std::vector<AclFilter>& filters) {
  std::set<std::optional<std::string>> principals;
  for (const AclFilter& filter : filters) principals.insert(filter.principal);
  AclTable table;
  for (const std::string& name : backend.list_user_names()) {
    // No principal denotes only the user with this name.
    if (name == "*") continue;
    if (principals.contains(std::nullopt) || principals.contains(make_principal(name)))
      load_user(backend, name, table);
  }
  return table;
}

Outcome check_filter(const AclFilter& filter) {
  if (std::min({filter.resource_type, filter.pattern_type, filter.operation, filter.permission}) >=
          kAclAny &&
      filter.pattern_type <= kAclPrefixed && filter.permission <= kAclAllow) {
    return {};
  }
  return {kInvalidRequest, "the filter has an unknown type or operation"};
}

Outcome check_description(const Call& call, const AclFilter& filter) {
  if (!call.check_cluster_right(Right::kDescribe)) return {kClusterAuthorizationFailed};
  for (const Outcome& outcome : {check_anonymous_user_access(call), check_filter(filter)}) {
    if (outcome.error != kNoError) return outcome;
  }
  return check_metadata_is_current(call);
}

std::vector<AclFilterResult> match_filters(const std::vector<AclFilter>& filters,
                                           const AclTable& table) {
  std::vector<AclFilterResult> results;
  std::size_t match_count = 0;
  for (const AclFilter& filter : filters) {
    results.push_back({check_filter(filter)});
    if (results.back().error != kNoError) continue;
    for (const Acl& acl : table.acls) {
      if (table.has_match(filter, acl)) results.back().acls.push_back({{}, acl});
    }
    match_count += results.back().acls.size();
    if (match_count <= kMaxMatchCount) continue;
    results.assign(
        filters.size(),
        {{kInvalidRequest, fmt::format("the filters match more than {} ACLs", kMaxMatchCount)}});
    break;
  }
  return results;
}

void plan_deletion(const AclTable& table, DeletedAcl& result, GrantChanges& changes) {
  const Acl& acl = result.acl;
  if (result.error != kNoError)
    return changes.record_failure(acl.principal, acl.permission == kAclDeny, result.error);
  const auto [first, last] = table.grants.equal_range(acl);
  for (auto entry = first; entry != last; ++entry)
    changes.add_change(get_user_name(acl.principal), entry->second, result);
}

// Skips a grant that the user has, because repeating it could undo a concurrent revocation.
void plan_grants(const Backend& backend, const std::string& user_name,
                 const std::vector<Grant>& grants, Outcome& result, GrantChanges& changes) {
  const Account account = backend.find_account(user_name).value_or(Account{});
  for (const Grant& grant : grants) {
    if (std::ranges::count(account.grants, grant) == 0)
      changes.add_change(user_name, grant, result);
  }
}

// Returns the ACLs that the users of requested_acls have already.
AclTable load_stored_acls(const Backend& backend, const std::vector<Acl>& requested_acls) {
  AclTable table;
  std::set<std::string> user_names;
  for (const Acl& acl : requested_acls) {
    const Result<std::string> user_name = parse_acl_user(acl);
    if (user_name && user_names.insert(*user_name).second) load_user(backend, *user_name, table);
  }
  return table;
}

}  // namespace

void handle_request(const CallPointer& call, const DescribeAclsRequest& request) {
  DescribeAclsRequest::Response response{check_description(*call, request)};
  if (response.error != kNoError) return call->send_response<DescribeAclsRequest>(response);
  const AclTable table = load_acls(call->context.backend, {request});
  const auto get_resource = [](const auto& value) {
    return std::tie(value.resource_type, value.resource_name, value.pattern_type);
  };
  for (const Acl& acl : table.acls) {
    if (!table.has_match(request, acl) ||
        (request.operation == kAclAll && acl.operation != kAclAll &&
         !has_all_parts(acl, table.acls)))
      continue;
    if (response.results.empty() || get_resource(response.results.back()) != get_resource(acl))
      response.results.push_back({acl.resource_type, acl.resource_name, acl.pattern_type});
    response.results.back().entries.push_back(
        {acl.principal, acl.host, acl.operation, acl.permission});
  }
  call->send_response<DescribeAclsRequest>(response);
}

void handle_request(const CallPointer& call, const CreateAclsRequest& request) {
  const auto response = std::make_shared<CreateAclsRequest::Response>();
  const Outcome refusal =
      check_user_changes(*call, CreateAclsRequest::kApi.name, request.acls.size());
  response->results.assign(request.acls.size(), refusal);
  if (refusal.error != kNoError) return call->send_response<CreateAclsRequest>(*response);
  const bool has_right_all =
      has_feature(call->context.backend.get_format_version(), Feature::kRightAll);
  const AclTable stored = load_stored_acls(call->context.backend, request.acls);
  std::set<Acl> requested_acls;
  for (const Acl& acl : request.acls)
    std::ranges::move(expand_acl(acl), std::inserter(requested_acls, requested_acls.end()));
  std::set<Acl> allowed_acls = stored.acls;
  if (has_right_all) {
    allowed_acls.insert(request.acls.begin(), request.acls.end());
  } else {
    allowed_acls.insert(requested_acls.begin(), requested_acls.end());
  }
  const auto changes = std::make_shared<GrantChanges>(UserChange::Kind::kGrant, has_right_all);
  for (auto result = response->results.begin(); const Acl& acl : request.acls) {
    const auto grants =
        check_denial_overlap(acl, stored, requested_acls, has_right_all).and_then([&] {
          return select_grants(acl, allowed_acls, has_right_all);
        });
    if (grants) {
      plan_grants(call->context.backend, get_user_name(acl.principal), *grants, *result, *changes);
    } else {
      *result = {kInvalidRequest, grants.error().message};
      changes->record_failure(acl.principal, acl.permission == kAclDeny, result->error);
    }
    ++result;
  }
  changes->apply_and_respond<CreateAclsRequest>(call, response);
}

void handle_request(const CallPointer& call, const DeleteAclsRequest& request) {
  const auto response = std::make_shared<DeleteAclsRequest::Response>();
  const Outcome refusal =
      check_user_changes(*call, DeleteAclsRequest::kApi.name, request.filters.size());
  if (refusal.error != kNoError) {
    response->results.assign(request.filters.size(), {refusal});
    return call->send_response<DeleteAclsRequest>(*response);
  }
  const AclTable table = load_acls(call->context.backend, request.filters);
  response->results = match_filters(request.filters, table);
  refuse_deletions(table, request.filters, response->results);
  const auto changes = std::make_shared<GrantChanges>(UserChange::Kind::kRevoke);
  for (AclFilterResult& result : response->results) {
    for (DeletedAcl& deleted : result.acls) plan_deletion(table, deleted, *changes);
  }
  changes->apply_and_respond<DeleteAclsRequest>(call, response);
}

}  // namespace vrlog::kafka
