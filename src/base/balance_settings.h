#pragma once

#include <string_view>

namespace vrlog {

// The cluster setting that enables automatic balancing.
inline constexpr const char* kAutoBalanceSetting = "auto.balance.enable";

// Whether name is kAutoBalanceSetting, or another cluster setting of automatic balancing.
constexpr bool is_auto_balance_setting(std::string_view name) {
  return name.starts_with("auto.balance.");
}

}  // namespace vrlog
