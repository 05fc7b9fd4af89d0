#pragma once

#include <gtest/gtest.h>

#include "environment/world.h"
#include "io/running_clock.h"
#include "manual_host.h"
#include "partition/record_batch.h"
#include "partition/requests.h"

namespace vrlog::partition {

// Small enough that a few kilobytes reach eviction, indexes and several writes.
inline constexpr storage::SegmentOptions kSmallOptions{.tail_cache_size = 2048,
                                                       .write_buffer_size = 64 << 10,
                                                       .write_size = 1024,
                                                       .sync_size = 4096,
                                                       .page_cache_window = 0,
                                                       .max_small_read_size = 512,
                                                       .max_read_ahead_count = 0,
                                                       .index_interval = 512,
                                                       .index_cache_size = 512,
                                                       .max_open_files = 1,
                                                       .overload_compression_count = 0};

// Returns a batch of record_count records with 100-byte values and timestamps that count up.
Buffer make_batch(int record_count = 1, const BatchOptions& options = {},
                  std::int64_t first_timestamp = 1000);

template <typename Body>
struct Call {
  std::shared_ptr<std::optional<vsr::Reply>> reply = std::make_shared<std::optional<vsr::Reply>>();

  bool is_answered() const { return reply->has_value(); }
  vsr::Outcome get_outcome() const { return reply->value().outcome; }
  Body get_body() const { return parse_reply<Body>(reply->value()).value(); }
  Buffer get_data() const { return reply->value().data; }
};

// A partition on a simulated machine. The committed entries and the checkpoint survive a restart.
class TestReplica {
 public:
  TestReplica(environment::World& world, const std::string& name,
              const storage::SegmentOptions& options = kSmallOptions);

  // Kills the process, and loads the checkpoint in a new one.
  void reopen_partition();
  // Does the same, and applies the later entries again.
  void restart_replica();
  void set_config(const TopicConfig& new_config);
  void start_view();
  void set_format(std::uint16_t version);
  void apply_entry(const format::Entry& entry);
  void copy_entries_from(const TestReplica& primary);
  void commit_proposals();
  void fail_proposals(vsr::Outcome outcome);
  // Returns false if the partition must sync its records instead.
  bool carry_records();
  // Returns false if the records do not become durable.
  bool write_checkpoint();
  // Advances time, and commits what the following tick proposes.
  void run_tick(Duration delay);

  template <typename Body>
  Call<Body> submit_request(vsr::Request request, bool should_flush = true) {
    const Call<Body> call;
    partition->handle_request(std::move(request), [call](vsr::Reply reply) {
      EXPECT_FALSE(call.is_answered());
      *call.reply = std::move(reply);
    });
    if (should_flush) partition->flush_requests();
    return call;
  }

  Call<AppendReply> submit_batch(Buffer batch, bool should_flush = true) {
    return submit_request<AppendReply>(make_append_request(std::move(batch)), should_flush);
  }

  template <typename Query>
  Call<typename Query::Reply> submit_query(const Query& query) {
    return submit_request<typename Query::Reply>(make_request(query));
  }

  template <typename Body>
  Call<Body> wait_for_reply(Call<Body> call) {
    EXPECT_TRUE(world.run_until([&] {
      commit_proposals();
      return call.is_answered();
    }));
    return call;
  }

  template <typename Query>
  typename Query::Reply run_query(const Query& query) {
    return wait_for_reply(submit_query(query)).get_body();
  }

  AppendReply append_batch(Buffer batch) {
    return wait_for_reply(submit_batch(std::move(batch))).get_body();
  }
  void append_batches(int batch_count);

  // Calls start(callback), and returns the value that the callback receives.
  template <typename Value>
  Value wait_for_value(auto start) {
    std::optional<Value> result;
    start([&](Value value) { result = std::move(value); });
    EXPECT_TRUE(world.run_until([&] { return result.has_value(); }));
    return std::move(result).value();
  }

  vsr::RecordStore& get_store() const { return *partition->get_record_store(); }
  Result<vsr::RecordChunk> read_chunk(Offset start, std::size_t max_size = 1500);
  Result<vsr::RecordChunk> export_chunk(Offset start, std::size_t max_size = 1500);
  Result<> import_chunk(const vsr::RecordChunk& chunk);
  Result<> repair_chunk(const vsr::RecordChunk& chunk);
  // Returns the stored batches up to the first that cannot be read.
  Buffer read_stored_batches();
  // Returns the batches of the committed entries, from the one that contains start.
  Buffer get_committed_batches(Offset start = {}) const;
  std::size_t run_scrub_pass();
  // Repairs the first damaged range. Returns false if there is none or peer cannot read it.
  bool repair_from(TestReplica& peer);
  std::vector<std::string> list_files(std::string_view suffix = ".segment") const;
  Buffer save_snapshot() const { return partition->save_snapshot(format::kSupportedVersions.max); }

  environment::World& world;
  environment::Machine& machine;
  environment::FileSystem& file_system;
  storage::SegmentOptions options;
  TopicConfig config{.segment_bytes = 4096};
  // By default one tick can stand for any number of days.
  Duration max_tick_interval = Duration::max();
  std::vector<format::Entry> entries;
  std::size_t checkpoint_entry_count = 0;
  std::size_t reported_write_size = 0;
  Buffer checkpoint;
  bool should_carry_records = false;
  std::vector<storage::RecordRun> carried_runs;
  ManualHost host;
  std::unique_ptr<storage::SegmentCache> cache;
  std::optional<io::RunningClock> clock;
  std::unique_ptr<Partition> partition;
};

class PartitionTest : public testing::Test {
 protected:
  PartitionTest() { primary.start_view(); }

  environment::World world;
  TestReplica primary{world, "primary"};
  TestReplica backup{world, "backup"};
};

}  // namespace vrlog::partition
