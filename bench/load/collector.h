#pragma once

#include <map>
#include <string>

#include "bench/load/recorder.h"
#include "bench/report/summary.h"

namespace vrlog::bench {

// Merges what all threads record and writes it to the history, on a loop that generates no load.
class Collector final : public RecorderSink {
 public:
  Collector(io::EventLoop& loop, HistoryWriter& writer) : loop_(loop), writer_(writer) {}

  void submit_ranges(RangeChunk chunk) override;
  void submit_samples(Timestamp interval_start, Samples samples) override;
  void submit_error(std::string message, bool is_fatal) override;

  // Writes the intervals that start before end_time to the history, and returns their sum.
  Summary flush_intervals(Timestamp end_time);
  // Each is empty if there was none.
  const std::string& get_fatal_error() const { return fatal_error_; }
  const std::string& get_last_error() const { return last_error_; }

 private:
  io::EventLoop& loop_;
  HistoryWriter& writer_;
  std::map<Timestamp, Samples> intervals_;
  std::string fatal_error_;
  std::string last_error_;
};

}  // namespace vrlog::bench
