#include "test_replica.h"

#include "base/log.h"

namespace vrlog::partition {
namespace {

constexpr const char* kDirectory = "/data/segments";

}  // namespace

Buffer make_batch(int record_count, const BatchOptions& options, std::int64_t first_timestamp) {
  const std::string value = fmt::format("{:0100}", first_timestamp);
  std::vector<Record> records(record_count, {.value = value});
  for (Record& record : records) record.timestamp = first_timestamp++;
  return build_batch(records, options);
}

TestReplica::TestReplica(environment::World& world, const std::string& name,
                         const storage::SegmentOptions& options)
    : world(world),
      machine(world.add_machine(name)),
      file_system(machine.get_file_system()),
      options(options) {
  set_log_level(LogLevel::kOff);
  file_system.create_directories(kDirectory);
  reopen_partition();
}

void TestReplica::reopen_partition() {
  machine.kill_processes();
  partition.reset();
  host = {};
  cache = std::make_unique<storage::SegmentCache>(
      machine.start_process().get_loop(), options,
      [this](std::size_t size) { reported_write_size += size; });
  clock.emplace(cache->get_loop(), max_tick_interval);
  partition = create_partition(kGroup, kDirectory, host, *cache, *clock);
  partition->set_config(config);
  ASSERT_TRUE(partition->open_segments());
  partition->set_carried_runs(carried_runs);
  ASSERT_TRUE(checkpoint.empty() ||
              partition->load_snapshot(checkpoint, format::kSupportedVersions.max));
}

void TestReplica::restart_replica() {
  reopen_partition();
  for (const format::Entry& entry : std::span(entries).subspan(checkpoint_entry_count)) {
    ASSERT_TRUE(partition->apply_entry(entry));
  }
}

void TestReplica::set_config(const TopicConfig& new_config) {
  config = new_config;
  partition->set_config(config);
}

void TestReplica::start_view() {
  partition->stop_leading();
  fail_proposals(vsr::Outcome::kNotExecuted);
  host.proposals.push_back({.kind = format::EntryKind::kViewStart,
                            .on_outcome = [this](vsr::Outcome) { partition->start_leading(); }});
  commit_proposals();
}

void TestReplica::set_format(std::uint16_t version) {
  host.propose_format(FormatVersion{version});
  commit_proposals();
}

void TestReplica::apply_entry(const format::Entry& entry) {
  entries.push_back(entry);
  const Result<> result = partition->apply_entry(entry);
  ASSERT_TRUE(result) << result.error().message;
}

void TestReplica::copy_entries_from(const TestReplica& primary) {
  while (entries.size() < primary.entries.size()) apply_entry(primary.entries[entries.size()]);
}

void TestReplica::commit_proposals() {
  for (; !host.proposals.empty(); host.proposals.pop_front()) {
    ManualHost::Proposal& proposal = host.proposals.front();
    apply_entry(make_next_entry(entries.empty() ? format::Entry{} : entries.back(), proposal));
    proposal.on_outcome(vsr::Outcome::kCompleted);
  }
}

void TestReplica::fail_proposals(vsr::Outcome outcome) {
  for (ManualHost::Proposal& proposal : std::exchange(host.proposals, {})) {
    proposal.on_outcome(outcome);
  }
}

bool TestReplica::carry_records() {
  vsr::OffsetRange range;
  if (!carried_runs.empty()) range = {carried_runs.front().start, carried_runs.back().end};
  const auto carried = partition->carry_records(range, partition->get_offset_range().end);
  if (!carried) return false;
  if (!carried->is_continuation) carried_runs.clear();
  const vsr::RecordChunk& chunk = carried->chunk;
  if (!chunk.bytes.empty())
    carried_runs.push_back({chunk.range.start, chunk.range.end, chunk.layout, chunk.bytes});
  return true;
}

bool TestReplica::write_checkpoint() {
  const auto is_synced = std::make_shared<bool>();
  if (!should_carry_records || !carry_records()) {
    partition->sync_records([is_synced] { *is_synced = true; });
    if (!world.run_until([&] { return *is_synced; }, 5s)) return false;
    carried_runs.clear();
  }
  checkpoint = save_snapshot();
  checkpoint_entry_count = entries.size();
  host.is_checkpoint_requested = false;
  partition->handle_checkpoint_durable();
  return true;
}

void TestReplica::run_tick(Duration delay) {
  world.run_for(delay);
  partition->handle_tick();
  commit_proposals();
}

void TestReplica::append_batches(int batch_count) {
  for (int index = 0; index < batch_count; ++index) {
    const Offset end = partition->get_offset_range().end;
    ASSERT_EQ(append_batch(make_batch(1, {}, 1000 + end.value)).base_offset, end);
  }
}

Result<vsr::RecordChunk> TestReplica::read_chunk(Offset start, std::size_t max_size) {
  return wait_for_value<Result<vsr::RecordChunk>>(
      [&](auto on_done) { get_store().read_chunk(start, max_size, on_done); });
}

Result<vsr::RecordChunk> TestReplica::export_chunk(Offset start, std::size_t max_size) {
  return wait_for_value<Result<vsr::RecordChunk>>(
      [&](auto on_done) { get_store().export_chunk(start, max_size, on_done); });
}

Result<> TestReplica::import_chunk(const vsr::RecordChunk& chunk) {
  return wait_for_value<Result<>>([&](auto on_done) { get_store().import_chunk(chunk, on_done); });
}

Result<> TestReplica::repair_chunk(const vsr::RecordChunk& chunk) {
  return wait_for_value<Result<>>([&](auto on_done) { get_store().repair_chunk(chunk, on_done); });
}

Buffer TestReplica::read_stored_batches() {
  BufferBuilder batches;
  Offset offset = get_store().get_stored_range().start;
  while (const Result<vsr::RecordChunk> chunk = read_chunk(offset)) {
    batches.append(chunk->bytes);
    offset = chunk->range.end;
  }
  return batches.finish();
}

Buffer TestReplica::get_committed_batches(Offset start) const {
  BufferBuilder batches;
  for (const format::Entry& entry : entries) {
    const Buffer appended = get_entry_batches(entry);
    Bytes rest = appended;
    while (const auto batch = storage::take_batch(rest)) {
      if (batch->get_end_offset() > start) batches.append(batch->get_bytes());
    }
  }
  return batches.finish();
}

std::size_t TestReplica::run_scrub_pass() {
  std::size_t total_size = 0;
  while (const auto size = wait_for_value<std::size_t>(
             [&](auto on_done) { get_store().scrub_records(1000, on_done); })) {
    total_size += size;
  }
  return total_size;
}

bool TestReplica::repair_from(TestReplica& peer) {
  const std::optional<vsr::OffsetRange> range = get_store().find_damaged_range();
  if (!range) return false;
  const Result<vsr::RecordChunk> chunk = peer.export_chunk(range->start);
  return chunk && repair_chunk(*chunk);
}

std::vector<std::string> TestReplica::list_files(std::string_view suffix) const {
  std::vector<std::string> paths = file_system.list_files();
  std::erase_if(paths, [&](const std::string& path) { return !path.ends_with(suffix); });
  return paths;
}

}  // namespace vrlog::partition
