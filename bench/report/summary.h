#pragma once

#include <nlohmann/json_fwd.hpp>

#include "bench/history/samples.h"

namespace vrlog::bench {

using Json = nlohmann::ordered_json;

// The sum of any set of samples.
class Summary {
 public:
  void add_sample(SampleKey key, std::uint64_t count) {
    key.partition = 0;
    samples_[pack_key(key)] += count;
  }

  // duration is the divisor of the rates. A latency is null if it is infinite or has no sample.
  Json build_json(Duration duration, bool has_histogram = false) const;

 private:
  Samples samples_;
};

}  // namespace vrlog::bench
