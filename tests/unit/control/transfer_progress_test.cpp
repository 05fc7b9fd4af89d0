#include "control/policy/transfer_progress.h"

#include "control_model/model_cluster.h"

namespace vrlog::control {
namespace {

TEST(TransferProgress, SubtractsWhatIsCopiedFromTheGroupsThatLackTheNode) {
  ModelCluster cluster(3, 3);
  cluster.create_topic("events", 3, 3);
  const NodeId node{3};
  for (std::uint32_t index = 0; index < 3; ++index) {
    cluster.change_report({kFirstUserTopic, index}, [&](GroupReport& report) {
      report.stored_size = 1000;
      if (index > 0) std::erase(report.in_sync_nodes, node);
    });
  }
  const auto report_transfers = [&](std::uint64_t size) {
    cluster.view.merge_reports(
        node,
        {.node = {.load = LoadSample{.transferred_size = size, .transfer_bytes_per_second = 50}}});
    return cluster.call_operation("cluster.status")["nodes"][2]["transfer"];
  };
  EXPECT_EQ(report_transfers(500),
            (Json{{"remaining_bytes", 1500}, {"bytes_per_second", 50}, {"remaining_ms", 30'000}}));
  // The copy can be larger than its primary's files.
  EXPECT_EQ(report_transfers(2500)["remaining_bytes"], 0);
}

TEST(TransferProgress, ANodeThatHasNotStartedCopiesAtTheMeanRate) {
  std::map<NodeId, TransferProgress> nodes{{NodeId{1}, {6000, 0}}};
  EXPECT_EQ(estimate_longest_transfer(nodes), std::nullopt);
  nodes[NodeId{2}] = {1000, 100};
  nodes[NodeId{3}] = {1000, 300};
  EXPECT_EQ(estimate_longest_transfer(nodes), 30s);
  nodes[NodeId{2}] = {UINT64_MAX, 1};
  EXPECT_EQ(estimate_longest_transfer(nodes), 3650 * 24h);
}

}  // namespace
}  // namespace vrlog::control
