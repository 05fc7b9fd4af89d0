#pragma once

#include <absl/strings/ascii.h>

#include <algorithm>
#include <string_view>

namespace vrlog {

inline constexpr std::size_t kMaxTopicNameLength = 249;

// Returns whether Kafka accepts name.
inline bool is_valid_topic_name(std::string_view name) {
  const auto is_valid_character = [](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '_' ||
           character == '-';
  };
  return !name.empty() && name.size() <= kMaxTopicNameLength && name != "." && name != ".." &&
         std::ranges::all_of(name, is_valid_character);
}

}  // namespace vrlog
