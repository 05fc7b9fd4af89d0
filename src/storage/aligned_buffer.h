#pragma once

#include "base/buffer.h"
#include "base/memory.h"
#include "io/disk.h"

namespace vrlog::storage {

// Uninitialized memory that is aligned for direct I/O.
class AlignedBuffer {
 public:
  AlignedBuffer() = default;
  // It avoids the aligned operator new, whose memory glibc 2.36 rarely reuses.
  explicit AlignedBuffer(std::size_t size)
      : data_(align_bytes(allocate_bytes(size + io::kBlockSize), io::kBlockSize)), size_(size) {}

  // Rounds min_size up to a multiple of kHugePageSize.
  static AlignedBuffer create_in_huge_pages(std::size_t min_size) {
    AlignedBuffer buffer;
    buffer.size_ = (min_size + kHugePageSize - 1) / kHugePageSize * kHugePageSize;
    buffer.data_ = allocate_huge_pages(buffer.size_);
    return buffer;
  }

  MutableBytes get_bytes() const { return {data_.get(), size_}; }
  const SharedBytes& get_memory() const { return data_; }
  Buffer share_prefix(std::size_t size) const { return {data_, size}; }
  bool is_shared() const { return data_.use_count() > 1; }

 private:
  SharedBytes data_;
  std::size_t size_ = 0;
};

}  // namespace vrlog::storage
