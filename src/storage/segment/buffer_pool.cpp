#include "storage/segment/buffer_pool.h"

namespace vrlog::storage {

std::shared_ptr<std::uint8_t[]> BufferPool::acquire_buffer() {
  AlignedBuffer buffer = take_buffer();
  std::uint8_t* const data = buffer.get_bytes().data();
  return {data, [buffer = std::move(buffer), list = free_list_,
                 max_count = max_free_count_](std::uint8_t* /*data*/) mutable {
            const std::lock_guard lock(list->mutex);
            if (list->buffers.size() < max_count) list->buffers.push_back(std::move(buffer));
          }};
}

void BufferPool::release_idle_buffers() {
  // Declared before the lock, so that no other thread waits for munmap.
  std::vector<AlignedBuffer> idle_buffers;
  const std::lock_guard lock(free_list_->mutex);
  std::vector<AlignedBuffer>& buffers = free_list_->buffers;
  const auto idle_end = buffers.begin() + static_cast<std::ptrdiff_t>(free_list_->idle_count);
  idle_buffers.assign(buffers.begin(), idle_end);
  buffers.erase(buffers.begin(), idle_end);
  free_list_->idle_count = buffers.size();
}

AlignedBuffer BufferPool::take_buffer() {
  std::unique_lock lock(free_list_->mutex);
  std::vector<AlignedBuffer>& buffers = free_list_->buffers;
  if (buffers.empty()) {
    lock.unlock();
    return allocate_buffer_(buffer_size_);
  }
  AlignedBuffer buffer = std::move(buffers.back());
  buffers.pop_back();
  free_list_->idle_count = std::min(free_list_->idle_count, buffers.size());
  return buffer;
}

}  // namespace vrlog::storage
