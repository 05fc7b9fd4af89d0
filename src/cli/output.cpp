#include "cli/output.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

namespace vrlog::cli {
namespace {

std::string format_remaining_time(std::int64_t time_ms) {
  const std::int64_t seconds = (time_ms + 999) / 1000;
  if (seconds < 120) return fmt::format("{}s", seconds);
  const std::int64_t minutes = (seconds + 30) / 60;
  return minutes < 60 ? fmt::format("{}m", minutes)
                      : fmt::format("{}h{:02}m", minutes / 60, minutes % 60);
}

}  // namespace

void print_json(const Json& value) {
  fmt::print("{}\n", value.dump(2, ' ', false, Json::error_handler_t::replace));
}

void print_result(const Arguments& arguments, const Json& result,
                  const std::function<void(const Json&)>& print_text) {
  if (arguments.is_enabled("--json")) {
    print_json(result);
  } else {
    print_text(result);
  }
}

std::string format_value(const Json& value) {
  if (value.empty()) return "-";
  if (value.is_boolean()) return value.get<bool>() ? "yes" : "no";
  if (value.is_number()) return value.dump();
  if (value.is_string()) {
    const auto& text = value.get_ref<const std::string&>();
    if (text.empty()) return "-";
    return std::ranges::all_of(text, absl::ascii_isprint) ? text : fmt::format("{:?}", text);
  }
  std::vector<std::string> elements;
  for (const auto& [key, element] : value.items()) {
    elements.push_back((value.is_object() ? format_value(key) + "=" : "") + format_value(element));
  }
  return fmt::to_string(fmt::join(elements, value.is_object() ? " " : ","));
}

std::string format_field(const std::string& key, const Json& value) {
  const bool is_size = (key == "bytes" || key.ends_with("_bytes")) && value.is_number();
  return is_size ? format_bytes(value) : format_value(value);
}

std::string describe_remaining_time(const Json& progress) {
  const Json& time_ms = progress.at("remaining_ms");
  return time_ms.is_null() ? "" : fmt::format(", about {} left", format_remaining_time(time_ms));
}

std::string format_ranges(std::vector<std::int64_t> integers) {
  constexpr std::size_t kMaxTextSize = 40;
  std::ranges::sort(integers);
  std::string text;
  for (std::size_t first = 0, last = 0; first < integers.size(); first = ++last) {
    if (text.size() > kMaxTextSize) {
      return fmt::format("{} and {} more", text, integers.size() - first);
    }
    while (last + 1 < integers.size() && integers[last + 1] == integers[last] + 1) ++last;
    text += fmt::format("{}{}", text.empty() ? "" : ",", integers[first]);
    if (last > first) text += fmt::format("-{}", integers[last]);
  }
  return text.empty() ? "-" : text;
}

void print_table(const std::vector<Row>& rows) {
  std::map<std::size_t, std::size_t> widths;
  for (const Row& row : rows) {
    for (std::size_t index = 0; index < row.size(); ++index) {
      widths[index] = std::max(widths[index], row[index].size());
    }
  }
  for (const Row& row : rows) {
    for (std::size_t index = 0; index + 1 < row.size(); ++index) {
      fmt::print("{:{}}  ", row[index], widths[index]);
    }
    fmt::print("{}\n", row.back());
  }
}

void print_objects(const Json& objects, const std::vector<std::string>& keys) {
  std::vector<Row> rows(1);
  for (const std::string& key : keys) rows[0].push_back(absl::AsciiStrToUpper(key));
  for (const Json& object : objects) {
    Row& row = rows.emplace_back();
    for (const std::string& key : keys) row.push_back(format_field(key, object.value(key, Json())));
  }
  print_table(rows);
}

void print_first_objects(const Json& objects, const std::vector<std::string>& keys,
                         std::size_t max_count) {
  if (objects.empty()) return;
  fmt::print("\n");
  print_objects(Json(objects.begin(), objects.begin() + std::min(objects.size(), max_count)), keys);
  if (objects.size() > max_count) fmt::print("... and {} more\n", objects.size() - max_count);
}

void print_first_lines(const Json& values, std::size_t max_count) {
  for (std::size_t index = 0; index < std::min(values.size(), max_count); ++index) {
    fmt::print("  {}\n", format_value(values[index]));
  }
  if (values.size() > max_count) fmt::print("  ... and {} more\n", values.size() - max_count);
}

void print_hints(const Json& response) {
  for (const Json& hint : response.value("hints", Json::array()))
    fmt::print("Hint: {}\n", format_value(hint));
}

void print_fields(const Json& object) {
  std::vector<Row> rows;
  for (const auto& [key, value] : object.items()) rows.push_back({key, format_field(key, value)});
  print_table(rows);
}

}  // namespace vrlog::cli
