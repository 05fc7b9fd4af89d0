#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <map>
#include <string_view>

// Coverage probes count how often a rare branch runs: hit_probe<"wal.torn_tail_discarded">().
// Every probe is registered before main, so the simulator can report those that it never reached.
namespace vrlog {

template <std::size_t kSize>
struct ProbeName {
  std::array<char, kSize> text{};

  constexpr ProbeName(const char (&literal)[kSize]) { std::copy_n(literal, kSize, text.begin()); }
};

std::atomic<std::uint64_t>& register_probe(std::string_view name) noexcept;

std::map<std::string_view, std::uint64_t> get_probe_counts();

template <ProbeName kName>
inline std::atomic<std::uint64_t>& probe_count = register_probe(kName.text.data());

template <ProbeName kName>
void hit_probe() {
  probe_count<kName>.fetch_add(1, std::memory_order_relaxed);
}

}  // namespace vrlog
