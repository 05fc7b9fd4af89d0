#pragma once

#include <cstddef>

#include "base/time.h"

namespace vrlog::net {

struct PeerOptions {
  // Covers TCP, TLS and both Hello frames. It starts after name resolution.
  Duration handshake_timeout = 2s;
  // A connection that sent nothing for this long sends a Keepalive.
  Duration keepalive_interval = 1s;
  // A connection that received nothing for this long has failed.
  Duration receive_timeout = 4s;
  // A connection that carried only Keepalives for this long is closed.
  Duration idle_timeout = 120s;
  // The delay before the next attempt to connect doubles between these bounds.
  Duration min_reconnect_delay = 5ms;
  Duration max_reconnect_delay = 250ms;
  // The connection fails if a frame is sent while this many bytes are queued.
  std::size_t max_queued_size = std::size_t{64} << 20U;
  std::size_t max_frame_size = std::size_t{256} << 20U;
};

}  // namespace vrlog::net
