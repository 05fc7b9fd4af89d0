#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include <cmath>

#include "bench/report/render.h"

namespace vrlog::bench {
namespace {

constexpr double kLeft = 80;
constexpr double kRight = 940;
constexpr double kTop = 70;
constexpr double kLatencyBottom = 330;
constexpr double kRateTop = 355;
constexpr double kBottom = 435;

struct Series {
  const char* name;
  const char* json_pointer;
  const char* color;
};

constexpr std::array kLatencySeries = {
    Series{"append max", "/append_latency/max_ms", "#d55e00"},
    Series{"consumer p99", "/delivery_latency/p99_ms", "#cc79a7"},
    Series{"append p99", "/append_latency/p99_ms", "#0072b2"},
    Series{"append p50", "/append_latency/p50_ms", "#009e73"}};
constexpr Series kRateSeries{"appends/s", "/appends_per_second", "#444"};

struct Axis {
  double min;
  double max;
  double min_pixel;
  double max_pixel;
  bool is_logarithmic = false;

  double get_pixel(double value) const {
    value = std::clamp(value, min, max);
    const double fraction =
        is_logarithmic ? std::log(value / min) / std::log(max / min) : (value - min) / (max - min);
    return std::lerp(min_pixel, max_pixel, fraction);
  }
};

// Returns the (time, value) points that have a value.
std::vector<std::pair<double, double>> get_points(const Json& timeline, const Series& series) {
  const Json::json_pointer pointer(series.json_pointer);
  std::vector<std::pair<double, double>> points;
  for (const Json& point : timeline) {
    if (point[pointer].is_number()) points.emplace_back(point["time_s"], point[pointer]);
  }
  return points;
}

// Returns the lowest of 1, 2, 5, 10, 20, ... that is at least value.
double round_up_to_tick(double value) {
  const double magnitude = std::pow(10, std::floor(std::log10(std::max(value, 1.0))));
  for (const double factor : {1, 2, 5}) {
    if (factor * magnitude >= value) return factor * magnitude;
  }
  return 10 * magnitude;
}

std::string draw_text(double x, double y, std::string_view anchor, std::string text) {
  std::ranges::replace_if(text, [](unsigned char byte) { return byte < ' '; }, ' ');
  return fmt::format("<text x='{:.1f}' y='{:.1f}' text-anchor='{}'>{}</text>\n", x, y, anchor,
                     absl::StrReplaceAll(text, {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}}));
}

std::string draw_grid_line(double y, const std::string& label) {
  return fmt::format("<path d='M{} {:.1f}H{}' stroke='#ddd'/>\n", kLeft, y, kRight) +
         draw_text(kLeft - 6, y + 4, "end", label);
}

std::string draw_series(const Json& timeline, const Series& series, const Axis& time_axis,
                        const Axis& axis) {
  std::string svg = fmt::format("<polyline fill='none' stroke='{}' points='", series.color);
  for (const auto& [time, value] : get_points(timeline, series)) {
    svg += fmt::format("{:.1f},{:.1f} ", time_axis.get_pixel(time), axis.get_pixel(value));
  }
  return svg + "'/>\n";
}

std::string draw_latency_panel(const Json& timeline, const Axis& time_axis) {
  Axis axis{0.1, 10, kLatencyBottom, kTop, true};
  for (const Series& series : kLatencySeries) {
    for (const auto& [time, value] : get_points(timeline, series)) {
      while (axis.max < value) axis.max *= 10;
    }
  }
  std::string svg;
  for (int exponent = -1; std::pow(10, exponent) <= axis.max; ++exponent) {
    const double value = std::pow(10, exponent);
    svg += draw_grid_line(axis.get_pixel(value), fmt::format("{:g} ms", value));
  }
  double legend_x = kRight;
  for (const Series& series : kLatencySeries) {
    svg += draw_series(timeline, series, time_axis, axis);
    svg += fmt::format("<g fill='{}'>{}</g>\n", series.color,
                       draw_text(legend_x, 18, "end", series.name));
    legend_x -= 105;
  }
  return svg;
}

std::string draw_rate_panel(const Json& timeline, const Axis& time_axis) {
  Axis axis{0, 1, kBottom, kRateTop};
  for (const auto& [time, value] : get_points(timeline, kRateSeries)) {
    axis.max = std::max(axis.max, round_up_to_tick(value));
  }
  return draw_grid_line(kBottom, "0") +
         draw_grid_line(kRateTop, fmt::format("{:.0f}/s", axis.max)) +
         draw_series(timeline, kRateSeries, time_axis, axis);
}

// Labels go into the first of three rows that has room, and are omitted if none has.
std::string draw_events(const Json& events, const Axis& time_axis) {
  constexpr double kCharacterWidth = 7;
  std::array<double, 3> row_ends{};
  std::string svg;
  for (const Json& event : events) {
    const double x = time_axis.get_pixel(event["start_s"]);
    svg += fmt::format(
        "<rect x='{:.1f}' y='{}' width='{:.1f}' height='{}' fill='#e69f00' opacity='0.25'/>\n", x,
        kTop, std::max(2.0, time_axis.get_pixel(event["end_s"]) - x), kBottom - kTop);
    auto* const row = std::ranges::find_if(row_ends, [&](double end) { return end <= x; });
    if (row == row_ends.end()) continue;
    const std::string label = event["label"];
    *row = x + (kCharacterWidth * (label.size() + 1));
    svg += draw_text(x, kTop - 5 - (14 * (row - row_ends.begin())), "start", label);
  }
  return svg;
}

}  // namespace

std::string render_timeline_plot(const Json& report) {
  const double duration = std::max(report["duration_s"].get<double>(), 1.0);
  const Axis time_axis{0, duration, kLeft, kRight};
  Json load_timeline = Json::array();
  for (const Json& point : report["timeline"]) {
    if (point["time_s"] < duration) load_timeline.push_back(point);
  }
  std::string svg =
      "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 960 460' font-family='sans-serif' "
      "font-size='12'>\n<rect width='960' height='460' fill='white'/>\n";
  svg += draw_text(kLeft, 18, "start",
                   "Latency and appends per second, topic " + report["topic"].get<std::string>());
  svg += draw_events(report["events"], time_axis);
  // Appends that complete after the end of the load appear at the right edge.
  svg += draw_latency_panel(report["timeline"], time_axis);
  svg += draw_rate_panel(load_timeline, time_axis);
  const auto step = static_cast<std::int64_t>(round_up_to_tick(duration / 12));
  for (std::int64_t time = 0; time <= duration; time += step) {
    svg += draw_text(time_axis.get_pixel(time), kBottom + 16, "middle", fmt::format("{} s", time));
  }
  return svg + "</svg>\n";
}

}  // namespace vrlog::bench
