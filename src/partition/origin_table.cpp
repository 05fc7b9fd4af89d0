#include "partition/origin_table.h"

#include "format/features.h"

namespace vrlog::partition {

void OriginTable::Row::merge_row(const Row& other) {
  const NodeId node = other.last < last ? origin.node : other.origin.node;
  last_elsewhere = std::max(get_last_outside(node), other.get_last_outside(node));
  last = std::max(last, other.last);
  origin.node = node;
}

void OriginTable::select_format(FormatVersion version) {
  if (!has_feature(version, Feature::kOrigins)) *this = {};
  max_row_count_ = has_feature(version, Feature::kManyOrigins) ? kMaxRowCount : kMaxFormat7RowCount;
  while (rows_.size() > max_row_count_) evict_rows();
}

OriginTable OriginTable::copy_for_primary() const {
  OriginTable copy = *this;
  copy.max_row_count_ = kMaxRowCount;
  return copy;
}

std::size_t OriginTable::find_row_index(std::uint64_t client_hash) const {
  const auto get_hash = [](const Row& row) { return row.origin.client_hash; };
  return static_cast<std::size_t>(std::ranges::lower_bound(rows_, client_hash, {}, get_hash) -
                                  rows_.begin());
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
  Row added{.origin = origin, .last = {end_offset, log_time}};
  const std::size_t index = find_row_index(origin.client_hash);
  if (has_row_at(index, origin.client_hash)) return rows_[index].merge_row(added);
  // An earlier row of this client may have been evicted.
  added.merge_row(shared_row_);
  rows_.insert(rows_.begin() + static_cast<std::ptrdiff_t>(index), added);
  if (rows_.size() > max_row_count_) evict_rows();
}

bool OriginTable::may_be_overtaken(const vsr::Origin& origin, LogTime connect_time) const {
  const std::size_t index = find_row_index(origin.client_hash);
  const Row& row = has_row_at(index, origin.client_hash) ? rows_[index] : shared_row_;
  const Position other = row.get_last_outside(origin.node);
  if (origin.previous_offset) return other.end_offset > *origin.previous_offset;
  return other.end_offset > Offset{0} && other.log_time >= connect_time;
}

}  // namespace vrlog::partition
