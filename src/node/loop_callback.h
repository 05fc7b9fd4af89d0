#pragma once

#include "io/event_loop.h"

namespace vrlog::node {

// Returns a callable for one use on any thread, which runs callback on loop in a later iteration.
template <typename Callback>
auto bind_to_loop(io::EventLoop& loop, Callback callback) {
  return [&loop, callback = std::move(callback)](auto... values) mutable {
    loop.post_task([callback = std::move(callback), ... values = std::move(values)]() mutable {
      callback(std::move(values)...);
    });
  };
}

}  // namespace vrlog::node
