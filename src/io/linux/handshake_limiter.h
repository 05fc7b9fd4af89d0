#pragma once

#include <list>

#include "io/event_loop.h"

namespace vrlog::io {

// Bounds the TLS handshakes in progress among the accepted connections of one loop, each of which
// takes about kHandshakeSize. Further connections wait, with their input in the kernel.
class HandshakeLimiter {
 public:
  static constexpr std::size_t kHandshakeSize = std::size_t{64} << 10U;
  // A handshake whose peer has taken longer is closed if another connection waits.
  static constexpr Duration kMaxPeerDelay = 5s;

  class Participant {
   public:
    virtual ~Participant() = default;

    // Ends the wait that followed acquire_slot. It must not call the limiter.
    virtual void handle_slot_granted() = 0;
    // Fails the connection and returns true if it awaits its peer beyond kMaxPeerDelay.
    virtual bool close_if_stalled() = 0;

   private:
    friend class HandshakeLimiter;

    std::list<Participant*>* list_ = nullptr;
    std::list<Participant*>::iterator position_;
  };

  HandshakeLimiter(EventLoop& loop, std::size_t max_count) : loop_(loop), max_count_(max_count) {}

  bool has_slot(const Participant& participant) const { return participant.list_ == &active_; }
  // Returns false if participant must wait for handle_slot_granted.
  bool acquire_slot(Participant& participant);
  // Releases the slot of participant or ends its wait, if it has either.
  void remove_participant(Participant& participant);

 private:
  void close_stalled_handshakes();

  EventLoop& loop_;
  std::size_t max_count_;
  std::list<Participant*> active_;
  // The newest is served first, because its client is the farthest from a timeout.
  std::list<Participant*> waiting_;
  // Not null from the first wait on.
  std::unique_ptr<Timer> timer_;
  bool is_check_scheduled_ = false;
};

}  // namespace vrlog::io
