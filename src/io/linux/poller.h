#pragma once

#include <cstdint>
#include <vector>

#include "io/linux/descriptor.h"
#include "io/linux/linux_event_loop.h"

namespace vrlog::io {

class Poller;

// An object that receives epoll events. Its token finds nothing once it is destroyed, so events and
// work lists that name it by token are safe against destruction at any time.
class EventTarget {
 public:
  using Token = std::uint64_t;

  explicit EventTarget(Poller& poller);
  EventTarget(const EventTarget&) = delete;
  EventTarget& operator=(const EventTarget&) = delete;
  virtual ~EventTarget();

  virtual void handle_events(std::uint32_t events) = 0;

  Token get_token() const { return token_; }

 protected:
  Result<> subscribe_events(int descriptor, std::uint32_t events);
  // Closing a descriptor unsubscribes it only if no duplicate of it exists in any process.
  void unsubscribe_events(int descriptor);

 private:
  Poller& poller_;
  Token token_;
};

// One epoll instance and its targets.
class Poller {
 public:
  explicit Poller(Descriptor epoll) : epoll_(std::move(epoll)) {}

  // Fetches the ready events, and waits for one first if should_block.
  void collect_events(bool should_block);
  void dispatch_events();
  bool has_events() const { return !events_.empty(); }

  EventTarget* find_target(EventTarget::Token token) const {
    const Slot& slot = slots_[static_cast<std::uint32_t>(token)];
    return slot.token == token ? slot.target : nullptr;
  }

  // events is an epoll mask. descriptor must outlive the watch.
  std::unique_ptr<DescriptorWatch> watch_descriptor(int descriptor, std::uint32_t events,
                                                    Task on_event);

 private:
  friend class EventTarget;

  // A token is a generation in the high half and the slot's index in the low half.
  struct Slot {
    EventTarget::Token token = 0;
    EventTarget* target = nullptr;
  };

  Descriptor epoll_;
  std::vector<Slot> slots_;
  std::vector<std::uint32_t> free_slots_;
  std::vector<std::pair<EventTarget::Token, std::uint32_t>> events_;
};

}  // namespace vrlog::io
