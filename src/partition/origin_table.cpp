#include "partition/origin_table.h"

namespace vrlog::partition {

void OriginTable::Row::merge_row(const Row& other) {
  const NodeId node = other.last < last ? origin.node : other.origin.node;
  last_elsewhere = std::max(get_last_outside(node), other.get_last_outside(node));
  last = std::max(last, other.last);
  origin.node = node;
}

void OriginTable::record_batch(const BatchOrigin& origin, Offset end_offset, LogTime log_time) {
  const Row added{.origin = origin, .last = {end_offset, log_time}};
  for (Row& row : rows_) {
    if (row.origin.client_hash == origin.client_hash) return row.merge_row(added);
  }
  if (rows_.size() < kMaxRowCount) return rows_.push_back(added);
  shared_row_.merge_row(std::exchange(*std::ranges::min_element(rows_, {}, &Row::last), added));
}

bool OriginTable::may_be_overtaken(const vsr::Origin& origin, LogTime connect_time) const {
  Position other = shared_row_.get_last_outside(origin.node);
  for (const Row& row : rows_) {
    if (row.origin.client_hash == origin.client_hash)
      other = std::max(other, row.get_last_outside(origin.node));
  }
  if (origin.previous_offset) return other.end_offset > *origin.previous_offset;
  return other.end_offset > Offset{0} && other.log_time >= connect_time;
}

}  // namespace vrlog::partition
