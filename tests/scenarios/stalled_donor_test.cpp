// Bug 4236: a returning member needs state transfers while another member's disk hangs.
#include <gtest/gtest.h>

#include "fault_cluster.h"

namespace vrlog::control {
namespace {

constexpr int kPartitionCount = 24;

// The parameter is the time from the return of node 3 to the stall of node 2.
class StalledDonor : public testing::TestWithParam<Duration> {};

TEST_P(StalledDonor, DelaysNoPartition) {
  node::NodeOptions options;
  options.entry_cache_size = 1;
  FaultCluster cluster({.node_options = options});
  cluster.create_topic("many", std::vector<NodeIds>(kPartitionCount, {1, 2, 3}));
  const auto append_to_all = [&] {
    for (int partition = 0; partition < kPartitionCount; ++partition)
      cluster.retry_request(1, make_append(make_filler(20'000), "many", partition));
  };
  cluster.kill_nodes({3});
  for (int round = 0; round < 4; ++round) append_to_all();
  // The restart empties the caches of its entries and records.
  cluster.stop_nodes({1, 2});
  cluster.start_nodes({1, 2});
  append_to_all();
  environment::Machine& stalled_machine = cluster.get_node(2).machine;
  if (GetParam() < Duration{}) {
    stalled_machine.stall_disk(1h);
    cluster.run_for(-GetParam());
  }
  cluster.get_node(3).start_process();
  cluster.run_for(std::max(GetParam(), Duration{}));
  stalled_machine.stall_disk(1h);
  const Duration start_time = cluster.world.get_elapsed_time();
  append_to_all();
  // A call to the stalled node times out after 10 s.
  EXPECT_LT(cluster.world.get_elapsed_time() - start_time, 8s);
}

INSTANTIATE_TEST_SUITE_P(Times, StalledDonor, testing::Values(-5s, 0s));

}  // namespace
}  // namespace vrlog::control
