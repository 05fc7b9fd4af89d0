// Groups that have lost acknowledged records on every member, beside an intact control group.
#include "data_fixture.h"

namespace vrlog::control {
namespace {

class RestoredMembers : public DataFixture {
 protected:
  void check_restore(const Nodes& nodes, RestoreLevel level) {
    create_topic("restored", nodes);
    ASSERT_EQ(append_record(1, "restored", "before the copy"), 0);
    world.run_for(1s);
    copy_disks(nodes);
    // The copy also lacks these leader epochs.
    for (int count = 0; count < 3; ++count) {
      start_nodes(nodes);
      world.run_for(5s);
    }
    ASSERT_EQ(append_record(1, "restored", "after the copy"), 1);
    world.run_for(2s);

    // The members can start a view before the control group has compared their WAL positions.
    for (const int node : nodes) {
      for (const int control_node : {1, 2, 3}) cluster.set_partitioned(node, control_node, true);
    }
    restore_disks(nodes, level);
    const auto heal_timer =
        client_loop.create_timer([this] { world.get_fabric().heal_partitions(); });
    heal_timer->start_timer(300ms);
    const partition::Record record{.value = "too early"};
    kafka::TestConnection connection(world, client_loop,
                                     cluster.get_node(4).options.kafka_advertised_address);
    connection.send_request(
        kafka::protocol::ProduceRequest{
            .topics = {{"restored", {{0, partition::build_batch({&record, 1}, {})}}}}},
        9);
    supervise_nodes(30s);
    EXPECT_EQ(append_record(1, "restored", "refused"), -1);
    EXPECT_THAT(cluster.call_admin(1, "cluster.status"), ContainsText("node confirm-restore"));

    for (const int node : nodes) {
      if (cluster.find_replica(node, "restored")["role"] != "recovering") continue;
      const Json replicas = cluster.call_admin(node, "node.confirm_restore")["replicas"];
      EXPECT_THAT(replicas, ContainsText(R"("end_offset":1,"partition":0,"topic":"restored")"));
      // Two confirmations suffice, so the third member must not be asked while its view starts.
      world.run_for(1s);
    }
    cluster.wait_until_healthy();
    EXPECT_EQ(append_record(1, "restored", "after the confirmation"), 1);
  }
};

TEST_P(RestoredMembers, AllWaitAfterAFileRestore) { check_restore({4, 5, 6}, RestoreLevel::kFile); }

TEST_P(RestoredMembers, AllWaitAfterABlockRestore) {
  check_restore({4, 5, 6}, RestoreLevel::kBlock);
}

TEST_P(RestoredMembers, ASoleOneWaitsAfterAFileRestore) { check_restore({4}, RestoreLevel::kFile); }

TEST_P(RestoredMembers, ASoleOneWaitsAfterABlockRestore) {
  check_restore({4}, RestoreLevel::kBlock);
}

INSTANTIATE_TEST_SUITE_P(Formats, RestoredMembers, testing::Values(3, 4));

}  // namespace
}  // namespace vrlog::control
