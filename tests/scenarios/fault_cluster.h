#pragma once

#include "../unit/kafka/test_connection.h"
#include "kafka/protocol/requests.h"
#include "node_cluster.h"

namespace vrlog::control {

namespace protocol = kafka::protocol;

using NodeIds = std::vector<int>;
using Values = std::vector<std::string>;

struct FaultClusterOptions {
  std::uint32_t node_count = 3;
  // The members of the partition of "events", with the preferred primary first.
  NodeIds members{1, 2, 3};
  NodeIds control_nodes{1, 2, 3};
  // 0 gives each node its own rack.
  std::uint32_t rack_count = 0;
  FormatVersion format_version = format::kSupportedVersions.max;
  Json topic_config = Json::object();
  node::NodeOptions node_options;
};

// An idle cluster with the topic "events", a machine for Kafka clients, and the steps of fault
// scenarios. A step that cannot complete ends the test with an exception.
class FaultCluster : public NodeCluster {
 public:
  explicit FaultCluster(const FaultClusterOptions& options = {});

  // Returns once the cluster is idle. assignments has the members of each partition.
  void create_topic(const std::string& name, const std::vector<NodeIds>& assignments,
                    const Json& config = Json::object());
  // Returns once partition 0 has those members.
  void move_partition(const NodeIds& nodes, const std::string& topic = "events");
  Json describe_partition(int node, const std::string& topic = "events");

  // These two boot each node again that finds that its disk was restored, as its process does.
  void run_for(Duration duration);
  void wait_until(absl::FunctionRef<bool()> condition, std::string_view description,
                  Duration timeout = 60s);
  // Waits until `cluster.status` on node has each member of expected.
  void wait_for_status(int node, const Json& expected);
  // Waits until every replica votes and the cluster is idle.
  void wait_until_recovered();

  void start_nodes(const NodeIds& nodes);
  void kill_nodes(const NodeIds& nodes);
  // Lets the nodes take their checkpoints, and then kills them.
  void stop_nodes(const NodeIds& nodes);
  void power_off_nodes(const NodeIds& nodes);
  void set_paused(const NodeIds& nodes, bool is_paused);
  // Cuts both directions between each of first and each of second.
  void cut_links(const NodeIds& first, const NodeIds& second);
  void heal_links() { world.get_fabric().heal_partitions(); }
  environment::FileSystem& get_files(int node) { return get_node(node).machine.get_file_system(); }
  // Copies the disks while the nodes are down, and returns once they have recovered.
  void back_up_nodes(const NodeIds& nodes);
  // Reboots the machines on those copies.
  void restore_nodes(const NodeIds& nodes, environment::RestoreLevel level);

  io::EventLoop& get_client_loop() { return client_loop_; }
  kafka::TestConnection connect_to(int node) {
    return {world, client_loop_, get_node(node).options.kafka_advertised_address};
  }

  // Returns nullopt if the connection closes first.
  template <typename Request>
  std::optional<typename Request::Response> read_response(
      kafka::TestConnection& connection, protocol::ApiVersion version = Request::kApi.max_version) {
    wait_until([&] { return !connection.frames.empty() || connection.is_closed; }, "a response");
    if (connection.frames.empty()) return std::nullopt;
    return connection.receive_response<Request>(version);
  }

  // Uses a new connection.
  template <typename Request>
  auto try_request(int node, const Request& request,
                   protocol::ApiVersion version = Request::kApi.max_version) {
    kafka::TestConnection connection = connect_to(node);
    connection.send_request(request, version);
    return read_response<Request>(connection, version);
  }

  // Repeats the request until its first partition has no error, and returns that partition.
  template <typename Request>
  auto retry_request(int node, const Request& request,
                     protocol::ApiVersion version = Request::kApi.max_version) {
    std::optional<typename Request::Response> response;
    const auto has_succeeded = [&] {
      response = try_request(node, request, version);
      return response && kafka::get_first_partition(*response).error == protocol::kNoError;
    };
    wait_until(has_succeeded, Request::kApi.name);
    return kafka::get_first_partition(response.value());
  }

  // These two return the record's offset. The first returns nullopt unless it is acknowledged.
  std::optional<std::int64_t> try_append(int node, const std::string& value,
                                         const std::string& topic = "events");
  std::int64_t append_value(int node, const std::string& value,
                            const std::string& topic = "events");
  // Returns the retained values of partition 0.
  Values read_values(int node, const std::string& topic = "events");
  // These two are for the consumer group "group".
  int find_coordinator();
  std::int64_t fetch_committed_offset(int node);

 private:
  void restart_restored_nodes();

  io::EventLoop& client_loop_ = world.add_machine("client").start_process().get_loop();
  std::map<int, environment::DiskImage> backups_;
};

// The last version that names topics.
inline constexpr protocol::ApiVersion kFetchVersion = 12;

protocol::ProduceRequest make_append(const std::string& value, const std::string& topic = "events",
                                     int partition = 0);
protocol::FetchRequest make_fetch(std::int64_t offset, const std::string& topic = "events",
                                  int partition = 0);
protocol::DeleteRecordsRequest make_deletion(std::int64_t end_offset);
protocol::OffsetCommitRequest make_commit(std::int64_t offset,
                                          const std::string& group_id = "group");
protocol::MetadataRequest make_metadata_request(const std::string& topic = "events");
// Returns bytes that do not compress.
std::string make_filler(std::size_t size, std::uint32_t seed = 1);
Values decode_values(Bytes batches);

}  // namespace vrlog::control
