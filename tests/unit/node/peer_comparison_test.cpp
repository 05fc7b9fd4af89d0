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

TEST(PeerComparison, CountsLastingRetransmissionsInEitherDirectionAsDelay) {
  PeerHealthMap peers;
  MonotonicTime now;
  for (std::uint32_t index = 0; index < 12; ++index) {
    now += 100ms;
    // Segments to node 2 and from node 3 are lost. Node 4 has one burst, and node 5 loses 1%.
    const std::map<std::uint32_t, std::uint32_t> retransmitted_counts{
        {2, 10 * index}, {3, 0}, {4, index < 8 ? 0 : 100}, {5, index}, {6, 0}};
    for (const auto& [id, retransmitted_count] : retransmitted_counts) {
      PeerHealth& peer = peers.try_emplace(NodeId(id), 100ms).first->second;
      HealthReport report{.echo_time_us = (now - 1ms).time_since_epoch() / 1us};
      if (id == 3) report.retransmitted_percent = 10;
      peer.record_report({}, net::Lane::kReplication, report, now);
      peer.sample_segments({.sent_count = 100 * index, .retransmitted_count = retransmitted_count});
      peer.sample_round_trip(now);
    }
  }
  EXPECT_EQ(list_delayed_peers(peers, 20ms, now), (std::set{NodeId(2), NodeId(3)}));
}

}  // namespace
}  // namespace vrlog::node
