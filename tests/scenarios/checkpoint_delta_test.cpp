#include <absl/strings/match.h>

#include "data_fixture.h"

namespace vrlog::control {
namespace {

// Enough for a snapshot that is encoded off the event loop, in every format.
constexpr std::int64_t kProducerCount = 2000;

class ManyProducers : public DataFixture {
 protected:
  ManyProducers() {
    EXPECT_EQ(append_batches(0, kProducerCount, 0), kProducerCount - 1);
    restart_nodes();
  }

  // Sends one batch of each producer in [first_id, end_id), and returns the offset of the last.
  std::int64_t append_batches(std::int64_t first_id, std::int64_t end_id, std::int32_t sequence) {
    using kafka::protocol::ProduceRequest;
    kafka::TestConnection connection(world, client_loop,
                                     cluster.get_node(4).options.kafka_advertised_address);
    const partition::Record record{.value = "value"};
    for (std::int64_t id = first_id; id < end_id; ++id) {
      const Buffer batch = partition::build_batch(
          {&record, 1}, {.producer_id = id, .producer_epoch = 0, .base_sequence = sequence});
      connection.send_request(ProduceRequest{.topics = {{"events", {{0, batch}}}}});
    }
    std::int64_t offset = -1;
    for (std::int64_t id = first_id; id < end_id; ++id)
      offset =
          kafka::get_first_partition(connection.receive_response<ProduceRequest>()).base_offset;
    return offset;
  }

  // Each node boots from a checkpoint of all its entries.
  void restart_nodes() {
    for (const int node : {4, 5, 6}) {
      cluster.stop_node(node);
      start_nodes({node});
      world.run_for(5s);
    }
    cluster.wait_until_healthy();
  }

  std::size_t measure_checkpoint_size() {
    std::size_t size = 0;
    for (const std::string& path : get_files(4).list_files()) {
      if (absl::StrContains(path, "/checkpoint")) size += get_files(4).read_file(path).size();
    }
    return size;
  }

  void expect_equal_states() {
    EXPECT_EQ(cluster.call_admin(1, "cluster.verify").at("differences"), Json::array());
    EXPECT_EQ(append_batches(kProducerCount - 1, kProducerCount, 0), kProducerCount - 1);
  }
};

TEST_P(ManyProducers, AreDeduplicatedAfterRestartsAndARefill) {
  for (std::int64_t id = 0; id < 3; ++id) {
    EXPECT_EQ(append_batches(id, id + 1, 1), kProducerCount + id);
    restart_nodes();
  }
  kill_nodes({5});
  cluster.get_node(5).wipe_disk();
  world.run_for(10s);
  start_nodes({5});
  cluster.wait_until_healthy();
  EXPECT_EQ(append_batches(3, 4, 1), kProducerCount + 3);
  restart_nodes();
  for (std::int64_t id = 0; id < 4; ++id)
    EXPECT_EQ(append_batches(id, id + 1, 1), kProducerCount + id);
  expect_equal_states();
}

INSTANTIATE_TEST_SUITE_P(FormatVersions, ManyProducers, testing::Values(3, 5));

using CheckpointDeltas = ManyProducers;

TEST_P(CheckpointDeltas, ExtendTheCheckpointOfABoot) {
  const std::size_t base_size = measure_checkpoint_size();
  append_batches(0, 1, 1);
  world.run_for(cluster.get_node(4).options.checkpoint_interval);
  const std::size_t written_size =
      cluster.get_statistics(4).shards.at(0).storage.checkpoint_log_written_bytes;
  EXPECT_GT(written_size, 0);
  EXPECT_LT(written_size, base_size / 2);
  restart_nodes();
  EXPECT_EQ(append_batches(0, 1, 1), kProducerCount);
  expect_equal_states();
}

TEST_P(CheckpointDeltas, SurviveARevertAndAFinalize) {
  append_batches(0, 1, 1);
  restart_nodes();
  cluster.poll_admin(1, "upgrade.revert", {{"format_version", 4}});
  restart_nodes();
  expect_equal_states();
  cluster.poll_admin(1, "upgrade.finalize", {{"format_version", 5}});
  restart_nodes();
  EXPECT_EQ(append_batches(0, 1, 1), kProducerCount);
  expect_equal_states();
}

INSTANTIATE_TEST_SUITE_P(FormatVersions, CheckpointDeltas, testing::Values(5));

}  // namespace
}  // namespace vrlog::control
