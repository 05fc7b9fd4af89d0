#include "storage/segment/permit_queue.h"

namespace vrlog::storage {

void PermitQueue::acquire_permit(Function<void(Permit)> on_acquired) {
  waiters_.push_back(std::move(on_acquired));
  if (waiters_.size() == 1) schedule_grant();
}

void PermitQueue::schedule_grant() {
  loop_.post_task(lifetime_.guard_callback([this] {
    auto release = lifetime_.guard_callback([this](void* /*queue*/) {
      waiters_.pop_front();
      if (!waiters_.empty()) schedule_grant();
    });
    std::exchange(waiters_.front(), nullptr)(Permit(this, std::move(release)));
  }));
}

}  // namespace vrlog::storage
