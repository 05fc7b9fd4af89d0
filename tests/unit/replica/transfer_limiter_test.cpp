#include "replica/transfer/transfer_limiter.h"

#include <gtest/gtest.h>

#include "environment/world.h"

namespace vrlog::replica {
namespace {

TEST(TransferLimiter, SpacesTheGrantsAfterConcurrentChunks) {
  environment::World world;
  TransferLimiter limiter(world.add_machine("node").start_process().get_loop(), 1000);
  std::vector<TransferLimiter::Permit> permits;
  for (int index = 0; index < 8; ++index) {
    limiter.acquire_permit(
        [&](TransferLimiter::Permit permit) { permits.push_back(std::move(permit)); });
  }
  world.run_for(500ms);
  ASSERT_EQ(permits.size(), 4);
  for (; !permits.empty(); permits.pop_back()) limiter.charge_bytes(1000);
  for (std::size_t expected_count = 1; expected_count <= 4; ++expected_count) {
    world.run_for(1s);
    EXPECT_EQ(permits.size(), expected_count);
  }
}

TEST(TransferLimiter, GrantsByRemainingChunkCountAndEveryEighthPermitToTheOldestWaiter) {
  environment::World world;
  TransferLimiter limiter(world.add_machine("node").start_process().get_loop(), 1000);
  std::vector<int> granted_indexes;
  for (int next_index = 0;
       const int remaining_chunk_count : {900, 5, 900, 0, 5, 1, 1, 1, 1, 1, 1}) {
    limiter.acquire_permit(
        [&, index = next_index++](const TransferLimiter::Permit& /*permit*/) {
          granted_indexes.push_back(index);
        },
        remaining_chunk_count);
  }
  world.run_for(1s);
  EXPECT_EQ(granted_indexes, (std::vector{3, 5, 6, 7, 8, 9, 10, 0, 1, 4, 2}));
}

TEST(TransferLimiter, ThousandsOfTransfersGetMorePermitsAtTheSameRate) {
  environment::World world;
  TransferLimiter limiter(world.add_machine("node").start_process().get_loop(), 1000);
  std::vector<TransferLimiter::Permit> permits;
  for (int index = 0; index < 2000; ++index) {
    limiter.acquire_permit(
        [&](TransferLimiter::Permit permit) { permits.push_back(std::move(permit)); });
  }
  world.run_for(500ms);
  ASSERT_EQ(permits.size(), 19);
  for (; !permits.empty(); permits.pop_back()) limiter.charge_bytes(1000);
  world.run_for(3s);
  EXPECT_EQ(permits.size(), 3);
}

}  // namespace
}  // namespace vrlog::replica
