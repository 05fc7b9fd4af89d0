#include "base/probe.h"

namespace vrlog {
namespace {

std::map<std::string_view, std::atomic<std::uint64_t>>& get_registry() {
  static std::map<std::string_view, std::atomic<std::uint64_t>> registry;
  return registry;
}

}  // namespace

std::atomic<std::uint64_t>& register_probe(std::string_view name) noexcept {
  return get_registry()[name];
}

std::map<std::string_view, std::uint64_t> get_probe_counts() {
  return {get_registry().begin(), get_registry().end()};
}

}  // namespace vrlog
