#include "replica/lifecycle/unusable_replica_reader.h"

#include "replica/transfer/salvage_source.h"
#include "storage/segment/segment_log.h"

namespace vrlog::replica {

UnusableReplicaReader::UnusableReplicaReader(const GroupType& type, std::string segment_directory,
                                             GroupId group, const SurvivingLog& log)
    : type_(type),
      segment_directory_(std::move(segment_directory)),
      group_(group),
      reader_(segment_directory_, group),
      state_(log.get_state()),
      entries_(log.get_entries()) {
  // Without its root, only its content shows that a part is a run.
  for (const Buffer& part : log.get_checkpoint_parts()) {
    const Result<storage::OffsetInterval> range = storage::check_batch_sequence(part);
    if (range && range->start < range->end) runs_.emplace_back(*range, part);
  }
}

Result<SalvageRecords::Reply> UnusableReplicaReader::read_records(io::Disk& disk, Offset start) {
  if (!stored_range_) stored_range_ = TRY(find_stored_range(disk));
  SalvageRecords::Reply reply{*stored_range_, state_.log_view};
  start = std::max(start, reply.stored.start);
  reply.compacted_end =
      inventory_reader_.value().get_inventory().find_stored_end().value_or(Offset{});
  if (start < reply.compacted_end) {
    storage::SalvagedRange range =
        TRY(inventory_reader_.value().read_range(disk, {start, reply.compacted_end}));
    if (range.damage_end) {
      SalvageRecords::Reply run;
      add_stored_batches(TRY(read_stored_batches(disk, start)), {start, *range.damage_end}, run);
      range.damage_end = std::min(range.damage_end, run.damage_end);
      range.batches = run.batches;
    }
    add_salvaged_range(range, reply);
  } else if (start < reply.stored.end) {
    add_stored_batches(TRY(read_stored_batches(disk, start)), {start, reply.stored.end}, reply);
  } else {
    add_entry_batches(type_, entries_, start, reply);
  }
  return reply;
}

Result<Offset> UnusableReplicaReader::find_readable_end(io::Disk& disk) {
  if (!stored_range_) stored_range_ = TRY(find_stored_range(disk));
  Offset end = stored_range_->start < stored_range_->end ? stored_range_->end : Offset{0};
  for (const format::Entry& entry : entries_) {
    if (!type_.get_entry_batches(entry).empty()) end = std::max(end, entry.end_offset);
  }
  return end;
}

// Segments and runs hold only committed records.
Result<vsr::OffsetRange> UnusableReplicaReader::find_stored_range(io::Disk& disk) {
  const auto segments = TRY(storage::list_segments(disk, segment_directory_));
  vsr::OffsetRange range{.end = state_.checkpoint.end_offset};
  if (!segments.empty())
    range = {segments.front().base_offset, std::max(range.end, segments.back().base_offset)};
  const storage::RecordInventory inventory =
      TRY(storage::scan_record_inventory(disk, segment_directory_));
  inventory_reader_.emplace(segment_directory_, group_, inventory);
  if (const std::optional<Offset> start = inventory.find_stored_start()) {
    range = {segments.empty() ? *start : std::min(range.start, *start),
             std::max(range.end, inventory.find_stored_end().value())};
  }
  while (true) {
    const Buffer batches = TRY(read_stored_batches(disk, range.end));
    if (batches.empty()) return range;
    range.end = TRY(storage::check_batch_sequence(batches)).end;
  }
}

Result<Buffer> UnusableReplicaReader::read_stored_batches(io::Disk& disk, Offset start) {
  Buffer batches = TRY(reader_.read_range(disk, {start, Offset{INT64_MAX}}));
  for (const auto& [range, run] : runs_) {
    if (range.end <= start || (!batches.empty() && storage::BatchView(batches).get_base_offset() <=
                                                       std::max(range.start, start)))
      continue;
    const std::size_t position = storage::measure_batches_before(run, start);
    batches = run.slice(position, run.size() - position);
  }
  return batches;
}

}  // namespace vrlog::replica
