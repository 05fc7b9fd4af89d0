#pragma once

#include <cstdint>
#include <memory>

// Uninitialized byte arrays. Large ones come from pools that all threads share, because glibc keeps
// the peak use of each thread in that thread's arena. See journal/measurements/memory-growth.md.
namespace vrlog {

using SharedBytes = std::shared_ptr<std::uint8_t[]>;

inline constexpr std::size_t kHugePageSize = std::size_t{2} << 20U;

// Call it at the start of main. glibc raises its thresholds only after a large allocation, which
// the pools keep from it, so it would unmap and fault in heap pages for every large response.
void configure_heap();

SharedBytes allocate_bytes(std::size_t size);
// size is a multiple of kHugePageSize, and the result is aligned to that. It has small pages if the
// kernel has no huge ones.
SharedBytes allocate_huge_pages(std::size_t size);
// Returns the pooled memory that has been free since the previous call to the kernel.
void release_idle_memory();

// Returns the first address in memory that is a multiple of alignment.
SharedBytes align_bytes(const SharedBytes& memory, std::size_t alignment);

}  // namespace vrlog
