#pragma once

#include "base/buffer.h"

// The memory of segment reads. Large buffers come from pools that all threads share, because glibc
// would keep their memory in the arena of every thread that has ever read. See
// journal/memory-growth.md.
namespace vrlog::storage {

// Returns size bytes for the content of a file, aligned for direct I/O if is_direct.
std::shared_ptr<std::uint8_t[]> allocate_read_input(std::size_t size, bool is_direct);
// Returns an empty builder for verified batches. It has at most twice the requested capacity.
BufferBuilder allocate_read_output(std::size_t capacity);
// Returns the pooled buffers that no read has used since the previous call to the kernel.
void release_idle_read_buffers();

}  // namespace vrlog::storage
