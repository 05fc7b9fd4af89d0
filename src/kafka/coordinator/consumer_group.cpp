#include "kafka/coordinator/consumer_group.h"

namespace vrlog::kafka {
namespace {

using namespace protocol;
using std::chrono::milliseconds;

constexpr std::int32_t kMinSessionTimeoutMs = 1000;
constexpr std::int32_t kMaxSessionTimeoutMs = 30 * 60 * 1000;
constexpr Duration kInitialRebalanceDelay = 500ms;
// librdkafka before 2.10 waits a session timeout for its last heartbeat, which it sends up to 3 s
// after the coordinator fell silent. It then sends its queued commits, and joins under a new ID.
constexpr Duration kMaxReconnectionMargin = 5s;
constexpr Duration kQueuedCommitTimeout = 500ms;
constexpr std::size_t kMaxMemberCount = 10'000;
constexpr std::size_t kMaxProtocolCount = 16;
// ListGroups returns the type of every group to every client.
constexpr std::size_t kMaxProtocolTypeSize = 255;
// Stands for the former ID of a static member, which the group does not keep.
constexpr std::string_view kReplacedMemberId = "replaced";

MemberRecord make_member(const JoinQuery& query) {
  return {.instance_id = query.instance_id,
          .client_id = query.client_id,
          .client_host = query.client_host,
          .session_timeout_ms = query.session_timeout_ms,
          .rebalance_timeout_ms = query.rebalance_timeout_ms > 0 ? query.rebalance_timeout_ms
                                                                 : query.session_timeout_ms,
          .protocols = query.protocols};
}

Duration get_reconnection_margin(const MemberRecord& member) {
  return std::min<Duration>(milliseconds(member.session_timeout_ms) / 9, kMaxReconnectionMargin);
}

std::size_t get_member_size(const MemberRecord& member) {
  return format::get_encoded_size(member, format::kFormat1) - member.assignment.size();
}

}  // namespace

ConsumerGroup::ConsumerGroup(GroupRecord record, std::size_t max_part_size, const io::Clock& clock,
                             ReplyQueue& replies)
    : record_(std::move(record)), max_part_size_(max_part_size), clock_(clock), replies_(replies) {
  for (auto& [member_id, member] : std::exchange(record_.members, {})) {
    const Duration margin = get_reconnection_margin(member);
    store_member(member_id, std::move(member));
    MemberSession& session = sessions_.at(member_id);
    session.reconnection_time = session.expiry_time;
    session.expiry_time += margin;
  }
  start_phase(record_.phase);
  is_changed_ = false;
}

const std::string* ConsumerGroup::find_static_member(
    const std::optional<std::string>& instance_id) const {
  const auto match = instance_id ? static_members_.find(*instance_id) : static_members_.end();
  return match == static_members_.end() ? nullptr : &match->second;
}

void ConsumerGroup::set_join_version(const std::string& member_id, CoordinatorVersion version) {
  const auto session = sessions_.find(member_id);
  if (session != sessions_.end()) session->second.join_version = version;
}

CoordinatorVersion ConsumerGroup::get_join_version(const std::string& instance_id) const {
  const std::string* member_id = find_static_member(instance_id);
  return member_id != nullptr ? sessions_.at(*member_id).join_version : CoordinatorVersion{};
}

KafkaError ConsumerGroup::check_identity(const std::string& member_id,
                                         const std::optional<std::string>& instance_id) const {
  if (const std::string* registered_id = find_static_member(instance_id)) {
    return *registered_id == member_id ? kNoError : kFencedInstanceId;
  }
  return !instance_id && sessions_.contains(member_id) ? kNoError : kUnknownMemberId;
}

KafkaError ConsumerGroup::check_generation(const auto& request) const {
  const KafkaError error = check_identity(request.member_id, request.instance_id);
  if (error != kNoError) return error;
  return request.generation == record_.generation ? kNoError : kIllegalGeneration;
}

bool ConsumerGroup::is_supported_by_others(std::string_view protocol_name,
                                           const std::string& member_id) const {
  return std::ranges::all_of(record_.members, [&](const auto& entry) {
    return entry.second.find_metadata(protocol_name) != nullptr || entry.first == member_id;
  });
}

KafkaError ConsumerGroup::check_join(const JoinQuery& query, const std::string& replaced_id,
                                     const MemberRecord& member) const {
  if (query.session_timeout_ms < kMinSessionTimeoutMs ||
      query.session_timeout_ms > kMaxSessionTimeoutMs) {
    return kInvalidSessionTimeout;
  }
  const auto is_common = [&](const GroupProtocol& candidate) {
    return is_supported_by_others(candidate.name, replaced_id);
  };
  if (query.protocol_type.empty() || query.protocol_type.size() > kMaxProtocolTypeSize ||
      query.protocols.size() > kMaxProtocolCount ||
      (!sessions_.empty() && query.protocol_type != record_.protocol_type) ||
      std::ranges::none_of(query.protocols, is_common)) {
    return kInconsistentGroupProtocol;
  }
  std::size_t size = membership_size_ + get_member_size(member);
  std::size_t count =
      sessions_.size() + issued_member_ids_.size() + !issued_member_ids_.contains(replaced_id);
  if (const auto replaced = record_.members.find(replaced_id); replaced != record_.members.end()) {
    size -= get_member_size(replaced->second);
    --count;
  }
  return size > max_part_size_ || count > kMaxMemberCount ? kGroupMaxSizeReached : kNoError;
}

void ConsumerGroup::join_member(const JoinQuery& query, Requester requester) {
  const std::string& member_id = query.member_id.empty() ? query.new_member_id : query.member_id;
  const std::string* static_id = find_static_member(query.instance_id);
  const bool is_known = sessions_.contains(member_id);
  const bool is_new = !is_known && (query.member_id.empty() ||
                                    (issued_member_ids_.contains(member_id) && !query.instance_id));
  MemberRecord member = make_member(query);
  KafkaError error = is_new ? kNoError : check_identity(member_id, query.instance_id);
  if (error == kNoError) error = check_join(query, static_id ? *static_id : member_id, member);
  if (error != kNoError) {
    return replies_.add_response(requester,
                                 JoinGroupResponse{.error = error, .member_id = query.member_id});
  }
  if (is_new && static_id != nullptr) {
    return replace_static_member(std::string(*static_id), member_id, std::move(member),
                                 std::move(requester));
  }
  if (is_new && query.member_id.empty() && query.requires_member_id && !query.instance_id) {
    issued_member_ids_[member_id] =
        clock_.get_monotonic_time() + milliseconds(query.session_timeout_ms);
    return replies_.add_response(
        requester, JoinGroupResponse{.error = kMemberIdRequired, .member_id = member_id});
  }
  // A node repeats the join of a restarted static member after a takeover or a failover.
  if (is_known && query.member_id.empty() && query.instance_id &&
      record_.phase == GroupPhase::kStable) {
    extend_session(member_id);
    return answer_static_join(kReplacedMemberId, member_id, std::move(requester));
  }
  // An unchanged member has missed its response. A stable group's leader asks for a rebalance.
  if (is_known &&
      (record_.phase == GroupPhase::kCompletingRebalance ||
       (record_.phase == GroupPhase::kStable && member_id != record_.leader_id)) &&
      format::have_equal_encoding(record_.members.at(member_id).protocols, member.protocols)) {
    extend_session(member_id);
    return replies_.add_response(requester, make_join_response(member_id));
  }
  const MonotonicTime now = clock_.get_monotonic_time();
  if (is_new && (record_.phase == GroupPhase::kEmpty || now < earliest_join_time_)) {
    earliest_join_time_ = now + kInitialRebalanceDelay;
  }
  record_.protocol_type = query.protocol_type;
  wait_for_join(member_id, std::move(member), std::move(requester));
}

void ConsumerGroup::replace_static_member(const std::string& old_id, const std::string& new_id,
                                          MemberRecord member, Requester requester) {
  member.assignment = record_.members.at(old_id).assignment;
  const bool has_other_topics =
      record_.protocol_type == "consumer" &&
      member.list_subscribed_topics() != record_.members.at(old_id).list_subscribed_topics();
  erase_member(old_id, kFencedInstanceId);
  store_member(new_id, member);
  if (record_.leader_id == old_id) record_.leader_id = new_id;
  if (record_.phase != GroupPhase::kStable || has_other_topics ||
      select_protocol() != record_.protocol_name) {
    return wait_for_join(new_id, std::move(member), std::move(requester));
  }
  answer_static_join(old_id, new_id, std::move(requester));
}

void ConsumerGroup::answer_static_join(std::string_view old_id, const std::string& member_id,
                                       Requester requester) {
  // The response names the previous leader ID, so that the member computes no new assignment. A
  // leader's response has the members, from which its node derives that of JoinGroup version 9.
  JoinGroupResponse response = make_join_response(member_id);
  if (response.leader_id == member_id) response.leader_id = old_id;
  replies_.add_response(requester, std::move(response));
}

void ConsumerGroup::wait_for_join(const std::string& member_id, MemberRecord member,
                                  Requester requester) {
  store_member(member_id, std::move(member));
  if (!sessions_.contains(record_.leader_id)) record_.leader_id = member_id;
  Requester& waiting = sessions_.at(member_id).join_requester;
  replies_.add_response(waiting,
                        JoinGroupResponse{.error = kRebalanceInProgress, .member_id = member_id});
  waiting = std::move(requester);
  start_rebalance();
}

void ConsumerGroup::store_member(const std::string& member_id, MemberRecord member) {
  erase_record(member_id);
  membership_size_ += get_member_size(member);
  if (member.instance_id) static_members_[*member.instance_id] = member_id;
  record_.members[member_id] = std::move(member);
  issued_member_ids_.erase(member_id);
  extend_session(member_id);
}

void ConsumerGroup::erase_record(const std::string& member_id) {
  const auto node = record_.members.extract(member_id);
  if (!node) return;
  membership_size_ -= get_member_size(node.mapped());
  if (node.mapped().instance_id) static_members_.erase(*node.mapped().instance_id);
}

void ConsumerGroup::erase_member(const std::string& member_id, KafkaError error) {
  MemberSession& session = sessions_.at(member_id);
  replies_.add_response(session.join_requester, JoinGroupResponse{.error = error});
  replies_.add_response(session.sync_requester, SyncGroupResponse{.error = error});
  sessions_.erase(member_id);
  erase_record(member_id);
  is_changed_ = true;
}

bool ConsumerGroup::erase_members(auto predicate) {
  std::vector<std::string> member_ids;
  for (const auto& [member_id, session] : sessions_) {
    if (predicate(record_.members.at(member_id), session)) member_ids.push_back(member_id);
  }
  for (const std::string& member_id : member_ids) erase_member(member_id, kUnknownMemberId);
  return !member_ids.empty();
}

void ConsumerGroup::extend_session(const std::string& member_id) {
  MemberSession& session = sessions_[member_id];
  session.reconnection_time.reset();
  session.expiry_time =
      clock_.get_monotonic_time() + milliseconds(record_.members.at(member_id).session_timeout_ms);
}

void ConsumerGroup::record_commit(const std::string& member_id) {
  MemberSession& session = sessions_.at(member_id);
  const MonotonicTime now = clock_.get_monotonic_time();
  if (!session.reconnection_time ||
      now < *session.reconnection_time - get_reconnection_margin(record_.members.at(member_id))) {
    return extend_session(member_id);
  }
  // The client has probably abandoned member_id, for which its next join would have to wait.
  session.expiry_time = std::max(*session.reconnection_time, now + kQueuedCommitTimeout);
}

void ConsumerGroup::restart_phase_timeout() {
  std::int32_t timeout_ms = 0;
  for (const auto& [member_id, member] : record_.members) {
    timeout_ms = std::max(timeout_ms, member.rebalance_timeout_ms);
  }
  phase_deadline_ = clock_.get_monotonic_time() + milliseconds(timeout_ms);
}

void ConsumerGroup::start_phase(GroupPhase phase) {
  restart_phase_timeout();
  record_.phase = phase;
  is_changed_ = true;
}

void ConsumerGroup::start_rebalance() {
  if (record_.phase != GroupPhase::kPreparingRebalance) {
    for (auto& [member_id, session] : sessions_) {
      if (session.sync_requester) extend_session(member_id);
      replies_.add_response(session.sync_requester,
                            SyncGroupResponse{.error = kRebalanceInProgress});
    }
    start_phase(GroupPhase::kPreparingRebalance);
  }
  complete_join_if_ready();
}

void ConsumerGroup::complete_join_if_ready() {
  const auto has_joined = [](const auto& entry) { return bool{entry.second.join_requester}; };
  const MonotonicTime now = clock_.get_monotonic_time();
  if (now >= phase_deadline_) {
    // A static member stays, and gets an assignment, until its session expires.
    erase_members([](const MemberRecord& member, const MemberSession& session) {
      return !session.join_requester && !member.instance_id;
    });
  } else if (!sessions_.empty() &&
             (now < earliest_join_time_ || !std::ranges::all_of(sessions_, has_joined))) {
    return;
  }
  auto leader = sessions_.find(record_.leader_id);
  if (leader == sessions_.end() || !has_joined(*leader)) {
    leader = std::ranges::find_if(sessions_, has_joined);
  }
  // Only absent static members remain, and they get another rebalance timeout.
  if (leader == sessions_.end() && !sessions_.empty()) return restart_phase_timeout();
  record_.generation = (record_.generation % INT32_MAX) + 1;
  earliest_join_time_ = {};
  if (sessions_.empty()) {
    record_.protocol_name.clear();
    return start_phase(GroupPhase::kEmpty);
  }
  record_.protocol_name = select_protocol();
  record_.leader_id = leader->first;
  start_phase(GroupPhase::kCompletingRebalance);
  for (auto& [member_id, session] : sessions_) {
    record_.members.at(member_id).assignment = {};
    record_.members.at(member_id).is_sync_pending = bool{session.join_requester};
    if (!session.join_requester) continue;
    replies_.add_response(session.join_requester, make_join_response(member_id));
    extend_session(member_id);
  }
}

// Each member votes for its first choice among the protocols that all members support.
std::string ConsumerGroup::select_protocol() const {
  std::map<std::string, std::size_t> votes;
  for (const GroupProtocol& candidate : record_.members.begin()->second.protocols) {
    if (is_supported_by_others(candidate.name, "")) votes[candidate.name] = 0;
  }
  CHECK(!votes.empty(), "member_count={}", record_.members.size());
  for (const auto& [member_id, member] : record_.members) {
    const auto choice = std::ranges::find_if(
        member.protocols, [&](const GroupProtocol& entry) { return votes.contains(entry.name); });
    ++votes[choice->name];
  }
  return std::ranges::max_element(votes, {}, [](const auto& vote) { return vote.second; })->first;
}

JoinGroupResponse ConsumerGroup::make_join_response(const std::string& member_id) const {
  JoinGroupResponse response{.generation = record_.generation,
                             .protocol_type = record_.protocol_type,
                             .protocol_name = record_.protocol_name,
                             .leader_id = record_.leader_id,
                             .member_id = member_id};
  if (member_id != record_.leader_id) return response;
  for (const auto& [id, member] : record_.members) {
    response.members.push_back(
        {id, member.instance_id, *member.find_metadata(record_.protocol_name)});
  }
  return response;
}

SyncGroupResponse ConsumerGroup::make_sync_response(const std::string& member_id) const {
  return {.protocol_type = record_.protocol_type,
          .protocol_name = record_.protocol_name,
          .assignment = record_.members.at(member_id).assignment};
}

void ConsumerGroup::sync_member(const SyncGroupRequest& request, Requester requester) {
  KafkaError error = check_generation(request);
  if (error == kNoError) extend_session(request.member_id);
  if (error == kNoError &&
      (request.protocol_type.value_or(record_.protocol_type) != record_.protocol_type ||
       request.protocol_name.value_or(record_.protocol_name) != record_.protocol_name)) {
    error = kInconsistentGroupProtocol;
  }
  if (error == kNoError && record_.phase == GroupPhase::kPreparingRebalance) {
    error = kRebalanceInProgress;
  }
  if (error == kNoError &&
      format::get_encoded_size(request.assignments, format::kFormat1) > max_part_size_) {
    error = kGroupMaxSizeReached;
  }
  if (error != kNoError) return replies_.add_response(requester, SyncGroupResponse{.error = error});
  record_.members.at(request.member_id).is_sync_pending = false;
  if (record_.phase == GroupPhase::kStable) {
    return replies_.add_response(requester, make_sync_response(request.member_id));
  }
  Requester& waiting = sessions_.at(request.member_id).sync_requester;
  replies_.add_response(waiting, SyncGroupResponse{.error = kRebalanceInProgress});
  waiting = std::move(requester);
  if (request.member_id != record_.leader_id) return;

  for (const MemberAssignment& entry : request.assignments) {
    const auto member = record_.members.find(entry.member_id);
    if (member != record_.members.end()) member->second.assignment = entry.assignment;
  }
  start_phase(GroupPhase::kStable);
  for (auto& [member_id, session] : sessions_) {
    if (session.sync_requester) extend_session(member_id);
    replies_.add_response(session.sync_requester, make_sync_response(member_id));
  }
}

bool ConsumerGroup::is_sync_pending(const std::string& member_id) const {
  const auto member = record_.members.find(member_id);
  return member != record_.members.end() && member->second.is_sync_pending;
}

KafkaError ConsumerGroup::record_heartbeat(const HeartbeatRequest& request) {
  const KafkaError error = check_generation(request);
  if (error != kNoError) return error;
  extend_session(request.member_id);
  return record_.phase == GroupPhase::kPreparingRebalance ? kRebalanceInProgress : kNoError;
}

KafkaError ConsumerGroup::remove_leaving_member(const LeavingMember& member) {
  // An administrator removes a static member by its instance ID alone.
  const std::string* static_id = find_static_member(member.instance_id);
  const std::string member_id =
      member.member_id.empty() && static_id ? *static_id : member.member_id;
  if (issued_member_ids_.erase(member_id) != 0) return kNoError;
  const KafkaError error = check_identity(member_id, member.instance_id);
  if (error != kNoError) return error;
  erase_member(member_id, kUnknownMemberId);
  start_rebalance();
  return kNoError;
}

KafkaError ConsumerGroup::admit_commit(const CommitQuery& query) {
  if (query.generation < 0 && sessions_.empty()) return kNoError;
  const KafkaError error = check_generation(query);
  if (error != kNoError) return error;
  record_commit(query.member_id);
  // Members commit before they rejoin, but not before they know their new assignment.
  return record_.phase == GroupPhase::kCompletingRebalance ? kRebalanceInProgress : kNoError;
}

void ConsumerGroup::check_timeouts() {
  const MonotonicTime now = clock_.get_monotonic_time();
  std::erase_if(issued_member_ids_, [&](const auto& entry) { return now >= entry.second; });
  const bool is_sync_overdue =
      record_.phase == GroupPhase::kCompletingRebalance && now >= phase_deadline_;
  const bool has_expired = erase_members([&](const MemberRecord& member,
                                             const MemberSession& session) {
    // Heartbeats alone must not hold an assignment that the member has never received.
    if (member.is_sync_pending && record_.phase == GroupPhase::kStable && now >= phase_deadline_) {
      return true;
    }
    return !session.join_requester && !session.sync_requester &&
           ((is_sync_overdue && !member.instance_id) || now >= session.expiry_time);
  });
  if (has_expired || is_sync_overdue || record_.phase == GroupPhase::kPreparingRebalance) {
    start_rebalance();
  }
}

MonotonicTime ConsumerGroup::get_next_deadline() const {
  if (record_.phase == GroupPhase::kPreparingRebalance) return MonotonicTime::min();
  MonotonicTime deadline =
      record_.phase == GroupPhase::kCompletingRebalance ? phase_deadline_ : MonotonicTime::max();
  for (const auto& [member_id, expiry_time] : issued_member_ids_)
    deadline = std::min(deadline, expiry_time);
  for (const auto& [member_id, session] : sessions_) {
    deadline = std::min(deadline, session.expiry_time);
    if (is_sync_pending(member_id)) deadline = std::min(deadline, phase_deadline_);
  }
  return deadline;
}

bool ConsumerGroup::has_requesters() const {
  return std::ranges::any_of(sessions_, [](const auto& entry) {
    return entry.second.join_requester || entry.second.sync_requester;
  });
}

void ConsumerGroup::release_requesters() {
  for (auto& [member_id, session] : sessions_) {
    session.join_requester.send_failure(vsr::Outcome::kNotExecuted);
    session.sync_requester.send_failure(vsr::Outcome::kNotExecuted);
  }
}

}  // namespace vrlog::kafka
