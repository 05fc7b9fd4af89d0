#include "storage/aligned_buffer.h"

#include <sys/mman.h>

#include "io/disk.h"

namespace vrlog::storage {
namespace {

std::shared_ptr<std::uint8_t[]> map_memory(std::size_t size) {
  void* const mapping =
      ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  CHECK(mapping != MAP_FAILED, "mmap size={} errno={}", size, errno);
  return {static_cast<std::uint8_t*>(mapping),
          [size](std::uint8_t* data) { ::munmap(data, size); }};
}

}  // namespace

AlignedBuffer::AlignedBuffer(const std::shared_ptr<std::uint8_t[]>& memory, std::size_t size,
                             std::size_t alignment)
    : size_(size) {
  void* start = memory.get();
  std::size_t memory_size = size + alignment;
  data_ = {memory, static_cast<std::uint8_t*>(std::align(alignment, size, start, memory_size))};
}

// It avoids the aligned operator new, whose memory glibc 2.36 rarely reuses.
AlignedBuffer::AlignedBuffer(std::size_t size)
    : AlignedBuffer(std::make_shared_for_overwrite<std::uint8_t[]>(size + io::kBlockSize), size,
                    io::kBlockSize) {}

AlignedBuffer AlignedBuffer::allocate_pages(std::size_t size) {
  return {map_memory(size + io::kBlockSize), size, io::kBlockSize};
}

AlignedBuffer AlignedBuffer::allocate_huge_pages(std::size_t min_size) {
  const std::size_t size = (min_size + kHugePageSize - 1) / kHugePageSize * kHugePageSize;
  AlignedBuffer buffer(map_memory(size + kHugePageSize), size, kHugePageSize);
  ::madvise(buffer.data_.get(), size, MADV_HUGEPAGE);
  return buffer;
}

}  // namespace vrlog::storage
