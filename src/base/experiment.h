#pragma once

#include <filesystem>

namespace vrlog {

// A prototype is enabled by an upper-case letter in the name of the executable.
inline bool is_prototype_enabled(char letter) {
  static const std::string name = std::filesystem::read_symlink("/proc/self/exe").filename();
  return name.find(letter) != std::string::npos;
}

}  // namespace vrlog
