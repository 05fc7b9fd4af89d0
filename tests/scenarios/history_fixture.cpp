#include "history_fixture.h"

#include <absl/strings/escaping.h>
#include <fmt/ranges.h>

#include "partition/record_batch.h"

namespace vrlog::control {

node::NodeOptions HistoryFixture::make_options() {
  node::NodeOptions options;
  options.replica.cold_start_quorum = vsr::ColdStartQuorum::kMajority;
  options.entry_cache_size = 1;
  return options;
}

HistoryFixture::HistoryFixture(int format_version, const node::NodeOptions& options)
    : cluster(3, 3, options) {
  cluster.call_admin(1, "cluster.init",
                     {{"control_nodes", {1, 2, 3}}, {"format_version", format_version}});
  cluster.poll_admin(1, "cluster.status", {}, {{"live_node_count", 3}});
  cluster.call_admin(1, "topic.create", {{"name", "events"}, {"partitions", 1}});
  cluster.wait_until_healthy();
  for (const int index : {1, 2, 3}) cluster.get_node(index).accept_clients();
}

void HistoryFixture::start_nodes(std::initializer_list<int> indexes) {
  for (const int index : indexes) {
    cluster.get_node(index).start_process();
    cluster.get_node(index).accept_clients();
  }
}

void HistoryFixture::wait_until(absl::FunctionRef<bool()> condition, std::string_view description) {
  const Duration deadline = world.get_elapsed_time() + 90s;
  while (!condition()) {
    if (world.get_elapsed_time() > deadline) {
      throw std::runtime_error(fmt::format("timeout=90s expired waiting for {}", description));
    }
    world.run_for(100ms);
  }
}

std::vector<std::string> HistoryFixture::find_paths(int index, std::string_view text) {
  std::vector<std::string> paths = get_files(index).list_files();
  std::erase_if(paths,
                [&](const std::string& path) { return path.find(text) == std::string::npos; });
  return paths;
}

void HistoryFixture::append_records(std::string_view prefix, int count) {
  for (int index = 0; index < count; ++index) {
    const std::string value = fmt::format("{}{}", prefix, index);
    const partition::Record record{.value = value};
    call_broker(protocol::ProduceRequest{
        .topics = {{"events", {{0, partition::build_batch({&record, 1}, {})}}}}});
  }
}

void HistoryFixture::commit_offset(const std::string& group_id, std::int64_t offset,
                                   const std::string& metadata) {
  call_broker(protocol::OffsetCommitRequest{
      .group_id = group_id, .topics = {{"events", {{.offset = offset, .metadata = metadata}}}}});
}

std::string HistoryFixture::read_replica(int index) {
  const Json response = cluster.poll_admin(
      index, "partition.read_replica",
      {{"topic", "events"}, {"partition", 0}, {"node_id", index}, {"offset", 0}}, Json::object());
  std::string batches;
  EXPECT_TRUE(absl::Base64Unescape(response.at("batches").get<std::string>(), &batches));
  std::vector<std::string> values;
  EXPECT_TRUE(partition::for_each_record(to_bytes(batches), [&](const partition::Record& record) {
    values.emplace_back(record.value.value());
  }));
  return fmt::to_string(fmt::join(values, " "));
}

}  // namespace vrlog::control
