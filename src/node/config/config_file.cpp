#include "node/config/config_file.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <filesystem>
#include <sstream>
#include <vector>

#include "node/config/toml.h"

#include <fstream>

namespace vrlog::node {
namespace {

constexpr std::uintmax_t kMaxFileSize = 1U << 20U;

Result<std::string> format_toml_value(const toml::node& value) {
  if (value.is_string()) return value.as_string()->get();
  if (value.is_integer()) return fmt::format("{}", value.as_integer()->get());
  if (value.is_floating_point()) return fmt::format("{}", value.as_floating_point()->get());
  if (value.is_boolean()) return fmt::format("{}", value.as_boolean()->get());
  if (value.is_array()) {
    std::vector<std::string> elements;
    for (const toml::node& element : *value.as_array()) {
      elements.push_back(TRY(format_toml_value(element)));
    }
    return fmt::format("{}", fmt::join(elements, ","));
  }
  return make_error(ErrorCode::kRefused, "{}",
                    value.is_table() ? "tables are not used; write every setting at the top level"
                                     : "no setting takes a date or a time");
}

// Whether that line of content would be invalid also by itself, and quotes nothing.
bool may_lack_quotes(std::string_view content, std::size_t line_number) {
  const std::vector<std::string> lines = absl::StrSplit(std::string(content), '\n');
  const std::string line = lines.at(std::min(line_number, lines.size()) - 1) + '\n';
  return line.find_first_of("\"'[") == std::string::npos && !toml::parse(line);
}

}  // namespace

Result<std::string> read_config_text(const std::string& path) {
  std::error_code error;
  const std::uintmax_t file_size = std::filesystem::file_size(path, error);
  if (error) return make_error(ErrorCode::kRefused, "cannot read {}: {}", path, error.message());
  if (file_size > kMaxFileSize) {
    return make_error(ErrorCode::kRefused, "{}: size={} exceeds the limit of {} bytes", path,
                      file_size, kMaxFileSize);
  }
  std::ifstream file(path, std::ios::binary);
  if (!file)
    return make_error(ErrorCode::kRefused, "{}: File could not be opened for reading", path);
  return std::string(std::istreambuf_iterator<char>(file), {});
}

Result<Assignments> parse_config_text(std::string_view content, const std::string& path) {
  const toml::parse_result document = toml::parse(content, std::string_view(path));
  if (!document) {
    const toml::parse_error& cause = document.error();
    if (!cause.source().begin) {
      return make_error(ErrorCode::kRefused, "{}: {}", path, cause.description());
    }
    const std::size_t line_number = cause.source().begin.line;
    return make_error(ErrorCode::kRefused, "{}:{}: {} (the file is UTF-8 TOML{})", path,
                      line_number, cause.description(),
                      may_lack_quotes(content, line_number)
                          ? R"(: text, durations and sizes need quotes, as in "30d" or "1GiB")"
                          : "");
  }
  Assignments assignments;
  for (const auto& [key, value] : document.table()) {
    const std::string origin = fmt::format("{}:{}", path, key.source().begin.line);
    const auto text = format_toml_value(value);
    if (!text) {
      return make_error(ErrorCode::kRefused, "{}: {:?}: {}", origin, key.str(),
                        text.error().message);
    }
    if (const toml::array* paths = value.as_array();
        key == "data_directories" && paths != nullptr && !paths->empty() &&
        std::ranges::count(*text, ',') >= std::ssize(*paths)) {
      return make_error(ErrorCode::kRefused, "{}: data_directories: a path contains a comma",
                        origin);
    }
    assignments[std::string(key.str())] = {
        .text = *text,
        .origin = origin,
        .base_directory = std::filesystem::absolute(path).parent_path(),
        .is_array = value.is_array()};
  }
  return assignments;
}

std::string quote_toml_string(const std::string& text) {
  const toml::value<std::string> value(text);
  std::ostringstream output;
  output << toml::toml_formatter(value, toml::format_flags::allow_unicode_strings);
  return output.str();
}

}  // namespace vrlog::node
