#include "kafka/connection/frame_allocator.h"

namespace vrlog::kafka {

Buffer FrameAllocator::copy_frame(Bytes frame) {
  if (frame.size() > kMaxSharedFrameSize) return Buffer::copy_from(frame);
  if (frame.size() > free_bytes_.size()) {
    Permit permit = block_permits_.acquire_permit(kMaxBlockCount);
    if (!permit) return Buffer::copy_from(frame);
    block_ = std::make_shared_for_overwrite<Block>();
    block_->permit = std::move(permit);
    free_bytes_ = block_->bytes;
  }
  std::uint8_t* const copy = std::exchange(free_bytes_, free_bytes_.subspan(frame.size())).data();
  std::copy_n(frame.data(), frame.size(), copy);
  return {{block_, copy}, frame.size()};
}

}  // namespace vrlog::kafka
