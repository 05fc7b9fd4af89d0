#include "control/primary/admission.h"
#include "control/topic_state.h"
#include "control_model/model_cluster.h"

namespace vrlog::control {
namespace {

constexpr format::Member kDisplacedOnNode1{NodeId{1}, Incarnation{101}};
constexpr format::Member kDisplacedOnNode3{NodeId{3}, Incarnation{103}};
constexpr format::Member kDisplacedOnNode4{NodeId{4}, Incarnation{104}};

// The metadata after a merge that kept the group on nodes 3, 5 and 6, and displaced the one on
// nodes 1, 3 and 4.
class DisplacedGroup : public testing::Test {
 protected:
  DisplacedGroup() {
    cluster.call_operation(
        "topic.create",
        {{"name", "events"}, {"replicas", 3}, {"assignments", Json::array({{3, 5, 6}})}});
    TopicDefinition topic = *cluster.get_metadata().find_topic(kFirstUserTopic);
    topic.state.displaced_replicas = {kDisplacedOnNode1.incarnation, kDisplacedOnNode3.incarnation,
                                      kDisplacedOnNode4.incarnation};
    cluster.view.change_metadata({.topics = {topic}});
    founders = get_assigned_membership().members;
  }

  const format::Membership& get_assigned_membership() const {
    return cluster.get_metadata().find_assignment(kFirstGroup)->membership;
  }

  void report_membership(const format::Membership& membership) {
    const GroupReport report{.group = kFirstGroup, .membership = membership};
    cluster.view.merge_reports(membership.members.back().node, {.groups = {report}});
    record_memberships(cluster.view, {report});
  }

  ModelCluster cluster{6, 6};
  std::vector<format::Member> founders;
};

TEST_F(DisplacedGroup, RecordsTheKeptGroupWithADisplacedMember) {
  const format::Membership adopted{MembershipEpoch{1},
                                   {kDisplacedOnNode3, founders.at(1), founders.at(2)}};
  report_membership(adopted);
  EXPECT_EQ(get_assigned_membership(), adopted);
  EXPECT_NE(cluster.view.find_serving_report(kFirstGroup), nullptr);

  report_membership(
      {MembershipEpoch{2}, {kDisplacedOnNode1, kDisplacedOnNode3, kDisplacedOnNode4}});
  EXPECT_EQ(get_assigned_membership(), adopted);
}

TEST_F(DisplacedGroup, IgnoresTheDisplacedGroupWithAKeptMember) {
  report_membership({MembershipEpoch{1}, {kDisplacedOnNode1, kDisplacedOnNode4, founders.at(0)}});
  EXPECT_EQ(get_assigned_membership().members, founders);
  EXPECT_EQ(cluster.view.find_serving_report(kFirstGroup), nullptr);
}

}  // namespace
}  // namespace vrlog::control
