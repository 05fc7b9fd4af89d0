#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/time.h"
#include "control/reports.h"

namespace vrlog::node {

// The exponentially weighted bytes a second of each group.
class TrafficAverage {
 public:
  // Starts a sample of sample_duration. Older ones lose weight with time_constant.
  void start_sample(Duration sample_duration, Duration time_constant);
  void add_bytes(GroupId group, std::uint64_t size) {
    rates_[group] += rate_per_byte_ * static_cast<double>(size);
  }
  control::TrafficReport make_report() const;

 private:
  absl::flat_hash_map<GroupId, double> rates_;
  double rate_per_byte_ = 0;
};

}  // namespace vrlog::node
