#include "base/heap_pages.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstdint>
#include <fstream>
#include <sstream>
#include <string>
#include <thread>
#include <vector>

#include "base/memory.h"
#include "base/time.h"

namespace vrlog {
namespace {

// MADV_COLLAPSE, which glibc defines only since 2.37.
constexpr int kCollapseAdvice = 25;
// Thread stacks are smaller or mostly unused, and so are the arenas of the worker threads.
constexpr std::size_t kMinMappingSize = 4 * kHugePageSize;
// A collapse blocks page faults while it copies, so each one is followed by a pause.
constexpr Duration kMinCopyDuration = 50us;
constexpr Duration kCopyPause = 2ms;
constexpr int kMaxCopyCount = 32;

constinit std::atomic_bool is_requested = false;

bool are_huge_pages_enabled() {
  std::ifstream file("/sys/kernel/mm/transparent_hugepage/enabled");
  std::string modes;
  return std::getline(file, modes) && modes.find("[never]") == std::string::npos;
}

// Returns the aligned huge pages inside the large private anonymous mappings.
std::vector<std::span<std::byte>> list_heap_ranges() {
  std::vector<std::span<std::byte>> ranges;
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    std::uintptr_t start = 0;
    std::uintptr_t end = 0;
    char separator = 0;
    std::string permissions;
    std::string unused;
    std::string inode;
    std::istringstream(line) >> std::hex >> start >> separator >> end >> permissions >> unused >>
        unused >> inode;
    if (permissions != "rw-p" || inode != "0" || end - start < kMinMappingSize) continue;
    start = (start + kHugePageSize - 1) / kHugePageSize * kHugePageSize;
    for (; start + kHugePageSize <= end; start += kHugePageSize)
      ranges.emplace_back(std::bit_cast<std::byte*>(start), kHugePageSize);
  }
  return ranges;
}

}  // namespace

void request_huge_heap_pages() { is_requested.store(true, std::memory_order_relaxed); }

bool is_nearly_resident(std::span<std::byte> memory) {
  std::vector<unsigned char> flags(memory.size() / static_cast<std::size_t>(::getpagesize()));
  if (::mincore(memory.data(), memory.size(), flags.data()) != 0) return false;
  const auto absent_count =
      std::ranges::count_if(flags, [](unsigned char flag) { return (flag & 1U) == 0; });
  return absent_count <= std::ssize(flags) / 32;
}

void collapse_heap_pages() {
  if (!is_requested.exchange(false) || !are_huge_pages_enabled()) return;
  int copy_count = 0;
  for (const std::span<std::byte> range : list_heap_ranges()) {
    if (!is_nearly_resident(range)) continue;
    const MonotonicTime start_time = std::chrono::steady_clock::now();
    // It changes no content, so the range may have been unmapped or reused since it was listed.
    ::madvise(range.data(), range.size(), kCollapseAdvice);
    // The call returns at once for a range that is a huge page already.
    if (std::chrono::steady_clock::now() - start_time < kMinCopyDuration) continue;
    if (++copy_count == kMaxCopyCount) return;
    std::this_thread::sleep_for(kCopyPause);
  }
}

}  // namespace vrlog
