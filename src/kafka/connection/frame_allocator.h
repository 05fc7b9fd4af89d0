#pragma once

#include <array>
#include <memory>

#include "base/buffer.h"
#include "base/permit_pool.h"

namespace vrlog::kafka {

// Copies small request frames into shared blocks, which saves an allocation for each request.
// One pending request keeps its whole block alive, so the number of blocks is limited.
class FrameAllocator {
 public:
  static constexpr std::size_t kBlockSize = std::size_t{16} << 10U;
  static constexpr std::size_t kMaxBlockCount = 128;
  static constexpr std::size_t kMaxSharedFrameSize = 1024;

  // The copy has its own allocation if frame exceeds kMaxSharedFrameSize or all blocks are in use.
  Buffer copy_frame(Bytes frame);

 private:
  struct Block {
    Permit permit;
    std::array<std::uint8_t, kBlockSize> bytes;
  };

  PermitPool block_permits_;
  std::shared_ptr<Block> block_;
  MutableBytes free_bytes_;
};

}  // namespace vrlog::kafka
