#include "kafka/handlers/user_changes.h"

#include "kafka/handlers/change_log.h"
#include "kafka/handlers/current_metadata.h"
#include "kafka/security/acl_mapping.h"

namespace vrlog::kafka {
namespace {

using namespace protocol;

constexpr std::size_t kMaxChangeCount = 1000;
constexpr std::size_t kMaxLoggedSize = 2048;
// With the last change, this stays below the time for which a takeover waits for a connection.
constexpr Duration kMaxExportDelay = 4s;

struct ChangeSequence {
  CallPointer call;
  ChangeLog log;
  std::vector<UserChange> changes;
  Function<void(std::vector<Outcome>)> on_done;
  std::vector<Outcome> outcomes;
};

bool is_grant_change(const UserChange& change) {
  return change.kind == UserChange::Kind::kGrant || change.kind == UserChange::Kind::kRevoke;
}

std::string describe_change(const UserChange& change) {
  constexpr std::array kActionNames{"grant", "revoke", "set_credential", "delete_credential"};
  const std::string object =
      is_grant_change(change) ? describe_acls(list_equivalent_acls(change.user_name, change.grant))
                              : change.mechanism;
  return fmt::format("target_user={:?} {}={:?}", change.user_name.substr(0, kMaxLoggedSize),
                     kActionNames.at(static_cast<std::size_t>(change.kind)),
                     object.substr(0, kMaxLoggedSize));
}

Outcome make_outcome(const UserChange& change, const Result<>& result) {
  if (result) return {};
  const Error& error = result.error();
  if (error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kTimeout)
    return {kRequestTimedOut, error.message};
  if (error.code == ErrorCode::kNotFound) {
    // A concurrent request has revoked the grant.
    if (change.kind == UserChange::Kind::kRevoke) return {};
    return {kResourceNotFound, error.message};
  }
  return {is_grant_change(change) ? kInvalidRequest : kUnacceptableCredential, error.message};
}

void apply_next_change(const std::shared_ptr<ChangeSequence>& sequence) {
  Call& call = *sequence->call;
  if (call.export_start_time &&
      call.context.loop.get_monotonic_time() - *call.export_start_time > kMaxExportDelay) {
    // The successor can repeat grants, but would answer differently for what is already deleted.
    call.is_repeatable = sequence->changes.front().kind == UserChange::Kind::kGrant;
    if (call.is_repeatable) return call.get_connection().start_export();
    sequence->outcomes.resize(sequence->changes.size(),
                              {kRequestTimedOut, "the node is being upgraded; repeat the request"});
  }
  if (sequence->outcomes.size() == sequence->changes.size())
    return sequence->on_done(std::move(sequence->outcomes));
  const UserChange& change = sequence->changes[sequence->outcomes.size()];
  sequence->call->context.backend.change_user(
      change, [sequence] { return sequence->call->is_client_connected(); },
      [sequence, &change](const Result<>& result) {
        sequence->outcomes.push_back(make_outcome(change, result));
        sequence->log.log_change(describe_change(change), sequence->outcomes.back().error);
        sequence->call->start_timer(Duration::zero(), [sequence] { apply_next_change(sequence); });
      });
}

// No release before 1.4.0 can store this grant, so an upgrade lets no existing user change users.
bool has_cluster_describe_grant(const Call& call) {
  const Account account = call.context.backend.find_account(call.user_name).value_or(Account{});
  const Grant grant{.kind = ResourceKind::kCluster, .right = Right::kDescribe};
  return std::ranges::count(account.grants, grant) > 0;
}

Outcome check_user_change_rights(const Call& call) {
  if (!call.context.options.requires_authentication) {
    if (!call.check_cluster_right(Right::kAdminister))
      return {kClusterAuthorizationFailed, "administer on the cluster is denied"};
    return check_anonymous_user_access(call);
  }
  // Whoever changes users can obtain every right, and so must have every right already.
  if (call.check_cluster_right(Right::kAdminister) && call.check_cluster_right(Right::kDescribe) &&
      call.has_right(Right::kRead, ResourceKind::kTopic, "") &&
      call.has_right(Right::kWrite, ResourceKind::kTopic, "") &&
      call.has_right(Right::kRead, ResourceKind::kGroup, "") && has_cluster_describe_grant(call)) {
    return {};
  }
  return {kClusterAuthorizationFailed,
          "changing users needs grants of administer, describe, read and write on the cluster"};
}

}  // namespace

Outcome check_anonymous_user_access(const Call& call) {
  const ServerOptions& options = call.context.options;
  if (options.requires_authentication || options.allows_anonymous_user_access) return {};
  return {kClusterAuthorizationFailed,
          "kafka_security_protocol has no SASL; use `vrlog user` with an admin certificate"};
}

Outcome check_user_changes(const Call& call, std::string_view operation,
                           std::size_t element_count) {
  if (Outcome refusal = check_user_change_rights(call); refusal.error != kNoError) {
    log_denied_change(call, operation, "", refusal.error);
    return refusal;
  }
  if (element_count > kMaxChangeCount) {
    return {kInvalidRequest,
            fmt::format("element count={} exceeds the limit={}", element_count, kMaxChangeCount)};
  }
  return check_metadata_is_current(call);
}

void apply_user_changes(const CallPointer& call, std::string_view operation,
                        std::vector<UserChange> changes,
                        Function<void(std::vector<Outcome>)> on_done) {
  apply_next_change(std::make_shared<ChangeSequence>(
      ChangeSequence{call, ChangeLog(*call, operation), std::move(changes), std::move(on_done)}));
}

}  // namespace vrlog::kafka
