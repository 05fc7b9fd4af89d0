#include "kafka/handlers/user_changes.h"

#include <deque>

#include "kafka/handlers/change_log.h"
#include "kafka/handlers/current_metadata.h"
#include "kafka/security/acl_mapping.h"

namespace vrlog::kafka {
namespace {

using namespace protocol;

constexpr std::size_t kMaxChangeCount = 1000;
constexpr std::size_t kMaxLoggedSize = 2048;
// With the last change, this stays below the time for which a takeover waits for a connection.
constexpr Duration kMaxExportDelay = 14s;
// A large request changes several users at a time, which then share rounds of the control group.
constexpr std::size_t kChangesPerQueue = 100;
constexpr std::size_t kMaxQueueCount = 16;

struct ChangeSequence {
  CallPointer call;
  ChangeLog log;
  std::vector<UserChange> changes;
  Function<void(std::vector<Outcome>)> on_done;
  std::vector<Outcome> outcomes;
  // The indexes of the unfinished changes. Those of one user are in one queue, in their order.
  std::vector<std::deque<std::size_t>> queues;
  std::size_t finished_queue_count = 0;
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

void apply_next_change(const std::shared_ptr<ChangeSequence>& sequence,
                       std::deque<std::size_t>& queue) {
  const Call& call = *sequence->call;
  if (!call.is_active()) return;
  if (call.export_start_time &&
      call.context.loop.get_monotonic_time() - *call.export_start_time > kMaxExportDelay) {
    for (const std::size_t index : std::exchange(queue, {}))
      sequence->outcomes[index] = {kRequestTimedOut,
                                   "the node is being upgraded; repeat the request"};
  }
  if (queue.empty()) {
    if (++sequence->finished_queue_count == sequence->queues.size())
      sequence->on_done(std::move(sequence->outcomes));
    return;
  }
  const UserChange& change = sequence->changes[queue.front()];
  call.context.backend.change_user(
      change, [sequence] { return sequence->call->is_client_connected(); },
      [sequence, &queue, &change](const Result<>& result) {
        const Outcome& outcome = sequence->outcomes[queue.front()] = make_outcome(change, result);
        queue.pop_front();
        sequence->log.log_change(describe_change(change), outcome.error);
        if (!sequence->call->is_active()) return;
        sequence->call->context.loop.post_task(
            [sequence, &queue] { apply_next_change(sequence, queue); });
      });
}

// No release before 1.4.0 can store this grant, so an upgrade lets no existing user change users.
bool has_cluster_describe_grant(const Call& call) {
  const Account account = call.context.backend.find_account(call.user_name).value_or(Account{});
  return std::ranges::any_of(std::array{Right::kDescribe, Right::kAll}, [&](Right right) {
    return std::ranges::count(account.grants,
                              Grant{.kind = ResourceKind::kCluster, .right = right}) > 0;
  });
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
  const auto sequence = std::make_shared<ChangeSequence>(
      ChangeSequence{call, ChangeLog(*call, operation), std::move(changes), std::move(on_done)});
  const std::size_t change_count = sequence->changes.size();
  sequence->outcomes.resize(change_count);
  sequence->queues.resize(std::min(1 + (change_count / kChangesPerQueue), kMaxQueueCount));
  for (std::size_t index = 0; index < change_count; ++index) {
    const Checksum checksum = compute_checksum(to_bytes(sequence->changes[index].user_name));
    sequence->queues[checksum.value % sequence->queues.size()].push_back(index);
  }
  for (std::deque<std::size_t>& queue : sequence->queues) apply_next_change(sequence, queue);
}

}  // namespace vrlog::kafka
