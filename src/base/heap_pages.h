#pragma once

#include <cstddef>
#include <span>

// Moves a large heap to huge pages. With thousands of replicas, the first access to nearly every
// object misses the TLB as well as the cache. See journal/design/iteration-budget.md.
namespace vrlog {

// Makes the next collapse_heap_pages do its work. Thread-safe.
void request_huge_heap_pages();

// Blocks for milliseconds, so it must not run on an event loop. It does nothing before Linux 6.1,
// or if transparent huge pages are disabled. Call it periodically from one thread.
void collapse_heap_pages();

// Returns whether the kernel has allocated so many pages of memory, which is one aligned huge page,
// that collapsing them adds at most 3%.
bool is_nearly_resident(std::span<std::byte> memory);

}  // namespace vrlog
