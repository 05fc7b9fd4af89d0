#include "base/memory.h"

#include <malloc.h>
#include <sys/mman.h>

#include <algorithm>
#include <bit>

#include "base/buffer_pool.h"
#include "base/check.h"

namespace vrlog {
namespace {

constexpr std::size_t kMinPooledSize = std::size_t{128} << 10U;
constexpr std::size_t kMaxPooledSize = std::size_t{16} << 20U;
// The free memory of all pools together.
constexpr std::size_t kMaxFreeSize = std::size_t{32} << 20U;
constexpr std::size_t kPoolsPerDoubling = 4;

SharedBytes map_pages(std::size_t size) {
  void* const mapping =
      ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  CHECK(mapping != MAP_FAILED, "mmap size={} errno={}", size, errno);
  return {static_cast<std::uint8_t*>(mapping),
          [size](std::uint8_t* data) { ::munmap(data, size); }};
}

SharedBytes map_huge_pages(std::size_t size) {
  SharedBytes pages = align_bytes(map_pages(size + kHugePageSize), kHugePageSize);
  ::madvise(pages.get(), size, MADV_HUGEPAGE);
  // Inside a direct read, the fault would hold the lock that other threads need to map memory.
  for (std::size_t offset = 0; offset < size; offset += kHugePageSize) pages.get()[offset] = 0;
  return pages;
}

struct Pools {
  Pools() {
    for (std::size_t size = kMinPooledSize; size <= kMaxPooledSize;
         size += std::bit_floor(size) / kPoolsPerDoubling) {
      by_size.emplace_back(map_pages, size, budget);
    }
  }

  std::shared_ptr<BufferPool::Budget> budget = std::make_shared<BufferPool::Budget>(kMaxFreeSize);
  std::vector<BufferPool> by_size;
  BufferPool huge_pages{map_huge_pages, kHugePageSize, budget};
};

// They are never destroyed, because other threads may allocate while the process exits.
Pools& get_pools() {
  static auto* const pools = new Pools;
  return *pools;
}

}  // namespace

void configure_heap() {
  constexpr int kMinMappedSize = 4 << 20;
  ::mallopt(M_MMAP_THRESHOLD, kMinMappedSize);
  ::mallopt(M_TRIM_THRESHOLD, 2 * kMinMappedSize);
  // Otherwise one allocation merges all freed small blocks, which takes up to 20 ms.
  ::mallopt(M_MXFAST, 0);
}

SharedBytes allocate_bytes(std::size_t size) {
  if (size < kMinPooledSize) return std::make_shared_for_overwrite<std::uint8_t[]>(size);
  if (size > kMaxPooledSize) {
    // A buffer that grew to this size has left its predecessors in the pools. Two calls empty them.
    release_idle_memory();
    release_idle_memory();
    return map_pages(size);
  }
  return std::ranges::lower_bound(get_pools().by_size, size, {}, &BufferPool::get_buffer_size)
      ->acquire_buffer(size);
}

SharedBytes allocate_huge_pages(std::size_t size) {
  return size == kHugePageSize ? get_pools().huge_pages.acquire_buffer(size) : map_huge_pages(size);
}

void release_idle_memory() {
  for (BufferPool& pool : get_pools().by_size) pool.release_idle_buffers();
  get_pools().huge_pages.release_idle_buffers();
}

SharedBytes align_bytes(const SharedBytes& memory, std::size_t alignment) {
  const std::size_t remainder = reinterpret_cast<std::uintptr_t>(memory.get()) % alignment;
  return {memory, memory.get() + ((alignment - remainder) % alignment)};
}

}  // namespace vrlog
