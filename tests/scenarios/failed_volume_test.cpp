// A volume that fails or hangs while its replicas are being replaced or refilled.
#include "fault_cluster.h"

namespace vrlog::control {
namespace {

using environment::DiskFault;

FaultClusterOptions make_options() {
  FaultClusterOptions options{.node_count = 6, .members = {4, 5, 6}, .rack_count = 3};
  options.node_options.data_directories = {"/disk-1", "/disk-2"};
  return options;
}

// Bug 4234. Node 6 cannot acknowledge the promotion, so the old member does after its return.
TEST(Standby, ThatAPendingReconfigurationPromotesIsKept) {
  FaultCluster cluster(make_options());
  cluster.append_value(4, "first");
  const std::string path = cluster.find_replica(5).at("data_directory");
  environment::Machine& machine = cluster.get_node(5).machine;
  cluster.get_node(6).machine.stall_disk(1h);
  machine.set_disk_hook([&](const environment::DiskOperation& operation) {
    const bool is_failing = operation.kind == environment::DiskOperationKind::kSyncData &&
                            operation.path.starts_with(path);
    return is_failing ? DiskFault::kError : DiskFault::kNone;
  });
  cluster.append_value(4, "second");
  cluster.wait_until(
      [&] {
        const Json replica = cluster.find_replica(5);
        return !replica.is_null() && replica.at("role") == "learner" &&
               replica.at("end_offset") == 2 && replica.at("head_op") > replica.at("commit_op");
      },
      "an uncommitted reconfiguration");
  cluster.run_for(1s);
  cluster.kill_nodes({5, 6});
  machine.set_disk_hook(nullptr);
  // Ticks then fall between the start of the view and the commit.
  cluster.get_node(4).machine.get_options().disk_latency = {.min = 60ms, .max = 60ms};
  machine.get_options().disk_latency = {.min = 60ms, .max = 60ms};
  cluster.start_nodes({5});
  cluster.run_for(20s);
  EXPECT_EQ(cluster.find_replica(4).at("membership_epoch"), 1);
  EXPECT_EQ(cluster.try_append(4, "third"), 2);
}

// Bug 4240.
TEST(HungDisk, IsReportedDuringAStateTransfer) {
  FaultClusterOptions options = make_options();
  options.node_options.entry_cache_size = 1;
  options.node_options.transfer_chunk_size = 16 << 10;
  FaultCluster cluster(options);
  cluster.kill_nodes({6});
  for (std::uint32_t seed = 0; seed < 30; ++seed)
    cluster.append_value(4, make_filler(20'000, seed));
  cluster.get_node(6).options.transfer_rate = 16 << 10;
  cluster.start_nodes({6});
  cluster.run_for(5s);
  ASSERT_LT(cluster.find_replica(6).at("end_offset"), 30);
  cluster.get_node(6).machine.stall_disk(1h);
  cluster.run_for(10s);
  EXPECT_THAT(cluster.call_admin(1, "cluster.status").dump(),
              testing::HasSubstr("a write to its disk"));
}

}  // namespace
}  // namespace vrlog::control
