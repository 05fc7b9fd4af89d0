#include "node/load/traffic_average.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace vrlog::node {
namespace {

// A group with fewer bytes a second loses its entry.
constexpr double kMinRate = 1;

}  // namespace

void TrafficAverage::start_sample(Duration sample_duration, Duration time_constant) {
  const double seconds = sample_duration / 1.0s;
  const double decay = std::exp(-seconds / (time_constant / 1.0s));
  rate_per_byte_ = (1 - decay) / seconds;
  absl::erase_if(rates_, [decay](auto& entry) { return (entry.second *= decay) < kMinRate; });
}

control::TrafficReport TrafficAverage::make_report() const {
  std::vector<std::pair<std::uint64_t, GroupId>> rates;
  rates.reserve(rates_.size());
  for (const auto& [group, rate] : rates_) rates.emplace_back(std::llround(rate), group);
  const std::size_t listed_count = std::min(rates.size(), control::TrafficReport::kMaxGroupCount);
  // The order of rates_ differs between runs, and must not reach the report.
  std::ranges::partial_sort(rates, rates.begin() + listed_count, std::greater{});
  control::TrafficReport report;
  for (const auto& [rate, group] : rates) {
    if (report.busiest_groups.size() < listed_count) {
      report.busiest_groups.push_back({group, rate});
    } else {
      report.other_rate += rate;
    }
  }
  return report;
}

}  // namespace vrlog::node
