#include "replica/lifecycle/lifecycle_policy.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

// The table "Following the control group" of docs/internals/architecture.md, and its exceptions.
namespace vrlog::replica {
namespace {

constexpr Duration kTimeout = 500ms;
constexpr MonotonicTime kStart = MonotonicTime{} + 100s;
constexpr format::Member kSelf{NodeId{1}, Incarnation{11}};
constexpr format::Member kStandby{NodeId{1}, Incarnation{12}};
constexpr format::Member kPeer{NodeId{2}, Incarnation{22}};

const format::Membership kFounding{MembershipEpoch{0}, {kSelf, kPeer}};
const format::Membership kWithSelf{MembershipEpoch{2}, {kSelf, kPeer}};
const format::Membership kOnlySelf{MembershipEpoch{2}, {kSelf}};
const format::Membership kWithoutSelf{MembershipEpoch{3}, {kPeer}};
const format::Membership kWithStandby{MembershipEpoch{3}, {kStandby, kPeer}};
const format::Membership kLaterWithSelf{MembershipEpoch{4}, {kSelf, kPeer}};

AssignmentFacts assign(const format::Membership& membership) {
  const bool is_member = membership.find_member(kSelf.node) != nullptr;
  return {.membership = &membership,
          .is_member = is_member,
          .includes_node = is_member,
          .is_current = true,
          .format_version = FormatVersion{7},
          .founding_format_version = FormatVersion{5}};
}

template <typename Facts, typename Field>
Facts change_field(Facts facts, Field Facts::* field, std::type_identity_t<Field> value) {
  facts.*field = value;
  return facts;
}

const AssignmentFacts kNone;
const AssignmentFacts kMember = assign(kWithSelf);
const AssignmentFacts kDropped = assign(kWithoutSelf);
const AssignmentFacts kTarget = change_field(kDropped, &AssignmentFacts::includes_node, true);
const AssignmentFacts kPurged = change_field(kMember, &AssignmentFacts::is_topic_purged, true);

// A replica of epoch 2 that meets every condition for its deletion under kDropped.
const AssignedCopy kRemovable{
    .epoch = MembershipEpoch{2},
    .is_member = true,
    .is_history_verified = true,
    .departure = {.removal_time = kStart, .served_time = kStart, .serving_node = kPeer.node}};

template <typename Field>
AssignedCopy change_departure(Field Departure::* field, std::type_identity_t<Field> value) {
  return change_field(kRemovable, &AssignedCopy::departure,
                      change_field(kRemovable.departure, field, value));
}

struct StepDescriber {
  std::string operator()(step::Wait) const { return "wait"; }
  std::string operator()(step::Found step) const {
    return fmt::format("found format={} is_late={}", step.format_version.value, step.is_late);
  }
  std::string operator()(step::CreateLearner) const { return "create learner"; }
  std::string operator()(step::Resume) const { return "resume"; }
  std::string operator()(step::Run) const { return "run"; }
  std::string operator()(step::ApplyAssignment) const { return "apply assignment"; }
  std::string operator()(step::Suspend step) const {
    return fmt::format("suspend timeout_count={}", (step.removal_time - kStart) / kTimeout);
  }
  std::string operator()(step::VerifyHistory step) const {
    return fmt::format("verify node={}", step.primary.value);
  }
  std::string operator()(step::ApplyEntries step) const {
    return step.should_checkpoint ? "apply and checkpoint" : "apply";
  }
  std::string operator()(step::PrepareReincarnation step) const {
    return fmt::format("prepare node={}", step.primary.value);
  }
  std::string operator()(step::Reincarnate step) const {
    return fmt::format("reincarnate {}", get_name(step.proof.get_reason()));
  }
  std::string operator()(step::Archive step) const {
    return step.is_unverified ? "archive unverified" : "archive";
  }
  std::string operator()(step::SupersedeStandby) const { return "supersede standby"; }
  std::string operator()(step::Delete step) const {
    return fmt::format("{} {}", step.should_create_learner ? "replace" : "delete",
                       get_name(step.proof.get_reason()));
  }
};

struct Rule {
  std::string name;
  SlotFacts slot;
  AssignmentFacts assignment;
  std::string expected_step;
};

using enum UnusableVerdict;

const Rule kAbsentRules[] = {
    {"Founder", AbsentCopy{kSelf}, assign(kFounding), "found format=5 is_late=false"},
    {"LateFounder", AbsentCopy{kSelf}, kMember, "found format=7 is_late=true"},
    {"LateSoleFounder", AbsentCopy{kSelf}, assign(kOnlySelf), "create learner"},
    {"EmptiedDisk", AbsentCopy{kStandby}, assign(kFounding), "create learner"},
    {"FailedVolume", AbsentCopy{kSelf, true}, assign(kFounding), "create learner"},
    {"Target", AbsentCopy{kSelf}, kTarget, "create learner"},
    {"NotNamed", AbsentCopy{kSelf}, kDropped, "wait"},
    {"NoAssignment", AbsentCopy{kSelf}, kNone, "wait"},
    {"Purged", AbsentCopy{kSelf}, kPurged, "wait"},
    {"ChangingAndPurged", ChangingCopy{}, kPurged, "wait"},
};

const Rule kAssignedRules[] = {
    {"Removable", kRemovable, kDropped, "delete history_verified"},
    {"Purged", AssignedCopy{}, kPurged, "delete topic_purged"},
    {"NoAssignment", kRemovable, kNone, "wait"},
    {"MemberAgain", kRemovable, kMember, "resume"},
    {"TargetAgain", kRemovable, kTarget, "resume"},
    {"JustDropped", change_departure(&Departure::removal_time, {}), kDropped,
     "suspend timeout_count=6"},
    {"NotServedLongEnough", change_departure(&Departure::served_time, kStart - 1ms), kDropped,
     "suspend timeout_count=0"},
    {"CommitAwaited", change_departure(&Departure::awaited_commit, Op{9}), kDropped,
     "suspend timeout_count=0"},
    {"Unverified", change_field(kRemovable, &AssignedCopy::is_history_verified, false), kDropped,
     "verify node=2"},
    {"Forked", change_field(kRemovable, &AssignedCopy::is_forked, true), kDropped, "resume"},
    {"AssignedEpochLost", change_field(kRemovable, &AssignedCopy::is_assigned_epoch_lost, true),
     kDropped, "resume"},
    {"MemberOfUnreportedEpoch", change_field(kRemovable, &AssignedCopy::epoch, MembershipEpoch{4}),
     kDropped, "resume"},
    {"NoMemberOfUnreportedEpoch", AssignedCopy{.epoch = MembershipEpoch{4}}, kDropped,
     "suspend timeout_count=6"},
    {"HeardUnreportedEpoch", change_departure(&Departure::heard_epoch, MembershipEpoch{4}),
     kDropped, "resume"},
    {"HeardAssignedEpoch", change_departure(&Departure::heard_epoch, MembershipEpoch{3}), kDropped,
     "delete history_verified"},
};

const Rule kTickedRules[] = {
    {"Backup", TickedCopy{}, kNone, "run"},
    {"Primary", TickedCopy{.is_primary = true}, kNone, "wait"},
    {"PrimaryOfLostEpoch", TickedCopy{.is_primary = true, .awaits_assignment_change = true}, kNone,
     "apply assignment"},
    {"Departing", TickedCopy{.awaits_assignment_change = true, .needs_new_incarnation = true},
     kNone, "apply assignment"},
    {"UnresolvedFork",
     TickedCopy{.awaits_assignment_change = true, .is_forked = true, .is_checkpointed = true},
     kNone, "apply"},
    {"ResolvedFork", TickedCopy{.is_forked = true, .is_fork_resolved = true}, kNone,
     "apply and checkpoint"},
    {"CheckpointedFork",
     TickedCopy{.is_forked = true, .is_fork_resolved = true, .is_checkpointed = true}, kNone,
     "archive"},
    {"UnverifiedIncarnation",
     TickedCopy{.view_primary = kPeer.node, .needs_new_incarnation = true, .is_checkpointed = true},
     kNone, "prepare node=2"},
    {"IncarnationWithoutCheckpoint",
     TickedCopy{
         .view_primary = kPeer.node, .needs_new_incarnation = true, .is_history_verified = true},
     kNone, "prepare node=2"},
    {"PreparedIncarnation",
     TickedCopy{
         .needs_new_incarnation = true, .is_history_verified = true, .is_checkpointed = true},
     kNone, "reincarnate history_verified"},
};

const Rule kUnusableRules[] = {
    {"MemberWithoutHeartbeat", UnusableCopy{},
     change_field(kMember, &AssignmentFacts::leader, kPeer.node), "wait"},
    {"BrieflyServed", UnusableCopy{.serving_primary = kPeer.node, .serving_duration = 2 * kTimeout},
     kMember, "wait"},
    {"Served", UnusableCopy{.serving_primary = kPeer.node, .serving_duration = 3 * kTimeout},
     kMember, "verify node=2"},
    {"NoMemberAndNoLeader", UnusableCopy{}, kDropped, "wait"},
    {"NoMemberAndLeader", UnusableCopy{},
     change_field(kDropped, &AssignmentFacts::leader, kPeer.node), "verify node=2"},
    {"NoMemberAndHeartbeat", UnusableCopy{.serving_primary = kPeer.node}, kTarget, "verify node=2"},
    {"NoAssignment", UnusableCopy{.serving_primary = kPeer.node}, kNone, "wait"},
    {"RedundantMember", UnusableCopy{.verdict = kRedundant}, kMember, "replace history_verified"},
    {"RedundantAndDropped", UnusableCopy{.verdict = kRedundant}, kDropped,
     "delete history_verified"},
    {"Different", UnusableCopy{.verdict = kDifferent}, kMember, "archive"},
    {"Unverified", UnusableCopy{.verdict = kUnverified}, kDropped, "archive unverified"},
    {"Confirmed", UnusableCopy{.is_archiving_confirmed = true}, kMember, "archive unverified"},
    {"ConfirmedWithStaleMetadata", UnusableCopy{.is_archiving_confirmed = true},
     change_field(kMember, &AssignmentFacts::is_current, false), "wait"},
    {"ConfirmedAndArchived", UnusableCopy{true, true}, kMember, "replace archived"},
    {"ConfirmedArchivedAndUnassigned", UnusableCopy{true, true}, kNone, "delete archived"},
    {"ArchivedWithoutConfirmation", UnusableCopy{.is_archived = true}, kMember, "wait"},
    {"Purged", UnusableCopy{}, kPurged, "delete topic_purged"},
};

const Rule kDuplicateRules[] = {
    {"Undecided", ContestedCopy{&kWithSelf, kStandby}, kMember, "wait"},
    {"StandbyAssigned", ContestedCopy{&kWithSelf, kStandby}, assign(kWithStandby),
     "delete superseded"},
    {"StandbyInOwnLog", ContestedCopy{&kWithStandby, kStandby}, kNone, "delete superseded"},
    {"StandbyInEarlierEpoch", ContestedCopy{&kLaterWithSelf, kStandby}, assign(kWithStandby),
     "wait"},
    {"StandbyAssignedAfterFork", ContestedCopy{&kWithSelf, kStandby, true}, assign(kWithStandby),
     "wait"},
    {"FreshVoter", ContestedCopy{&kWithSelf, kStandby, false, true}, kMember, "supersede standby"},
    {"Unproven", SupersededCopy{}, kNone, "archive"},
    {"Archived", SupersededCopy{.is_forked = true, .is_archived = true}, kNone, "delete archived"},
    {"Empty", SupersededCopy{.is_empty = true}, kNone, "delete superseded"},
    {"Replaced", SupersededCopy{.is_replaced = true}, kNone, "delete superseded"},
    {"ReplacedAfterFork", SupersededCopy{.is_replaced = true, .is_forked = true}, kNone, "archive"},
};

void check_rules(std::span<const Rule> rules) {
  for (const Rule& rule : rules) {
    const LifecycleStep step = plan_lifecycle_step(rule.slot, rule.assignment, {kStart, kTimeout});
    EXPECT_EQ(std::visit(StepDescriber{}, step), rule.expected_step) << rule.name;
  }
}

TEST(LifecyclePolicy, PlansForAnAbsentCopy) { check_rules(kAbsentRules); }
TEST(LifecyclePolicy, PlansAfterAnAssignment) { check_rules(kAssignedRules); }
TEST(LifecyclePolicy, PlansAtATick) { check_rules(kTickedRules); }
TEST(LifecyclePolicy, PlansForAnUnusableCopy) { check_rules(kUnusableRules); }
TEST(LifecyclePolicy, PlansForTwoLocalCopies) { check_rules(kDuplicateRules); }

// A suspended replica that hears a primary whose head is one op above its commit point.
struct DepartureTest : testing::Test {
  // Sends a heartbeat every kTimeout, and returns the step after the last.
  std::string send_heartbeats(int count, int committed_op) {
    heartbeat.commit.op = Op(committed_op);
    heartbeat.view_message =
        vsr::StartView{.head = {.op = heartbeat.commit.op + 1}, .is_serving = is_serving};
    for (int index = 0; index < count; ++index) {
      now += kTimeout;
      observe_heartbeat(copy.departure, kPeer.node, heartbeat, kDropped, {now, kTimeout});
    }
    return std::visit(StepDescriber{}, plan_lifecycle_step(copy, kDropped, {now, kTimeout}));
  }

  MonotonicTime now = kStart;
  AssignedCopy copy{.is_history_verified = true,
                    .departure = {.removal_time = kStart + (6 * kTimeout)}};
  vsr::Heartbeat heartbeat{.view = {.epoch = kWithoutSelf.epoch}};
  bool is_serving = true;
};

TEST_F(DepartureTest, EndsOnceThePrimaryHasCommittedItsLogOfTheRemovalTime) {
  EXPECT_EQ(send_heartbeats(20, 5), "suspend timeout_count=7");
  EXPECT_EQ(send_heartbeats(1, 6), "delete history_verified");
}

TEST_F(DepartureTest, RestartsAfterAGapThatEndsInAnotherView) {
  EXPECT_EQ(send_heartbeats(6, 5), "suspend timeout_count=7");
  now += kTimeout;
  ++heartbeat.view.view;
  EXPECT_EQ(send_heartbeats(1, 6), "suspend timeout_count=14");
}

TEST_F(DepartureTest, RestartsAfterAGapInWhichThePrimaryDidNotServe) {
  EXPECT_EQ(send_heartbeats(6, 5), "suspend timeout_count=7");
  is_serving = false;
  send_heartbeats(1, 5);
  is_serving = true;
  EXPECT_EQ(send_heartbeats(1, 6), "suspend timeout_count=14");
}

TEST_F(DepartureTest, CountsEachGapInOneViewAsOneTimeout) {
  for (int index = 0; index < 6; ++index) {
    now += 9 * kTimeout;
    EXPECT_EQ(send_heartbeats(1, 5), fmt::format("suspend timeout_count={}", 16 + (9 * index)));
  }
  now += 9 * kTimeout;
  EXPECT_EQ(send_heartbeats(1, 6), "delete history_verified");
}

TEST_F(DepartureTest, IgnoresAPrimaryThatDoesNotServe) {
  is_serving = false;
  EXPECT_EQ(send_heartbeats(20, 5), "suspend timeout_count=6");
}

TEST_F(DepartureTest, IgnoresAPrimaryBehindTheAssignment) {
  heartbeat.view.epoch = kWithSelf.epoch;
  EXPECT_EQ(send_heartbeats(20, 5), "suspend timeout_count=6");
}

}  // namespace
}  // namespace vrlog::replica
