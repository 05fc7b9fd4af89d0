#include "node_cluster.h"

#include <set>

#include "base/log.h"

namespace vrlog::control {
namespace {

constexpr std::uint16_t kKafkaPort = 9092;
constexpr std::uint16_t kPeerPort = 9093;

}  // namespace

void TestNode::start_process() {
  kill_process();
  exit_error.reset();
  process = &machine.start_process(shard_count);
  auto booted = node::Node::boot_node(options, process->get_loops(), *this);
  if (booted) {
    node = &process->own_object(*std::move(booted));
  } else {
    stop_node(booted.error());
  }
}

void TestNode::accept_clients() const {
  const Result<> result = node->start_accepting_clients();
  CHECK(result, "node={}: {}", options.node_id, result.error().message);
}

void TestNode::stop_node(const Error& error) {
  if (!exit_error) exit_error = error;
  process->interrupt_process();
}

// --gtest_random_seed selects another schedule, and VRLOG_TEST_LOG prints the nodes' logs.
NodeCluster::NodeCluster(std::uint32_t node_count, std::uint32_t rack_count,
                         node::NodeOptions options, std::size_t shard_count)
    : world(GTEST_FLAG_GET(random_seed)),
      rack_count_(rack_count),
      options_(std::move(options)),
      shard_count_(shard_count) {
  set_log_level(std::getenv("VRLOG_TEST_LOG") == nullptr ? LogLevel::kOff : LogLevel::kInfo);
  options_.data_directory = "/data";
  options_.build_id = "old";
  if (options_.storage.wal_size == storage::StorageOptions{}.wal_size)
    options_.storage.wal_size = 256 << 10;
  if (options_.storage.min_available_bytes == storage::StorageOptions{}.min_available_bytes) {
    options_.storage.reserve_file_size = 4096;
    options_.storage.min_available_bytes = 0;
  }
  for (std::uint32_t node = 1; node <= (node_count == 1 ? 1 : 3); ++node)
    options_.seeds.push_back({fmt::format("host-{}", node), kPeerPort});
  for (std::uint32_t node = 1; node <= node_count; ++node) add_machine(node).start_process();
}

TestNode& NodeCluster::add_machine(std::uint32_t node_id) {
  const std::string host = fmt::format("host-{}", nodes_.size() + 1);
  TestNode& node = nodes_.emplace_back(world.add_machine(host));
  for (const std::string& path : options_.list_data_directories())
    node.machine.get_file_system().create_directories(path);
  node.options = options_;
  node.shard_count = shard_count_;
  node.options.node_id = NodeId{node_id};
  node.options.rack = fmt::format("rack-{}", (node_id - 1) % rack_count_);
  node.options.kafka_listen_address = node.options.kafka_advertised_address = {host, kKafkaPort};
  node.options.peer_listen_address = node.options.peer_advertised_address = {host, kPeerPort};
  return node;
}

void NodeCluster::stop_node(std::uint32_t index) {
  TestNode& node = get_node(index);
  node.process->get_loop().post_task([&node] { node.node->release_storage([] {}); });
  world.run_for(2s);
  node.kill_process();
}

Result<Json> NodeCluster::try_admin(std::uint32_t index, const std::string& operation,
                                    const Json& arguments) {
  TestNode& node = get_node(index);
  if (!node.process->is_alive()) {
    throw std::runtime_error(
        fmt::format("node {} is down: {}", index, node.exit_error.value_or(Error{}).message));
  }
  const auto result = std::make_shared<std::optional<Result<Json>>>();
  node.node->call_admin(operation, arguments,
                        [result](Result<Json> response) { result->emplace(std::move(response)); });
  if (!world.run_until([&] { return result->has_value() || !node.process->is_alive(); }, 30s))
    throw std::runtime_error(operation + " did not return");
  if (!*result)
    return make_error(ErrorCode::kTimeout, "node {} exited during {}", index, operation);
  return **result;
}

Json NodeCluster::poll_admin(std::uint32_t index, const std::string& operation,
                             const Json& arguments, const Json& expected) {
  const Duration deadline = world.get_elapsed_time() + 60s;
  while (true) {
    const Result<Json> response = try_admin(index, operation, arguments);
    bool is_matching = response.has_value();
    for (const auto& member : expected.items())
      is_matching = is_matching && response->at(member.key()) == member.value();
    if (is_matching) return *response;
    if (world.get_elapsed_time() > deadline) {
      Json last = require_value(response);
      last.erase("nodes");
      throw std::runtime_error(
          fmt::format("{} did not reach {}: {:.2000}", operation, expected.dump(), last.dump()));
    }
    world.run_for(100ms);
  }
}

Json NodeCluster::wait_until_healthy(std::uint32_t index) {
  return poll_admin(index, "cluster.status", {{"max_groups", 3}},
                    {{"is_healthy", true}, {"moving_group_count", 0}});
}

std::string NodeCluster::find_pending_work() {
  std::set<Json> versions;
  for (int index = 1; index <= count_nodes(); ++index) {
    const environment::Process* process = get_node(index).process;
    if (process == nullptr || !process->is_alive() || process->is_paused()) continue;
    const Result<Json> status = try_admin(index, "node.status");
    const std::string work =
        status ? status->at("pending_work").get<std::string>() : status.error().message;
    if (!work.empty()) return fmt::format("node {}: {}", index, work);
    versions.insert(status->at("metadata_version"));
  }
  return versions.size() > 1 ? "the nodes have different metadata" : "";
}

void NodeCluster::wait_until_idle() {
  const Duration deadline = world.get_elapsed_time() + 60s;
  for (std::string work; !(work = find_pending_work()).empty(); world.run_for(20ms)) {
    if (world.get_elapsed_time() > deadline) throw std::runtime_error("not idle: " + work);
  }
}

Json NodeCluster::find_replica(std::uint32_t index, std::string_view topic) {
  const Json status = call_admin(index, "node.status");
  for (const Json& replica : status.at("replicas")) {
    if (replica.at("topic") == topic && replica.at("partition") == 0) return replica;
  }
  return {};
}

node::NodeStatistics NodeCluster::get_statistics(std::uint32_t index) {
  std::optional<node::NodeStatistics> statistics;
  get_node(index).node->collect_statistics(
      [&](node::NodeStatistics result) { statistics = std::move(result); });
  CHECK(world.run_until([&] { return statistics.has_value(); }), "index={}", index);
  return *statistics;
}

void NodeCluster::initialize_cluster(std::uint32_t partition_count) {
  call_admin(1, "cluster.init", {{"control_nodes", {1, 2, 3}}, {"format_version", 1}});
  poll_admin(1, "cluster.status", {}, {{"live_node_count", nodes_.size()}});
  call_admin(1, "topic.create", {{"name", "events"}, {"partitions", partition_count}});
  wait_until_healthy();
}

}  // namespace vrlog::control
