#include "partition/origin_table.h"

namespace vrlog::partition {

OriginTable::Position OriginTable::Position::merge_position(const Position& other) const {
  Position merged = std::max(*this, other);
  merged.max_timestamp = std::max(max_timestamp, other.max_timestamp);
  return merged;
}

void OriginTable::Row::merge_row(const Row& other) {
  const NodeId node = other.last < last ? last_node : other.last_node;
  last_elsewhere = get_last_outside(node).merge_position(other.get_last_outside(node));
  last = last.merge_position(other.last);
  last_node = node;
}

OriginTable OriginTable::copy_for_primary() const {
  OriginTable copy = *this;
  copy.max_row_count_ = kMaxPrimaryRowCount;
  return copy;
}

std::size_t OriginTable::find_row_index(std::uint64_t client_hash) const {
  return static_cast<std::size_t>(
      std::ranges::lower_bound(rows_, client_hash, {}, &Row::client_hash) - rows_.begin());
}

void OriginTable::evict_rows() {
  std::vector<Position> positions(rows_.size());
  std::ranges::transform(rows_, positions.begin(), &Row::last);
  const auto newest_evicted = positions.begin() + (std::ssize(positions) / 8);
  std::ranges::nth_element(positions, newest_evicted);
  const auto is_evicted = [&](const Row& row) { return row.last <= *newest_evicted; };
  for (const Row& row : rows_) {
    if (is_evicted(row)) shared_row_.merge_row(row);
  }
  std::erase_if(rows_, is_evicted);
}

void OriginTable::record_batch(const BatchOrigin& origin, Offset end_offset, LogTime log_time) {
  Row added{.client_hash = origin.client_hash,
            .last_node = origin.node,
            .last = {end_offset, log_time, origin.max_timestamp}};
  const std::size_t index = find_row_index(origin.client_hash);
  if (has_row_at(index, origin.client_hash)) return rows_[index].merge_row(added);
  // An earlier row of this client may have been evicted.
  added.merge_row(shared_row_);
  rows_.insert(rows_.begin() + static_cast<std::ptrdiff_t>(index), added);
  if (rows_.size() > max_row_count_) evict_rows();
}

bool OriginTable::may_be_overtaken(const vsr::Origin& origin, LogTime connect_time,
                                   std::int64_t max_timestamp) const {
  const std::size_t index = find_row_index(origin.client_hash);
  const Row& row = has_row_at(index, origin.client_hash) ? rows_[index] : shared_row_;
  const Position other = row.get_last_outside(origin.node);
  if (!origin.is_forwarded && max_timestamp > other.max_timestamp) return false;
  if (origin.previous_offset) return other.end_offset > *origin.previous_offset;
  return other.end_offset > Offset{0} && other.log_time >= connect_time;
}

}  // namespace vrlog::partition
