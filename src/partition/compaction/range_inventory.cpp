#include "partition/compaction/range_inventory.h"

#include <algorithm>

namespace vrlog::partition {
namespace {

using format::RangeFile;

bool has_overlap(const RangeFile& left, const RangeFile& right) {
  return left.start < right.end && right.start < left.end;
}

}  // namespace

void RangeInventory::add_found_file(const RangeFile& file, FileState state) {
  files_[file] = state;
  const auto get_age = [](const RangeFile& other) {
    return std::pair(other.revision, other.leader_epoch);
  };
  if (state == FileState::kIntact &&
      (!last_found_file_ || get_age(file) > get_age(*last_found_file_)))
    last_found_file_ = file;
}

bool RangeInventory::finish_import(const RangeFile& file) {
  const auto found = files_.find(file);
  if (found == files_.end()) return false;
  found->second = FileState::kIntact;
  // The import has synced the directory.
  last_found_file_.reset();
  return true;
}

bool RangeInventory::mark_damaged(const RangeFile& file) {
  const auto found = files_.find(file);
  if (found == files_.end() || found->second != FileState::kIntact) return false;
  found->second = FileState::kDamaged;
  return true;
}

void RangeInventory::remove_file(const RangeFile& file) {
  files_.erase(file);
  releasable_files_.erase(file);
  released_files_.erase(file);
}

void RangeInventory::handle_applied_change() {
  if (donor_ && log_.compaction.revision >= donor_->revision) donor_.reset();
  // A release holds for the rest of its transfer.
  if (!donor_) lacks_space_ = false;
}

bool RangeInventory::adopt_donor_ranges(vsr::CommittedRanges ranges) {
  donor_.reset();
  if (ranges.revision >= log_.compaction.revision) donor_ = std::move(ranges);
  return donor_.has_value();
}

bool RangeInventory::keeps_applied_records() const {
  return donor_ && donor_->revision > log_.compaction.revision &&
         log_.start_offset < log_.end_offset && !lacks_space_;
}

void RangeInventory::update_absent_files() {
  const auto is_settled = [this](const RangeFile& file) {
    return has_file(file) || file.end <= log_.start_offset || is_replaced_by_donor(file);
  };
  missing_files_ = list_applied_files();
  std::erase_if(missing_files_, is_settled);
  absent_files_ = donor_ ? donor_->files : missing_files_;
  std::erase_if(absent_files_, is_settled);
}

void RangeInventory::start_checkpoint() {
  releasable_files_.clear();
  for (const auto& [file, state] : files_) {
    if (is_obsolete(file)) releasable_files_.insert(file);
  }
}

bool RangeInventory::needs_checkpoint() const {
  return std::ranges::any_of(files_, [this](const auto& item) {
    return is_obsolete(item.first) && !released_files_.contains(item.first);
  });
}

bool RangeInventory::has_file(const RangeFile& file) const {
  const auto found = files_.find(file);
  return found != files_.end() && found->second == FileState::kIntact &&
         (file != last_found_file_ || log_.compaction.has_file(file));
}

bool RangeInventory::is_obsolete(const RangeFile& file) const {
  return file.end <= log_.start_offset ||
         (file.revision <= log_.compaction.revision && !log_.compaction.has_file(file));
}

bool RangeInventory::is_replaced_by_donor(const RangeFile& file) const {
  if (!donor_ || file.revision > donor_->revision || file.end > donor_->end) return false;
  const auto listed = std::ranges::lower_bound(donor_->files, file.end, {}, &RangeFile::end);
  return listed == donor_->files.end() || *listed != file;
}

std::uint64_t RangeInventory::get_intact_size() const {
  std::uint64_t size = 0;
  for (const auto& [file, state] : files_) size += state == FileState::kIntact ? file.size : 0;
  return size;
}

std::vector<RangeFile> RangeInventory::list_applied_files() const {
  std::vector<RangeFile> files(log_.compaction.ranges.size());
  std::ranges::transform(log_.compaction.ranges, files.begin(), &CompactedRange::file);
  return files;
}

std::vector<RangeFile> RangeInventory::list_complete_files() const {
  std::vector<RangeFile> files;
  for (const auto& [file, state] : files_) {
    if (state != FileState::kIncomplete) files.push_back(file);
  }
  return files;
}

std::vector<RangeFile> RangeInventory::list_deletable_files() const {
  std::vector<RangeFile> files;
  for (const auto& [file, state] : files_) {
    if (keeps_applied_records() && state != FileState::kIncomplete &&
        log_.compaction.has_file(file))
      continue;
    const bool is_replaced =
        is_replaced_by_donor(file) || (released_files_.contains(file) && is_obsolete(file));
    if (is_replaced && (state == FileState::kIncomplete || !is_predecessor(file) ||
                        duplicates_applied_records(file)))
      files.push_back(file);
  }
  return files;
}

bool RangeInventory::is_predecessor(const RangeFile& file) const {
  const auto absent = std::ranges::upper_bound(absent_files_, file.start, {}, &RangeFile::end);
  return file.end > log_.start_offset && absent != absent_files_.end() && absent->start < file.end;
}

// A replica that applies nothing still stores offered files. If a later pass has replaced them too,
// they would take the space that the newest ones need.
bool RangeInventory::duplicates_applied_records(const RangeFile& file) const {
  if (file.revision <= log_.compaction.revision || file.end > log_.end_offset) return false;
  if (file.end > log_.get_segment_start() &&
      segments_.get_first_base_offset() > std::max(file.start, log_.get_segment_start()))
    return false;
  return std::ranges::all_of(log_.compaction.ranges, [&](const CompactedRange& range) {
    return !has_overlap(range.file, file) || has_file(range.file);
  });
}

std::optional<Offset> RangeInventory::find_kept_segment_start() const {
  const std::optional<Offset> start = find_unreplaced_start();
  if (!keeps_applied_records()) return start;
  return std::min(start.value_or(Offset{INT64_MAX}), log_.get_segment_start());
}

std::optional<Offset> RangeInventory::find_unreplaced_start() const {
  const auto file = std::ranges::upper_bound(absent_files_, segments_.get_first_base_offset(), {},
                                             &RangeFile::end);
  if (file == absent_files_.end()) return std::nullopt;
  return std::max(file->start, log_.start_offset);
}

bool RangeInventory::has_predecessor(const RangeFile& file) const {
  if (std::ranges::count(absent_files_, file) == 0) return false;
  if (segments_.get_segment_count() > 0 && segments_.get_first_base_offset() < file.end &&
      file.start < segments_.get_end())
    return true;
  return std::ranges::any_of(list_complete_files(), [&](const RangeFile& other) {
    return other != file && has_overlap(other, file);
  });
}

}  // namespace vrlog::partition
