#include "io/linux/poller.h"

#include <sys/epoll.h>
#include <unistd.h>

#include <array>

#include "base/node_problem.h"

namespace vrlog::io {
namespace {

constexpr int kMaxEventCount = 1024;

class CallbackWatch final : public DescriptorWatch, private EventTarget {
 public:
  CallbackWatch(Poller& poller, int descriptor, std::uint32_t events, Task on_event)
      : EventTarget(poller),
        descriptor_(descriptor),
        on_event_(std::make_shared<Task>(std::move(on_event))) {
    const Result<> result = subscribe_events(descriptor, events);
    CHECK(result, "{}", result.error().message);
  }
  ~CallbackWatch() override { unsubscribe_events(descriptor_); }

 private:
  // The copy keeps the callback alive if it destroys the watch.
  void handle_events(std::uint32_t /*events*/) override { (*std::shared_ptr(on_event_))(); }

  int descriptor_;
  std::shared_ptr<Task> on_event_;
};

}  // namespace

EventTarget::EventTarget(Poller& poller) : poller_(poller) {
  if (poller.free_slots_.empty()) {
    poller.free_slots_.push_back(poller.slots_.size());
    poller.slots_.push_back({.token = poller.slots_.size()});
  }
  Poller::Slot& slot = poller.slots_[poller.free_slots_.back()];
  poller.free_slots_.pop_back();
  slot.target = this;
  token_ = slot.token;
}

EventTarget::~EventTarget() {
  const auto index = static_cast<std::uint32_t>(token_);
  poller_.slots_[index] = {.token = token_ + (Token{1} << 32U)};
  poller_.free_slots_.push_back(index);
}

Result<> EventTarget::subscribe_events(int descriptor, std::uint32_t events) {
  epoll_event event{.events = events, .data = {.u64 = token_}};
  if (::epoll_ctl(poller_.epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) == 0) return {};
  const int error_number = errno;
  if (error_number == ENOSPC) {
    record_process_problem(NodeProblem::kDescriptors,
                           "it closes new connections; raise fs.epoll.max_user_watches");
  }
  return make_system_error("add a descriptor to", "epoll", error_number);
}

void EventTarget::unsubscribe_events(int descriptor) {
  ::epoll_ctl(poller_.epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
}

void Poller::collect_events(bool should_block) {
  std::array<epoll_event, kMaxEventCount> events;
  // SIGCONT interrupts the wait. The retry lets a resumed process see its input before its
  // timeouts.
  const int count = TEMP_FAILURE_RETRY(
      ::epoll_wait(epoll_.get(), events.data(), kMaxEventCount, should_block ? -1 : 0));
  CHECK(count >= 0, "epoll_wait errno={}", errno);
  events_.clear();
  for (const epoll_event& event : std::span(events).first(count)) {
    events_.emplace_back(EventTarget::Token{event.data.u64}, std::uint32_t{event.events});
  }
}

void Poller::dispatch_events() {
  for (const auto& [token, events] : events_) {
    if (EventTarget* target = find_target(token)) target->handle_events(events);
  }
}

std::unique_ptr<DescriptorWatch> Poller::watch_descriptor(int descriptor, std::uint32_t events,
                                                          Task on_event) {
  return std::make_unique<CallbackWatch>(*this, descriptor, events, std::move(on_event));
}

}  // namespace vrlog::io
