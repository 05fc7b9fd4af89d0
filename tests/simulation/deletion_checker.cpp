#include "deletion_checker.h"

#include "partition/command.h"
#include "storage/segment/range_file.h"

namespace vrlog::simulation {
namespace {

using format::RangeFile;

std::string get_file_name(const RangeFile& file) {
  return storage::RangeFileName{.file = file}.get_path().substr(1);
}

Offset parse_start(const std::string& name) { return Offset{std::stoll(name)}; }

}  // namespace

void DeletionChecker::record_stored_entry(const format::Entry& entry) {
  if (entry.group.topic < kFirstUserTopic || entry.kind != format::EntryKind::kCommand) return;
  const auto command = format::decode_value<partition::Command>(entry.body, entry.version).value();
  if (const auto* expiry = std::get_if<partition::ExpireCommand>(&command))
    expired_end_ = std::max(expired_end_, expiry->start_offset);
  if (const auto* deletion = std::get_if<partition::DeleteRecordsCommand>(&command))
    expired_end_ = std::max(expired_end_, deletion->batch_start);
  if (const auto* hidden = std::get_if<partition::HideRecordsCommand>(&command))
    expired_end_ = std::max(expired_end_, hidden->deletion.batch_start);
  if (const auto* compaction = std::get_if<partition::CompactCommand>(&command))
    commands_[entry.get_id()] = *compaction;
}

void DeletionChecker::record_committed_entry(const format::Entry& entry) {
  const auto found = commands_.find(entry.get_id());
  if (found == commands_.end()) return;
  const partition::CompactCommand& command = found->second;
  committed_ends_[command.revision] = command.end;
  if (command.result) committed_files_.push_back(command.result->file);
}

Offset DeletionChecker::find_segment_start(const RangeFile& file) const {
  Offset start = std::max(file.start, expired_end_);
  for (const auto& [revision, end] : committed_ends_) {
    if (revision < file.revision) start = std::max(start, end);
  }
  return start;
}

bool DeletionChecker::is_stored_or_replaced(const RangeFile& file, const Names& names) const {
  return std::ranges::count(names, get_file_name(file)) > 0 || is_replaced(file, names);
}

bool DeletionChecker::is_replaced(const RangeFile& file, const Names& names) const {
  if (file.end <= expired_end_) return true;
  return std::ranges::any_of(commands_, [&](const auto& item) {
    const partition::CompactCommand& command = item.second;
    return command.revision > file.revision && command.start <= file.start &&
           command.end >= file.end &&
           (!command.result || is_stored_or_replaced(command.result->file, names));
  });
}

void DeletionChecker::check_removal(std::string_view path,
                                    const environment::FileSystem& files) const {
  if (committed_files_.empty() || !files.has_path(path)) return;
  const std::string_view directory = path.substr(0, path.rfind('/') + 1);
  const std::string name(path.substr(directory.size()));
  Names names;
  std::set<Offset> segments;
  for (const std::string& other : files.list_files()) {
    if (!other.starts_with(directory)) continue;
    names.push_back(other.substr(directory.size()));
    if (other.ends_with(".segment")) segments.insert(parse_start(names.back()));
  }
  // A truncation removes the later segments.
  const bool is_first_segment =
      name.ends_with(".segment") && segments.size() > 1 && parse_start(name) == *segments.begin();
  for (const RangeFile& file : committed_files_) {
    if (is_first_segment && file.end > *segments.begin() &&
        find_segment_start(file) < std::min(file.end, *std::next(segments.begin()))) {
      CHECK(is_stored_or_replaced(file, names), "deletion: {} is removed without {}", path,
            get_file_name(file));
    }
    if (get_file_name(file) != name) continue;
    // A replica that has never applied the file can still have its predecessors.
    const bool has_predecessor = (!segments.empty() && *segments.begin() < file.end) ||
                                 std::ranges::any_of(committed_files_, [&](const RangeFile& other) {
                                   return other.revision < file.revision &&
                                          other.start < file.end && file.start < other.end &&
                                          std::ranges::count(names, get_file_name(other)) > 0;
                                 });
    CHECK(has_predecessor || is_replaced(file, names),
          "deletion: {} is removed without its replacement", path);
  }
}

}  // namespace vrlog::simulation
