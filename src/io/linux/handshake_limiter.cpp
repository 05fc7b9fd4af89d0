#include "io/linux/handshake_limiter.h"

namespace vrlog::io {
namespace {

constexpr Duration kCheckInterval = 100ms;

}  // namespace

bool HandshakeLimiter::acquire_slot(Participant& participant) {
  participant.list_ = active_.size() < max_count_ ? &active_ : &waiting_;
  participant.position_ = participant.list_->insert(participant.list_->end(), &participant);
  if (has_slot(participant)) return true;
  if (!timer_) timer_ = loop_.create_timer([this] { close_stalled_handshakes(); });
  if (!std::exchange(is_check_scheduled_, true)) timer_->start_timer(kCheckInterval);
  return false;
}

void HandshakeLimiter::remove_participant(Participant& participant) {
  if (participant.list_ == nullptr) return;
  std::exchange(participant.list_, nullptr)->erase(participant.position_);
  if (waiting_.empty() || active_.size() >= max_count_) return;
  Participant& next = *waiting_.back();
  active_.splice(active_.end(), waiting_, next.position_);
  next.list_ = &active_;
  next.handle_slot_granted();
}

// A closed connection releases its slot when its owner destroys it.
void HandshakeLimiter::close_stalled_handshakes() {
  std::size_t closed_count = 0;
  for (Participant* participant : active_) {
    if (closed_count == waiting_.size()) break;
    if (participant->close_if_stalled()) ++closed_count;
  }
  is_check_scheduled_ = !waiting_.empty();
  if (is_check_scheduled_) timer_->start_timer(kCheckInterval);
}

}  // namespace vrlog::io
