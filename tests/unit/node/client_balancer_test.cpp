#include "node/clients/client_balancer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace vrlog::node {
namespace {

using testing::DoubleNear;
using testing::Each;
using testing::ElementsAre;
using testing::Lt;

// A node whose shard has replication_load besides the load of its clients.
struct BalancedLoops {
  explicit BalancedLoops(std::size_t core_count) : max_loop_count(core_count) {
    balancer.set_max_active_count(core_count);
  }

  std::vector<double> get_loads() const {
    std::vector<double> loads;
    loads.reserve(client_shares.size());
    for (const double share : client_shares) loads.push_back(share * client_load);
    loads[0] += replication_load;
    return loads;
  }

  void run_samples(int count) {
    for (; count > 0; --count) {
      balancer.record_loads(get_loads(), {client_shares[0] * client_load});
      if (balancer.needs_loop() && client_shares.size() < max_loop_count) {
        balancer.add_loop();
        client_shares.push_back(0);
      }
      for (const ClientBalancer::Move& move : balancer.plan_moves()) {
        const double share = client_shares[move.source_index] * move.fraction;
        client_shares[move.source_index] -= share;
        client_shares[move.target_index] += share;
      }
    }
  }

  std::size_t max_loop_count;
  ClientBalancer balancer{1, 2};
  std::vector<double> client_shares{1, 0};
  double replication_load = 0.4;
  double client_load = 0.2;
};

TEST(ClientBalancer, UsesOnlyTheShardUntilItIsSaturated) {
  BalancedLoops loops(32);
  loops.run_samples(100);
  EXPECT_THAT(loops.client_shares, ElementsAre(1, 0));
  EXPECT_EQ(loops.balancer.choose_loop(), 0);
}

TEST(ClientBalancer, AddsOnlyTheLoopsThatTheLoadNeedsAndLaterVacatesThem) {
  BalancedLoops loops(32);
  loops.client_load = 2.6;
  loops.run_samples(100);
  EXPECT_EQ(loops.client_shares.size(), 4);
  EXPECT_THAT(loops.get_loads(), Each(Lt(0.95)));
  EXPECT_FALSE(loops.balancer.is_overloaded());

  loops.client_load = 0.2;
  loops.run_samples(100);
  EXPECT_THAT(loops.client_shares, ElementsAre(DoubleNear(1, 1e-9), 0, 0, 0));
}

TEST(ClientBalancer, SaturatedShardLosesItsClientsWithinASecond) {
  BalancedLoops loops(2);
  loops.replication_load = 0.9;
  loops.client_load = 0.4;
  loops.run_samples(10);
  EXPECT_LT(loops.client_shares[0], 0.02);
  EXPECT_LT(loops.get_loads()[1], 0.85);
}

TEST(ClientBalancer, DeactivatesAllFrontendsOfABurstTogether) {
  ClientBalancer balancer(1, 8);
  for (int index = 0; index < 3000; ++index) balancer.choose_loop();
  ASSERT_EQ(balancer.get_active_count(), 8);
  for (int index = 0; index < 30; ++index)
    balancer.record_loads({0.8, 0.08, 0.08, 0.08, 0.08, 0.08, 0.08, 0.08}, {0});
  EXPECT_EQ(balancer.get_active_count(), 2);
}

TEST(ClientBalancer, EqualizesOverloadAndFollowsTheCoreCount) {
  BalancedLoops loops(2);
  loops.client_load = 3.6;
  loops.run_samples(100);
  EXPECT_THAT(loops.get_loads(), ElementsAre(DoubleNear(2, 0.11), DoubleNear(2, 0.11)));
  EXPECT_TRUE(loops.balancer.is_overloaded());

  loops.balancer.set_max_active_count(1);
  loops.run_samples(1);
  EXPECT_EQ(loops.client_shares[1], 0);
}

TEST(ClientBalancer, AlternatesBetweenShardsAndSpreadsABurst) {
  ClientBalancer balancer(2, 3);
  std::vector<double> counts(3);
  for (int index = 0; index < 10; ++index) ++counts[balancer.choose_loop()];
  EXPECT_THAT(counts, ElementsAre(5, 5, 0));
  for (int index = 10; index < 3000; ++index) ++counts[balancer.choose_loop()];
  EXPECT_THAT(counts, Each(DoubleNear(1000, 1)));
}

TEST(ClientBalancer, LoadIncludesTheWaitOfClients) {
  const io::LoopLoad previous{1s, 10, 1s};
  EXPECT_DOUBLE_EQ(compute_load(previous, {1050ms, 10, 1s}, 100ms), 0.5);
  EXPECT_DOUBLE_EQ(compute_load(previous, {1100ms, 1010, 2s}, 100ms), 1.5);
}

TEST(ClientBalancer, LoadOmitsTheWaitOfClientsWhileTheLoopHasIdleTime) {
  const io::LoopLoad previous{1s, 10, 1s, 1s};
  const io::LoopLoad current{1065ms, 1010, 2s, 1050ms};
  EXPECT_DOUBLE_EQ(compute_load(previous, current, 100ms), 0.65);
  EXPECT_DOUBLE_EQ(compute_client_load(previous, current, 100ms), 0.5);
}

}  // namespace
}  // namespace vrlog::node
