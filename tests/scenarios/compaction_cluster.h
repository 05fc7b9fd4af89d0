#pragma once

#include <gmock/gmock.h>

#include "fault_cluster.h"
#include "partition/record_batch.h"

namespace vrlog::control {

// A cluster whose topic "events" is compacted. "k=v" stands for a record, and "k" for a tombstone.
class Compaction : public testing::Test {
 protected:
  static FaultClusterOptions make_options() {
    FaultClusterOptions options{.node_count = 4,
                                .topic_config = {{"cleanup.policy", "compact"},
                                                 {"delete.retention.ms", 1000},
                                                 {"max.compaction.lag.ms", 1}}};
    options.node_options.idle_audit_rate = 0;
    options.node_options.control.record_deletion_delay = 20s;
    options.node_options.entry_cache_size = 1024;
    options.node_options.transfer_chunk_size = 512;
    options.node_options.segments.range_file_size = 4096;
    return options;
  }

  static protocol::ProduceRequest make_keyed_append(std::string_view text,
                                                    const std::string& topic = "events") {
    const std::size_t separator = text.find('=');
    partition::Record record{.key = text.substr(0, separator)};
    if (separator != std::string_view::npos) record.value = text.substr(separator + 1);
    return {.topics = {{topic, {{0, partition::build_batch({&record, 1})}}}}};
  }

  void append_texts(int node, const Values& texts, const std::string& topic = "events") {
    for (const std::string& text : texts)
      cluster.retry_request(node, make_keyed_append(text, topic));
  }

  void append_keys(int node, int count, std::uint32_t seed = 1) {
    for (int index = 0; index < count; ++index)
      append_texts(node, {fmt::format("key{}={}", index, make_filler(500, seed + index))});
  }

  Values read_log(int node, const std::string& topic = "events") {
    Values texts;
    for (std::int64_t offset = 0, end = 1; offset < end;) {
      const auto result = cluster.retry_request(node, make_fetch(offset, topic), kFetchVersion);
      end = result.high_watermark;
      EXPECT_TRUE(partition::for_each_record(result.records, [&](const partition::Record& record) {
        texts.emplace_back(record.key.value());
        if (record.value) texts.back() += fmt::format("={}", *record.value);
        offset = record.offset.value + 1;
      }));
    }
    return texts;
  }

  // Returns the content of each range file by its name.
  std::map<std::string, Buffer> read_range_files(int node) {
    std::map<std::string, Buffer> files;
    for (const std::string& path : cluster.get_files(node).list_files()) {
      if (path.ends_with(".range")) files[path] = cluster.get_files(node).read_file(path);
    }
    return files;
  }

  void expect_identical_files(const NodeIds& nodes) {
    cluster.run_for(10s);
    std::set<std::vector<std::string>> contents;
    for (const int node : nodes) {
      std::vector<std::string> content;
      for (const auto& [path, bytes] : read_range_files(node))
        content.emplace_back(to_string_view(bytes));
      EXPECT_THAT(content, testing::Not(testing::IsEmpty()));
      contents.insert(content);
    }
    EXPECT_EQ(contents.size(), 1);
    EXPECT_EQ(cluster.call_admin(nodes.front(), "cluster.verify").at("is_consistent"), true);
  }

  void alter_topic(const std::string& name, const Json& config) {
    cluster.call_admin(1, "topic.alter", {{"name", name}, {"config", config}});
  }

  explicit Compaction(const FaultClusterOptions& options = make_options()) : cluster(options) {}

  FaultCluster cluster;
};

}  // namespace vrlog::control
