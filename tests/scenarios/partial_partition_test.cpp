// Two of five members are down, and two others cannot reach each other.
#include "fault_cluster.h"
#include "known_bug.h"

namespace vrlog::control {
namespace {

class PartialPartition : public testing::Test {
 protected:
  PartialPartition() {
    cluster_.cut_links({2}, {3});
    cluster_.run_for(1s);
    cluster_.kill_nodes({4, 5});
    cluster_.run_for(8s);
  }

  FaultCluster cluster_{{.node_count = 5, .members = {4, 5, 1, 2, 3}}};
};

TEST_F(PartialPartition, MemberThatReachesAMajorityLeads) {
  const std::optional<std::int64_t> offset = cluster_.try_append(1, "value");
  expect_known_bug(433, [&] { EXPECT_EQ(offset, 0); });
}

TEST_F(PartialPartition, StatusBlamesTheLinkAndNoDisk) {
  const Json replica = cluster_.find_replica(1);
  EXPECT_THAT(replica, ContainsText("nodes [2, 3] reach no other member"));
  EXPECT_THAT(replica, testing::Not(ContainsText("attest-disk")));
}

}  // namespace
}  // namespace vrlog::control
