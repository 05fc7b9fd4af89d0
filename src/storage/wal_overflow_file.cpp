#include "storage/wal_overflow_file.h"

#include <absl/strings/numbers.h>

#include "format/features.h"
#include "storage/files.h"

namespace vrlog::storage {
namespace {

constexpr std::string_view kOverflowPrefix = "overflow-";

struct MarkerLocation {
  std::string data_path;
  std::string name;
};

MarkerLocation get_marker_location(const std::string& shard_path) {
  const std::size_t separator_index = shard_path.rfind('/');
  return {shard_path.substr(0, separator_index),
          fmt::format("{}{}{}", kOverflowMarkerPrefix, shard_path.substr(separator_index + 1),
                      kNodeFileSuffix)};
}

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

bool is_overflow_marker(std::string_view name) {
  return name.starts_with(kOverflowMarkerPrefix) && name.ends_with(kNodeFileSuffix);
}

Result<> write_overflow_marker(io::Disk& disk, const std::string& shard_path) {
  const MarkerLocation marker = get_marker_location(shard_path);
  return replace_file(disk, marker.data_path, marker.name,
                      format::encode_frame(NodeFile{}, get_first_version(Feature::kWalOverflow)));
}

Result<> remove_unused_overflow_marker(io::Disk& disk, const std::string& shard_path) {
  for (const std::string& name : TRY(list_names(disk, shard_path))) {
    if (name.starts_with(kOverflowPrefix)) return {};
  }
  const MarkerLocation marker = get_marker_location(shard_path);
  TRY(remove_tree(disk, marker.data_path + '/' + marker.name));
  return disk.sync_directory(marker.data_path);
}

Result<> remove_unused_overflow_markers(io::Disk& disk, const std::string& data_path) {
  for (const std::string& name : TRY(list_names(disk, data_path))) {
    if (!is_overflow_marker(name)) continue;
    const std::string shard_name =
        name.substr(kOverflowMarkerPrefix.size(),
                    name.size() - kOverflowMarkerPrefix.size() - kNodeFileSuffix.size());
    TRY(remove_unused_overflow_marker(disk, fmt::format("{}/{}", data_path, shard_name)));
  }
  return {};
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

OverflowContent verify_overflow_file(io::Disk& disk, const std::string& path) {
  const Buffer bytes = read_file_for_scrub(disk, path).value_or(Buffer());
  ScannedOverflowFile file;
  parse_entries(bytes, 0, {.is_needed = [](const ScannedEntry&) { return true; }}, file);
  OverflowContent content{.size = bytes.size()};
  for (const format::Entry& entry : file.entries)
    content.intact_ids.emplace(entry.group, entry.get_id());
  return content;
}

}  // namespace vrlog::storage
