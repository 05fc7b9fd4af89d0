#include "node/client_balancer.h"

#include <gmock/gmock.h>

namespace vrlog::node {
namespace {

using testing::ElementsAre;

struct BalancedLoops {
  std::size_t shard_count = 1;
  std::size_t frontend_count = 1;
  ClientBalancer balancer{shard_count, frontend_count, 64};
  std::vector<std::size_t> client_counts = std::vector<std::size_t>(shard_count + frontend_count);
  std::size_t client_number = 0;

  const std::vector<std::size_t>& add_clients(std::size_t count) {
    for (; count > 0; --count, ++client_number) {
      const std::size_t index =
          balancer.choose_loop(client_number, client_counts[balancer.choose_shard(client_number)]);
      balancer.record_client_count(index, ++client_counts[index]);
    }
    return client_counts;
  }
};

TEST(ClientBalancerTest, ShardHelpsBusyFrontendUpToLimit) {
  BalancedLoops loops;
  EXPECT_THAT(loops.add_clients(64), ElementsAre(64, 0));
  EXPECT_THAT(loops.add_clients(320), ElementsAre(64, 320));
  EXPECT_THAT(loops.add_clients(200), ElementsAre(164, 420));
  EXPECT_THAT(loops.add_clients(10'000), ElementsAre(384, 10'200));
}

TEST(ClientBalancerTest, ShardStopsHelpingAfterClientsHaveClosed) {
  BalancedLoops loops{.shard_count = 2, .frontend_count = 2};
  EXPECT_THAT(loops.add_clients(4000), ElementsAre(384, 384, 1616, 1616));
  loops.client_counts = {0, 0, 0, 0};
  // Each shard takes two connections in the one round before the frontends report again.
  EXPECT_THAT(loops.add_clients(400), ElementsAre(66, 66, 134, 134));
}

TEST(ClientBalancerTest, ShardDoesNotHelpSeveralFrontends) {
  BalancedLoops loops{.frontend_count = 2};
  EXPECT_THAT(loops.add_clients(2064), ElementsAre(64, 1000, 1000));
}

TEST(ClientBalancerTest, ShardsTakeAllClientsWithoutFrontend) {
  BalancedLoops loops{.shard_count = 2, .frontend_count = 0};
  EXPECT_THAT(loops.add_clients(2000), ElementsAre(1000, 1000));
}

}  // namespace
}  // namespace vrlog::node
