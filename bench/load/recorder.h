#pragma once

#include <memory>
#include <string>

#include "bench/history/compact_encoding.h"
#include "bench/history/history.h"
#include "bench/history/record_value.h"
#include "io/event_loop.h"

namespace vrlog::bench {

// Receives what the threads of a run record. Thread-safe.
class RecorderSink {
 public:
  virtual ~RecorderSink() = default;

  virtual void submit_ranges(RangeChunk chunk) = 0;
  virtual void submit_samples(Timestamp interval_start, Samples samples) = 0;
  // A fatal error ends the load. The last other error explains a later timeout.
  virtual void submit_error(std::string message, bool is_fatal) = 0;
};

// Finds the longest time for which a partition had work outstanding and completed none.
struct StallTracker {
  Timestamp last_completion_time;
  Timestamp interval_start;
  Duration longest_stall{};
};

// One thread's clock and measurements. It submits its samples once in each kSampleInterval.
class Recorder {
 public:
  // clock_offset converts the loop's monotonic time to Unix time.
  Recorder(io::EventLoop& loop, RecorderSink& sink, Duration clock_offset);

  io::EventLoop& get_loop() const { return loop_; }
  RecorderSink& get_sink() const { return sink_; }
  Timestamp get_time() const {
    return Timestamp(loop_.get_monotonic_time().time_since_epoch() + clock_offset_);
  }

  void add_sample(SampleKey key, std::uint64_t count = 1) { samples_[pack_key(key)] += count; }
  void record_error(std::uint32_t partition, int code) {
    add_sample({partition, Metric::kError, static_cast<std::uint16_t>(code)});
  }
  // Call it when the work for record completes.
  void record_stall(Metric metric, StallTracker& tracker, const RecordIdentity& record,
                    Timestamp now);
  void flush_samples();

 private:
  io::EventLoop& loop_;
  RecorderSink& sink_;
  Duration clock_offset_;
  Timestamp interval_start_;
  Samples samples_;
  std::unique_ptr<io::Timer> timer_;
};

// Submits the ranges of one kind, partition and consumer in chunks.
class RangeLog {
 public:
  RangeLog(RecorderSink& sink, RangeChunk header) : sink_(sink), header_(std::move(header)) {}

  void add_range(const RecordRange& range) {
    encoder_.add_range(range);
    if (encoder_.get_size() >= kChunkSize) flush_ranges();
  }
  void flush_ranges();

 private:
  static constexpr std::size_t kChunkSize = 32'000;

  RecorderSink& sink_;
  RangeChunk header_;
  RangeEncoder encoder_;
};

constexpr Timestamp get_interval_start(Timestamp time) {
  return time - time.time_since_epoch() % kSampleInterval;
}

}  // namespace vrlog::bench
