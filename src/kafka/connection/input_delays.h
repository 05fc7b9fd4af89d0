#pragma once

#include <optional>

#include "io/network.h"
#include "vsr/request.h"

namespace vrlog::kafka {

// Records the periods in which a connection's next request may have waited before its dispatch:
// in this node's buffers while input was paused, or in the network while nothing arrived.
class InputDelays {
 public:
  explicit InputDelays(MonotonicTime accept_time)
      : contact_time_(accept_time), silence_{accept_time, accept_time} {}

  void record_input(MonotonicTime now) {
    const vsr::TimePeriod silence{std::exchange(contact_time_, now), now};
    if (silence.get_duration() > silence_.get_duration() || now > silence_.end + kRecoveryDuration)
      silence_ = silence;
  }

  // A producer that waits for this response has a reason to be silent.
  void record_produce_response(MonotonicTime now) { contact_time_ = now; }

  void start_backlog(MonotonicTime now) { backlog_start_ = backlog_start_.value_or(now); }

  // Requires that input is not paused, and that the connection has buffered none.
  void end_backlog_if_drained(const io::Stream& stream, MonotonicTime now) {
    if (backlog_start_ &&
        (now < *backlog_start_ + kMinBacklogDuration || !stream.has_unread_input()))
      backlog_start_.reset();
  }

  vsr::Arrival make_arrival(MonotonicTime accept_time, MonotonicTime now) const {
    return {.accept_time = accept_time,
            .receive_time = now,
            .backlog = {backlog_start_.value_or(now), now},
            .silence = silence_};
  }

 private:
  // After an outage, TCP needs several round trips to deliver the queued requests.
  static constexpr Duration kRecoveryDuration = 1s;
  // Every Call pauses the input, so a shorter pause must not cost a system call.
  static constexpr Duration kMinBacklogDuration = 10ms;

  MonotonicTime contact_time_;
  vsr::TimePeriod silence_;
  std::optional<MonotonicTime> backlog_start_;
};

}  // namespace vrlog::kafka
