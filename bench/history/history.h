#pragma once

#include <fstream>
#include <string>
#include <variant>
#include <vector>

#include "format/envelope.h"

// A history file is a sequence of checksummed frames. Its last frame is a RunInfo.
namespace vrlog::bench {

BOOST_DEFINE_FIXED_ENUM_CLASS(RangeKind, std::uint8_t, kSent, kAcknowledged, kRead)

struct RangeChunk {
  static constexpr format::FrameType kFrameType{0xbe01};

  RangeKind kind = RangeKind::kSent;
  std::uint32_t partition = 0;
  // Identifies a consumer. Its chunks and their ranges are in the order in which it read them.
  std::uint64_t consumer = 0;
  // From RangeEncoder.
  Buffer ranges;

  static void visit_fields(auto& self, auto& field) {
    field("kind", self.kind);
    field("partition", self.partition);
    field("consumer", self.consumer);
    field("ranges", self.ranges);
  }
};

// Measurements that completed within kSampleInterval of start_ms. All times are Unix times.
struct SampleChunk {
  static constexpr format::FrameType kFrameType{0xbe02};

  std::int64_t start_ms = 0;
  // From encode_samples.
  Buffer samples;

  static void visit_fields(auto& self, auto& field) {
    field("start_ms", self.start_ms);
    field("samples", self.samples);
  }
};

struct RunInfo {
  static constexpr format::FrameType kFrameType{0xbe03};

  std::string topic;
  std::uint32_t generator = 0;
  // From the end of the warm-up to the end of the load.
  std::int64_t start_ms = 0;
  std::int64_t end_ms = 0;
  // Why the run ended early or did not drain. Empty if it completed.
  std::string error;

  static void visit_fields(auto& self, auto& field) {
    field("topic", self.topic);
    field("generator", self.generator);
    field("start_ms", self.start_ms);
    field("end_ms", self.end_ms);
    field("error", self.error);
  }
};

using HistoryFrame = std::variant<RangeChunk, SampleChunk, RunInfo>;

// What one or more runs on one topic recorded.
struct History {
  std::vector<RangeChunk> range_chunks;
  std::vector<SampleChunk> sample_chunks;
  std::vector<RunInfo> runs;

  void add_frame(HistoryFrame frame);
  // Adds the frames of one complete file.
  Result<> add_file_content(Buffer content);
};

// Maps the files into memory, so they may exceed it.
Result<History> load_histories(const std::vector<std::string>& paths);

class HistoryWriter {
 public:
  // Without this call, the history stays in memory.
  Result<> open_file(const std::string& path);
  void write_frame(HistoryFrame frame);
  Result<History> finish_history(RunInfo run);

 private:
  Result<> check_file() const;

  std::string path_;
  std::ofstream file_;
  History history_;
};

}  // namespace vrlog::bench
