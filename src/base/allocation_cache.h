#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace vrlog {

// Keeps the small blocks that its thread frees, for that thread's next allocations. An event loop
// allocates and frees them in bursts, and glibc caches only seven of each size. The blocks are
// those of malloc, so any thread may free them. See journal/design/single-records.md.
class AllocationCache {
 public:
  static constexpr std::size_t kMaxBlockSize = 1032;
  static constexpr std::size_t kMaxCachedSize = std::size_t{256} << 10U;

  // The calling thread uses the cache until it destroys it.
  AllocationCache();
  AllocationCache(const AllocationCache&) = delete;
  AllocationCache& operator=(const AllocationCache&) = delete;
  ~AllocationCache();

  // Like malloc and free. They use the cache of the calling thread, if it has one.
  static void* allocate_block(std::size_t size);
  static void free_block(void* block);

  std::size_t get_cached_size() const { return cached_size_; }

 private:
  struct FreeBlock {
    FreeBlock* next;
  };

  // glibc's usable sizes are kHeaderSize more than a multiple of kSizeStep.
  static constexpr std::size_t kSizeStep = 16;
  static constexpr std::size_t kHeaderSize = 8;

  static std::size_t get_block_size(std::size_t index) { return (index * kSizeStep) + kHeaderSize; }
  void release_blocks();

  // The blocks of a list have at least get_block_size(its index) bytes.
  std::array<FreeBlock*, (kMaxBlockSize / kSizeStep) + 1> lists_{};
  std::size_t cached_size_ = 0;
  AllocationCache* previous_cache_;
};

}  // namespace vrlog
