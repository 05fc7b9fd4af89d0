#include "storage/segment/read_ahead_buffer.h"

#include "storage/segment/segment_file.h"

namespace vrlog::storage {

void ReadAheadBuffer::add_range(Buffer batches, Offset end, Permit permit) {
  constexpr std::size_t kMaxRangeCount = 8;
  if (ranges_.size() == kMaxRangeCount) ranges_.pop_front();
  Range& range = ranges_.emplace_back(batches.size(), [this] { ranges_.pop_front(); });
  range.batches = std::move(batches);
  range.end = end;
  range.permit = std::move(permit);
  cache_.charge_read_ahead(range);
}

std::pair<Buffer, Offset> ReadAheadBuffer::take_batches(Offset offset, std::size_t max_size) {
  const auto range = find_range(offset);
  CHECK(range != ranges_.end(), "offset={}", offset);
  const Buffer batches = range->batches;
  const std::size_t size =
      measure_fitting_batches(batches, std::max(max_size, BatchView(batches).get_size()));
  range->batches = batches.slice(size, batches.size() - size);
  const Offset end =
      range->batches.empty() ? range->end : BatchView(range->batches).get_base_offset();
  if (range->batches.empty()) ranges_.erase(range);
  return {batches.slice(0, size), end};
}

std::list<ReadAheadBuffer::Range>::iterator ReadAheadBuffer::find_range(Offset start) {
  return std::ranges::find(ranges_, start, [](const Range& range) {
    return BatchView(range.batches).get_base_offset();
  });
}

}  // namespace vrlog::storage
