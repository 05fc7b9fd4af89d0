#include "node/replica/prepare_sender.h"

namespace vrlog::node {

void PrepareSender::send_frame(NodeId node, const Buffer& frame, bool can_wait) {
  if (can_wait && delay_ > Duration::zero() && frame.size() < kMaxHeldSize) {
    if (held_frames_.empty()) timer_->start_timer(delay_);
    BufferBuilder& held = held_frames_[node];
    if (held.size() < kMaxHeldSize) return held.append(frame);
  }
  if (auto held = held_frames_.extract(node)) {
    network_.send_frame(node, net::Lane::kReplication, held.mapped().finish());
  }
  network_.send_frame(node, net::Lane::kReplication, frame);
}

void PrepareSender::flush_frames() {
  for (auto& [node, frames] : std::exchange(held_frames_, {})) {
    network_.send_frame(node, net::Lane::kReplication, frames.finish());
  }
}

}  // namespace vrlog::node
