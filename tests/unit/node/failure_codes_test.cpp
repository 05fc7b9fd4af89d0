#include "format/failure_codes.h"

#include <gtest/gtest.h>

#include "control/messages.h"
#include "node/admin/api.h"
#include "replica/history/fork_monitor.h"
#include "replica/lifecycle/replica_slot.h"

#include <nlohmann/json.hpp>

namespace vrlog::node {
namespace {

constexpr FormatVersion kCodeVersion = get_first_version(Feature::kFailureCodes);
constexpr FormatVersion kTextVersion = kCodeVersion - 1;
constexpr GroupId kGroup{.topic = kFirstUserTopic, .partition = 0};

ErrorCause transmit_call_failure(const replica::CallFailure& failure, FormatVersion version) {
  replica::ReplicaCallReply reply{.result = failure};
  reply.clear_newer_fields(version);
  const format::Frame frame = format::parse_frame(format::encode_frame(reply, version)).value();
  reply = format::decode_frame<replica::ReplicaCallReply>(frame).value();
  reply.derive_newer_fields(version);
  return std::get<replica::CallFailure>(reply.result).code;
}

ReplicaProblem transmit_problem(const replica::ProblemReport& problem, FormatVersion version) {
  control::Heartbeat heartbeat;
  heartbeat.changes.replica_problems[kGroup] = problem.reason;
  if (problem.code != ReplicaProblem::kOther)
    heartbeat.changes.problem_codes[kGroup] = problem.code;
  const format::Frame frame =
      format::parse_frame(control::encode_message(heartbeat, version)).value();
  return std::get<control::Heartbeat>(control::decode_message(frame).value())
      .changes.problem_codes[kGroup];
}

TEST(FailureCodes, DoNotDependOnTheTextInTheirFormat) {
  EXPECT_EQ(transmit_call_failure({"reworded", ErrorCause::kDamagedRecords}, kCodeVersion),
            ErrorCause::kDamagedRecords);
  EXPECT_EQ(transmit_call_failure({"the table is damaged"}, kCodeVersion), ErrorCause::kNone);
  EXPECT_EQ(transmit_problem({"reworded", ReplicaProblem::kForked}, kCodeVersion),
            ReplicaProblem::kForked);
  EXPECT_EQ(transmit_problem({replica::describe_fork({})}, kCodeVersion), ReplicaProblem::kOther);
}

TEST(FailureCodes, AreDerivedFromTheTextInAnEarlierFormat) {
  EXPECT_EQ(transmit_call_failure(replica::make_no_replica_failure(), kTextVersion),
            ErrorCause::kNoReplica);
  EXPECT_EQ(transmit_call_failure({"offset=7 of group=16-0 is damaged"}, kTextVersion),
            ErrorCause::kDamagedRecords);
  EXPECT_EQ(transmit_call_failure({"reworded", ErrorCause::kDamagedRecords}, kTextVersion),
            ErrorCause::kNone);
  EXPECT_EQ(transmit_problem({replica::describe_fork({}), ReplicaProblem::kForked}, kTextVersion),
            ReplicaProblem::kForked);

  replica::ReplicaSlot slot{.state = replica::SlotState::kUnusable};
  EXPECT_EQ(transmit_problem(slot.describe_problem(), kTextVersion), ReplicaProblem::kUnusable);
  // The other disk can return, so the copy is not lost.
  slot.is_moved = true;
  for (const FormatVersion version : {kTextVersion, kCodeVersion})
    EXPECT_EQ(transmit_problem(slot.describe_problem(), version), ReplicaProblem::kOther);
}

TEST(FailureCodes, CrossTheAdminApi) {
  for (const ErrorCause cause :
       {ErrorCause::kNone, ErrorCause::kTopicName, ErrorCause::kEndedProcess}) {
    const HttpResponse response =
        encode_admin_result(make_error(ErrorCode::kInvalidArgument, cause, "assignments"));
    EXPECT_EQ(decode_admin_result(response).error().cause, cause);
  }
  const HttpResponse legacy_response{
      .status = 409,
      .body =
          R"({"error": {"code": "failed_precondition", "message": "a later change has ended the revert"}})"};
  EXPECT_EQ(decode_admin_result(legacy_response).error().cause, ErrorCause::kEndedProcess);
}

}  // namespace
}  // namespace vrlog::node
