#pragma once

#include "base/ring_queue.h"
#include "io/event_loop.h"

namespace vrlog::io {

// Spaces out the reads of clients that would otherwise fill any loop, such as consumers at the end
// of a log. Each delayed request then does more work at the same cost. A few such clients never
// wait. See journal/design/tail-reads.md.
class ReadPacer {
 public:
  using Token = std::uint64_t;

  // on_admitted gets each delayed token, in order.
  ReadPacer(EventLoop& loop, Function<void(Token)> on_admitted)
      : loop_(loop), on_admitted_(std::move(on_admitted)) {}

  // Returns false if the read is delayed.
  bool admit_read(Token token);

 private:
  Duration get_interval() const;
  bool take_turn(MonotonicTime now);
  void admit_delayed_reads();

  EventLoop& loop_;
  Function<void(Token)> on_admitted_;
  RingQueue<Token> delayed_tokens_;
  // The time until which the admitted reads have used up the rate.
  MonotonicTime used_time_;
  // Null until the first delay.
  std::unique_ptr<Timer> timer_;
};

}  // namespace vrlog::io
