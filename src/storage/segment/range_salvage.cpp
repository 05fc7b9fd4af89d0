#include "storage/segment/range_salvage.h"

#include <algorithm>

namespace vrlog::storage {

using format::RangeFile;

std::optional<Offset> RecordInventory::find_stored_start() const {
  if (stored_files.empty()) return std::nullopt;
  return std::ranges::min(stored_files, {}, &RangeFile::start).start;
}

std::optional<Offset> RecordInventory::find_stored_end() const {
  if (stored_files.empty()) return std::nullopt;
  return std::ranges::max(stored_files, {}, &RangeFile::end).end;
}

Result<RecordInventory> scan_record_inventory(io::Disk& disk, const std::string& directory) {
  RecordInventory inventory;
  const std::vector<ListedRangeFile> files = TRY(list_range_files(disk, directory));
  for (const ListedRangeFile& listed : files) {
    if (listed.is_complete) inventory.stored_files.push_back(listed.file);
  }
  return inventory;
}

Offset SalvagedRange::get_end() const {
  return batches.empty() ? damage_end.value_or(compacted_end) : find_end_offset(batches);
}

InventoryReader::InventoryReader(const std::string& directory, GroupId group,
                                 RecordInventory inventory)
    : name_{directory, group}, inventory_(std::move(inventory)), segments_(directory, group) {
  std::ranges::sort(inventory_.stored_files, std::greater{}, [this](const RangeFile& file) {
    const bool is_applied = file.revision <= inventory_.revision;
    return std::tuple(is_applied, is_applied ? file.revision : UINT64_MAX - file.revision,
                      file.leader_epoch, file.start);
  });
}

Result<SalvagedRange> InventoryReader::read_range(io::Disk& disk, OffsetInterval range) {
  Offset damage_end = range.end;
  const auto is_readable = [&](const SalvagedRange& read) {
    damage_end = std::min(damage_end, read.damage_end.value_or(damage_end));
    return !read.damage_end;
  };
  const bool has_list = range.start < inventory_.compacted_end;
  const bool prefers_list = range.start < inventory_.segment_start;
  if (has_list && prefers_list) {
    if (SalvagedRange read = TRY(read_listed_file(disk, range.start)); is_readable(read))
      return read;
  }
  const Buffer batches = TRY(segments_.read_range(disk, range));
  const Offset first = batches.empty() ? range.end : BatchView(batches).get_base_offset();
  if (first == range.start) return SalvagedRange{.batches = batches};
  if (has_list && !prefers_list) {
    if (SalvagedRange read = TRY(read_listed_file(disk, range.start)); is_readable(read))
      return read;
  }
  for (const RangeFile& file : inventory_.stored_files) {
    if (file.start > range.start) damage_end = std::min(damage_end, file.start);
    if (file.start > range.start || file.end <= range.start) continue;
    SalvagedRange read = TRY(read_file(disk, file, range.start));
    if (file.revision > inventory_.revision.value_or(UINT64_MAX))
      read.unapplied_revision = file.revision;
    if (is_readable(read)) return read;
  }
  // A file can have ended this batch early, and then shows that its other records are removed.
  if (first < range.start) return SalvagedRange{.batches = batches};
  return SalvagedRange{.damage_end = std::min(damage_end, first)};
}

Result<SalvagedRange> InventoryReader::read_listed_file(io::Disk& disk, Offset start) {
  const std::vector<RangeFile>& files = inventory_.listed_files;
  const auto file = std::ranges::upper_bound(files, start, {}, &RangeFile::end);
  SalvagedRange read{.compacted_end = file == files.end() ? inventory_.compacted_end : file->start};
  if (read.compacted_end <= start) read = TRY(read_file(disk, *file, start));
  read.is_listed = true;
  return read;
}

Result<SalvagedRange> InventoryReader::read_file(io::Disk& disk, const RangeFile& file,
                                                 Offset start) {
  constexpr std::size_t kReadSize = std::size_t{4} << 20U;
  if (std::exchange(name_.file, file) != file) index_.reset();
  if (!index_) index_ = TRY(load_range_index(disk, name_));
  const RangeFileRead read = TRY(read_range_batches(disk, name_, *index_, {start, kReadSize}));
  if (!read.bytes.empty() || !read.is_damaged)
    return SalvagedRange{.batches = read.bytes, .compacted_end = file.end};
  const auto next = std::ranges::upper_bound(
      *index_, start, {}, [](const LocatedBlock& block) { return block.header.start; });
  return SalvagedRange{.damage_end = next == index_->end() ? file.end : next->header.start};
}

}  // namespace vrlog::storage
