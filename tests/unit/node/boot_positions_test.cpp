#include "node/freshness/boot_positions.h"

#include <gtest/gtest.h>

#include "control/agent.h"
#include "environment/world.h"
#include "node/schemas.h"

namespace vrlog::node {
namespace {

TEST(BootPositionsTest, AreVoidForAnotherDiskIdOrMetadata) {
  environment::World world;
  environment::Machine& machine = world.add_machine("node");
  machine.get_file_system().create_directories("/data");
  storage::DataDirectory stored{.options = {.path = "/data", .shard_count = 2},
                                .node = {.shard_count = 1, .format_level = format::kFormat1},
                                .shards = {{.wal_position = 100}}};
  BootPositions().record_positions(machine.start_process().get_loop().get_disk(), {&stored, 1});
  stored.shards[0].wal_position = 200;
  const auto get_boot_position = [](const storage::DataDirectory& directory) {
    BootPositions positions;
    positions.finish_boot({&directory, 1});
    return positions.get_positions().at(0);
  };
  EXPECT_EQ(get_boot_position(stored), 100);
  storage::DataDirectory changed = stored;
  changed.node.disk_id = DiskId{1};
  EXPECT_EQ(get_boot_position(changed), 200);
  changed = stored;
  changed.files[std::string(control::kMetadataFileName)].content =
      Buffer::copy_from(to_bytes("new"));
  EXPECT_EQ(get_boot_position(changed), 200);
}

TEST(BootPositionsTest, FileFollowsFormatLevelUntilItIsRemoved) {
  environment::World world;
  environment::Machine& machine = world.add_machine("node");
  machine.get_file_system().create_directories("/data");
  storage::DirectoryOptions options{.path = "/data",
                                    .node_id = NodeId{1},
                                    .support = make_format_support(),
                                    .storage = {.wal_size = storage::kMinWalSize}};
  BootPositions positions;
  io::EventLoop* loop = nullptr;
  const auto boot_node = [&](std::uint32_t shard_count) {
    machine.power_off();
    loop = &machine.start_process().get_loop();
    options.shard_count = shard_count;
    return storage::start_volumes(
               *loop, options, {options.path}, [](const auto&) { return Result<>(); },
               [&](auto directories) { positions.record_positions(loop->get_disk(), directories); })
        .value();
  };
  boot_node(1);
  const storage::VolumeSet volumes = boot_node(2);
  storage::MirroredNodeStore store(
      volumes, [&](const std::string&) -> io::EventLoop& { return *loop; }, nullptr);
  positions.finish_boot(volumes.directories);
  BootPositions::adopt_file(volumes.directories.front(), store);
  const auto read_files_at_level = [&](FormatVersion level) {
    bool is_durable = false;
    store.set_format_levels(level, format::kSupportedVersions.max, [&] { is_durable = true; });
    EXPECT_TRUE(world.run_until([&] { return is_durable; }, 1s));
    options.should_lock = false;
    return storage::inspect_directory(loop->get_disk(), options).value().files;
  };
  const FormatVersion level = format::kSupportedVersions.max;
  EXPECT_EQ(read_files_at_level(level).at("boot-positions").version, level);
  positions.release_positions(store);
  EXPECT_FALSE(read_files_at_level(level - 1).contains("boot-positions"));
}

}  // namespace
}  // namespace vrlog::node
