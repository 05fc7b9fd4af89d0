#include "node/health/peer_comparison.h"

#include <gtest/gtest.h>

namespace vrlog::node {
namespace {

TEST(PeerComparison, IgnoresDelaysThatStarvedPeersReport) {
  for (const auto& [timer_latency_us, expected_resource] :
       {std::pair(1000, SlowResource::kNetwork), std::pair(50'000, SlowResource::kNone)}) {
    PeerHealthMap peers;
    for (const NodeId node : {NodeId(2), NodeId(3)}) {
      peers.try_emplace(node, 100ms)
          .first->second.record_report(
              {}, net::Lane::kReplication,
              {.is_receiver_delayed = true, .timer_latency_us = timer_latency_us}, {});
    }
    EXPECT_EQ(find_slow_resource({.timer_latency_us = timer_latency_us}, peers, 20ms, {}),
              expected_resource);
  }
}

}  // namespace
}  // namespace vrlog::node
