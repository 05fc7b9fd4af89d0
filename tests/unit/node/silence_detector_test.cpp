#include "node/silence_detector.h"

#include <gmock/gmock.h>

namespace vrlog::node {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr NodeId kHealthyNode{2};
constexpr NodeId kFailingNode{3};

class Silence : public testing::Test {
 protected:
  Silence() {
    for (const NodeId node : {kHealthyNode, kFailingNode}) {
      detector.watch_peer(node);
      detector.record_frame(node, true);
    }
  }

  std::set<NodeId> run_ticks(int tick_count, const std::set<NodeId>* down_nodes = nullptr) {
    for (int index = 0; index < tick_count; ++index) {
      detector.record_frame(kHealthyNode, true);
      detector.handle_tick(down_nodes);
    }
    return detector.get_silent_nodes();
  }

  SilenceDetector detector{NodeId(1), 50ms, 500ms};
};

TEST_F(Silence, LastsFromTheFailureTimeoutToTheNextFrame) {
  EXPECT_THAT(run_ticks(9), IsEmpty());
  EXPECT_THAT(detector.handle_tick(nullptr), ElementsAre(kFailingNode));
  EXPECT_THAT(run_ticks(1), ElementsAre(kFailingNode));
  detector.record_frame(kFailingNode, false);
  EXPECT_THAT(run_ticks(1), IsEmpty());
}

TEST_F(Silence, ExcludesNodeDuringTakeover) {
  detector.record_reset(kFailingNode);
  detector.record_frame(kFailingNode, false);
  EXPECT_THAT(run_ticks(100), IsEmpty());
  // The predecessor answers probes until it closes the request lane.
  detector.record_frame(kFailingNode, true);
  detector.record_close(kFailingNode);
  EXPECT_THAT(run_ticks(100), IsEmpty());
}

TEST_F(Silence, PassesOnTheNoticesOfTwoReportersOnce) {
  std::vector<std::pair<int, int>> notices;
  detector.set_notice_callback([&](SilenceNotice notice) {
    notices.emplace_back(notice.node.value, notice.reporter.value);
  });
  for (const std::uint32_t reporter : {5, 5, 6, 7})
    detector.record_notice({NodeId(8), NodeId(reporter)});
  run_ticks(11);
  EXPECT_THAT(notices, ElementsAre(std::pair(8, 5), std::pair(8, 6), std::pair(3, 1)));
}

TEST_F(Silence, TrustsTwoReportersOfUnwatchedNodeWithoutProbingIt) {
  detector.record_reset(kFailingNode);
  for (const NodeId node : {kHealthyNode, NodeId(8), NodeId(9)})
    detector.record_notice({node, NodeId(5)});
  for (const NodeId node : {kHealthyNode, NodeId(8)}) detector.record_notice({node, NodeId(6)});
  detector.retain_nodes({kHealthyNode});
  std::set<NodeId> down_nodes;
  EXPECT_THAT(run_ticks(5, &down_nodes), ElementsAre(NodeId(8)));
  EXPECT_THAT(detector.handle_tick(&down_nodes), IsEmpty());

  down_nodes = {NodeId(9)};
  EXPECT_THAT(run_ticks(1, &down_nodes), ElementsAre(NodeId(8), NodeId(9)));
  EXPECT_THAT(run_ticks(200, &down_nodes), ElementsAre(NodeId(9)));
}

TEST_F(Silence, NeedsResponsiveMajority) {
  run_ticks(3);
  for (int index = 0; index < 100; ++index) detector.handle_tick(nullptr);
  EXPECT_THAT(detector.get_silent_nodes(), IsEmpty());
  EXPECT_THAT(run_ticks(20), IsEmpty());
}

TEST_F(Silence, EndsIfTheControlGroupKeepsReportingTheNodeAsUp) {
  std::set<NodeId> down_nodes{kFailingNode};
  EXPECT_THAT(run_ticks(300), ElementsAre(kFailingNode));
  EXPECT_THAT(run_ticks(1, &down_nodes), ElementsAre(kFailingNode));
  down_nodes.clear();
  EXPECT_THAT(run_ticks(1, &down_nodes), IsEmpty());
}

TEST_F(Silence, IncludesDownNodesThatDoNotRefuseProbes) {
  detector.record_reset(kFailingNode);
  for (std::uint32_t id = 4; id <= 8; ++id) detector.watch_down_node(NodeId(id), id != 8);
  detector.record_reset(NodeId(7));
  EXPECT_THAT(run_ticks(11), ElementsAre(NodeId(4), NodeId(5), NodeId(6)));
}

}  // namespace
}  // namespace vrlog::node
