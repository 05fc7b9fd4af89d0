#include "bench/report/summary.h"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include <map>

namespace vrlog::bench {
namespace {

struct Histogram {
  std::map<std::uint16_t, std::uint64_t> buckets;
  std::uint64_t total = 0;
};

Json get_quantile_ms(const Histogram& histogram, double quantile) {
  std::uint64_t cumulative_count = 0;
  for (const auto& [bucket, count] : histogram.buckets) {
    cumulative_count += count;
    if (cumulative_count >= quantile * histogram.total && bucket != kInfiniteBucket) {
      return get_bucket_latency(bucket).count() / 1000.0;
    }
  }
  return nullptr;
}

Json describe_latency(const Histogram& histogram) {
  return {{"p50_ms", get_quantile_ms(histogram, 0.5)},
          {"p99_ms", get_quantile_ms(histogram, 0.99)},
          {"p999_ms", get_quantile_ms(histogram, 0.999)},
          {"max_ms", get_quantile_ms(histogram, 1)}};
}

Json list_finite_buckets(const Histogram& histogram) {
  Json rows = Json::array();
  for (const auto& [bucket, count] : histogram.buckets) {
    if (bucket == kInfiniteBucket) continue;
    rows.push_back({get_bucket_latency(bucket).count() / 1000.0, count});
  }
  return rows;
}

std::string get_error_name(std::int16_t code) {
  if (code == kConnectionLost) return "connection_lost";
  if (code == kRequestTimeout) return "request_timeout";
  return fmt::format("code_{}", code);
}

}  // namespace

Json Summary::build_json(Duration duration, bool has_histogram) const {
  std::map<Metric, Histogram> metrics;
  for (const auto& [bits, count] : samples_) {
    const SampleKey key = unpack_key(bits);
    metrics[key.metric].buckets[key.bucket] = count;
    metrics[key.metric].total += count;
  }
  Json errors = Json::object();
  for (const auto& [code, count] : metrics[Metric::kError].buckets) {
    errors[get_error_name(static_cast<std::int16_t>(code))] = count;
  }
  const Histogram& appends = metrics[Metric::kAppendLatency];
  const auto failures = appends.buckets.find(kInfiniteBucket);
  const std::uint64_t failed_count = failures != appends.buckets.end() ? failures->second : 0;
  const auto get_rate = [&](std::uint64_t count) {
    return duration > 0s ? std::llround(count / (duration / 1.0s)) : 0;
  };
  Json summary = {
      {"acknowledged_count", appends.total - failed_count},
      {"failed_count", failed_count},
      {"appends_per_second", get_rate(appends.total - failed_count)},
      {"append_latency", describe_latency(appends)},
      {"longest_stall_ms", get_quantile_ms(metrics[Metric::kAppendStall], 1)},
      {"request_count", metrics[Metric::kRequestCount].total},
      {"retry_count", metrics[Metric::kRetryCount].total},
      {"error_count", metrics[Metric::kError].total},
      {"errors", errors},
      {"lateness", describe_latency(metrics[Metric::kLateness])},
      {"read_count", metrics[Metric::kDeliveryLatency].total},
      {"read_bytes", metrics[Metric::kDeliveredBytes].total},
      {"delivery_latency", describe_latency(metrics[Metric::kDeliveryLatency])},
      {"longest_consumer_stall_ms", get_quantile_ms(metrics[Metric::kDeliveryStall], 1)},
      {"replayed_count", metrics[Metric::kReplayedRecordCount].total},
      {"replayed_bytes", metrics[Metric::kReplayedBytes].total}};
  if (has_histogram) summary["append_histogram"] = list_finite_buckets(appends);
  return summary;
}

}  // namespace vrlog::bench
