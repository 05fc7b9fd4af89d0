#include <absl/strings/match.h>

#include "client_fixture.h"
#include "partition/record_batch.h"

namespace vrlog::control {
namespace {

std::string make_value(int offset) { return fmt::format("value-{}", offset); }

class RecordRepairTest : public ClientFixture {
 protected:
  void append_record(int offset) {
    const std::string value = make_value(offset);
    const partition::Record record{.value = value};
    const protocol::ProduceRequest request{
        .topics = {{"events", {{0, partition::build_batch({&record, 1}, {})}}}}};
    EXPECT_EQ(kafka::get_first_partition(connect_to(leader).call_broker(request)).base_offset,
              offset);
  }

  // Afterwards the leader reads its records from its segment file.
  void restart_leader() {
    TestNode& node = cluster.get_node(leader);
    cluster.stop_node(leader);
    node.start_process();
    node.accept_clients();
    world.run_for(5s);
  }

  void damage_record(int offset) {
    environment::FileSystem& files = cluster.get_node(leader).machine.get_file_system();
    for (const std::string& path : files.list_files()) {
      if (!absl::StrContains(path, "/segments/")) continue;
      const std::size_t position = to_string_view(files.read_file(path)).find(make_value(offset));
      if (position != std::string::npos) files.flip_bit(path, position);
    }
  }

  node::ShardStatistics get_statistics() { return cluster.get_statistics(leader).shards.at(0); }
};

TEST_F(RecordRepairTest, StartsAsSoonAsAReadFindsDamage) {
  constexpr int kRecordCount = 5;
  for (int offset = 0; offset < kRecordCount; ++offset) append_record(offset);
  restart_leader();
  TestNode& node = cluster.get_node(leader);
  node.machine.get_options().disk_latency = {.min = 10us, .max = 10us};
  world.get_fabric().get_options().latency = {.min = 10us, .max = 10us};

  // Periodic tasks run at every second tick at most, so they cannot start all of these repairs.
  for (int offset = 0; offset < kRecordCount; ++offset) {
    damage_record(offset);
    protocol::FetchRequest request;
    request.topics.push_back({.name = "events"});
    request.topics[0].partitions.push_back({.fetch_offset = offset, .max_bytes = 1});
    auto connection = connect_to(leader);
    connection.send_request(request, 12);
    world.run_for(node.options.tick_interval / 2);
    const node::ShardStatistics statistics = get_statistics();
    ASSERT_EQ(statistics.segments.damaged_range_count, offset + 1);
    ASSERT_EQ(statistics.replicas.damaged_replica_count, 0) << "offset=" << offset;
  }
}

}  // namespace
}  // namespace vrlog::control
