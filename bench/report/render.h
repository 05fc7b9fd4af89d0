#pragma once

#include <string>

#include "bench/report/summary.h"

// report is a result of build_report.
namespace vrlog::bench {

// summary covers the last interval of a load that has run for elapsed_time.
std::string render_progress_line(const Summary& summary, Duration interval, Duration elapsed_time);

std::string render_text_report(const Json& report);

// Returns an SVG document of latency and throughput over time, with the events marked.
std::string render_timeline_plot(const Json& report);

}  // namespace vrlog::bench
