#include "replica/lifecycle/lifecycle_policy.h"

#include <algorithm>
#include <array>
#include <utility>

namespace vrlog::replica {
namespace {

MonotonicTime get_removal_time(LifecycleTime time) {
  constexpr int kRemovalTimeoutCount = 6;
  return time.now + (kRemovalTimeoutCount * time.failure_timeout);
}

}  // namespace

std::string_view get_name(DeletionReason reason) {
  constexpr std::array kNames{"topic_purged", "history_verified", "archived", "superseded"};
  return kNames.at(static_cast<std::size_t>(reason));
}

class LifecyclePlanner {
 public:
  LifecyclePlanner(const AssignmentFacts& assignment, LifecycleTime time)
      : assignment_(assignment), time_(time) {}

  LifecycleStep operator()(const AbsentCopy& copy) const {
    const format::Membership* membership = assignment_.membership;
    if (membership == nullptr || assignment_.is_topic_purged || !assignment_.includes_node)
      return step::Wait{};
    const bool is_late = membership->epoch != MembershipEpoch{};
    if (!membership->contains(copy.founder) || copy.is_lost ||
        (is_late && membership->members.size() == 1))
      return step::CreateLearner{};
    return step::Found{is_late ? assignment_.format_version : assignment_.founding_format_version,
                       is_late};
  }

  LifecycleStep operator()(const ChangingCopy& /*copy*/) const { return step::Wait{}; }

  LifecycleStep operator()(const AssignedCopy& copy) const {
    if (assignment_.is_topic_purged) return make_deletion(DeletionReason::kTopicPurged);
    if (assignment_.membership == nullptr) return step::Wait{};
    if (is_needed(copy)) return step::Resume{};
    // A reconfiguration to earlier targets can still make it a member. Its files are deleted only
    // after a primary has served without that for several failure timeouts, and has committed its
    // log of that time.
    const Departure& departure = copy.departure;
    if (!departure.removal_time) return step::Suspend{get_removal_time(time_)};
    if (departure.served_time < *departure.removal_time || departure.awaited_commit)
      return step::Suspend{*departure.removal_time};
    if (!copy.is_history_verified) return step::VerifyHistory{departure.serving_node};
    return make_deletion(DeletionReason::kHistoryVerified);
  }

  LifecycleStep operator()(const TickedCopy& copy) const {
    if (copy.is_primary) {
      if (copy.awaits_assignment_change) return step::ApplyAssignment{};
      return step::Wait{};
    }
    if (copy.is_forked) {
      if (copy.is_fork_resolved && copy.is_checkpointed) return step::Archive{};
      return step::ApplyEntries{.should_checkpoint = copy.is_fork_resolved};
    }
    if (copy.awaits_assignment_change) return step::ApplyAssignment{};
    // A view change with every member can make a started reincarnation unnecessary.
    if (!copy.needs_new_incarnation) return step::Run{};
    if (!copy.is_history_verified || !copy.is_checkpointed)
      return step::PrepareReincarnation{copy.view_primary};
    return step::Reincarnate{DeletionProof(DeletionReason::kHistoryVerified)};
  }

  LifecycleStep operator()(const UnusableCopy& copy) const {
    if (assignment_.is_topic_purged) return make_deletion(DeletionReason::kTopicPurged);
    if (copy.verdict == UnusableVerdict::kRedundant)
      return make_deletion(DeletionReason::kHistoryVerified, assignment_.includes_node);
    if (copy.verdict) return step::Archive{copy.verdict == UnusableVerdict::kUnverified};
    if (copy.is_archiving_confirmed && copy.is_archived)
      return make_deletion(DeletionReason::kArchived, assignment_.includes_node);
    // Only a working control group knows whether the group still exists.
    if (copy.is_archiving_confirmed && assignment_.is_current)
      return step::Archive{.is_unverified = true};
    if (assignment_.membership == nullptr) return step::Wait{};
    // Only members receive heartbeats.
    if (!assignment_.is_member && (copy.serving_primary || assignment_.leader))
      return step::VerifyHistory{copy.serving_primary ? *copy.serving_primary
                                                      : *assignment_.leader};
    // A primary that has lost its majority together with this member serves for failure_timeout.
    if (copy.serving_primary && copy.serving_duration > 2 * time_.failure_timeout)
      return step::VerifyHistory{*copy.serving_primary};
    return step::Wait{};
  }

  // Only the group knows whether it has promoted the standby.
  LifecycleStep operator()(const ContestedCopy& copy) const {
    const bool is_assignment_newer =
        assignment_.membership != nullptr && assignment_.membership->epoch > copy.membership->epoch;
    const format::Membership& newest =
        is_assignment_newer ? *assignment_.membership : *copy.membership;
    if (newest.contains(copy.standby) && !copy.is_forked)
      return make_deletion(DeletionReason::kSuperseded);
    if (copy.is_fresh_voter) return step::SupersedeStandby{};
    return step::Wait{};
  }

  LifecycleStep operator()(const SupersededCopy& copy) const {
    if (copy.is_archived) return make_deletion(DeletionReason::kArchived);
    if (copy.is_forked || !(copy.is_empty || copy.is_replaced)) return step::Archive{};
    return make_deletion(DeletionReason::kSuperseded);
  }

 private:
  static step::Delete make_deletion(DeletionReason reason, bool should_create_learner = false) {
    return {DeletionProof(reason), should_create_learner};
  }

  // The replica can be a member of an epoch that no primary has reported yet.
  bool is_needed(const AssignedCopy& copy) const {
    const MembershipEpoch assigned_epoch = assignment_.membership->epoch;
    return assignment_.includes_node || copy.is_assigned_epoch_lost || copy.is_forked ||
           copy.departure.heard_epoch > std::max(assigned_epoch, copy.epoch) ||
           (copy.epoch > assigned_epoch && copy.is_member);
  }

  const AssignmentFacts& assignment_;
  LifecycleTime time_;
};

LifecycleStep plan_lifecycle_step(const SlotFacts& slot, const AssignmentFacts& assignment,
                                  LifecycleTime time) {
  return std::visit(LifecyclePlanner(assignment, time), slot);
}

void observe_heartbeat(Departure& departure, NodeId sender, const vsr::Heartbeat& heartbeat,
                       const AssignmentFacts& assignment, LifecycleTime time) {
  if (!departure.removal_time) return;
  departure.heard_epoch = std::max(departure.heard_epoch, heartbeat.view.epoch);
  const auto* start_view = heartbeat.find_message<vsr::StartView>();
  if (start_view == nullptr ? departure.serving_view < heartbeat.view : !start_view->is_serving)
    departure.serving_view.reset();
  if (start_view == nullptr || !start_view->is_serving) return;
  // A primary that a restore has left behind the assignment can still count on this replica.
  if (assignment.membership != nullptr && heartbeat.view.epoch < assignment.membership->epoch)
    return;
  departure.serving_node = sender;
  // A shard with many active groups sends their heartbeats rarely, so a gap inside one view is no
  // sign of an outage. It counts as one failure timeout of service.
  const Duration excess_gap =
      time.now - std::exchange(departure.served_time, time.now) - time.failure_timeout;
  const bool is_same_view = std::exchange(departure.serving_view, heartbeat.view) == heartbeat.view;
  if (excess_gap > Duration::zero()) {
    departure.removal_time =
        is_same_view ? *departure.removal_time + excess_gap : get_removal_time(time);
  }
  // Any entry that the primary proposed before it noticed the suspension can name this replica.
  if (time.now < *departure.removal_time) departure.awaited_commit = start_view->head.op;
  if (departure.awaited_commit <= heartbeat.commit.op || start_view->head == heartbeat.commit)
    departure.awaited_commit.reset();
}

}  // namespace vrlog::replica
