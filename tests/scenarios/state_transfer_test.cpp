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

}  // namespace
}  // namespace vrlog::control
