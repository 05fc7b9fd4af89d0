#pragma once

#include <sys/eventfd.h>

#include <mutex>
#include <optional>

#include "control/roll_order.h"
#include "io/linux/descriptor.h"

namespace vrlog::node {

// Passes the latest RollOrder from the first shard to the main thread.
class RollMailbox {
 public:
  void publish_order(std::optional<control::RollOrder> order) {
    const std::scoped_lock lock(mutex_);
    if (order_ == order) return;
    order_ = std::move(order);
    ::eventfd_write(descriptor_.get(), 1);
  }

  std::optional<control::RollOrder> get_order() {
    const std::scoped_lock lock(mutex_);
    return order_;
  }

  std::optional<control::RollOrder> take_order() {
    const std::scoped_lock lock(mutex_);
    eventfd_t count = 0;
    ::eventfd_read(descriptor_.get(), &count);
    return order_;
  }

  // Readable if the order has changed since the last take_order.
  int get_descriptor() const { return descriptor_.get(); }

 private:
  std::mutex mutex_;
  std::optional<control::RollOrder> order_;
  io::Descriptor descriptor_{::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
};

}  // namespace vrlog::node
