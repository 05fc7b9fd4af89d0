#pragma once

#include <gmock/gmock.h>

#include "storage/segment/segment_file.h"
#include "test_replica.h"

namespace vrlog::partition {

using Texts = std::vector<std::string>;

// One primary of a compacted partition. "k=v" stands for a record, and "k" for a tombstone.
class CompactionTest : public PartitionTest {
 protected:
  static constexpr std::int64_t kDeleteRetentionMs = 60'000;
  static constexpr std::uint64_t kReservedSize = 8 << 20;

  CompactionTest() {
    primary.options.compaction_memory_size = 1024;
    primary.options.range_file_size = 2048;
    primary.options.reserved_disk_size = kReservedSize;
    primary.restart_replica();
    primary.start_view();
    primary.set_format(format::kSupportedVersions.max.value);
    set_policy(std::nullopt);
  }

  void set_policy(std::optional<CompactionPolicy> policy, std::int64_t retention_bytes = -1) {
    primary.set_config({.retention_ms = -1,
                        .retention_bytes = retention_bytes,
                        .segment_bytes = 4096,
                        .compaction = policy});
  }

  static CompactionPolicy make_policy() {
    return {.delete_retention_ms = kDeleteRetentionMs, .max_lag_ms = 1};
  }

  static Buffer make_keyed_batch(const Texts& texts, const BatchOptions& options = {},
                                 std::int64_t timestamp = 1000) {
    std::vector<Record> records;
    for (const std::string_view text : texts) {
      const std::size_t separator = text.find('=');
      records.push_back({.timestamp = timestamp++, .key = text.substr(0, separator)});
      if (separator != std::string_view::npos) records.back().value = text.substr(separator + 1);
    }
    return build_batch(records, options);
  }

  // Each record gets a batch of its own.
  void append_texts(const Texts& texts) {
    for (const std::string& text : texts)
      ASSERT_EQ(primary.append_batch(make_keyed_batch({text})).status, Status::kOk);
  }

  // Appends record_count records of about 100 bytes, which cycle through key_count keys.
  void append_updates(int record_count, int key_count, const std::string& prefix = "key") {
    for (int index = 0; index < record_count; ++index)
      append_texts({fmt::format("{}{}={:0100}", prefix, index % key_count, index)});
  }

  void run_for(Duration duration) {
    std::ignore = world.run_until(
        [&] {
          primary.commit_proposals();
          return false;
        },
        duration);
  }

  // Runs the passes that are due, and the checkpoints that free their input.
  void compact_log() {
    set_policy(make_policy(), primary.config.retention_bytes);
    run_for(10s);
    ASSERT_TRUE(primary.write_checkpoint());
    run_for(1s);
    ASSERT_FALSE(primary.host.fatal_error);
  }

  // Returns once a pass waits for the commit of a range.
  void wait_for_command() {
    set_policy(make_policy(), primary.config.retention_bytes);
    ASSERT_TRUE(world.run_until([&] { return !primary.host.proposals.empty(); }, 10s));
  }

  Buffer fetch_batches(Offset offset, std::uint32_t max_size = 1 << 20) {
    const auto call = primary.wait_for_reply(primary.submit_query(FetchRequest{
        .offset = offset, .max_size = max_size, .isolation = Isolation::kUncommitted}));
    EXPECT_EQ(call.get_body().status, Status::kOk);
    return call.get_data();
  }

  // Returns "OFFSET:TEXT" for each record that a consumer gets, and "OFFSET:marker".
  Texts read_log(std::uint32_t max_size = 1 << 20) {
    Texts texts;
    const vsr::OffsetRange range = primary.partition->get_offset_range();
    for (Offset offset = range.start; offset < range.end;) {
      const Buffer batches = fetch_batches(offset, max_size);
      if (batches.empty()) return {fmt::format("no batch at offset={}", offset)};
      for (Bytes rest = batches; const auto batch = storage::take_batch(rest);) {
        EXPECT_TRUE(for_each_record(batch->get_bytes(), [&](const Record& record) {
          std::string text(batch->is_marker() ? "marker" : record.key.value_or("null"));
          if (record.value && !batch->is_marker()) text += fmt::format("={}", *record.value);
          texts.push_back(fmt::format("{}:{}", record.offset, text));
        }));
      }
      offset = storage::find_end_offset(batches);
    }
    return texts;
  }

  // Returns the last element of read_log for each key that is not deleted.
  std::map<std::string, std::string> replay_log() {
    std::map<std::string, std::string> map;
    for (const std::string& text : read_log()) {
      const std::size_t start = text.find(':') + 1;
      const std::string key = text.substr(start, text.find('=') - start);
      map[key] = text;
      if (text.find('=') == std::string::npos) map.erase(key);
    }
    return map;
  }
};

}  // namespace vrlog::partition
