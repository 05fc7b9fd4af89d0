#pragma once

#include "../unit/kafka/test_connection.h"
#include "kafka/protocol/requests.h"
#include "node_cluster.h"

namespace vrlog::control {

namespace protocol = kafka::protocol;

// Three nodes with one partition of the topic "events", and a machine for Kafka clients.
class ClientFixture : public testing::Test {
 protected:
  explicit ClientFixture(std::size_t shard_count = 1) : cluster(3, 3, {}, shard_count) {
    cluster.initialize_cluster(1);
    for (const int index : {1, 2, 3}) cluster.get_node(index).accept_clients();
    world.run_for(1s);
    const Json topic = cluster.call_admin(1, "topic.describe", {{"name", "events"}});
    leader = topic.at("partitions").at(0).at("leader");
    backup = (leader % 3) + 1;
  }

  kafka::TestConnection connect_to(int index) {
    return {world, client_loop, cluster.get_node(index).options.kafka_advertised_address};
  }

  NodeCluster cluster;
  environment::World& world = cluster.world;
  environment::Machine& client_machine = world.add_machine("client");
  io::EventLoop& client_loop = client_machine.start_process().get_loop();
  int leader = 0;
  int backup = 0;
};

}  // namespace vrlog::control
