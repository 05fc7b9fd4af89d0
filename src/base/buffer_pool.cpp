#include "base/buffer_pool.h"

#include <sanitizer/asan_interface.h>

namespace vrlog {
namespace {

bool charge_budget(BufferPool::Budget& budget, std::size_t size) {
  for (std::size_t remaining = budget; remaining >= size;) {
    if (budget.compare_exchange_weak(remaining, remaining - size)) return true;
  }
  return false;
}

}  // namespace

BufferPool::BufferPool(Allocator allocate_buffer, std::size_t buffer_size,
                       std::shared_ptr<Budget> budget)
    : allocate_buffer_(allocate_buffer),
      state_(std::make_shared<State>(buffer_size, std::move(budget))) {}

SharedBytes BufferPool::acquire_buffer(std::size_t size) {
  SharedBytes buffer = take_buffer();
  std::uint8_t* const start = buffer.get();
  ASAN_POISON_MEMORY_REGION(start, state_->buffer_size);
  ASAN_UNPOISON_MEMORY_REGION(start, size);
  return {start, [buffer = std::move(buffer), state = state_](std::uint8_t* data) mutable {
            ASAN_POISON_MEMORY_REGION(data, state->buffer_size);
            if (!charge_budget(*state->budget, state->buffer_size)) return;
            const std::lock_guard lock(state->mutex);
            state->free_buffers.push_back(std::move(buffer));
          }};
}

void BufferPool::release_idle_buffers() {
  // Declared before the lock, so that no other thread waits for munmap.
  std::vector<SharedBytes> idle_buffers;
  const std::lock_guard lock(state_->mutex);
  std::vector<SharedBytes>& buffers = state_->free_buffers;
  const auto idle_end = buffers.begin() + static_cast<std::ptrdiff_t>(state_->idle_count);
  idle_buffers.assign(buffers.begin(), idle_end);
  buffers.erase(buffers.begin(), idle_end);
  state_->idle_count = buffers.size();
  *state_->budget += idle_buffers.size() * state_->buffer_size;
}

SharedBytes BufferPool::take_buffer() {
  std::unique_lock lock(state_->mutex);
  std::vector<SharedBytes>& buffers = state_->free_buffers;
  if (buffers.empty()) {
    lock.unlock();
    return allocate_buffer_(state_->buffer_size);
  }
  SharedBytes buffer = std::move(buffers.back());
  buffers.pop_back();
  *state_->budget += state_->buffer_size;
  state_->idle_count = std::min(state_->idle_count, buffers.size());
  return buffer;
}

}  // namespace vrlog
