#include "fault_cluster.h"
#include "replica/schedule/pacer.h"

namespace vrlog::control {
namespace {

// Node 3 restarts. It is the preferred primary of the last partition, and node 1 of the others.
class DenseRejoin : public testing::Test {
 protected:
  static constexpr int kPartitionCount = 600;
  static constexpr std::size_t kCacheSize = 1 << 20;

  DenseRejoin() {
    std::vector<NodeIds> assignments(kPartitionCount, {1, 2, 3});
    assignments.back() = {3, 1, 2};
    cluster.create_topic("wide", assignments);
    cluster.run_for(1s);
  }

  static FaultClusterOptions make_options() {
    FaultClusterOptions options;
    options.node_options.entry_cache_size = kCacheSize;
    options.node_options.storage.wal_size = 32 << 20;
    options.node_options.checkpoint_interval = 24h;
    options.node_options.primary_return_delay = 10ms;
    return options;
  }

  // Appends one record of size bytes to each of the first partition_count partitions.
  void append_records(int partition_count, std::size_t size) {
    for (int index = 0; index < partition_count; ++index)
      cluster.retry_request(1, make_append(make_filler(size), "wide", index));
  }

  node::ShardStatistics get_shard_statistics(int node) {
    return cluster.get_statistics(node).shards.front();
  }

  std::uint64_t count_transfers_of_restart() {
    cluster.start_nodes({3});
    cluster.wait_until_recovered();
    return get_shard_statistics(3).transfers.state_transfer_count;
  }

  bool is_last_partition_returned() {
    return std::ranges::any_of(
        cluster.call_admin(3, "node.status").at("replicas"), [](const Json& replica) {
          return replica.at("topic") == "wide" && replica.at("role") == "primary";
        });
  }

  FaultCluster cluster{make_options()};
};

TEST_F(DenseRejoin, FetchesShortBacklogsAsEntries) {
  // These records leave each replica a share of about 3 KiB.
  append_records(kPartitionCount / 2, 2000);
  cluster.run_for(1s);
  cluster.kill_nodes({3});
  append_records(100, 20'000);
  cluster.run_for(3s);
  EXPECT_EQ(count_transfers_of_restart(), 0);
}

TEST_F(DenseRejoin, LimitsSumOfBacklogs) {
  cluster.kill_nodes({3});
  append_records(kPartitionCount - 1, 30'000);
  cluster.run_for(3s);
  // The primary keeps four times entry_cache_size in shares, which idle replicas can exceed by a
  // third, and four times beyond them.
  EXPECT_GT(count_transfers_of_restart(), kPartitionCount - (10 * kCacheSize / 30'000));
}

TEST_F(DenseRejoin, ReturnsPrimaryOnceOtherGroupsHaveCaughtUp) {
  cluster.kill_nodes({3});
  for (int count = 0; count < 30; ++count) append_records(1, 200'000);
  // The state transfer of partition 0 takes a minute.
  cluster.get_node(3).options.transfer_rate = 100'000;
  cluster.start_nodes({3});
  const Duration step_duration = replica::get_step_duration(kPartitionCount);
  cluster.run_for(4 * step_duration);
  EXPECT_FALSE(is_last_partition_returned());
  // One slow group delays the others only for a limited time.
  cluster.wait_until([&] { return is_last_partition_returned(); }, "the primary's return", 5s);
  EXPECT_EQ(get_shard_statistics(3).transfers.state_transfer_count, 0);
}

TEST_F(DenseRejoin, ReturnsPrimarySoonIfNoGroupLags) {
  cluster.kill_nodes({3});
  cluster.run_for(3s);
  cluster.start_nodes({3});
  cluster.run_for(4 * replica::get_step_duration(kPartitionCount));
  EXPECT_TRUE(is_last_partition_returned());
}

TEST_F(DenseRejoin, TakesFinalCheckpointsOnlyOfBusyReplicas) {
  append_records(100, 100);
  append_records(3, 100'000);
  cluster.run_for(1s);
  const std::uint64_t initial_count = get_shard_statistics(2).storage.checkpoint_count;
  TestNode& node = cluster.get_node(2);
  // The counters end with the release.
  bool is_released = false;
  std::uint64_t count = initial_count;
  node.process->get_loop().post_task(
      [&] { node.node->release_storage([&] { is_released = true; }); });
  while (!is_released) {
    count = std::max(count, get_shard_statistics(2).storage.checkpoint_count);
    cluster.world.run_for(1ms);
  }
  EXPECT_GE(count - initial_count, 3);
  // The control group can have one too.
  EXPECT_LE(count - initial_count, 4);
}

}  // namespace
}  // namespace vrlog::control
