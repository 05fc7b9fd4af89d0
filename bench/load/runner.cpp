#include "bench/load/runner.h"

#include <list>

#include "bench/load/collector.h"
#include "bench/load/load_generator.h"
#include "bench/report/render.h"

namespace vrlog::bench {
namespace {

constexpr Duration kPollInterval = 10ms;
constexpr Duration kProgressInterval = 1s;

// What one thread owns. It has either a generator or consumers of one role.
struct Worker {
  Worker(io::EventLoop& loop, RecorderSink& sink, Duration clock_offset)
      : recorder(loop, sink, clock_offset) {}

  bool poll_readiness() const {
    return (!generator || generator->poll_readiness()) &&
           std::ranges::all_of(consumers, &Consumer::poll_readiness);
  }

  void visit_cursors(absl::FunctionRef<void(Cursor&)> visitor) {
    for (ReadTracker& tracker : trackers) {
      for (auto& [partition, cursor] : tracker.get_cursors()) visitor(cursor);
    }
  }

  void stop_consumers() {
    consumers.clear();
    visit_cursors([](Cursor& cursor) { cursor.log.flush_ranges(); });
    trackers.clear();
  }

  Recorder recorder;
  std::unique_ptr<Driver> driver;
  std::unique_ptr<LoadGenerator> generator;
  std::optional<ConsumerRole> role;
  std::list<ReadTracker> trackers;
  std::vector<std::unique_ptr<Consumer>> consumers;
};

class Runner {
 public:
  Runner(Runtime& runtime, DriverFactory create_driver, const RunOptions& options,
         HistoryWriter& writer)
      : runtime_(runtime),
        create_driver_(create_driver),
        options_(options),
        collector_(runtime.get_main_loop(), writer),
        generator_id_(runtime.get_main_loop().generate_random() | 1U) {}
  ~Runner() { destroy_workers(); }

  Result<RunInfo> run_phases() {
    add_worker([](Worker&) {});
    initial_offsets_ = TRY(list_offsets(options_.startup_timeout));
    const bool has_load = options_.producers.count + options_.consumers.tail_count > 0;
    if (has_load) TRY(connect_clients());
    start_time_ =
        get_interval_start(get_time() + (has_load ? kSampleInterval + kPollInterval : 0s));
    start_time_ = std::max(start_time_, get_interval_start(Timestamp(options_.start_ms * 1ms)));
    progress_time_ = end_time_ = start_time_;
    if (has_load) start_load();
    add_consumers(ConsumerRole::kReplay, options_.consumers.replay_count, initial_offsets_);
    if (has_load) {
      wait_for_load_end();
      drain_producers();
      add_error(drain_consumers());
    } else {
      add_error(wait_for_consumers());
    }
    destroy_workers();
    collector_.flush_intervals(Timestamp::max());
    const Timestamp measurement_start = std::min(start_time_ + options_.warmup, end_time_);
    return RunInfo{options_.client.topic, generator_id_, measurement_start.time_since_epoch() / 1ms,
                   end_time_.time_since_epoch() / 1ms, error_};
  }

 private:
  using Offsets = std::vector<OffsetRange>;
  using WorkerTask = absl::FunctionRef<void(Worker&)>;

  Timestamp get_time() const {
    return Timestamp(runtime_.get_main_loop().get_monotonic_time().time_since_epoch() +
                     runtime_.get_clock_offset());
  }

  void add_error(const Result<>& result) {
    if (!result && error_.empty()) error_ = result.error().message;
  }

  void add_worker(WorkerTask initialize) {
    io::EventLoop& loop = runtime_.start_worker_loop();
    runtime_.call_on_loop(loop, [&] {
      Worker& worker = workers_.emplace_back(loop, collector_, runtime_.get_clock_offset());
      worker.driver = create_driver_(worker.recorder, options_);
      initialize(worker);
    });
  }

  void call_workers(WorkerTask task) {
    for (Worker& worker : workers_) {
      runtime_.call_on_loop(worker.recorder.get_loop(), [&] { task(worker); });
    }
  }

  void destroy_workers() {
    while (!workers_.empty()) {
      runtime_.call_on_loop(workers_.back().recorder.get_loop(), [&] {
        workers_.back().stop_consumers();
        workers_.back().recorder.flush_samples();
        workers_.pop_back();
      });
    }
    runtime_.run_main_loop(1ms);
  }

  // Runs the main loop once, and prints a progress line if all its samples should have arrived.
  void poll_main_loop() {
    runtime_.run_main_loop(kPollInterval);
    if (!progress_time_ || get_time() < *progress_time_ + kProgressInterval + 50ms) return;
    *progress_time_ += kProgressInterval;
    runtime_.print_status(render_progress_line(collector_.flush_intervals(*progress_time_),
                                               kProgressInterval, *progress_time_ - start_time_));
  }

  // condition may postpone deadline_.
  Result<> wait_until(std::string_view goal, Duration timeout,
                      absl::FunctionRef<bool()> condition) {
    deadline_ = get_time() + timeout;
    for (; !condition(); poll_main_loop()) {
      // The records that were acknowledged before a reported error are still verified.
      if (error_.empty() && !collector_.get_fatal_error().empty()) {
        return make_error(ErrorCode::kFailedPrecondition, "{}", collector_.get_fatal_error());
      }
      if (runtime_.get_stop_request_count() > ignored_stop_request_count_) {
        return make_error(ErrorCode::kUnavailable, "interrupted while waiting for {}", goal);
      }
      if (get_time() < deadline_) continue;
      const std::string& cause = collector_.get_last_error();
      return make_error(ErrorCode::kTimeout, "timed out after {:g} s waiting for {}{}{}",
                        timeout / 1.0s, goal, cause.empty() ? "" : "; last error: ", cause);
    }
    return {};
  }

  Result<> wait_for_workers(std::string_view goal, Duration timeout,
                            absl::FunctionRef<bool(Worker&)> condition) {
    return wait_until(goal, timeout, [&] {
      bool is_satisfied = true;
      call_workers([&](Worker& worker) { is_satisfied &= condition(worker); });
      return is_satisfied;
    });
  }

  Result<Offsets> list_offsets(Duration timeout) {
    listed_offsets_.reset();
    runtime_.call_on_loop(workers_.front().recorder.get_loop(), [this] {
      workers_.front().driver->list_offsets([this](Offsets offsets) {
        runtime_.get_main_loop().post_task([this, offsets] { listed_offsets_ = offsets; });
      });
    });
    TRY(wait_until(fmt::format("the offsets of topic={:?}", options_.client.topic), timeout,
                   [this] { return listed_offsets_.has_value(); }));
    return *listed_offsets_;
  }

  // Divides the consumers among new threads, or the partitions of each if the threads are more.
  void add_consumers(ConsumerRole role, std::uint32_t count, const Offsets& offsets) {
    const std::uint32_t thread_count = options_.consumers.thread_count;
    const bool divides_consumers = count >= thread_count;
    std::vector<std::map<std::uint32_t, OffsetRange>> assignments(divides_consumers ? 1
                                                                                    : thread_count);
    for (std::uint32_t partition = 0, index = 0; partition < offsets.size(); ++partition) {
      if (!options_.consumers.partitions.contains(partition)) continue;
      assignments[index++ % assignments.size()][partition] = offsets[partition];
    }
    for (std::uint32_t index = 0; index < thread_count; ++index) {
      const auto& assignment = assignments[index % assignments.size()];
      if (count == 0 || assignment.empty()) return;
      const std::uint32_t share = divides_consumers ? (count + index) / thread_count : count;
      add_worker([&](Worker& worker) {
        worker.role = role;
        while (worker.consumers.size() < share) {
          worker.trackers.emplace_back(worker.recorder, options_.consumers, role, assignment);
          worker.consumers.push_back(worker.driver->create_consumer(worker.trackers.back()));
        }
      });
    }
  }

  Result<> connect_clients() {
    const auto partition_count = static_cast<std::uint32_t>(initial_offsets_.size());
    if (const auto& partitions = options_.consumers.partitions.partitions;
        partitions && partitions->lower_bound(partition_count) != partitions->end()) {
      return make_error(ErrorCode::kInvalidArgument, "partition={} is not below partition_count={}",
                        *partitions->rbegin(), partition_count);
    }
    const ProducerOptions& producers = options_.producers;
    for (std::uint32_t index = 0; index < std::min(producers.thread_count, producers.count);
         ++index) {
      add_worker([&](Worker& worker) {
        worker.generator = std::make_unique<LoadGenerator>(
            worker.recorder, *worker.driver, producers,
            LoadGenerator::Assignment{generator_id_, index, partition_count});
      });
    }
    Offsets tail_offsets = initial_offsets_;
    for (OffsetRange& range : tail_offsets) range = {range.end, INT64_MAX};
    add_consumers(ConsumerRole::kTail, options_.consumers.tail_count, tail_offsets);
    return wait_for_workers("the clients to connect", options_.startup_timeout,
                            [](Worker& worker) { return worker.poll_readiness(); });
  }

  void start_load() {
    ignored_stop_request_count_ = 1;
    end_time_ = options_.duration == 0s ? Timestamp::max()
                                        : start_time_ + options_.warmup + options_.duration;
    call_workers([this](Worker& worker) {
      if (worker.generator) worker.generator->start_load(start_time_, end_time_);
    });
    runtime_.run_main_loop(start_time_ - get_time());
    runtime_.print_status(kLoadStartedLine);
  }

  void wait_for_load_end() {
    while (get_time() < end_time_) {
      poll_main_loop();
      if (runtime_.get_stop_request_count() == 0 && collector_.get_fatal_error().empty()) continue;
      end_time_ = std::min(end_time_, get_interval_start(get_time()) + kSampleInterval);
      call_workers([this](Worker& worker) {
        if (worker.generator) worker.generator->shorten_load(end_time_);
      });
    }
  }

  void drain_producers() {
    add_error(wait_for_workers("acknowledgements", options_.drain_timeout, [](Worker& worker) {
      return !worker.generator || worker.generator->is_drained();
    }));
    if (error_.empty()) error_ = collector_.get_fatal_error();
    std::uint64_t failed_count = 0;
    call_workers([&](Worker& worker) {
      if (worker.generator) failed_count += worker.generator->finish_load();
      if (worker.role == ConsumerRole::kReplay) worker.stop_consumers();
    });
    if (failed_count != 0) error_ = fmt::format("{} appends failed: {}", failed_count, error_);
  }

  Result<> drain_consumers() {
    if (options_.consumers.tail_count == 0 && !options_.should_verify) return {};
    const Timestamp grace_end = get_time() + options_.consumer_grace;
    TRY(wait_until("the consumer grace period", options_.consumer_grace + 1s,
                   [&] { return get_time() >= grace_end; }));
    Offsets offsets = TRY(list_offsets(options_.drain_timeout));
    offsets.resize(initial_offsets_.size());
    for (std::size_t partition = 0; partition < offsets.size(); ++partition) {
      offsets[partition].start = initial_offsets_[partition].end;
    }
    call_workers([&](Worker& worker) {
      if (worker.generator) worker.generator->extend_offsets(offsets);
    });
    call_workers([&](Worker& worker) {
      worker.visit_cursors(
          [&](Cursor& cursor) { cursor.remaining.end = offsets[cursor.partition].end; });
    });
    if (options_.consumers.tail_count == 0) add_consumers(ConsumerRole::kVerify, 1, offsets);
    return wait_for_consumers();
  }

  // Times out only if no consumer advances for drain_timeout.
  Result<> wait_for_consumers() {
    std::uint64_t min_remaining_count = UINT64_MAX;
    return wait_until("the consumers to read all records", options_.drain_timeout, [&] {
      std::uint64_t remaining_count = 0;
      call_workers([&](Worker& worker) {
        worker.visit_cursors([&](const Cursor& cursor) {
          if (!cursor.is_finished())
            remaining_count += cursor.remaining.end - cursor.remaining.start;
        });
      });
      if (remaining_count < min_remaining_count) deadline_ = get_time() + options_.drain_timeout;
      min_remaining_count = std::min(min_remaining_count, remaining_count);
      return remaining_count == 0;
    });
  }

  Runtime& runtime_;
  DriverFactory create_driver_;
  const RunOptions& options_;
  Collector collector_;
  std::uint32_t generator_id_;
  // The first only lists offsets.
  std::list<Worker> workers_;
  std::optional<Offsets> listed_offsets_;
  Offsets initial_offsets_;
  Timestamp start_time_;
  Timestamp end_time_;
  Timestamp deadline_;
  std::optional<Timestamp> progress_time_;
  int ignored_stop_request_count_ = 0;
  std::string error_;
};

}  // namespace

Result<History> run_benchmark(Runtime& runtime, DriverFactory create_driver,
                              const RunOptions& options, HistoryWriter& writer) {
  return writer.finish_history(TRY(Runner(runtime, create_driver, options, writer).run_phases()));
}

}  // namespace vrlog::bench
