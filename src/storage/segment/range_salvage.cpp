#include "storage/segment/range_salvage.h"

#include <algorithm>

namespace vrlog::storage {

using format::RangeFile;

Result<std::vector<RangeFile>> list_newest_range_files(io::Disk& disk,
                                                       const std::string& directory) {
  std::vector<ListedRangeFile> listed = TRY(list_range_files(disk, directory));
  std::ranges::sort(listed, std::greater{}, [](const ListedRangeFile& other) {
    return std::pair(other.file.revision, other.file.leader_epoch);
  });
  std::vector<RangeFile> files;
  for (const ListedRangeFile& candidate : listed) {
    const auto overlaps = [&](const RangeFile& newer) {
      return newer.start < candidate.file.end && candidate.file.start < newer.end;
    };
    if (candidate.is_complete && std::ranges::none_of(files, overlaps))
      files.push_back(candidate.file);
  }
  std::ranges::sort(files, {}, &RangeFile::start);
  return files;
}

Result<SalvagedRange> salvage_range_files(io::Disk& disk, const std::string& directory,
                                          GroupId group, std::span<const RangeFile> files,
                                          Offset start) {
  constexpr std::size_t kReadSize = std::size_t{4} << 20U;
  for (const RangeFile& file : files) {
    if (file.end <= start) continue;
    const RangeFileName name{directory, group, file};
    const RangeFileIndex index = TRY(load_range_index(disk, name));
    const RangeFileRead read = TRY(read_range_batches(disk, name, index, {start, kReadSize}));
    if (!read.bytes.empty()) return SalvagedRange{.batches = read.bytes};
    if (!read.is_damaged) continue;
    const auto next = std::ranges::upper_bound(
        index, start, {}, [](const LocatedBlock& block) { return block.header.start; });
    return SalvagedRange{.damage_end = next == index.end() ? file.end : next->header.start};
  }
  return SalvagedRange{};
}

}  // namespace vrlog::storage
