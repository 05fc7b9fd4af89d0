#pragma once

#include <numeric>
#include <span>
#include <utility>

#include "control/reports.h"
#include "kafka/server.h"

namespace vrlog::node {

// Derives a node's recent append rate and latency from its cumulative statistics.
class LoadMeter {
 public:
  bool is_sample_due(MonotonicTime now) const {
    return now - sample_time_ >=
           (sample_count_ < kEarlySampleCount ? kEarlySampleInterval : kSampleInterval);
  }

  void add_sample(MonotonicTime now, std::span<const kafka::ServerStatistics> shards) {
    if (!is_sample_due(now)) return;
    std::uint64_t record_count = 0;
    std::uint64_t batch_count = 0;
    std::uint64_t refused_count = 0;
    LatencyHistogram latency;
    for (const kafka::ServerStatistics& shard : shards) {
      record_count += shard.appended_record_count;
      batch_count += shard.appended_batch_count;
      refused_count += shard.refused_batch_count;
      latency += shard.append_latency;
    }
    records_per_second_ = (record_count - record_count_) * 1000 / ((now - sample_time_) / 1ms);
    service_ = {.acknowledged_count = static_cast<std::uint32_t>(
                    batch_count - std::exchange(batch_count_, batch_count)),
                .refused_count = static_cast<std::uint32_t>(
                    refused_count - std::exchange(refused_count_, refused_count)),
                .p99_us = static_cast<std::uint32_t>(estimate_recent_p99(latency) / 1us)};
    sample_time_ = now;
    ++sample_count_;
    record_count_ = record_count;
    latency_ = latency;
  }

  control::NodeReport add_load(control::NodeReport report) const {
    report.records_per_second = records_per_second_;
    report.append_p99_us = service_.p99_us;
    report.load = {.service = service_};
    return report;
  }

 private:
  static constexpr Duration kSampleInterval = 2s;
  // A new process reports 0 until its second sample, which lowers the cluster's total in a roll.
  static constexpr Duration kEarlySampleInterval = 200ms;
  static constexpr std::uint64_t kEarlySampleCount = 8;

  // Interpolates within a bucket, as Prometheus does. Returns zero if there was no append.
  Duration estimate_recent_p99(LatencyHistogram latency) const {
    auto& counts = latency.buckets;
    std::ranges::transform(counts, latency_.buckets, counts.begin(), std::minus{});
    double rank = 0.99 * std::reduce(counts.begin(), counts.end());
    Duration lower_bound{};
    for (std::size_t index = 0; rank > 0; ++index) {
      const Duration upper_bound = LatencyHistogram::get_upper_bound(index);
      if (rank <= counts[index]) {
        return lower_bound +
               duration_cast<Duration>((upper_bound - lower_bound) * rank / counts[index]);
      }
      rank -= counts[index];
      lower_bound = upper_bound;
    }
    return {};
  }

  MonotonicTime sample_time_;
  std::uint64_t sample_count_ = 0;
  std::uint64_t record_count_ = 0;
  std::uint64_t batch_count_ = 0;
  std::uint64_t refused_count_ = 0;
  LatencyHistogram latency_;
  std::uint64_t records_per_second_ = 0;
  control::ServiceSample service_;
};

}  // namespace vrlog::node
