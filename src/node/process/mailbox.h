#pragma once

#include <sys/eventfd.h>

#include <mutex>

#include "io/linux/descriptor.h"

namespace vrlog::node {

// Passes the latest Value from the first shard to the main thread.
template <typename Value>
class Mailbox {
 public:
  void publish_value(Value value) {
    const std::scoped_lock lock(mutex_);
    if (value_ == value) return;
    value_ = std::move(value);
    ::eventfd_write(descriptor_.get(), 1);
  }

  Value get_value() {
    const std::scoped_lock lock(mutex_);
    return value_;
  }

  Value take_value() {
    const std::scoped_lock lock(mutex_);
    eventfd_t count = 0;
    ::eventfd_read(descriptor_.get(), &count);
    return value_;
  }

  // Readable if the value has changed since the last take_value.
  int get_descriptor() const { return descriptor_.get(); }

 private:
  std::mutex mutex_;
  Value value_{};
  io::Descriptor descriptor_{::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
};

}  // namespace vrlog::node
