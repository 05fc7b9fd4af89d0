#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "base/memory.h"

namespace vrlog {

// Reuses the most recently returned buffers of one size. It is thread-safe, and buffers may outlive
// it.
class BufferPool {
 public:
  using Allocator = SharedBytes (*)(std::size_t);
  // The further bytes of free buffers that the pools which share it may keep.
  using Budget = std::atomic<std::size_t>;

  BufferPool(Allocator allocate_buffer, std::size_t buffer_size, std::shared_ptr<Budget> budget);

  std::size_t get_buffer_size() const { return state_->buffer_size; }
  // Returns the first size bytes of a buffer, uninitialized.
  SharedBytes acquire_buffer(std::size_t size);
  // Deallocates the buffers that have been free since the previous call.
  void release_idle_buffers();

 private:
  struct State {
    std::size_t buffer_size;
    std::shared_ptr<Budget> budget;
    std::mutex mutex{};
    std::vector<SharedBytes> free_buffers{};
    // The number of leading free_buffers that have been free since release_idle_buffers.
    std::size_t idle_count = 0;
  };

  SharedBytes take_buffer();

  Allocator allocate_buffer_;
  std::shared_ptr<State> state_;
};

}  // namespace vrlog
