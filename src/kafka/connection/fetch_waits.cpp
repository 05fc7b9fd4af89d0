#include "kafka/connection/fetch_waits.h"

namespace vrlog::kafka {

void FetchWaits::set_listener(std::weak_ptr<Listener> listener, partition::Isolation isolation) {
  if (std::exchange(isolation_, isolation) != isolation) waits_.clear();
  listener_ = std::move(listener);
  ++listener_id_;
}

void FetchWaits::start_wait(GroupId group, const partition::FetchRequest& request,
                            const partition::FetchReply& offsets,
                            std::optional<std::size_t> cursor_index, MonotonicTime now) {
  const std::uint64_t wait_id = ++last_wait_id_;
  waits_[group] = {.offsets = offsets,
                   .deadline = now + (request.max_wait_ms * 1ms),
                   .wait_id = wait_id,
                   .listener_id = cursor_index ? listener_id_ : 0,
                   .cursor_index = cursor_index.value_or(0)};
  tails_.submit_wait(group, request, offsets.leader_epoch,
                     lifetime_.guard_callback([this, group, wait_id](vsr::Reply reply) {
                       handle_reply(group, wait_id, std::move(reply));
                     }));
}

const partition::FetchReply* FetchWaits::adopt_wait(GroupId group, Offset offset,
                                                    std::int32_t client_epoch,
                                                    std::size_t cursor_index, MonotonicTime now) {
  Wait* const wait = waits_.find_value(group);
  if (wait == nullptr) return nullptr;
  const partition::FetchReply& offsets = wait->offsets;
  if (wait->deadline > now) {
    if (offset == offsets.end_offset && client_epoch <= offsets.leader_epoch.value) {
      wait->listener_id = listener_id_;
      wait->cursor_index = cursor_index;
      return &offsets;
    }
    if (offset >= offsets.start_offset && offset < offsets.end_offset &&
        (client_epoch < 0 || client_epoch == offsets.leader_epoch.value))
      return &offsets;
  }
  forget_wait(group);
  return nullptr;
}

void FetchWaits::handle_reply(GroupId group, std::uint64_t wait_id, vsr::Reply reply) {
  const Wait* const found = waits_.find_value(group);
  if (found == nullptr || found->wait_id != wait_id) return;
  const Wait wait = *found;
  waits_.erase_value(group);
  if (const auto listener = listener_.lock(); listener && wait.listener_id == listener_id_) {
    listener->handle_wait_reply(wait.cursor_index, std::move(reply));
  }
}

}  // namespace vrlog::kafka
