#include "kafka/connection/frame_allocator.h"

#include <gtest/gtest.h>

namespace vrlog::kafka {
namespace {

// Separate allocations are never adjacent, because each starts with its reference counts.
bool shares_blocks(FrameAllocator& allocator) {
  const std::array frames{allocator.copy_frame(to_bytes("a")), allocator.copy_frame(to_bytes("b"))};
  return frames[0].end() == frames[1].begin();
}

std::string make_frame(std::size_t index) {
  std::string frame(index % (2 * FrameAllocator::kMaxSharedFrameSize), static_cast<char>(index));
  return frame;
}

TEST(FrameAllocatorTest, CopiesOfAnySizeOutliveAllocator) {
  std::vector<Buffer> copies;
  for (FrameAllocator allocator; copies.size() < 10'000;) {
    copies.push_back(allocator.copy_frame(to_bytes(make_frame(copies.size()))));
  }
  for (std::size_t index = 0; index < copies.size(); ++index) {
    ASSERT_EQ(to_string_view(copies[index]), make_frame(index));
  }
}

TEST(FrameAllocatorTest, StopsSharingWhilePendingFramesHoldAllBlocks) {
  FrameAllocator allocator;
  const std::string frame(FrameAllocator::kMaxSharedFrameSize, 'x');
  std::vector<Buffer> pending_frames(FrameAllocator::kMaxBlockCount);
  for (Buffer& last_frame_of_block : pending_frames) {
    for (std::size_t size = 0; size < FrameAllocator::kBlockSize; size += frame.size()) {
      last_frame_of_block = allocator.copy_frame(to_bytes(frame));
    }
  }
  EXPECT_FALSE(shares_blocks(allocator));
  pending_frames.front() = {};
  EXPECT_TRUE(shares_blocks(allocator));
}

}  // namespace
}  // namespace vrlog::kafka
