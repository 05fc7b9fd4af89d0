#include "fault_cluster.h"

#include <random>

#include "partition/record_batch.h"

namespace vrlog::control {

constexpr Duration kPollInterval = 10ms;

FaultCluster::FaultCluster(const FaultClusterOptions& options)
    : NodeCluster(options.node_count,
                  options.rack_count == 0 ? options.node_count : options.rack_count,
                  options.node_options) {
  call_admin(1, "cluster.init",
             {{"control_nodes", options.control_nodes},
              {"format_version", options.format_version},
              {"force", true}});
  wait_for_status(1, {{"live_node_count", options.node_count}});
  for (std::uint32_t node = 1; node <= options.node_count; ++node) get_node(node).accept_clients();
  create_topic("events", {options.members}, options.topic_config);
}

void FaultCluster::create_topic(const std::string& name, const std::vector<NodeIds>& assignments,
                                const Json& config) {
  call_admin(1, "topic.create",
             {{"name", name},
              {"partitions", assignments.size()},
              {"replicas", assignments.at(0).size()},
              {"assignments", assignments},
              {"config", config}});
  wait_until_recovered();
}

void FaultCluster::move_partition(const NodeIds& nodes, const std::string& topic) {
  poll_admin(1, "partition.move", {{"topic", topic}, {"partition", 0}, {"nodes", nodes}});
}

Json FaultCluster::describe_partition(int node, const std::string& topic) {
  return call_admin(node, "topic.describe", {{"name", topic}}).at("partitions").at(0);
}

void FaultCluster::restart_restored_nodes() {
  for (int node = 1; node <= count_nodes(); ++node) {
    const std::optional<Error>& error = get_node(node).exit_error;
    if (error && error->code == ErrorCode::kRestartRequired) start_nodes({node});
  }
}

void FaultCluster::run_for(Duration duration) {
  for (; duration > Duration{}; duration -= kPollInterval) {
    world.run_for(std::min(duration, kPollInterval));
    restart_restored_nodes();
  }
}

void FaultCluster::wait_until(absl::FunctionRef<bool()> condition, std::string_view description,
                              Duration timeout) {
  const Duration start_time = world.get_elapsed_time();
  while (!condition()) {
    const Duration elapsed = world.get_elapsed_time() - start_time;
    if (elapsed > timeout)
      throw std::runtime_error(fmt::format("the timeout expired waiting for {}; pending_work={:?}",
                                           description, find_pending_work()));
    run_for(std::clamp<Duration>(elapsed / 4, 1ms, 100ms));
  }
}

void FaultCluster::wait_for_status(int node, const Json& expected) {
  const auto has_expected_members = [&] {
    const Result<Json> status = try_admin(node, "cluster.status");
    return status && std::ranges::all_of(expected.get<Json::object_t>(), [&](const auto& member) {
             return status->at(member.first) == member.second;
           });
  };
  wait_until(has_expected_members, "cluster.status " + expected.dump());
}

void FaultCluster::wait_until_recovered() {
  const auto is_idle = [&] {
    for (int node = 1; node <= count_nodes(); ++node) {
      if (get_node(node).exit_error) return false;
    }
    return find_pending_work().empty();
  };
  wait_until(is_idle, "idle nodes");
  wait_until_healthy();
}

void FaultCluster::start_nodes(const NodeIds& nodes) {
  for (const int index : nodes) {
    TestNode& node = get_node(index);
    node.start_process();
    if (!node.exit_error) node.accept_clients();
  }
}

void FaultCluster::kill_nodes(const NodeIds& nodes) {
  for (const int node : nodes) get_node(node).kill_process();
}

void FaultCluster::stop_nodes(const NodeIds& nodes) {
  for (const int index : nodes) {
    TestNode& node = get_node(index);
    node.process->get_loop().post_task([&node] { node.node->release_storage([] {}); });
  }
  run_for(2s);
  kill_nodes(nodes);
}

void FaultCluster::power_off_nodes(const NodeIds& nodes) {
  for (const int node : nodes) get_node(node).machine.power_off();
}

void FaultCluster::set_paused(const NodeIds& nodes, bool is_paused) {
  for (const int node : nodes) get_node(node).process->set_paused(is_paused);
}

void FaultCluster::cut_links(const NodeIds& first, const NodeIds& second) {
  for (const int source : first) {
    for (const int target : second) set_partitioned(source, target, true);
  }
}

void FaultCluster::back_up_nodes(const NodeIds& nodes) {
  kill_nodes(nodes);
  for (const int node : nodes) backups_[node] = get_files(node).capture_image();
  start_nodes(nodes);
  wait_until_recovered();
}

void FaultCluster::restore_nodes(const NodeIds& nodes, environment::RestoreLevel level) {
  kill_nodes(nodes);
  power_off_nodes(nodes);
  for (const int node : nodes) get_files(node).restore_image(backups_.at(node), level);
  start_nodes(nodes);
}

std::optional<std::int64_t> FaultCluster::try_append(int node, const std::string& value,
                                                     const std::string& topic) {
  const auto response = try_request(node, make_append(value, topic));
  if (!response || kafka::get_first_partition(*response).error != protocol::kNoError)
    return std::nullopt;
  return kafka::get_first_partition(*response).base_offset;
}

std::int64_t FaultCluster::append_value(int node, const std::string& value,
                                        const std::string& topic) {
  return retry_request(node, make_append(value, topic)).base_offset;
}

Values FaultCluster::read_values(int node, const std::string& topic) {
  constexpr std::int64_t kEarliestTimestamp = -2;
  const protocol::ListOffsetsRequest listing{
      .topics = {{topic, {{.timestamp = kEarliestTimestamp}}}}};
  const std::int64_t start_offset = retry_request(node, listing).offset;
  Values values;
  while (true) {
    const auto result =
        retry_request(node, make_fetch(start_offset + std::ssize(values), topic), kFetchVersion);
    std::ranges::move(decode_values(result.records), std::back_inserter(values));
    if (start_offset + std::ssize(values) >= result.high_watermark) return values;
  }
}

int FaultCluster::find_coordinator() {
  return try_request(1, protocol::FindCoordinatorRequest{.key = "group"}).value().node_id;
}

std::int64_t FaultCluster::fetch_committed_offset(int node) {
  const protocol::OffsetFetchRequest request{
      .group_id = "group", .topics = protocol::TopicList<std::int32_t>{{"events", {0}}}};
  // Version 1 has each error in the partition.
  return retry_request(node, request, 1).offset;
}

protocol::ProduceRequest make_append(const std::string& value, const std::string& topic,
                                     int partition) {
  const partition::Record record{.value = value};
  return {.topics = {{topic, {{partition, partition::build_batch({&record, 1}, {})}}}}};
}

protocol::FetchRequest make_fetch(std::int64_t offset, const std::string& topic, int partition) {
  return {
      .topics = {{.name = topic, .partitions = {{.index = partition, .fetch_offset = offset}}}}};
}

protocol::DeleteRecordsRequest make_deletion(std::int64_t end_offset) {
  return {.topics = {{"events", {{.offset = end_offset}}}}, .timeout_ms = 30'000};
}

protocol::OffsetCommitRequest make_commit(std::int64_t offset, const std::string& group_id) {
  return {.group_id = group_id, .topics = {{"events", {{.offset = offset}}}}};
}

protocol::MetadataRequest make_metadata_request(const std::string& topic) {
  return {.topics = std::vector<protocol::MetadataRequestTopic>{{.name = topic}}};
}

std::string make_filler(std::size_t size, std::uint32_t seed) {
  std::mt19937 generator(seed);
  std::string filler(size, 0);
  std::ranges::generate(filler, [&] { return static_cast<char>(generator()); });
  return filler;
}

Values decode_values(Bytes batches) {
  Values values;
  const Result<> result = partition::for_each_record(
      batches, [&](const partition::Record& record) { values.emplace_back(record.value.value()); });
  if (!result) throw std::runtime_error(result.error().message);
  return values;
}

}  // namespace vrlog::control
