#pragma once

#include <map>
#include <string>

#include "base/result.h"

namespace vrlog::node {

// The value of one key, in the text form that the setting's flag takes.
struct Assignment {
  std::string text;
  // "path:line" or the flag, for error messages.
  std::string origin;
  // The directory that a relative path in text starts from.
  std::string base_directory;
  bool is_array = false;
};

using Assignments = std::map<std::string, Assignment>;

// Parses a TOML file of top-level keys. It does not check their names.
Result<std::string> read_config_text(const std::string& path);
Result<Assignments> parse_config_text(std::string_view content, const std::string& path);

// Returns text as a TOML string literal.
std::string quote_toml_string(const std::string& text);

}  // namespace vrlog::node
