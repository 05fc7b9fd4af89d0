#include <nlohmann/json.hpp>

#include "bench/report/report.h"

// The quarters of the input are the sent, acknowledged and read ranges, and the samples.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace vrlog::bench;
  const auto input = vrlog::Buffer::copy_from({data, size});
  const auto get_quarter = [&](std::size_t index) {
    return input.slice(index * (size / 4), size / 4);
  };
  (void)History().add_file_content(input);
  const History history{.range_chunks = {{RangeKind::kSent, 0, 0, get_quarter(0)},
                                         {RangeKind::kAcknowledged, 0, 0, get_quarter(1)},
                                         {RangeKind::kRead, 0, 0, get_quarter(2)}},
                        .sample_chunks = {{0, get_quarter(3)}},
                        .runs = {{.end_ms = 1000}}};
  (void)build_report(history, check_history(history).value_or(CheckResult{}), {});
  return 0;
}
