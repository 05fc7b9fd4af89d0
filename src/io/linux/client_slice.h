#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

#include "base/time.h"

namespace vrlog::io {

// The number of client streams that one iteration reads, and of those that it sends to. An append
// waits for six iterations of the shards, so the number is small. It grows with the other work of
// the loop, which would otherwise starve the clients. See journal/design/single-records.md.
class ClientSlice {
 public:
  static constexpr std::size_t kMinStreamCount = 8;
  static constexpr std::size_t kMaxStreamCount = 64;

  std::size_t get_stream_count() const { return stream_count_; }

  void add_client_time(Duration duration) { client_time_ += duration; }
  // Of the running iteration.
  Duration get_client_time() const { return client_time_; }

  // duration includes the times that add_client_time has received since the previous call.
  void finish_iteration(Duration duration) {
    const Duration other_time = std::max(duration - std::exchange(client_time_, {}), Duration{});
    stream_count_ =
        std::min<std::size_t>(kMinStreamCount + (other_time / kTimePerStream), kMaxStreamCount);
  }

 private:
  // About that of one receive and one send.
  static constexpr Duration kTimePerStream = 15us;

  std::size_t stream_count_ = kMinStreamCount;
  Duration client_time_{};
};

}  // namespace vrlog::io
