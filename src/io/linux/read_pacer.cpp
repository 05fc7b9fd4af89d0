#include "io/linux/read_pacer.h"

#include <algorithm>

namespace vrlog::io {
namespace {

constexpr Duration kReadInterval = 50us;
constexpr std::int64_t kBurstCount = 4;
// With more clients the interval shrinks, so that the rate limits no throughput.
constexpr Duration kMaxDelay = 10ms;

}  // namespace

bool ReadPacer::admit_read(Token token) {
  const MonotonicTime now = loop_.get_monotonic_time();
  if (delayed_tokens_.empty()) {
    if (take_turn(now)) return true;
    if (!timer_) timer_ = loop_.create_timer([this] { admit_delayed_reads(); });
    timer_->start_timer(used_time_ - now);
  }
  delayed_tokens_.push_element(token);
  return false;
}

Duration ReadPacer::get_interval() const {
  return std::min<Duration>(kReadInterval, kMaxDelay / (std::ssize(delayed_tokens_) + 1));
}

bool ReadPacer::take_turn(MonotonicTime now) {
  const MonotonicTime end_time = std::max(used_time_, now) + get_interval();
  if (end_time > now + (kBurstCount * kReadInterval)) return false;
  used_time_ = end_time;
  return true;
}

void ReadPacer::admit_delayed_reads() {
  const MonotonicTime now = loop_.get_monotonic_time();
  while (!delayed_tokens_.empty() && take_turn(now)) on_admitted_(delayed_tokens_.pop_element());
  if (!delayed_tokens_.empty()) timer_->start_timer(used_time_ - now);
}

}  // namespace vrlog::io
