#include "partition/compaction/pass_worker.h"

#include <algorithm>
#include <array>

#include "base/varint.h"

namespace vrlog::partition {
namespace {

// A range file has room for at least this many units of the segments.
constexpr std::size_t kMinUnitsPerRange = 4;
// Bounds the offsets in memory where batches are highly compressed.
constexpr std::uint64_t kMaxRangeRecordCount = 1 << 20;

}  // namespace

PassWorker::PassWorker(PassPlan plan, SurvivorFinder finder, SpillStore survivors)
    : plan_(std::move(plan)), finder_(std::move(finder)), survivors_(std::move(survivors)) {
  for (const CompactedRange& range : plan_.ranges) {
    units_.push_back(
        {.start = std::max(range.file.start, units_.empty() ? Offset{} : units_.back().end),
         .end = range.file.end,
         .size = range.batch_size,
         .record_count = range.record_count,
         .is_range = true});
  }
}

void PassWorker::extend_units(BatchView batch) {
  const Offset start =
      units_.empty() || units_.back().is_range ? plan_.segment_start : units_.back().end;
  if (batch.get_end_offset() <= start || batch.get_end_offset() > plan_.rewrite_end) return;
  if (units_.empty() || units_.back().is_range ||
      units_.back().size >= plan_.range_file_size / kMinUnitsPerRange ||
      units_.back().record_count >= kMaxRangeRecordCount / kMinUnitsPerRange)
    units_.push_back({.start = start});
  units_.back().end = batch.get_end_offset();
  units_.back().size += batch.get_size();
  units_.back().record_count += batch.get_record_count();
}

Result<> PassWorker::scan_batches(io::Disk& disk, Bytes batches) {
  constexpr std::size_t kMaxPendingCount = 512;
  Result<> flushed;
  const auto add_record = [&](const Record& record, Bytes /*body*/) {
    // Only the records from before a change of policy can lack a key, and Kafka drops them too.
    if (!record.key || !flushed) return;
    const bool is_kept =
        record.offset < plan_.rewrite_end && (record.value || record.offset >= plan_.tombstone_end);
    finder_->add_record(to_bytes(*record.key), record.offset, is_kept);
    if (finder_->get_pending_count() == kMaxPendingCount) flushed = finder_->flush_records(disk);
  };
  while (const std::optional<BatchView> batch = storage::take_batch(batches)) {
    extend_units(*batch);
    if (plan_.is_invisible(*batch)) continue;
    // After an error, the pending keys may point into freed memory.
    const Result<Buffer> decompressed = for_each_encoded_record(*batch, add_record);
    if (!decompressed) finder_->discard_pending_records();
    TRY(flushed);
    if (!TRY(decompressed).empty()) TRY(finder_->flush_records(disk));
  }
  return finder_->flush_records(disk);
}

Result<bool> PassWorker::take_survivors(io::Disk& disk) {
  return finder_->take_survivors(disk, [&](Offset offset) {
    const auto unit = std::ranges::upper_bound(units_, offset, {}, &Unit::end);
    CHECK(unit != units_.end() && unit->start <= offset, "offset={}", offset);
    ++unit->survivor_count;
    std::array<std::uint8_t, kMaxVarintSize> item{};
    VarintWriter writer{item.data()};
    writer.write_varint(offset - unit->start);
    return survivors_.add_item(disk, unit - units_.begin(), {item.data(), writer.position});
  });
}

Result<> PassWorker::start_unit(std::size_t index) {
  finder_.reset();
  const Unit& unit = units_.at(index);
  std::vector<Offset> offsets;
  offsets.reserve(unit.survivor_count);
  TRY(survivors_.visit_bucket(index, [&](Bytes items) {
    for (VarintReader reader{items}; !reader.rest.empty();)
      offsets.push_back(unit.start + static_cast<std::int64_t>(reader.read_varint()));
    return true;
  }));
  CHECK(offsets.size() == unit.survivor_count, "size={} survivor_count={}", offsets.size(),
        unit.survivor_count);
  if (!builder_) builder_.emplace(plan_.group, unit.start, plan_.span_ends, plan_.range_file_size);
  builder_->set_survivors(std::move(offsets));
  unit_end_ = unit.end;
  return {};
}

Result<> PassWorker::rewrite_batches(Bytes batches, Offset retained_start) {
  builder_->skip_survivors(retained_start);
  while (const std::optional<BatchView> batch = storage::take_batch(batches))
    TRY(builder_->add_batch(*batch));
  return {};
}

Result<> PassWorker::finish_unit(Offset retained_start) {
  builder_->skip_survivors(retained_start);
  return builder_->check_survivors_below(unit_end_);
}

bool PassWorker::is_range_full(const Unit& unit) const {
  const CompactedRange& range = builder_->get_range();
  return range.record_count > 0 &&
         (range.batch_size + unit.size > plan_.range_file_size ||
          range.record_count + unit.survivor_count > kMaxRangeRecordCount);
}

BuiltRange PassWorker::finish_range(std::uint64_t revision, LeaderEpoch leader_epoch) {
  return std::exchange(builder_, std::nullopt)->finish_range(unit_end_, revision, leader_epoch);
}

}  // namespace vrlog::partition
