#include "io/linux/read_pacer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "environment/world.h"

namespace vrlog::io {
namespace {

struct PacedReads : testing::Test {
  void request_reads(ReadPacer::Token count) {
    for (ReadPacer::Token token = 0; token < count; ++token) {
      if (pacer.admit_read(token)) admitted_tokens.push_back(token);
    }
  }

  environment::World world;
  std::vector<ReadPacer::Token> admitted_tokens;
  ReadPacer pacer{world.add_machine("node-1").start_process().get_loop(),
                  [this](ReadPacer::Token token) { admitted_tokens.push_back(token); }};
};

TEST_F(PacedReads, FewNeverWait) {
  for (std::size_t round = 1; round <= 100; ++round) {
    request_reads(3);
    ASSERT_EQ(admitted_tokens.size(), 3 * round);
    world.run_for(200us);
  }
}

TEST_F(PacedReads, ManyAreSpreadInOrder) {
  request_reads(100);
  world.run_for(1ms);
  EXPECT_LT(admitted_tokens.size(), 30);
  world.run_for(9ms);
  EXPECT_EQ(admitted_tokens.size(), 100);
  EXPECT_TRUE(std::ranges::is_sorted(admitted_tokens));
}

TEST_F(PacedReads, RateRisesWithTheBacklog) {
  request_reads(10'000);
  world.run_for(10ms);
  EXPECT_GT(admitted_tokens.size(), 6000);
}

}  // namespace
}  // namespace vrlog::io
