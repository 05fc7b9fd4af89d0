#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "node/config/config.h"

namespace vrlog::node {

inline constexpr std::string_view kTextType = "TEXT";
inline constexpr std::string_view kPathType = "PATH";
inline constexpr std::string_view kPathListType = "PATH,...";
inline constexpr std::string_view kBooleanType = "BOOLEAN";
inline constexpr std::string_view kAddressListType = "ADDRESS,...";

// Converts one field of a NodeConfig from and to text.
struct FieldBinding {
  std::string type_name;
  std::function<Result<>(std::string_view)> parse_value;
  std::function<std::string()> format_value;
};

// A key of node.toml, which is also a flag of `node start`.
struct Setting {
  std::string name;
  FieldBinding field;
  std::string description;
};

// Returns all settings, bound to config, which must outlive them.
std::vector<Setting> bind_settings(NodeConfig& config);

NodeConfig make_default_config(Profile profile);

}  // namespace vrlog::node
