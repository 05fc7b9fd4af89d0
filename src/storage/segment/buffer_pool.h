#pragma once

#include <mutex>
#include <vector>

#include "storage/aligned_buffer.h"

namespace vrlog::storage {

// Reuses the most recently returned buffers. It is thread-safe, and buffers may outlive it.
class BufferPool {
 public:
  using Allocator = AlignedBuffer (*)(std::size_t);

  BufferPool(Allocator allocate_buffer, std::size_t buffer_size, std::size_t max_free_count)
      : allocate_buffer_(allocate_buffer),
        buffer_size_(buffer_size),
        max_free_count_(max_free_count) {}

  // Returns buffer_size uninitialized bytes.
  std::shared_ptr<std::uint8_t[]> acquire_buffer();
  // Deallocates the buffers that have been free since the previous call.
  void release_idle_buffers();

 private:
  struct FreeList {
    std::mutex mutex;
    std::vector<AlignedBuffer> buffers;
    // The number of leading buffers that have been free since release_idle_buffers.
    std::size_t idle_count = 0;
  };

  AlignedBuffer take_buffer();

  Allocator allocate_buffer_;
  std::size_t buffer_size_;
  std::size_t max_free_count_;
  std::shared_ptr<FreeList> free_list_ = std::make_shared<FreeList>();
};

}  // namespace vrlog::storage
