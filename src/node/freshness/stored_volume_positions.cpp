#include "node/freshness/stored_volume_positions.h"

#include "base/log.h"
#include "control/agent.h"
#include "control/stored_types.h"
#include "storage/files.h"

namespace vrlog::node {
namespace {

using Positions = std::vector<storage::WalPosition>;

// Its content is a list of integers: the positions, and then compute_validity_checksum.
constexpr const char* kFileName = "volume-positions";

// Covers the metadata in source. A detected restore starts the positions of a volume anew.
std::optional<Checksum> compute_validity_checksum(const storage::NodeRecord& volume,
                                                  const storage::DataDirectory& source) {
  const auto file = source.files.find(std::string(control::kMetadataFileName));
  if (file == source.files.end()) return std::nullopt;
  return compute_checksum(file->second.content,
                          Checksum{volume.directory_id + volume.restore_count});
}

control::MetadataVersion read_metadata_version(const storage::DataDirectory& directory) {
  const auto file = directory.files.find(std::string(control::kMetadataFileName));
  if (file == directory.files.end()) return {};
  const auto stored = control::parse_node_file<control::MetadataFile>(
      file->second.content, directory.options.support.versions);
  return stored ? stored->snapshot.version : control::MetadataVersion{};
}

Buffer encode_file(Positions positions, Checksum validity) {
  positions.push_back(
      compute_checksum(format::encode_value(positions, format::kFormat1), validity).value);
  return format::encode_value(positions, format::kFormat1);
}

bool is_valid_file(const Buffer& bytes, const Positions& positions,
                   std::optional<Checksum> validity) {
  return validity && std::ranges::equal(bytes, encode_file(positions, *validity));
}

}  // namespace

bool pin_volume_positions(io::Disk& disk, const storage::DataDirectory& directory,
                          const storage::DataDirectory& first, Positions& positions) {
  const std::optional<Checksum> validity = compute_validity_checksum(directory.node, first);
  if (!validity) return false;
  const std::string& path = directory.options.path;
  const Buffer bytes =
      storage::read_file(disk, fmt::format("{}/{}", path, kFileName)).value_or(Buffer());
  Positions stored = format::decode_value<Positions>(bytes, format::kFormat1).value_or(Positions());
  if (!stored.empty()) stored.pop_back();
  // A volume that was absent when the node registered is still unchecked, and has older metadata.
  // One with newer metadata than first has registered without it, and that has made the file void.
  if (is_valid_file(bytes, stored, compute_validity_checksum(directory.node, directory)) ||
      (is_valid_file(bytes, stored, validity) &&
       read_metadata_version(directory) <= read_metadata_version(first))) {
    // A restore over existing files can leave the file of a later boot.
    for (std::size_t index = 0; index < std::min(stored.size(), positions.size()); ++index)
      stored[index] = std::min(stored[index], positions[index]);
    positions = std::move(stored);
  } else if (directory.has_proof()) {
    return false;
  }
  if (is_valid_file(bytes, positions, validity)) return true;
  // A full disk must still boot. This process has the positions in memory.
  const Result<> written =
      storage::replace_file(disk, path, kFileName, encode_file(positions, *validity));
  if (!written) log_warning("event=boot_positions_not_stored reason={:?}", written.error().message);
  return true;
}

}  // namespace vrlog::node
