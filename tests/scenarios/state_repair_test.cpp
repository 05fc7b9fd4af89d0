#include <absl/strings/match.h>

#include "node_cluster.h"
#include "partition/snapshot.h"
#include "replica/transfer/messages.h"
#include "storage/records.h"

namespace vrlog::control {
namespace {

using format::kFormat1;

// Passes the state in the node's only partition checkpoint to edit, and stores the result.
void edit_checkpoint(TestNode& test_node, Function<void(partition::LogState&)> edit) {
  environment::FileSystem& files = test_node.machine.get_file_system();
  int edit_count = 0;
  for (const std::string& path : files.list_files()) {
    if (!absl::StrContains(path, "/checkpoint")) continue;
    auto file = format::parse_frame(files.read_file(path))
                    .and_then(format::decode_frame<storage::CheckpointFile>)
                    .value();
    if (file.group.topic != kFirstUserTopic) continue;
    auto replica = format::decode_value<replica::ReplicaSnapshot>(file.content, kFormat1).value();
    auto snapshot =
        format::decode_value<partition::Snapshot>(replica.machine_state, kFormat1).value();
    edit(snapshot.log);
    replica.machine_state = format::encode_value(snapshot, kFormat1);
    file.content = format::encode_value(replica, kFormat1);
    files.overwrite_bytes(path, 0, format::encode_frame(file, kFormat1));
    ++edit_count;
  }
  EXPECT_EQ(edit_count, 1);
}

TEST(StateRepair, RollbackRestoresTheStateOfTheOnlyMemberThatKeptItsBuild) {
  NodeCluster cluster(3);
  cluster.initialize_cluster(1);
  cluster.world.run_for(5s);
  for (const int index : {1, 2}) {
    TestNode& node = cluster.get_node(index);
    cluster.stop_node(index);
    edit_checkpoint(node, [](partition::LogState& log) { ++log.log_time; });
    node.options.build_id = "defective";
    node.start_process();
  }
  cluster.world.run_for(10s);
  cluster.poll_admin(3, "upgrade.status", {}, {{"digest_mismatches", Json::array({"events/0"})}});

  for (const int index : {1, 2}) {
    cluster.get_node(index).options.build_id = cluster.get_node(3).options.build_id;
    cluster.get_node(index).start_process();
  }
  cluster.world.run_for(10s);
  EXPECT_EQ(cluster.call_admin(3, "upgrade.status")["digest_mismatches"], Json::array());
  for (const int index : {1, 2}) {
    edit_checkpoint(cluster.get_node(index),
                    [](const partition::LogState& log) { EXPECT_EQ(log.log_time.value, 0); });
  }
}

}  // namespace
}  // namespace vrlog::control
