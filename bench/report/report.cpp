#include "bench/report/report.h"

#include <absl/strings/ascii.h>
#include <nlohmann/json.hpp>

#include <map>

#include "bench/history/compact_encoding.h"

namespace vrlog::bench {
namespace {

constexpr std::int64_t kSampleIntervalMs = kSampleInterval.count();
constexpr std::int64_t kMaxTimelineLength = 1000;

Result<Event> parse_event(const std::string& line) {
  try {
    const Json object = Json::parse(line);
    Event event{.label = object.at("label"), .start_ms = object.at("start_ms")};
    event.end_ms = object.value("end_ms", event.start_ms);
    for (const auto& [key, value] : object.items()) {
      if (key == "partitions") {
        event.partitions = {value.get<std::set<std::uint32_t>>()};
      } else if (key != "label" && key != "start_ms" && key != "end_ms") {
        return make_error(ErrorCode::kInvalidArgument, "unknown key={:?}", key);
      }
    }
    if (event.start_ms >= 0 && event.end_ms >= event.start_ms) return event;
    return make_error(ErrorCode::kInvalidArgument, "start_ms={} is outside [0, end_ms={}]",
                      event.start_ms, event.end_ms);
  } catch (const Json::exception& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}", error.what());
  }
}

Json describe_check(const CheckResult& check) {
  Json violations;
  for (std::size_t index = 0; index < kViolationNames.size(); ++index) {
    violations[std::string(kViolationNames[index])] = check.violation_counts[index];
  }
  return {{"violation_count", check.get_violation_count()},
          {"violations", violations},
          {"examples", check.examples},
          {"sent_count", check.sent_count},
          {"acknowledged_count", check.acknowledged_count},
          {"verified_count", check.verified_count},
          {"expired_count", check.expired_count},
          {"read_count", check.read_count},
          {"foreign_count", check.foreign_count}};
}

// The samples of a set of intervals.
struct Window {
  Summary summary;
  std::set<std::int64_t> interval_starts;
};

// Adds each sample to every summary that covers it.
class Aggregator {
 public:
  Aggregator(const ReportOptions& options, std::int64_t start_ms, std::int64_t end_ms)
      : options_(options),
        start_ms_(start_ms),
        end_ms_(end_ms),
        timeline_interval_ms_(options.timeline_interval / 1ms),
        event_windows_(options.events.size()) {
    if (timeline_interval_ms_ != 0) return;
    const std::int64_t interval_count = (end_ms - start_ms) / kSampleIntervalMs;
    timeline_interval_ms_ = kSampleIntervalMs * (1 + (interval_count / kMaxTimelineLength));
  }

  Result<> add_chunk(const SampleChunk& chunk) {
    if (chunk.start_ms < start_ms_) return {};
    const std::vector<std::size_t> event_indexes = assign_interval(chunk.start_ms);
    Window& point = timeline_[(chunk.start_ms - start_ms_) / timeline_interval_ms_];
    point.interval_starts.insert(chunk.start_ms);
    return decode_samples(chunk.samples, [&](SampleKey key, std::uint64_t count) {
      if (!is_selected(options_.partitions, key)) return;
      total_.add_sample(key, count);
      point.summary.add_sample(key, count);
      if (key.partition != kNoPartition) partitions_[key.partition].add_sample(key, count);
      if (chunk.start_ms < end_ms_) before_drain_.add_sample(key, count);
      if (event_indexes.empty()) steady_.summary.add_sample(key, count);
      bool is_affected = false;
      for (const std::size_t index : event_indexes) {
        if (!is_selected(options_.events[index].partitions, key)) continue;
        event_windows_[index].summary.add_sample(key, count);
        is_affected = true;
      }
      if (is_affected) affected_.summary.add_sample(key, count);
    });
  }

  void add_summaries(Json& report) const {
    const std::chrono::milliseconds duration(end_ms_ - start_ms_);
    report["total"] = total_.build_json(duration, options_.has_histograms);
    // A backlog that drains after the load has ended is not throughput.
    report["total"]["appends_per_second"] =
        before_drain_.build_json(duration)["appends_per_second"];
    report["steady"] = describe_window(steady_);
    report["affected"] = describe_window(affected_);
    for (const char* list : {"events", "partitions", "timeline"}) report[list] = Json::array();
    const auto add_row = [&](const char* list, Json row, const Json& summary) {
      row.update(summary);
      report[list].push_back(std::move(row));
    };
    for (std::size_t index = 0; index < event_windows_.size(); ++index) {
      const Event& event = options_.events[index];
      add_row("events",
              {{"label", event.label},
               {"start_s", (event.start_ms - start_ms_) / 1000.0},
               {"end_s", (event.end_ms - start_ms_) / 1000.0}},
              describe_window(event_windows_[index]));
    }
    for (const auto& [partition, summary] : partitions_) {
      add_row("partitions", {{"partition", partition}},
              summary.build_json(duration, options_.has_histograms));
    }
    for (const auto& [index, point] : timeline_) {
      add_row("timeline", {{"time_s", index * timeline_interval_ms_ / 1000.0}},
              describe_window(point));
    }
  }

 private:
  Json describe_window(const Window& window) const {
    return window.summary.build_json(kSampleInterval * window.interval_starts.size(),
                                     options_.has_histograms);
  }

  static bool is_selected(const PartitionFilter& filter, SampleKey key) {
    return key.partition == kNoPartition || filter.contains(key.partition);
  }

  // Adds the interval to the windows that it overlaps, and returns the indexes of their events.
  std::vector<std::size_t> assign_interval(std::int64_t start_ms) {
    std::vector<std::size_t> event_indexes;
    for (std::size_t index = 0; index < event_windows_.size(); ++index) {
      const Event& event = options_.events[index];
      if (start_ms > event.end_ms || start_ms + kSampleIntervalMs <= event.start_ms) continue;
      event_indexes.push_back(index);
      event_windows_[index].interval_starts.insert(start_ms);
    }
    (event_indexes.empty() ? steady_ : affected_).interval_starts.insert(start_ms);
    return event_indexes;
  }

  const ReportOptions& options_;
  std::int64_t start_ms_;
  std::int64_t end_ms_;
  std::int64_t timeline_interval_ms_;
  Summary total_;
  Summary before_drain_;
  Window steady_;
  Window affected_;
  std::vector<Window> event_windows_;
  std::map<std::uint32_t, Summary> partitions_;
  std::map<std::int64_t, Window> timeline_;
};

}  // namespace

Result<std::vector<Event>> parse_events(std::istream& input) {
  std::vector<Event> events;
  std::string line;
  for (std::size_t line_number = 1; std::getline(input, line); ++line_number) {
    if (absl::StripAsciiWhitespace(line).empty()) continue;
    Result<Event> event = parse_event(line);
    if (!event) {
      return make_error(event.error().code, "line {}: {}", line_number, event.error().message);
    }
    events.push_back(*std::move(event));
  }
  return events;
}

Result<Json> build_report(const History& history, const std::optional<CheckResult>& check,
                          const ReportOptions& options) {
  // A run that only reads has no duration, and does not extend the measured interval.
  RunInfo merged = history.runs.at(0);
  for (const RunInfo& run : history.runs) {
    if (merged.error.empty()) merged.error = run.error;
    if (run.start_ms == run.end_ms) continue;
    const bool is_first = merged.start_ms == merged.end_ms;
    merged.start_ms = is_first ? run.start_ms : std::min(merged.start_ms, run.start_ms);
    merged.end_ms = is_first ? run.end_ms : std::max(merged.end_ms, run.end_ms);
  }
  Aggregator aggregator(options, merged.start_ms, merged.end_ms);
  for (const SampleChunk& chunk : history.sample_chunks) TRY(aggregator.add_chunk(chunk));

  Json report = {{"ok", merged.error.empty() && (!check || check->get_violation_count() == 0)},
                 {"error", merged.error.empty() ? Json() : Json(merged.error)},
                 {"topic", merged.topic},
                 {"start_ms", merged.start_ms},
                 {"duration_s", (merged.end_ms - merged.start_ms) / 1000.0},
                 {"check", check ? describe_check(*check) : Json()}};
  aggregator.add_summaries(report);
  return report;
}

}  // namespace vrlog::bench
