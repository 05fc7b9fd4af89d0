#include "storage/segment/read_buffers.h"

#include "io/disk.h"
#include "storage/segment/buffer_pool.h"

namespace vrlog::storage {
namespace {

constexpr std::size_t kMaxHeapInputSize = std::size_t{256} << 10U;
// Clients fetch 1 MiB of each partition by default.
constexpr std::size_t kPooledOutputSize = (std::size_t{1} << 20U) + io::kBlockSize;
constexpr std::size_t kMaxFreeOutputCount = 10;

// A direct read into a reused huge page causes no page fault, and its device request has one
// segment. The number of reading threads bounds this pool.
BufferPool& get_input_pool() {
  static BufferPool pool(AlignedBuffer::allocate_huge_pages, AlignedBuffer::kHugePageSize,
                         SIZE_MAX);
  return pool;
}

// Without reuse, a shard would unmap the pages of each Fetch response, and the next read would
// fault them in again.
BufferPool& get_output_pool() {
  static BufferPool pool(AlignedBuffer::allocate_pages, kPooledOutputSize, kMaxFreeOutputCount);
  return pool;
}

}  // namespace

std::shared_ptr<std::uint8_t[]> allocate_read_input(std::size_t size, bool is_direct) {
  if (!is_direct && size <= kMaxHeapInputSize) {
    return std::make_shared_for_overwrite<std::uint8_t[]>(size);
  }
  if (size <= AlignedBuffer::kHugePageSize) return get_input_pool().acquire_buffer();
  const auto pages = std::make_shared<AlignedBuffer>(AlignedBuffer::allocate_huge_pages(size));
  return {pages, pages->get_bytes().data()};
}

BufferBuilder allocate_read_output(std::size_t capacity) {
  if (capacity <= kPooledOutputSize / 2 || capacity > kPooledOutputSize) {
    return BufferBuilder(capacity);
  }
  return {get_output_pool().acquire_buffer(), kPooledOutputSize};
}

void release_idle_read_buffers() {
  get_input_pool().release_idle_buffers();
  get_output_pool().release_idle_buffers();
}

}  // namespace vrlog::storage
