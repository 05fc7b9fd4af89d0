#include "bench/load/recorder.h"

namespace vrlog::bench {

Recorder::Recorder(io::EventLoop& loop, RecorderSink& sink, Duration clock_offset)
    : loop_(loop),
      sink_(sink),
      clock_offset_(clock_offset),
      interval_start_(get_interval_start(get_time())),
      timer_(loop.create_timer([this] { flush_samples(); })) {
  flush_samples();
}

void Recorder::record_stall(Metric metric, StallTracker& tracker, const RecordIdentity& record,
                            Timestamp now) {
  const Duration stall = now - std::max(tracker.last_completion_time, record.scheduled_time);
  tracker.last_completion_time = now;
  if (tracker.interval_start == interval_start_ && stall <= tracker.longest_stall) return;
  tracker.interval_start = interval_start_;
  tracker.longest_stall = stall;
  add_sample({record.partition, metric, get_latency_bucket(stall)});
}

void Recorder::flush_samples() {
  Samples next_samples;
  next_samples.reserve(samples_.size());
  sink_.submit_samples(interval_start_, std::exchange(samples_, std::move(next_samples)));
  const Timestamp now = get_time();
  interval_start_ = get_interval_start(now);
  timer_->start_timer(interval_start_ + kSampleInterval - now);
}

void RangeLog::flush_ranges() {
  RangeChunk chunk = header_;
  chunk.ranges = encoder_.finish_encoding();
  if (!chunk.ranges.empty()) sink_.submit_ranges(std::move(chunk));
}

}  // namespace vrlog::bench
