// Damage to the files that a running node does not read.
#include "history_fixture.h"
#include "node/schemas.h"
#include "storage/data_directory.h"

namespace vrlog::control {
namespace {

class Scrub : public HistoryFixture {
 protected:
  static node::NodeOptions make_scrub_options() {
    node::NodeOptions options;
    options.scrub_interval = 2s;
    options.checkpoint_interval = options.digest_interval = 1000h;
    return options;
  }

  Scrub() : HistoryFixture(4, make_scrub_options()) {
    append_records("first", 3);
    cluster.stop_node(2);
    start_nodes({2});
    cluster.wait_until_healthy();
    world.run_for(10s);
    EXPECT_EQ(get_statistics(2).storage.damaged_file_count, 0);
  }

  // Returns the damage that a boot finds after the node has run for duration.
  std::vector<std::string> list_findings_after(Duration duration) {
    world.run_for(duration);
    TestNode& node = cluster.get_node(2);
    EXPECT_FALSE(node.exit_error);
    node.machine.power_off();
    io::Disk& disk = node.machine.start_process().get_loop().get_disk();
    return storage::inspect_directory(
               disk, {.path = node.options.data_directory,
                      .node_id = node.options.node_id,
                      .shard_count = 1,
                      .support = node::make_format_support(node.options.format_versions),
                      .storage = node.options.storage})
        .value()
        .findings;
  }
};

class ScrubbedFile : public Scrub, public testing::WithParamInterface<const char*> {};

TEST_P(ScrubbedFile, IsRewrittenAfterBitsFlip) {
  const std::vector<std::string> paths = find_paths(2, GetParam());
  ASSERT_FALSE(paths.empty());
  for (const std::string& path : paths) get_files(2).flip_bit(path, 25);
  EXPECT_THAT(list_findings_after(10s), testing::IsEmpty());
}

TEST_P(ScrubbedFile, IsRecreatedAfterItsDeletion) {
  const std::vector<std::string> paths = find_paths(2, GetParam());
  for (const std::string& path : paths) get_files(2).remove_tree(path);
  world.run_for(10s);
  append_records("third", 100);
  EXPECT_THAT(list_findings_after(10s), testing::IsEmpty());
  EXPECT_GE(find_paths(2, GetParam()).size(), paths.size());
}

INSTANTIATE_TEST_SUITE_P(, ScrubbedFile,
                         testing::Values("/checkpoint-", "/records-", "/node-", ".frame"));

TEST_F(Scrub, MovesTheWalTailPastDamage) {
  append_records("second", 3);
  world.run_for(200ms);
  const std::string path = find_paths(2, "/wal").at(0);
  ASSERT_LT(cluster.find_replica(2).at("checkpoint_op"), cluster.find_replica(2).at("applied_op"));
  get_files(2).flip_bit(path, to_string_view(get_files(2).read_file(path)).find("second2"));
  wait_until([&] { return get_statistics(2).storage.damaged_file_count > 0; }, "the scrubber");
  EXPECT_THAT(list_findings_after(200ms), testing::IsEmpty());
  start_nodes({2});
  EXPECT_THAT(read_replica(2), testing::EndsWith("second2"));
}

}  // namespace
}  // namespace vrlog::control
