#pragma once

#include <map>

#include "io/event_loop.h"
#include "net/peer_network.h"

namespace vrlog::node {

// Sends one shard's protocol frames. Frames that no commit is expected to wait for are held for up
// to delay, so that they share one send and one write at the receiver.
class PrepareSender {
 public:
  PrepareSender(io::EventLoop& loop, net::PeerNetwork& network, Duration delay)
      : network_(network), delay_(delay), timer_(loop.create_timer([this] { flush_frames(); })) {}

  // Frames to one node keep their order.
  void send_frame(NodeId node, const Buffer& frame, bool can_wait);
  void flush_frames();

 private:
  static constexpr std::size_t kMaxHeldSize = 16 << 10;

  net::PeerNetwork& network_;
  Duration delay_;
  std::map<NodeId, BufferBuilder> held_frames_;
  std::unique_ptr<io::Timer> timer_;
};

}  // namespace vrlog::node
