#include "node/freshness/boot_positions.h"

#include <gtest/gtest.h>

#include "control/agent.h"
#include "environment/world.h"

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

}  // namespace
}  // namespace vrlog::node
