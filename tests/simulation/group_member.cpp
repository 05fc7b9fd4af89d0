#include "group_member.h"

#include "kafka/protocol/requests.h"
#include "plan.h"

namespace vrlog::simulation {
namespace {

constexpr const char* kGroupId = "group";
// The session timeout and the rebalance timeout.
constexpr std::chrono::duration<std::int32_t, std::milli> kMemberTimeout{1500};

}  // namespace

GroupMember::GroupMember(ClientContext context, GroupHistory& history)
    : KafkaClient(std::move(context)),
      history_(history),
      step_timer_(context_.loop.create_timer([this] { run_step(); })) {}

void GroupMember::finish_committing() {
  is_finishing_ = true;
  if (is_finished()) schedule_step(Step::kFetch);
}

void GroupMember::request_broker() {
  send_request(protocol::FindCoordinatorRequest{.key = kGroupId},
               [this](const protocol::FindCoordinatorResponse& response) {
                 if (!accept_result("FindCoordinator", response.error)) return;
                 use_broker(io::Address{response.host, static_cast<std::uint16_t>(response.port)});
               });
}

void GroupMember::handle_connected() {
  step_timer_->cancel_timer();
  run_step();
}

void GroupMember::run_step() {
  if (!is_connected()) return;
  switch (step_) {
    case Step::kJoin:
      return join_group();
    case Step::kSync:
      return sync_group();
    case Step::kFetch:
    case Step::kLastFetch:
      return fetch_offsets();
    case Step::kCommit:
      return partitions_.empty() ? send_heartbeat() : commit_offset();
    case Step::kHeartbeat:
      return send_heartbeat();
    case Step::kLeave:
      return leave_group();
    case Step::kStop:
      return;
  }
}

void GroupMember::schedule_step(Step step) {
  step_ = step;
  Duration max_delay = is_finishing_ ? 1ms : choose_value<Duration>(context_.random, {1ms, 400ms});
  if (!is_finishing_ && context_.random.generate_bool(0.03)) max_delay = 2 * kMemberTimeout;
  step_timer_->start_timer(context_.random.generate_duration({}, max_delay));
}

GroupMember::Step GroupMember::choose_step() {
  if (is_finishing_) return step_ == Step::kCommit ? Step::kLastFetch : Step::kCommit;
  if (context_.random.generate_bool(0.03)) return Step::kLeave;
  return choose_value(context_.random, {Step::kCommit, Step::kFetch, Step::kHeartbeat});
}

bool GroupMember::accept_group_result(std::string_view api_name, protocol::KafkaError error) {
  if (error == protocol::kUnknownMemberId) {
    CHECK(context_.loop.get_monotonic_time() >= min_expiry_time_,
          "consumer group: member={} was removed before its timeout", member_id_);
    member_id_.clear();
  } else if (error != protocol::kIllegalGeneration && error != protocol::kRebalanceInProgress &&
             error != protocol::kMemberIdRequired) {
    return accept_result(api_name, error);
  }
  schedule_step(Step::kJoin);
  return false;
}

void GroupMember::join_group() {
  const protocol::JoinGroupRequest request{.group_id = kGroupId,
                                           .session_timeout_ms = kMemberTimeout.count(),
                                           .rebalance_timeout_ms = kMemberTimeout.count(),
                                           .member_id = member_id_,
                                           .protocol_type = "simulator",
                                           .protocols = {{.name = "rotation"}}};
  send_request(request, [this, before = history_.get_knowledge()](
                            const protocol::JoinGroupResponse& response) {
    if (response.error == protocol::kMemberIdRequired) member_id_ = response.member_id;
    if (!accept_group_result("JoinGroup", response.error)) return;
    history_.observe_join(before, response);
    generation_ = response.generation;
    is_leader_ = response.leader_id == member_id_;
    schedule_step(Step::kSync);
  });
}

void GroupMember::sync_group() {
  protocol::SyncGroupRequest request{kGroupId, generation_, member_id_};
  if (is_leader_) request.assignments = history_.assign_partitions(generation_);
  send_request(request, [this, send_time = context_.loop.get_monotonic_time()](
                            const protocol::SyncGroupResponse& response) {
    if (!accept_group_result("SyncGroup", response.error)) return;
    history_.observe_assignment(generation_, member_id_, response.assignment);
    partitions_ = to_string_view(response.assignment);
    min_expiry_time_ = send_time + kMemberTimeout;
    schedule_step(Step::kFetch);
  });
}

void GroupMember::fetch_offsets() {
  protocol::OffsetFetchRequest request{.group_id = kGroupId};
  request.topics.emplace(1).back().name = kTopicName;
  for (std::int32_t partition = 0; partition < history_.get_partition_count(); ++partition) {
    request.topics->back().partitions.push_back(partition);
  }
  send_request(request, [this, before = history_.get_knowledge()](
                            const protocol::OffsetFetchResponse& response) {
    if (!accept_result("OffsetFetch", response.error)) return;
    for (const protocol::OffsetFetchPartition& result : response.topics.at(0).partitions) {
      if (!accept_result("OffsetFetch", result.error)) return;
      history_.observe_fetch(before, result.index, result.offset);
    }
    schedule_step(step_ == Step::kLastFetch ? Step::kStop : choose_step());
  });
}

void GroupMember::commit_offset() {
  const std::int32_t partition =
      static_cast<std::uint8_t>(context_.random.choose_element(partitions_));
  const std::int64_t offset = history_.create_commit(partition, generation_);
  protocol::OffsetCommitRequest request{kGroupId, generation_, member_id_};
  request.topics.push_back({std::string(kTopicName), {{.index = partition, .offset = offset}}});
  send_request(request, [this, offset, before = history_.get_knowledge()](
                            const protocol::OffsetCommitResponse& response) {
    const protocol::KafkaError error = response.topics.at(0).partitions.at(0).error;
    if (accept_group_result("OffsetCommit", error)) {
      history_.observe_commit(before, offset);
      schedule_step(choose_step());
    } else if (!protocol::is_retriable(error)) {
      history_.observe_refusal(offset);
    }
  });
}

void GroupMember::send_heartbeat() {
  send_request(protocol::HeartbeatRequest{kGroupId, generation_, member_id_},
               [this](const protocol::HeartbeatResponse& response) {
                 if (accept_group_result("Heartbeat", response.error)) schedule_step(choose_step());
               });
}

// Like a stock client, the member does not repeat the request.
void GroupMember::leave_group() {
  step_ = Step::kJoin;
  min_expiry_time_ = MonotonicTime::min();
  send_request(protocol::LeaveGroupRequest{.group_id = kGroupId,
                                           .members = {{std::exchange(member_id_, {})}}},
               [this](const protocol::LeaveGroupResponse& response) {
                 if (accept_result("LeaveGroup", response.error)) schedule_step(Step::kJoin);
               });
}

}  // namespace vrlog::simulation
