#include "storage/wal_overflow_file.h"

#include <absl/strings/numbers.h>

#include "storage/files.h"

namespace vrlog::storage {
namespace {

constexpr std::string_view kOverflowPrefix = "overflow-";

std::string get_ring_prefix(std::uint32_t salt) {
  return fmt::format("{}{:08x}-", kOverflowPrefix, salt);
}

// Returns nullopt unless name belongs to the ring with salt.
std::optional<WalPosition> parse_position(const std::string& name, std::uint32_t salt) {
  const std::string prefix = get_ring_prefix(salt);
  WalPosition position = 0;
  if (!name.starts_with(prefix) ||
      !absl::SimpleAtoi(name.substr(prefix.size(), name.rfind('-') - prefix.size()), &position))
    return std::nullopt;
  return position;
}

void parse_entries(Buffer bytes, WalPosition position, const WalScanOptions& options,
                   ScannedOverflowFile& file) {
  while (!bytes.empty()) {
    const Result<format::Envelope> envelope = format::parse_envelope(bytes);
    if (!envelope || envelope->get_frame_size() > bytes.size()) {
      file.is_damaged = true;
      return;
    }
    const std::size_t size = envelope->get_frame_size();
    // The copy does not keep the whole file in memory.
    Result<format::Entry> entry =
        format::parse_entry(Buffer::copy_from(bytes.slice(0, size)), options.readable_versions);
    bytes = bytes.slice(size, bytes.size() - size);
    if (!entry) {
      // After a revert, a file can still have checkpointed entries of a newer version.
      file.is_damaged |= entry.error().code != ErrorCode::kUnsupportedVersion;
    } else if (options.is_needed({*entry, position})) {
      file.entries.push_back(*std::move(entry));
    }
  }
}

}  // namespace

std::string get_overflow_file_name(std::uint32_t salt, WalPosition position,
                                   std::uint64_t unique_id) {
  return fmt::format("{}{}-{:016x}", get_ring_prefix(salt), position, unique_id);
}

std::optional<std::string> find_overflow_file(io::Disk& disk, const std::string& data_path) {
  for (std::uint32_t index = 0;; ++index) {
    const std::string shard_path = get_shard_path(data_path, index);
    const Result<std::vector<std::string>> names = disk.list_directory(shard_path);
    if (!names) return std::nullopt;
    for (const std::string& name : *names) {
      if (name.starts_with(kOverflowPrefix) && !name.ends_with(kTemporarySuffix))
        return fmt::format("{}/{}", shard_path, name);
    }
  }
}

Result<std::vector<ScannedOverflowFile>> scan_overflow_files(io::Disk& disk,
                                                             const std::string& shard_path,
                                                             const WalScanOptions& options,
                                                             ReadErrors& errors) {
  std::vector<ScannedOverflowFile> files;
  for (const std::string& name : TRY(list_names(disk, shard_path))) {
    if (!name.starts_with(kOverflowPrefix)) continue;
    ScannedOverflowFile& file = files.emplace_back(ScannedOverflowFile{.name = name});
    if (name.ends_with(kTemporarySuffix)) continue;
    const std::optional<WalPosition> position = parse_position(name, options.record.salt);
    file.is_damaged = !position;
    if (!position) continue;
    parse_entries(TRY(read_file_from_device(disk, fmt::format("{}/{}", shard_path, name), errors)),
                  *position, options, file);
  }
  return files;
}

}  // namespace vrlog::storage
