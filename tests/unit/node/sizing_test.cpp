#include "node/config/sizing.h"

#include <gtest/gtest.h>

#include "../../scenarios/known_bug.h"
#include "node/config/settings.h"

namespace vrlog::node {
namespace {

constexpr std::uint64_t kMebibyte = std::uint64_t{1} << 20U;
constexpr std::uint64_t kGibibyte = 1024 * kMebibyte;

struct Sizing : testing::Test {
  Sizing() { config.options.peer_advertised_address = {"node-1", 9093}; }

  std::uint32_t choose_count(auto MachineResources::* field, std::uint64_t value) const {
    MachineResources changed = resources;
    changed.*field = value;
    return choose_shard_count(config, changed);
  }

  NodeConfig config = make_default_config(Profile::kDefault);
  MachineResources resources{.core_count = 64,
                             .machine_core_count = 64,
                             .memory_size = 256 * kGibibyte,
                             .disk_size = 1000 * kGibibyte,
                             .descriptor_limit = 500'000};
};

TEST_F(Sizing, ScarcestResourceLimitsTheShardCount) {
  EXPECT_EQ(choose_shard_count(config, resources), 16);
  EXPECT_EQ(choose_count(&MachineResources::core_count, 8), 4);
  EXPECT_EQ(choose_count(&MachineResources::core_count, 6), 3);
  EXPECT_EQ(choose_count(&MachineResources::core_count, 5), 1);
  EXPECT_EQ(choose_count(&MachineResources::core_count, 4), 1);
  EXPECT_EQ(choose_count(&MachineResources::core_count, 3), 1);
  EXPECT_EQ(choose_count(&MachineResources::core_count, 1), 1);
  EXPECT_EQ(choose_count(&MachineResources::memory_size, 6 * kGibibyte), 3);
  EXPECT_EQ(choose_count(&MachineResources::disk_size, 8 * kGibibyte), 2);
  EXPECT_EQ(choose_count(&MachineResources::descriptor_limit, 1024), 1);
}

TEST_F(Sizing, NodeOnLoopbackCountsOnlyCoresThatWereSetAside) {
  config.options.peer_advertised_address.host = "127.0.0.1";
  EXPECT_EQ(choose_shard_count(config, resources), 1);
  EXPECT_EQ(choose_count(&MachineResources::core_count, 8), 4);
}

TEST_F(Sizing, SmallProfileHasOneShard) {
  config.profile = Profile::kSmall;
  EXPECT_EQ(choose_shard_count(config, resources), 1);
}

TEST_F(Sizing, ScarcestResourceLimitsTheWalSize) {
  const auto choose_size_in_mib = [&](auto MachineResources::* field, std::uint64_t value) {
    MachineResources changed = resources;
    changed.*field = value;
    return choose_wal_size(config, changed) / kMebibyte;
  };
  config.shard_count = 1;
  EXPECT_EQ(choose_wal_size(config, resources), 512 * kMebibyte);
  EXPECT_EQ(choose_size_in_mib(&MachineResources::memory_size, 7 * kGibibyte), 256);
  EXPECT_EQ(choose_size_in_mib(&MachineResources::memory_size, 4 * kGibibyte), 128);
  EXPECT_EQ(choose_size_in_mib(&MachineResources::memory_size, kGibibyte), 128);
  EXPECT_EQ(choose_size_in_mib(&MachineResources::disk_size, 20 * kGibibyte), 256);
  EXPECT_EQ(choose_size_in_mib(&MachineResources::file_size_limit, 200 * kMebibyte), 128);
  config.shard_count = 8;
  EXPECT_EQ(choose_size_in_mib(&MachineResources::memory_size, 64 * kGibibyte), 256);
}

TEST_F(Sizing, NodeThatSharesItsMachineKeepsTheDefaultWalSize) {
  config.options.peer_advertised_address.host = "127.0.0.1";
  EXPECT_EQ(choose_wal_size(config, resources), 128 * kMebibyte);
}

TEST_F(Sizing, AmpleMemoryChangesNoBufferAndBoundsTheFrontends) {
  fit_memory(config, 2 * kGibibyte);
  EXPECT_EQ(config.options.kafka.output_budget, 128 * kMebibyte);
  EXPECT_EQ(config.options.max_loop_count, 5);
}

TEST_F(Sizing, MemoryLimitLowersOnlyBuffersThatAreNotSet) {
  config.origins["write_buffer_size"] = "--write-buffer-size";
  fit_memory(config, 256 * kMebibyte);
  EXPECT_EQ(config.options.kafka.output_budget, 40 * kMebibyte);
  EXPECT_EQ(config.options.segments.write_buffer_size, 64 * kMebibyte);
  EXPECT_EQ(config.options.max_loop_count, 2);
}

TEST_F(Sizing, WalsOfAllDisksFitIntoMemory) {
  constexpr std::size_t kDiskCount = 24;
  for (std::size_t index = 0; index < kDiskCount; ++index)
    config.options.data_directories.push_back(fmt::format("/disk-{}", index));
  ASSERT_EQ(config.options.list_data_directories().size(), kDiskCount);
  resources.memory_size = 32 * kGibibyte;
  config.shard_count = choose_shard_count(config, resources);
  const std::uint64_t size = config.shard_count * kDiskCount * choose_wal_size(config, resources);
  expect_known_bug(4235, [&] { EXPECT_LE(size, resources.memory_size); });
}

}  // namespace
}  // namespace vrlog::node
