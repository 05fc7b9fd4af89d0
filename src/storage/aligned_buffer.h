#pragma once

#include "base/buffer.h"

namespace vrlog::storage {

// Uninitialized memory that is aligned for direct I/O.
class AlignedBuffer {
 public:
  static constexpr std::size_t kHugePageSize = std::size_t{2} << 20U;

  AlignedBuffer() = default;
  explicit AlignedBuffer(std::size_t size);
  // Bypasses the heap, so the memory returns to the kernel with the last reference.
  static AlignedBuffer allocate_pages(std::size_t size);
  // The same, but rounds min_size up to a multiple of kHugePageSize, and uses huge pages if the
  // kernel has any.
  static AlignedBuffer allocate_huge_pages(std::size_t min_size);

  MutableBytes get_bytes() const { return {data_.get(), size_}; }
  Buffer share_prefix(std::size_t size) const { return {data_, size}; }
  bool is_shared() const { return data_.use_count() > 1; }

 private:
  // memory has size + alignment bytes.
  AlignedBuffer(const std::shared_ptr<std::uint8_t[]>& memory, std::size_t size,
                std::size_t alignment);

  std::shared_ptr<std::uint8_t[]> data_;
  std::size_t size_ = 0;
};

}  // namespace vrlog::storage
