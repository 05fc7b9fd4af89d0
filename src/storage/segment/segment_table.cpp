#include "storage/segment/segment_table.h"

namespace vrlog::storage {

SegmentName SegmentTable::get_name(Offset offset) const {
  const Segment& segment = segments_[find_segment_index(offset)];
  return {directory_, group_, segment.base_offset, segment.layout};
}

Offset SegmentTable::find_layout_end(Offset offset) const {
  const auto later = std::span(segments_).subspan(find_segment_index(offset));
  const auto next = std::ranges::find_if(
      later, [&](const Segment& other) { return other.layout != later.front().layout; });
  return next == later.end() ? range_.end : next->base_offset;
}

Offset SegmentTable::get_first_base_offset() const {
  return segments_.empty() ? range_.end : segments_.front().base_offset;
}

OffsetInterval SegmentTable::find_segment(Offset offset) const {
  const std::size_t index = find_segment_index(offset);
  return {.start = segments_[index].base_offset, .end = get_segment_end(index)};
}

Offset SegmentTable::skip_to_timestamp(Offset start, std::int64_t timestamp) const {
  start = std::max(start, range_.start);
  if (start >= range_.end) return start;
  const auto segment =
      std::find_if(segments_.begin() + find_segment_index(start), segments_.end(),
                   [&](const Segment& other) { return other.max_timestamp >= timestamp; });
  return segment == segments_.end() ? range_.end : std::max(start, segment->base_offset);
}

void SegmentTable::extend_active_segment(SegmentLayout layout, Offset end,
                                         std::size_t restored_size) {
  if (!active_index_ || segments_.back().layout != layout) {
    insert_segment(range_.end, layout);
    active_index_ = make_empty_index(group_, range_.end);
    restored_size_ = 0;
  }
  range_.end = end;
  restored_size_ += restored_size;
}

void SegmentTable::add_batch(BatchView batch, SegmentLayout layout) {
  extend_active_segment(layout, batch.get_end_offset(), batch.get_size());
  if (segments_.back().layout == kBlockLayout) return;
  active_index_->add_batch(batch, segments_.back().layout, cache_.get_options().index_interval);
}

void SegmentTable::add_block(const BlockHeader& header) {
  extend_active_segment(kBlockLayout, header.end, header.restored_size);
}

void SegmentTable::add_written_blocks(Offset base_offset, std::span<const LocatedBlock> blocks) {
  if (std::ranges::any_of(blocks, &BlockHeader::is_deferred, &LocatedBlock::header))
    mark_deferred(base_offset);
  const SegmentIndex* current = find_index(base_offset);
  if (blocks.empty() || current == nullptr || !blocks.front().continues_at(current->end)) return;
  const bool is_active = active_index_ && current == &*active_index_;
  SegmentIndex& index = is_active ? *active_index_ : cached_indexes_.at(base_offset).index;
  for (const LocatedBlock& block : blocks)
    index.add_block(block, cache_.get_options().index_interval);
  if (!is_active) cache_index(base_offset, std::move(index));
}

void SegmentTable::seal_segment() {
  if (active_index_) cache_index(get_last_base_offset(), *std::exchange(active_index_, {}));
}

void SegmentTable::insert_segment(Offset base_offset, SegmentLayout layout) {
  seal_segment();
  const auto next = std::ranges::lower_bound(segments_, base_offset, {}, &Segment::base_offset);
  if (next != segments_.end() && next->base_offset == base_offset) return;
  segments_.insert(next, {.base_offset = base_offset, .layout = layout});
  range_.end = std::max(range_.end, base_offset);
}

void SegmentTable::advance_range(OffsetInterval range) {
  if (range.end > range_.end || range.start >= range_.end) seal_segment();
  range_.start = std::max(range_.start, range.start);
  const Offset end = std::max(range.end, range_.start);
  if (end <= range_.end) return;
  range_.end = end;
  if (!segments_.empty()) segments_.back().max_timestamp = INT64_MAX;
}

std::size_t SegmentTable::count_segments_below(Offset limit) const {
  std::size_t count = 0;
  // An empty last segment at limit stays, because the next batch is written under its name.
  while (count < segments_.size() && segments_[count].base_offset < limit &&
         get_segment_end(count) <= limit) {
    ++count;
  }
  return count;
}

std::vector<SegmentName> SegmentTable::remove_segments_below(Offset limit) {
  std::vector<SegmentName> names;
  for (const Segment& segment : std::span(segments_).first(count_segments_below(limit))) {
    names.push_back(get_name(segment.base_offset));
    erase_derived_state(segment.base_offset);
  }
  segments_.erase(segments_.begin(), segments_.begin() + std::ssize(names));
  return names;
}

SegmentName SegmentTable::remove_segment(Offset base_offset) {
  SegmentName name = get_name(base_offset);
  erase_derived_state(base_offset);
  segments_.erase(segments_.begin() + static_cast<std::ptrdiff_t>(find_segment_index(base_offset)));
  return name;
}

std::vector<Offset> SegmentTable::list_base_offsets() const {
  std::vector<Offset> offsets(segments_.size());
  std::ranges::transform(segments_, offsets.begin(), &Segment::base_offset);
  return offsets;
}

std::vector<SegmentName> SegmentTable::remove_segments_from(Offset end) {
  seal_segment();
  std::vector<SegmentName> names;
  for (; !segments_.empty() && get_last_base_offset() >= end; segments_.pop_back()) {
    names.push_back(get_name(get_last_base_offset()));
    erase_derived_state(get_last_base_offset());
  }
  range_ = {.start = std::min(range_.start, end), .end = end};
  ++truncation_count_;
  return names;
}

const SegmentIndex* SegmentTable::find_index(Offset base_offset) const {
  if (active_index_ && base_offset == get_last_base_offset()) return &*active_index_;
  const auto found = cached_indexes_.find(base_offset);
  return found == cached_indexes_.end() ? nullptr : &found->second.index;
}

void SegmentTable::cache_index(Offset base_offset, SegmentIndex index) {
  const std::size_t segment_index = find_segment_index(base_offset);
  if (index.end.offset >= get_segment_end(segment_index)) {
    segments_[segment_index].max_timestamp = index.get_max_timestamp();
  }
  cached_indexes_.erase(base_offset);
  const std::size_t size = sizeof(CachedIndex) + (index.points.capacity() * sizeof(IndexPoint));
  Task evict = [this, base_offset] { cached_indexes_.erase(base_offset); };
  CachedIndex& cached =
      cached_indexes_.try_emplace(base_offset, size, std::move(evict)).first->second;
  cached.index = std::move(index);
  cache_.charge_index(cached);
}

void SegmentTable::set_file_size(Offset base_offset, std::uint64_t size, bool is_initial) {
  const auto segment = std::ranges::lower_bound(segments_, base_offset, {}, &Segment::base_offset);
  if (segment == segments_.end() || segment->base_offset != base_offset ||
      (is_initial && segment->file_size > 0))
    return;
  total_file_size_ -= segment->file_size;
  segment->file_size = std::min<std::uint64_t>(size, UINT32_MAX);
  total_file_size_ += segment->file_size;
}

void SegmentTable::set_hole_size(Offset base_offset, std::uint64_t size) {
  if (!segments_.empty() && segments_.front().base_offset == base_offset) hole_size_ = size;
}

void SegmentTable::erase_derived_state(Offset base_offset) {
  set_file_size(base_offset, 0);
  set_hole_size(base_offset, 0);
  cached_indexes_.erase(base_offset);
  clear_deferred(base_offset);
}

std::size_t SegmentTable::find_segment_index(Offset offset) const {
  const auto next = std::ranges::upper_bound(segments_, offset, {}, &Segment::base_offset);
  CHECK(next != segments_.begin(), "group={} offset={}", group_, offset);
  return next - segments_.begin() - 1;
}

Offset SegmentTable::get_segment_end(std::size_t index) const {
  return index + 1 < segments_.size() ? segments_[index + 1].base_offset : range_.end;
}

}  // namespace vrlog::storage
