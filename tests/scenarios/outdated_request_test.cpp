// Requests that a client bases on an earlier state of the cluster.
#include "fault_cluster.h"
#include "known_bug.h"

namespace vrlog::control {
namespace {

TEST(OutdatedRequest, PollWithoutIsPollStartsNoDrain) {
  FaultCluster cluster;
  const Json arguments{{"rack", "rack-2"}};
  cluster.poll_admin(1, "rack.drain", arguments, {{"has_started", true}});
  cluster.call_admin(1, "node.undrain", {{"node_id", 3}});
  cluster.wait_until_recovered();
  const Json response = cluster.call_admin(1, "rack.drain", arguments);
  expect_known_bug(214, [&] { EXPECT_EQ(response.at("has_started"), false); });
}

TEST(OutdatedRequest, ListingOnOldBrokerListIsCompleteOrFails) {
  FaultCluster cluster;
  cluster.retry_request(1, make_commit(0));
  cluster.wait_until_recovered();
  const int coordinator = cluster.find_coordinator();
  const int other_node = (coordinator % 3) + 1;
  cluster.kill_nodes({coordinator});
  cluster.wait_for_status(other_node, {{"live_node_count", 2}});
  cluster.run_for(1s);
  const auto metadata = cluster.try_request(other_node, make_metadata_request()).value();
  cluster.start_nodes({coordinator});
  cluster.wait_until_recovered();
  bool has_group_or_error = false;
  for (const protocol::Broker& broker : metadata.brokers) {
    const auto listing = cluster.try_request(broker.node_id, protocol::ListGroupsRequest{}).value();
    has_group_or_error |= listing.error != protocol::kNoError || !listing.groups.empty();
  }
  expect_known_bug(227, [&] { EXPECT_TRUE(has_group_or_error); });
}

}  // namespace
}  // namespace vrlog::control
