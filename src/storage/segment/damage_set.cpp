#include "storage/segment/damage_set.h"

#include <boost/icl/interval_set.hpp>

#include "base/log.h"
#include "base/probe.h"

namespace vrlog::storage {

using Interval = boost::icl::right_open_interval<std::int64_t>;

struct DamageSet::Intervals : boost::icl::interval_set<std::int64_t, std::less, Interval> {};

DamageSet::DamageSet(const SegmentTable& table, SegmentStatistics& statistics, Task on_damage,
                     Task on_change)
    : table_(table),
      statistics_(statistics),
      on_damage_(std::move(on_damage)),
      on_change_(std::move(on_change)),
      intervals_(std::make_unique<Intervals>()) {}

DamageSet::~DamageSet() = default;

void DamageSet::add_range(OffsetInterval range) {
  range.start = std::max(range.start, table_.get_start());
  if (range.start >= range.end) return;
  const std::optional<OffsetInterval> known = find_range(range.start);
  if (!known || known->start != range.start) {
    hit_probe<"segment.damage_found">();
    ++statistics_.damaged_range_count;
    log_warning("event=segment_damaged group={} start_offset={} end_offset={} path={:?}",
                table_.get_group(), range.start, range.end,
                table_.get_name(table_.find_segment(range.start).start).get_data_path());
  }
  intervals_->add(Interval(range.start.value, range.end.value));
  on_change_();
  on_damage_();
}

void DamageSet::remove_range(OffsetInterval range) {
  if (intervals_->empty()) return;
  intervals_->subtract(Interval(range.start.value, range.end.value));
  on_change_();
}

std::optional<OffsetInterval> DamageSet::find_range(Offset start) const {
  if (intervals_->empty()) return std::nullopt;
  start = std::max(start, table_.get_start());
  const auto found = intervals_->lower_bound(Interval(start.value, INT64_MAX));
  if (found == intervals_->end()) return std::nullopt;
  return OffsetInterval{std::max(start, Offset{found->lower()}), Offset{found->upper()}};
}

}  // namespace vrlog::storage
