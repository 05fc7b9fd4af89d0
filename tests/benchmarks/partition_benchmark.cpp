// Measures one partition on the Linux event loop, with no replication and no WAL.

#include <fcntl.h>
#include <malloc.h>
#include <unistd.h>
#include <CLI/CLI.hpp>

#include <filesystem>
#include <fstream>
#include <random>

#include "../../bench/load/telemetry.h"
#include "../unit/partition/manual_host.h"
#include "base/log.h"
#include "io/linux/linux_event_loop.h"
#include "partition/record_batch.h"
#include "partition/requests.h"
#include "storage/aligned_buffer.h"
#include "storage/files.h"

namespace vrlog::partition {
namespace {

struct Options {
  std::string directory;
  std::string value_file;
  bench::PayloadKind payload = bench::PayloadKind::kJson;
  std::int64_t batches_per_sync = INT64_MAX;
  std::int64_t batch_count = 5'000'000;
  std::int64_t records_per_batch = 1;
  std::int64_t batches_per_entry = 16;
  std::int64_t producer_count = 1000;
  std::int64_t format_version = format::kSupportedVersions.max.value;
  std::int64_t segment_bytes = TopicConfig().segment_bytes;
};

double read_clock(clockid_t clock = CLOCK_MONOTONIC) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + (static_cast<double>(time.tv_nsec) * 1e-9);
}

std::int64_t get_heap_size() { return mallinfo2().uordblks + mallinfo2().hblkhd; }

class Benchmark {
 public:
  explicit Benchmark(const Options& options) : options_(options) { create_replica(); }

  // The primary's figure includes applying the entries and decoding the replies.
  void measure_appends() {
    host_.propose_format(FormatVersion(options_.format_version));
    apply_proposals();
    partition_->start_leading();
    const double thread_start = read_clock(CLOCK_THREAD_CPUTIME_ID);
    const double process_start = read_clock(CLOCK_PROCESS_CPUTIME_ID);
    for (std::int64_t index = 0; index < options_.batch_count;) {
      const std::int64_t count =
          std::min<std::int64_t>({options_.batch_count - index, options_.batches_per_sync, 256});
      submit_batches(build_batches(index, count), index);
      apply_proposals();
      index += count;
      run_loop([&](Task done) { loop_->post_task(std::move(done)); });
      if (partition_->is_backlogged() || index % options_.batches_per_sync < count) sync_records();
    }
    sync_records();
    const double thread_time = read_clock(CLOCK_THREAD_CPUTIME_ID) - thread_start;
    const double worker_time = read_clock(CLOCK_PROCESS_CPUTIME_ID) - process_start - thread_time;
    const double scale = 1e9 / options_.batch_count;
    fmt::print("append CPU, ns a batch: primary {:.0f}, backup {:.0f}, disk workers {:.0f}\n",
               (thread_time - build_time_) * scale, apply_time_ * scale, worker_time * scale);
    for (const auto& file : list_files()) file_size_ += file.file_size();
    fmt::print("file bytes / batch bytes: {:.4f}, / value bytes: {:.4f}, mean value size: {}\n",
               1.0 * file_size_ / get_size(), 1.0 * file_size_ / value_size_,
               value_size_ / last_entry_.end_offset.value);
  }

  void measure_boot() {
    const Buffer snapshot = partition_->save_snapshot(format::kFormat1);
    partition_.reset();
    const std::int64_t heap_size = get_heap_size();
    const double start = read_clock();
    create_replica();
    CHECK(partition_->open_segments() && partition_->load_snapshot(snapshot, format::kFormat1));
    fmt::print("boot with {} segments: {:.2f} ms, heap {} KiB, snapshot {} KiB\n",
               partition_->get_statistics().segment_count, (read_clock() - start) * 1e3,
               (get_heap_size() - heap_size) / 1024, snapshot.size() / 1024);
    partition_->start_leading();
  }

  void measure_seeks(std::string_view label, bool is_by_time) {
    std::vector<double> times;
    while (times.size() < 1000) {
      const auto index = static_cast<std::int64_t>(random_() % options_.batch_count);
      const Offset offset{index * options_.records_per_batch};
      const double start = read_clock();
      if (is_by_time) {
        CHECK(parse_reply<ListOffsetReply>(run_query(ListOffsetRequest{index}))->offset == offset);
      } else {
        CHECK(BatchView(run_query(FetchRequest{offset, 1}).data).get_base_offset() == offset);
      }
      times.push_back((read_clock() - start) * 1e3);
    }
    std::ranges::sort(times);
    fmt::print("seek by {}: p50 {:.3f} ms, p99 {:.3f} ms\n", label, times[500], times[990]);
  }

  void measure_replay(bool is_cold) {
    if (is_cold) drop_cached_pages();
    const double cpu_start = read_clock(CLOCK_PROCESS_CPUTIME_ID);
    const double start = read_clock();
    for (Offset offset; offset < last_entry_.end_offset;) {
      const Buffer batches = run_query(FetchRequest{offset}).data;
      CHECK(BatchView(batches).get_base_offset() == offset);
      for (Bytes rest = batches; !rest.empty();)
        offset = storage::take_batch(rest).value().get_end_offset();
    }
    const double microseconds = (read_clock() - start) * 1e6;
    fmt::print(
        "{} replay: {:.0f} MB/s, {:.2f} M records/s, CPU {:.0f} ns a record\n",
        is_cold ? "cold" : "warm", get_size() / microseconds,
        last_entry_.end_offset.value / microseconds,
        (read_clock(CLOCK_PROCESS_CPUTIME_ID) - cpu_start) * 1e9 / last_entry_.end_offset.value);
  }

  void measure_disk(std::size_t read_size) const {
    const storage::AlignedBuffer buffer(read_size);
    const double start = read_clock();
    for (const auto& entry : list_files()) {
      const auto file = io::get_linux_disk().open_file(entry.path(), {.is_direct = true}).value();
      std::uint64_t position = 0;
      while (file->read_at(position, buffer.get_bytes()).value() == read_size)
        position += read_size;
    }
    fmt::print("direct {} MiB reads of the same files: {:.0f} MB/s\n", read_size >> 20U,
               file_size_ / (read_clock() - start) / 1e6);
  }

  void measure_deletion() {
    const double start = read_clock(CLOCK_THREAD_CPUTIME_ID);
    partition_->set_config({.retention_bytes = 0});
    partition_->handle_tick();
    apply_proposals();
    sync_records();
    partition_->handle_checkpoint_durable();
    CHECK(partition_->get_statistics().segment_count == 0);
    fmt::print("expiry of all segments: {:.3f} ms on the event loop\n",
               (read_clock(CLOCK_THREAD_CPUTIME_ID) - start) * 1e3);
    run_loop([&](Task done) { partition_->close_segments(std::move(done)); });
  }

 private:
  void create_replica() {
    partition_ = create_partition(kGroup, options_.directory, host_, cache_, *loop_);
    partition_->set_config({.segment_bytes = options_.segment_bytes});
  }

  std::uint64_t get_size() const { return partition_->get_record_store()->get_stored_size(); }
  std::filesystem::directory_iterator list_files() const {
    return std::filesystem::directory_iterator(options_.directory);
  }

  void drop_cached_pages() const {
    for (const auto& file : list_files()) {
      const int descriptor = open(file.path().c_str(), O_RDONLY);
      CHECK(posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED) == 0 && close(descriptor) == 0);
    }
  }

  // Calls start(done), and runs the event loop until done is called.
  void run_loop(absl::FunctionRef<void(Task)> start) {
    start([this] { loop_->request_stop(); });
    loop_->run_until_stopped();
  }

  void sync_records() {
    run_loop([&](Task done) { partition_->sync_records(std::move(done)); });
  }

  template <typename Query>
  vsr::Reply run_query(const Query& query) {
    vsr::Reply result;
    run_loop([&](Task done) {
      partition_->handle_request(make_request(query),
                                 [&, done = std::move(done)](vsr::Reply reply) mutable {
                                   result = std::move(reply);
                                   done();
                                 });
      partition_->flush_requests();
      apply_proposals();
    });
    return result;
  }

  std::string generate_value(std::int64_t index) {
    if (options_.value_file.empty()) return bench::generate_value(options_.payload, index, random_);
    std::string line;
    CHECK(!std::getline(value_file_, line).fail(), "{} has too few lines", options_.value_file);
    return line;
  }

  // The timestamp of each batch is its index.
  std::vector<Buffer> build_batches(std::int64_t first_index, std::int64_t count) {
    const double start = read_clock(CLOCK_THREAD_CPUTIME_ID);
    std::vector<Buffer> batches;
    for (std::int64_t index = first_index; index < first_index + count; ++index) {
      std::vector<std::string> values(options_.records_per_batch);
      std::vector<Record> records;
      for (std::string& value : values) {
        value = generate_value(index);
        value_size_ += value.size();
        records.push_back({.value = value});
      }
      const Buffer prototype = build_batch(records, {.producer_epoch = 0});
      const std::size_t producer = random_() % next_sequences_.size();
      BufferBuilder batch(prototype.size());
      batch.append(prototype);
      batch_field::ProducerId::store(batch.data(), static_cast<std::int64_t>(producer));
      batch_field::BaseSequence::store(batch.data(), next_sequences_[producer]);
      next_sequences_[producer] += static_cast<std::int32_t>(records.size());
      stamp_append_time(batch, index);
      batches.push_back(batch.finish());
    }
    build_time_ += read_clock(CLOCK_THREAD_CPUTIME_ID) - start;
    return batches;
  }

  void submit_batches(std::vector<Buffer> batches, std::int64_t index) {
    for (Buffer& batch : batches) {
      const Offset expected{index * options_.records_per_batch};
      partition_->handle_request(make_append_request(std::move(batch)),
                                 [expected](vsr::Reply reply) {
                                   CHECK(parse_reply<AppendReply>(reply)->base_offset == expected);
                                 });
      if (++index % options_.batches_per_entry == 0) partition_->flush_requests();
    }
    partition_->flush_requests();
  }

  // Applying entries is all that a backup does.
  void apply_proposals() {
    const double start = read_clock(CLOCK_THREAD_CPUTIME_ID);
    for (const ManualHost::Proposal& proposal : host_.proposals) {
      last_entry_ = make_next_entry(last_entry_, proposal);
      CHECK(partition_->apply_entry(last_entry_) && !host_.fatal_error);
    }
    apply_time_ += read_clock(CLOCK_THREAD_CPUTIME_ID) - start;
    for (; !host_.proposals.empty(); host_.proposals.pop_front()) {
      host_.proposals.front().on_outcome(vsr::Outcome::kCompleted);
    }
  }

  const Options& options_;
  std::unique_ptr<io::LinuxEventLoop> loop_ = io::create_event_loop().value();
  storage::SegmentCache cache_{*loop_};
  ManualHost host_;
  std::unique_ptr<Partition> partition_;
  format::Entry last_entry_;
  std::mt19937_64 random_{loop_->generate_random()};
  std::ifstream value_file_{options_.value_file};
  std::vector<std::int32_t> next_sequences_ = std::vector<std::int32_t>(options_.producer_count);
  std::uint64_t value_size_ = 0;
  std::uint64_t file_size_ = 0;
  double build_time_ = 0;
  double apply_time_ = 0;
};

void run_benchmark(const Options& options) {
  set_log_level(LogLevel::kWarning);
  Benchmark benchmark(options);
  benchmark.measure_appends();
  benchmark.measure_boot();
  benchmark.measure_seeks("time, first after boot", true);
  benchmark.measure_seeks("time", true);
  benchmark.measure_seeks("offset", false);
  benchmark.measure_replay(false);
  benchmark.measure_replay(true);
  benchmark.measure_disk(std::size_t{1} << 20U);
  benchmark.measure_disk(std::size_t{16} << 20U);
  benchmark.measure_deletion();
}

}  // namespace
}  // namespace vrlog::partition

int main(int argument_count, char** arguments) {
  vrlog::partition::Options options;
  CLI::App app("Measures the append path, boot, seeks and replay of one partition.");
  app.add_option("directory", options.directory, "Created, and removed at the end")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--payload", options.payload, "The kind of generated values; the default is json")
      ->transform(CLI::CheckedTransformer(vrlog::bench::list_payload_kinds()));
  app.add_option("--values", options.value_file, "Takes a value from each line of a file instead")
      ->check(CLI::ExistingFile);
  for (const auto& [name, value] : {std::pair{"--batches", &options.batch_count},
                                    {"--records-per-batch", &options.records_per_batch},
                                    {"--batches-per-entry", &options.batches_per_entry},
                                    {"--batches-per-sync", &options.batches_per_sync},
                                    {"--producers", &options.producer_count},
                                    {"--format-version", &options.format_version},
                                    {"--segment-bytes", &options.segment_bytes}}) {
    app.add_option(name, *value)->check(CLI::PositiveNumber)->capture_default_str();
  }
  CLI11_PARSE(app, argument_count, arguments);
  std::filesystem::create_directories(options.directory);
  vrlog::partition::run_benchmark(options);
  std::filesystem::remove_all(options.directory);
}
