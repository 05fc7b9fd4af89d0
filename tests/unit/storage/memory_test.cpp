#include <gtest/gtest.h>
#include <sys/mman.h>

#include "base/buffer_pool.h"
#include "base/heap_pages.h"
#include "base/memory.h"
#include "storage/aligned_buffer.h"

namespace vrlog::storage {
namespace {

bool is_mapped(std::uint8_t* page) {
  unsigned char residency = 0;
  return ::mincore(page, 1, &residency) == 0;
}

TEST(HeapPages, RangeWithManyAbsentPagesIsNotNearlyResident) {
  // An array of this size has a mapping of its own.
  const SharedBytes memory = align_bytes(allocate_bytes(16 * kHugePageSize), kHugePageSize);
  ::madvise(memory.get(), kHugePageSize, MADV_NOHUGEPAGE);
  const std::span<std::byte> range = std::as_writable_bytes(std::span(memory.get(), kHugePageSize));
  std::ranges::fill(range.first(kHugePageSize / 10 * 9), std::byte{1});
  EXPECT_FALSE(is_nearly_resident(range));
  std::ranges::fill(range.first(kHugePageSize / 100 * 99), std::byte{1});
  EXPECT_TRUE(is_nearly_resident(range));
}

TEST(AlignedBuffer, IsAlignedForDirectIo) {
  for (const AlignedBuffer& buffer : {AlignedBuffer(512), AlignedBuffer::create_in_huge_pages(1)}) {
    const MutableBytes bytes = buffer.get_bytes();
    const std::size_t alignment = std::max<std::size_t>(bytes.size(), io::kBlockSize);
    EXPECT_EQ(reinterpret_cast<std::uintptr_t>(bytes.data()) % alignment, 0);
  }
}

TEST(BufferPool, KeepsFreeBuffersWithinASharedBudget) {
  static int allocation_count = 0;
  allocation_count = 0;
  const auto allocate_counted_bytes = [](std::size_t size) {
    ++allocation_count;
    return allocate_bytes(size);
  };
  const auto budget = std::make_shared<BufferPool::Budget>(200);
  BufferPool small_pool(allocate_counted_bytes, 64, budget);
  BufferPool large_pool(allocate_counted_bytes, 80, budget);
  for (const int expected_count : {3, 4}) {
    const std::array buffers{small_pool.acquire_buffer(1), small_pool.acquire_buffer(1),
                             large_pool.acquire_buffer(1)};
    EXPECT_EQ(allocation_count, expected_count);
  }
  for (BufferPool* pool : {&small_pool, &large_pool, &small_pool, &large_pool})
    pool->release_idle_buffers();
  EXPECT_EQ(*budget, 200);
}

TEST(Memory, ReturnsToTheKernelAfterAWholePeriodWithoutUse) {
  for (const auto allocate_memory : {allocate_bytes, allocate_huge_pages}) {
    SharedBytes first = allocate_memory(kHugePageSize);
    std::uint8_t* const reused = first.get();
    std::uint8_t* const idle = allocate_memory(kHugePageSize).get();
    first.reset();

    release_idle_memory();
    EXPECT_TRUE(is_mapped(idle));
    EXPECT_EQ(allocate_memory(kHugePageSize).get(), reused);
    release_idle_memory();
    EXPECT_FALSE(is_mapped(idle));
    EXPECT_TRUE(is_mapped(reused));
    release_idle_memory();
    EXPECT_FALSE(is_mapped(reused));
  }
}

TEST(Memory, OfEverySizeKeepsItsContent) {
  std::vector<Buffer> buffers;
  for (std::size_t size = 100'001; size < 30'000'000; size += size / 2) {
    BufferBuilder builder(size);
    std::fill_n(builder.extend(size), size, buffers.size());
    buffers.push_back(builder.finish());
  }
  for (std::size_t index = 0; index < buffers.size(); ++index) {
    EXPECT_EQ(std::ranges::count(buffers[index], index), buffers[index].size());
  }
}

}  // namespace
}  // namespace vrlog::storage
