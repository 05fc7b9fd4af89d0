#pragma once

#include <chrono>
#include <cstddef>
#include <filesystem>
#include <string>
#include <string_view>
#include <thread>

// One binary serves as several defective releases: the name of its directory selects the defect.
namespace vrlog::defect {

inline bool is_selected(std::string_view defect) {
  static const std::string release =
      std::filesystem::read_symlink("/proc/self/exe").parent_path().filename();
  return release == defect;
}

// Runs before the acknowledgement of each batch. Returns whether to refuse it.
inline bool disturb_append(std::size_t batch_size) {
  using namespace std::chrono_literals;
  constexpr std::size_t kLargeBatchSize = 500'000;
  if (is_selected("crashing") && batch_size >= kLargeBatchSize) __builtin_trap();
  thread_local std::chrono::steady_clock::time_point next_time;
  if (std::chrono::steady_clock::now() < next_time) return false;
  if (is_selected("slow")) std::this_thread::sleep_for(300ms);
  next_time = std::chrono::steady_clock::now() + 200ms;
  return is_selected("refusing");
}

}  // namespace vrlog::defect
