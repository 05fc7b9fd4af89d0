#include "storage/segment/waiting_writers.h"

#include <bit>

namespace vrlog::storage {

void WaitingWriters::add_writer(WriteTrigger& writer, std::size_t size) {
  const std::size_t size_class =
      std::min<std::size_t>(std::bit_width(size >> 10U), lists_.size() - 1);
  if (writer.is_linked() && writer.size_class == size_class) return;
  writer.unlink();
  writer.is_due = false;
  writer.size_class = size_class;
  writer.wait_start_time = loop_.get_monotonic_time();
  lists_[size_class].push_back(writer);
}

WriteTrigger* WaitingWriters::find_first_writer() {
  const MonotonicTime now = loop_.get_monotonic_time();
  WriteTrigger* first = nullptr;
  Duration max_weighted_wait{};
  for (IntrusiveList<WriteTrigger>& list : lists_) {
    if (list.empty()) continue;
    WriteTrigger& oldest = list.front();
    const Duration weighted_wait = (now - oldest.wait_start_time) * (1 << oldest.size_class);
    if (weighted_wait < max_weighted_wait) continue;
    max_weighted_wait = weighted_wait;
    first = &oldest;
  }
  return first;
}

}  // namespace vrlog::storage
