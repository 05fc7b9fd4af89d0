// Disks that write more slowly than producers send.
#include "fault_cluster.h"

namespace vrlog::control {
namespace {

using protocol::ProduceRequest;

// Node 1 leads "events", and is a backup of the partitions of "bulk", which node 2 leads.
TEST(SaturatedDisk, EntriesOfOtherPrimariesDoNotStarveAnAppend) {
  constexpr int kPartitionCount = 4;
  constexpr int kRequestCountPerPartition = 8;
  FaultCluster cluster;
  cluster.create_topic("bulk", std::vector<NodeIds>(kPartitionCount, {2, 1, 3}));
  const auto set_disk_latency = [&](Duration latency) {
    for (const int node : {1, 3})
      cluster.get_node(node).machine.get_options().disk_latency = {latency, latency};
  };
  set_disk_latency(20ms);

  const std::string filler = make_filler(8 << 10);
  std::deque<kafka::TestConnection> producers;
  for (int partition = 0; partition < kPartitionCount; ++partition) {
    producers.emplace_back(cluster.world, cluster.get_client_loop(),
                           cluster.get_node(2).options.kafka_advertised_address);
    for (int index = 0; index < kRequestCountPerPartition; ++index)
      producers.back().send_request(make_append(filler, "bulk", partition));
  }
  int bulk_response_count = 0;
  const auto continue_load = [&] {
    for (int partition = 0; partition < kPartitionCount; ++partition) {
      kafka::TestConnection& producer = producers[partition];
      for (; !producer.frames.empty(); ++bulk_response_count) {
        EXPECT_EQ(kafka::get_first_partition(producer.receive_response<ProduceRequest>()).error,
                  protocol::kNoError);
        producer.send_request(make_append(filler, "bulk", partition));
      }
    }
  };
  const auto run_load_until = [&](absl::FunctionRef<bool()> condition) {
    for (int step = 0; step < 60'000 && !condition(); ++step) {
      continue_load();
      cluster.run_for(1ms);
    }
    return condition();
  };
  ASSERT_TRUE(run_load_until([&] { return bulk_response_count >= 200; }));

  kafka::TestConnection connection = cluster.connect_to(1);
  connection.send_request(make_append("value"));
  ASSERT_TRUE(run_load_until([&] { return !connection.frames.empty(); }));
  const protocol::KafkaError error =
      kafka::get_first_partition(connection.receive_response<ProduceRequest>()).error;
  ASSERT_TRUE(error == protocol::kNoError || error == protocol::kRequestTimedOut);

  // The overload ends, and the producer retries after REQUEST_TIMED_OUT.
  set_disk_latency(100us);
  cluster.run_for(1s);
  if (error == protocol::kRequestTimedOut) cluster.append_value(1, "value");
  EXPECT_EQ(error, protocol::kNoError);
  EXPECT_EQ(cluster.read_values(1), Values{"value"});
}

TEST(SaturatedDisk, StalledBackupLeavesEntriesWithItsPeers) {
  constexpr int kAppendCount = 100;
  FaultCluster cluster;
  const auto get_head = [&](int node) {
    return cluster.find_replica(node).at("head_op").get<int>();
  };
  const int initial_head = get_head(3);
  cluster.get_node(3).machine.stall_disk(10s);
  for (int index = 0; index < kAppendCount; ++index) cluster.append_value(1, make_filler(8 << 10));
  // The queue of a WAL of 256 KiB takes 16 such entries.
  EXPECT_LT(get_head(3), initial_head + 25);
  cluster.wait_until([&] { return get_head(3) >= initial_head + kAppendCount; }, "the catch-up");
}

}  // namespace
}  // namespace vrlog::control
