#include "kafka/handlers/current_metadata.h"

namespace vrlog::kafka {

void wait_for_current_metadata(const CallPointer& call, Duration timeout, Task on_done) {
  if (call->context.backend.get_metadata_state() == MetadataState::kUnconfirmed) {
    call->has_stale_metadata = true;
    return on_done();
  }
  const bool is_repeatable = std::exchange(call->is_repeatable, true);
  const auto finish = std::make_shared<MetadataBarrier::Callback>(
      [call, is_repeatable, on_done = std::move(on_done)](bool is_current) mutable {
        call->is_repeatable = is_repeatable;
        call->has_stale_metadata = !is_current;
        call->has_synced_metadata = is_current;
        on_done();
      });
  // Only the timer owns finish, so a slow control group retains no request.
  call->start_timer(timeout, [finish] {
    if (*finish) std::exchange(*finish, nullptr)(false);
  });
  call->context.metadata_barrier.add_waiter([weak = std::weak_ptr(finish)](bool is_current) {
    if (const auto pending = weak.lock(); pending && *pending) {
      std::exchange(*pending, nullptr)(is_current);
    }
  });
}

}  // namespace vrlog::kafka
