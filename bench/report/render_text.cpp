#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "bench/report/render.h"

namespace vrlog::bench {
namespace {

std::string format_ms(const Json& value) {
  return value.is_null() ? "-" : fmt::format("{:.2f}", value.get<double>());
}

std::string format_row(std::string_view name, const Json& latency, const Json& stall) {
  return fmt::format("{:<24} {:>9} {:>9} {:>9} {:>9} {:>14}\n", name, format_ms(latency["p50_ms"]),
                     format_ms(latency["p99_ms"]), format_ms(latency["p999_ms"]),
                     format_ms(latency["max_ms"]), format_ms(stall));
}

std::string format_append_row(std::string_view name, const Json& summary) {
  return format_row(name, summary["append_latency"], summary["longest_stall_ms"]);
}

std::string format_load(const Json& report) {
  const Json& total = report["total"];
  std::string text = fmt::format(
      "{} appends in {} s: {} appends/s, {} failed, {} retries, {} errors{}\n\n",
      total["acknowledged_count"].dump(), report["duration_s"].dump(),
      total["appends_per_second"].dump(), total["failed_count"].dump(), total["retry_count"].dump(),
      total["error_count"].dump(), total["errors"].empty() ? "" : " " + total["errors"].dump());
  text += fmt::format("{:<24} {:>9} {:>9} {:>9} {:>9} {:>14}\n", "latency, ms", "p50", "p99",
                      "p99.9", "max", "longest stall");
  text += format_append_row("append", total);
  if (!report["events"].empty()) {
    text += format_append_row("  steady", report["steady"]);
    text += format_append_row("  affected", report["affected"]);
  }
  for (const Json& event : report["events"]) {
    text += format_append_row("    " + event["label"].dump(), event);
  }
  text += format_row("append to consumer", total["delivery_latency"],
                     total["longest_consumer_stall_ms"]);
  return text + format_row("generator lateness", total["lateness"], {}) + "\n";
}

std::string format_check(const Json& check) {
  if (check.is_null()) return "history: not checked\n";
  std::string text = fmt::format(
      "history: {} violations; {} records sent, {} acknowledged, {} verified, {} offsets read\n",
      check["violation_count"].dump(), check["sent_count"].dump(),
      check["acknowledged_count"].dump(), check["verified_count"].dump(),
      check["read_count"].dump());
  if (check["foreign_count"] != 0) {
    text += fmt::format("  {} records before the first acknowledged one have no valid checksum\n",
                        check["foreign_count"].dump());
  }
  for (const Json& example : check["examples"]) {
    text += fmt::format("  {}\n", example.get<std::string>());
  }
  return text;
}

}  // namespace

std::string render_progress_line(const Summary& summary, Duration interval, Duration elapsed_time) {
  const Json values = summary.build_json(interval);
  const Json& latency = values["append_latency"];
  return fmt::format(
      "{:>4} s {:>9} appends/s  p50 {:>6}  p99 {:>6}  max {:>7} ms {:>9} read  {} retries  {} "
      "errors",
      elapsed_time / 1s, values["appends_per_second"].dump(), format_ms(latency["p50_ms"]),
      format_ms(latency["p99_ms"]), format_ms(latency["max_ms"]),
      values["read_count"].get<std::uint64_t>() + values["replayed_count"].get<std::uint64_t>(),
      values["retry_count"].dump(), values["error_count"].dump());
}

std::string render_text_report(const Json& report) {
  std::string text = report["duration_s"] > 0 ? format_load(report) : "";
  text += format_check(report["check"]);
  if (report["error"].is_string()) {
    text += fmt::format("error: {}\n", report["error"].get<std::string>());
  }
  return text;
}

}  // namespace vrlog::bench
