#include "base/allocation_cache.h"

#include <malloc.h>

#include <algorithm>
#include <cstdlib>
#include <utility>

namespace vrlog {
namespace {

constinit thread_local AllocationCache* thread_cache = nullptr;

}  // namespace

AllocationCache::AllocationCache() : previous_cache_(std::exchange(thread_cache, this)) {}

AllocationCache::~AllocationCache() {
  thread_cache = previous_cache_;
  release_blocks();
}

void* AllocationCache::allocate_block(std::size_t size) {
  AllocationCache* const cache = thread_cache;
  if (cache == nullptr || size > kMaxBlockSize) return std::malloc(size);
  const std::size_t index =
      std::max<std::size_t>((size + kSizeStep - 1 - kHeaderSize) / kSizeStep, 1);
  FreeBlock*& list = cache->lists_[index];
  if (list == nullptr) return std::malloc(get_block_size(index));
  cache->cached_size_ -= get_block_size(index);
  return std::exchange(list, list->next);
}

void AllocationCache::free_block(void* block) {
  AllocationCache* const cache = thread_cache;
  const std::size_t size = cache == nullptr ? 0 : ::malloc_usable_size(block);
  if (size < get_block_size(1) || size > kMaxBlockSize) return std::free(block);
  const std::size_t index = (size - kHeaderSize) / kSizeStep;
  // Blocks of sizes that the thread only frees would otherwise fill the cache for good.
  if (cache->cached_size_ + size > kMaxCachedSize) cache->release_blocks();
  cache->cached_size_ += get_block_size(index);
  auto* const freed = static_cast<FreeBlock*>(block);
  freed->next = std::exchange(cache->lists_[index], freed);
}

void AllocationCache::release_blocks() {
  for (FreeBlock*& list : lists_) {
    while (list != nullptr) std::free(std::exchange(list, list->next));
  }
  cached_size_ = 0;
}

}  // namespace vrlog
