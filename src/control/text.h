#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>

namespace vrlog::control {

std::string join_values(const auto& values, std::string_view separator) {
  return fmt::format("{}", fmt::join(values, separator));
}

}  // namespace vrlog::control
