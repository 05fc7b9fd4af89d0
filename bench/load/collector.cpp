#include "bench/load/collector.h"

namespace vrlog::bench {

void Collector::submit_ranges(RangeChunk chunk) {
  loop_.post_task([this, chunk = std::move(chunk)] { writer_.write_frame(chunk); });
}

void Collector::submit_samples(Timestamp interval_start, Samples samples) {
  loop_.post_task([this, interval_start, samples = std::move(samples)] {
    Samples& merged = intervals_[interval_start];
    merged.reserve(samples.size());
    for (const auto& [key, count] : samples) merged[key] += count;
  });
}

void Collector::submit_error(std::string message, bool is_fatal) {
  loop_.post_task([this, is_fatal, message = std::move(message)] {
    if (is_fatal && fatal_error_.empty()) fatal_error_ = message;
    last_error_ = message;
  });
}

Summary Collector::flush_intervals(Timestamp end_time) {
  Summary summary;
  while (!intervals_.empty() && intervals_.begin()->first < end_time) {
    const auto& [start, samples] = *intervals_.begin();
    for (const auto& [key, count] : samples) summary.add_sample(unpack_key(key), count);
    writer_.write_frame(SampleChunk{start.time_since_epoch() / 1ms, encode_samples(samples)});
    intervals_.erase(intervals_.begin());
  }
  return summary;
}

}  // namespace vrlog::bench
