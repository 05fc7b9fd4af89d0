#pragma once

#include "client_fixture.h"

namespace vrlog::control {

// Three nodes with one partition of the topic "events". They accept a bare majority after a boot,
// so an old disk forks them, and cache no entries, so a lagging replica needs a state transfer.
class HistoryFixture : public testing::Test {
 protected:
  static node::NodeOptions make_options();
  explicit HistoryFixture(int format_version = 4,
                          const node::NodeOptions& options = make_options());

  void start_nodes(std::initializer_list<int> indexes);
  void wait_until(absl::FunctionRef<bool()> condition, std::string_view description);
  environment::FileSystem& get_files(int index) {
    return cluster.get_node(index).machine.get_file_system();
  }
  // Returns the node's paths that contain text.
  std::vector<std::string> find_paths(int index, std::string_view text);
  node::ShardStatistics get_statistics(int index) {
    return cluster.get_statistics(index).shards.at(0);
  }

  // These send their requests to node 1. Each record is one batch, with the value <prefix><index>.
  void append_records(std::string_view prefix, int count);
  void commit_offset(const std::string& group_id, std::int64_t offset,
                     const std::string& metadata = {});
  // Returns the values in the node's replica, separated by spaces.
  std::string read_replica(int index);

  // Repeats the request until the first partition of the response has no error.
  void call_broker(const auto& request) {
    wait_until(
        [&] {
          kafka::TestConnection connection(world, client_loop_,
                                           cluster.get_node(1).options.kafka_advertised_address);
          return kafka::get_first_partition(connection.call_broker(request)).error ==
                 protocol::KafkaError{};
        },
        request.kApi.name);
  }

  NodeCluster cluster;
  environment::World& world = cluster.world;

 private:
  io::EventLoop& client_loop_ = world.add_machine("client").start_process().get_loop();
};

}  // namespace vrlog::control
