#include "history_fixture.h"

namespace vrlog::control {
namespace {

constexpr std::size_t kMaxFrameSize = 64 << 10;

class LargeSnapshot : public testing::WithParamInterface<int>, public HistoryFixture {
 protected:
  static node::NodeOptions make_small_frame_options() {
    node::NodeOptions options = make_options();
    options.peers.max_frame_size = kMaxFrameSize;
    options.transfer_chunk_size = kMaxFrameSize / 4;
    return options;
  }

  LargeSnapshot() : HistoryFixture(GetParam(), make_small_frame_options()) {}
};

TEST_P(LargeSnapshot, RefillsAWipedNode) {
  const std::size_t group_count = cluster.call_admin(1, "node.status").at("replicas").size();
  const std::string metadata(4000, 'm');
  for (std::size_t index = 0; index < 2 * group_count * kMaxFrameSize / metadata.size(); ++index) {
    commit_offset(fmt::format("readers-{}", index), 0, metadata);
  }
  cluster.get_node(2).kill_process();
  cluster.get_node(2).wipe_disk();
  world.run_for(10s);
  start_nodes({2});
  cluster.wait_until_healthy();
  EXPECT_EQ(cluster.call_admin(1, "cluster.verify").at("differences"), Json::array());
}

INSTANTIATE_TEST_SUITE_P(FormatVersions, LargeSnapshot, testing::Values(3, 4));

// The preferred primary returns and first reaches only a backup, which caches no entry. Its
// transfer from that backup would take minutes. The interim primary caches every entry.
class SlowTransfer : public HistoryFixture {
 protected:
  static constexpr int kRecordCount = 40;
  static constexpr int kInterimPrimary = 1;
  static constexpr int kBackup = 2;

  static node::NodeOptions make_slow_options() {
    node::NodeOptions options;
    options.transfer_chunk_size = 1;
    options.transfer_rate = 10;
    return options;
  }

  SlowTransfer() : HistoryFixture(format::kSupportedVersions.max.value, make_slow_options()) {}

  void SetUp() override {
    cluster.poll_admin(1, "partition.move",
                       {{"topic", "events"}, {"partition", 0}, {"nodes", {3, 1, 2}}});
    wait_until([&] { return is_primary(3); }, "the preferred primary");
    cluster.get_node(kBackup).options.entry_cache_size = 1;
    start_nodes({kBackup});
    append_records("first", 1);
    cluster.wait_until_healthy();
    cluster.get_node(3).kill_process();
    append_records("a", 1);
    append_records("b", kRecordCount);
    ASSERT_TRUE(is_primary(kInterimPrimary));
    cluster.set_partitioned(3, kInterimPrimary, true);
    start_nodes({3});
    wait_until([&] { return get_statistics(3).transfers.transferred_bytes > 0; }, "an import");
  }

  bool is_primary(int index) { return cluster.find_replica(index).at("role") == "primary"; }

  void expect_equal_replicas() {
    world.run_for(1s);
    EXPECT_EQ(read_replica(3), read_replica(kBackup));
    EXPECT_TRUE(read_replica(3).ends_with("b39 c0"));
  }
};

TEST_F(SlowTransfer, EndsOnceTheLogHasOvertakenIt) {
  cluster.set_partitioned(3, kInterimPrimary, false);
  wait_until([&] { return is_primary(3); }, "the return of the preferred primary");
  const Duration start = world.get_elapsed_time();
  append_records("c", 1);
  EXPECT_LT(world.get_elapsed_time() - start, 1s);
  expect_equal_replicas();
  EXPECT_EQ(cluster.call_admin(1, "cluster.verify").at("differences"), Json::array());
}

TEST_F(SlowTransfer, KeepsItsRecordsForSalvageAcrossACrash) {
  const std::uint64_t chunk_size = get_statistics(3).transfers.transferred_bytes;
  wait_until([&] { return get_statistics(3).transfers.transferred_bytes >= 3 * chunk_size; },
             "further imports");
  for (const int index : {1, 2}) cluster.get_node(index).kill_process();
  world.run_for(1s);
  const auto salvage_batches = [&](int offset) {
    return cluster
        .call_admin(3, "partition.read_replica",
                    {{"topic", "events"}, {"partition", 0}, {"node_id", 3}, {"offset", offset}})
        .at("batches");
  };
  const Json imported = salvage_batches(3);
  ASSERT_NE(imported, "");
  start_nodes({3});
  world.run_for(1s);
  EXPECT_EQ(salvage_batches(3), imported);
}

}  // namespace
}  // namespace vrlog::control
