#include "storage/checkpoint_log_scan.h"

#include "base/probe.h"

namespace vrlog::storage {

Result<> CheckpointLogScan::read_files(io::Disk& disk, const std::string& shard_path,
                                       format::VersionRange versions, ReadErrors& errors) {
  const std::vector<std::uint64_t> numbers = TRY(list_log_files(disk, shard_path));
  for (const std::uint64_t number : numbers) {
    const std::string path = get_log_file_path(shard_path, number);
    const Buffer bytes = TRY(read_file_from_device(disk, path, errors));
    scan_file(bytes, number, path, versions);
    if (errors.find_error(path) != nullptr) unreadable_files_.push_back(files_.at(number));
  }
  return {};
}

void CheckpointLogScan::scan_file(const Buffer& bytes, std::uint64_t number,
                                  const std::string& path, format::VersionRange versions) {
  constexpr std::string_view kFrameMagic = "VRLG";
  LogFile& file = *(files_[number] = std::make_shared<LogFile>(LogFile{.size = bytes.size()}));
  const std::string_view text = to_string_view(bytes);
  // After damage, the search can end inside a user's record that holds a frame of any version.
  bool has_damage = false;
  for (std::size_t end = 0, start = 0; (start = text.find(kFrameMagic, end)) < text.size();) {
    has_damage |= start > end && (start % io::kBlockSize != 0 || start - end >= io::kBlockSize ||
                                  text.find_first_not_of('\0', end) < start);
    format::Envelope envelope;
    const Result<std::optional<CheckpointPart>> part = decode_stored_frame<CheckpointPart>(
        bytes.slice(start, bytes.size() - start), path, versions, envelope);
    if (!part && !has_damage) version_error_ = part.error();
    if (!part || !*part) {
      has_damage = true;
      end = start + 1;
      continue;
    }
    const Buffer& content = (*part)->content;
    parts_[(*part)->group].push_back({compute_content_checksum(content, envelope.version),
                                      envelope.version, content, number, start,
                                      envelope.get_frame_size()});
    file.newest_version = std::max(file.newest_version, envelope.version);
    end = start + envelope.get_frame_size();
  }
}

// Of two copies it returns the newer one, which continues an interrupted compaction.
const CheckpointLogScan::ScannedPart* CheckpointLogScan::find_part(GroupId group,
                                                                   Checksum checksum) const {
  const auto parts = parts_.find(group);
  if (parts == parts_.end()) return nullptr;
  const auto found = std::ranges::find(parts->second.rbegin(), parts->second.rend(), checksum,
                                       &ScannedPart::checksum);
  return found == parts->second.rend() ? nullptr : &*found;
}

Result<const CheckpointLogScan::ScannedPart*> CheckpointLogScan::get_part(GroupId group,
                                                                          Checksum checksum) const {
  if (const ScannedPart* part = find_part(group, checksum)) return part;
  return make_error(ErrorCode::kCorruption,
                    "the checkpoint log has no intact part with checksum={:016x}", checksum);
}

SharedPart CheckpointLogScan::retain_part(GroupId group, const ScannedPart& scanned) const {
  auto part = std::make_shared<LogPart>(group, scanned.checksum, scanned.version);
  assign_part_location(part, files_.at(scanned.file_number), scanned.position, scanned.frame_size);
  return part;
}

std::vector<SharedPart> CheckpointLogScan::retain_all_parts(GroupId group) const {
  for (const std::shared_ptr<LogFile>& file : unreadable_files_) file->is_retained = true;
  std::vector<SharedPart> retained;
  if (const auto parts = parts_.find(group); parts != parts_.end()) {
    for (const ScannedPart& part : parts->second) retained.push_back(retain_part(group, part));
  }
  return retained;
}

std::vector<Buffer> CheckpointLogScan::copy_all_contents(GroupId group) const {
  std::vector<Buffer> contents;
  if (const auto parts = parts_.find(group); parts != parts_.end()) {
    for (const ScannedPart& part : parts->second)
      contents.push_back(Buffer::copy_from(part.content));
  }
  return contents;
}

Result<RecoveredCheckpoint> CheckpointLogScan::open_checkpoint(GroupId group,
                                                               StoredCheckpoint& stored) const {
  const ScannedPart* root_part =
      TRY(get_part(group, complement_checksum(stored.id.content_checksum)));
  const auto root =
      TRY(format::decode_value<CheckpointRoot>(root_part->content, root_part->version));
  if (root.links.empty()) return make_error(ErrorCode::kCorruption, "the root names no link");
  StoredCheckpoint opened{stored.id, root_part->version, true, retain_part(group, *root_part)};
  std::vector<Buffer> links;
  for (const Checksum checksum : root.links) {
    const ScannedPart* link = TRY(get_part(group, checksum));
    opened.links.push_back(retain_part(group, *link));
    links.push_back(link->content);
  }
  RecoveredCheckpoint recovered{
      {links.back(), opened.version}, {links.begin(), links.end() - 1}, root.annex};
  for (const RunReference& reference : root.runs) {
    if (!recovered.runs.empty()) recovered.runs.back().end = reference.start;
    recovered.runs.push_back({reference.start, stored.id.end_offset, root.segment_layout});
    SharedPart part;
    if (const ScannedPart* run = find_part(group, reference.checksum)) {
      recovered.runs.back().batches = run->content;
      part = retain_part(group, *run);
    } else if (!unreadable_files_.empty()) {
      // The next checkpoint of a running replica would give up a run that may be intact.
      return make_error(ErrorCode::kCorruption, "the run at offset={} is unreadable",
                        reference.start);
    } else {
      hit_probe<"storage.record_run_lost">();
      part = std::make_shared<LogPart>(group, reference.checksum, opened.version);
      part->is_damaged = true;
    }
    opened.runs.push_back({reference.start, std::move(part)});
  }
  stored = std::move(opened);
  return recovered;
}

}  // namespace vrlog::storage
