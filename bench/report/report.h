#pragma once

#include <istream>
#include <optional>
#include <string>
#include <vector>

#include "bench/history/checker.h"
#include "bench/report/summary.h"

namespace vrlog::bench {

// Something that happened to the cluster between two Unix times, and the partitions that it
// affects.
struct Event {
  std::string label;
  std::int64_t start_ms = 0;
  std::int64_t end_ms = 0;
  PartitionFilter partitions;
};

// Each line is a JSON object with label, start_ms, and optionally end_ms and partitions.
Result<std::vector<Event>> parse_events(std::istream& input);

struct ReportOptions {
  // Restricts all measurements, but not the check.
  PartitionFilter partitions;
  std::vector<Event> events;
  // A multiple of kSampleInterval. 0 selects the shortest that gives at most 1,000 points.
  Duration timeline_interval{};
  // Turn it on to merge the percentiles of several reports. It is off because it enlarges every
  // row. See journal/design/load-generator.md.
  bool has_histograms = false;
};

// docs/reference/benchmarking.md describes the fields. check is absent if the history was not
// checked.
Result<Json> build_report(const History& history, const std::optional<CheckResult>& check,
                          const ReportOptions& options);

}  // namespace vrlog::bench
