#pragma once

#include <algorithm>

#include "base/time.h"

namespace vrlog::node {

// Converts the send times of one node's replies to this node's monotonic clock. A reply is sent
// after its request, so each round trip bounds how far that node's clock can be ahead, whatever the
// delay in either direction.
class PeerClock {
 public:
  // Returns a time before which the reply was not sent. Its request was sent at request_time or
  // later, and send_time_ms is on the peer's clock.
  MonotonicTime convert_send_time(std::int64_t send_time_ms, MonotonicTime request_time,
                                  MonotonicTime now) {
    const MonotonicTime send_time{send_time_ms * 1ms};
    const Duration round_trip_offset = send_time + 1ms - request_time;
    max_offset_ += (now - std::exchange(update_time_, now)) / kDriftDivisor;
    // A reply from the future shows that this machine's clock has been stopped.
    if (!std::exchange(has_offset_, true) || send_time - max_offset_ > now)
      max_offset_ = round_trip_offset;
    max_offset_ = std::min(max_offset_, round_trip_offset);
    return std::max(request_time, send_time - max_offset_);
  }

 private:
  // Linux corrects a clock's rate by at most 500 ppm.
  static constexpr int kDriftDivisor = 1000;

  Duration max_offset_{};
  MonotonicTime update_time_;
  bool has_offset_ = false;
};

}  // namespace vrlog::node
