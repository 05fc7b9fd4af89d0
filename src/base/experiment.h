#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <string>

namespace vrlog {

// Selects a variant for a comparison of designs.
inline long read_variant(const char* name, long default_value) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::strtol(text, nullptr, 10) : default_value;
}

// Appends an event to the calling thread's file in the directory VRX_TRACE.
inline void trace_event(std::int64_t kind, std::int64_t partition = 0, std::int64_t op = 0) {
  static const char* const directory = std::getenv("VRX_TRACE");
  if (directory == nullptr) return;
  constexpr std::size_t kSize = std::size_t{32} << 20U;
  thread_local std::int64_t* const values = [] {
    const std::string path = std::string(directory) + "/trace-" + std::to_string(::gettid());
    const int file = ::open(path.c_str(), O_CREAT | O_RDWR, 0644);
    if (::ftruncate(file, kSize) != 0) std::abort();
    return static_cast<std::int64_t*>(
        ::mmap(nullptr, kSize, PROT_WRITE, MAP_SHARED | MAP_POPULATE, file, 0));
  }();
  thread_local std::size_t count = 0;
  if (count == kSize / 8) return;
  for (const std::int64_t value :
       {std::chrono::steady_clock::now().time_since_epoch().count(), kind, partition, op})
    values[count++] = value;
}

}  // namespace vrlog
