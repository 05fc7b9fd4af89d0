#pragma once

#include "partition/span_cutter.h"

namespace vrlog::partition {

// Proposes the ExpireCommands of a primary. Records expire only if the retention limits that have
// selected them are still the same behind a settings barrier.
class Expirer {
 public:
  explicit Expirer(Context& context) : context_(context) {}

  void handle_tick();
  void handle_config_change(const TopicConfig& previous) {
    if (previous != context_.config) pending_expiry_.reset();
  }
  void stop_leading() { pending_expiry_.reset(); }

 private:
  // The records below start_offset had expired before the barrier started.
  struct PendingExpiry {
    Offset start_offset;
    std::uint64_t barrier_id = 0;
  };

  // Returns the offset, at most due_start, below which records may be removed now.
  Offset find_confirmed_start(Offset due_start);

  Context& context_;
  SpanCutter span_cutter_{context_};
  std::optional<PendingExpiry> pending_expiry_;
  bool is_proposed_ = false;
  Lifetime lifetime_;
};

}  // namespace vrlog::partition
