#pragma once

#include <cstddef>
#include <cstdlib>

namespace vrlog {

// Returns a parameter of the prototypes in journal/rebuild-beside-appends.md.
inline std::size_t get_prototype_parameter(const char* name, std::size_t default_value) {
  const char* text = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return text != nullptr ? std::strtoull(text, nullptr, 10) : default_value;
}

}  // namespace vrlog
