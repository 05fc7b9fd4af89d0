#include "storage/segment/buffer_pool.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include "io/disk.h"
#include "storage/segment/read_buffers.h"

namespace vrlog::storage {
namespace {

bool is_mapped(std::uint8_t* page) {
  unsigned char residency = 0;
  return ::mincore(page, 1, &residency) == 0;
}

TEST(AlignedBuffer, IsAlignedForDirectIo) {
  for (const AlignedBuffer& buffer : {AlignedBuffer(512), AlignedBuffer::allocate_pages(512),
                                      AlignedBuffer::allocate_huge_pages(512)}) {
    const MutableBytes bytes = buffer.get_bytes();
    const std::size_t alignment = std::max<std::size_t>(bytes.size(), io::kBlockSize);
    EXPECT_EQ(reinterpret_cast<std::uintptr_t>(bytes.data()) % alignment, 0);
  }
}

TEST(BufferPool, ReleasesOnlyTheBuffersThatStayedFreeForAWholePeriod) {
  BufferPool pool(AlignedBuffer::allocate_pages, io::kBlockSize, 2);
  auto first = pool.acquire_buffer();
  std::uint8_t* const reused = first.get();
  std::uint8_t* const idle = pool.acquire_buffer().get();
  first.reset();

  pool.release_idle_buffers();
  EXPECT_TRUE(is_mapped(idle));
  EXPECT_EQ(pool.acquire_buffer().get(), reused);
  pool.release_idle_buffers();
  EXPECT_FALSE(is_mapped(idle));
  EXPECT_TRUE(is_mapped(reused));
  pool.release_idle_buffers();
  EXPECT_FALSE(is_mapped(reused));
}

TEST(BufferPool, KeepsAtMostMaxFreeCountBuffers) {
  BufferPool pool(AlignedBuffer::allocate_pages, io::kBlockSize, 1);
  auto first = pool.acquire_buffer();
  std::uint8_t* const excess = first.get();
  std::uint8_t* const kept = pool.acquire_buffer().get();
  first.reset();
  EXPECT_TRUE(is_mapped(kept));
  EXPECT_FALSE(is_mapped(excess));
}

TEST(ReadBuffers, OfALargeBufferedReadReturnToTheKernel) {
  const std::array pages{allocate_read_input(1 << 20, false).get(),
                         allocate_read_output(1 << 20).data()};
  release_idle_read_buffers();
  EXPECT_TRUE(std::ranges::all_of(pages, is_mapped));
  release_idle_read_buffers();
  EXPECT_TRUE(std::ranges::none_of(pages, is_mapped));
}

}  // namespace
}  // namespace vrlog::storage
