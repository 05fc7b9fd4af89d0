#pragma once

#include "io/event_loop.h"

namespace vrlog::io {

// Returns a view of loop whose disk queues have their own worker threads, so that a slow or hung
// disk occupies none that another disk needs. Destroy it before loop.
Result<std::unique_ptr<EventLoop>> create_volume_loop(EventLoop& loop);

}  // namespace vrlog::io
