#include "storage/data_directory.h"

#include "base/log.h"
#include "base/probe.h"
#include "storage/files.h"
#include "storage/resharding.h"
#include "storage/shard_recovery.h"
#include "storage/sharding.h"

namespace vrlog::storage {
namespace {

// While this file exists, the directory has never held a node that acted.
constexpr std::string_view kFormatMarkerName = "formatting";
// Release 1.5.0 can write this file after it has erased the directory of a refused join.
constexpr std::string_view kLeftoverFileName = "peer-generations.frame";
constexpr std::uint64_t kNodeTableId = 0;
constexpr std::uint32_t kMaxShardCount = 1024;
// The sequence of the node record counts writes in this many bits. Those above hold the disk's
// generation, which every release therefore preserves.
constexpr unsigned kGenerationShift = 24;

std::shared_ptr<RecordTable> make_node_table(const std::string& path) {
  return std::make_shared<RecordTable>(path + "/node", kNodeTableId);
}

Result<> check_options(const DirectoryOptions& options) {
  if (!is_valid_wal_size(options.storage.wal_size)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "wal_size={} is not a multiple of 4 KiB between 128 KiB and 16 GiB",
                      options.storage.wal_size);
  }
  if (options.shard_count == 0 || options.shard_count > kMaxShardCount) {
    return make_error(ErrorCode::kInvalidArgument, "shard_count={} is outside [1, {}]",
                      options.shard_count, kMaxShardCount);
  }
  if (options.storage.max_wal_writes_in_flight == 0) {
    return make_error(ErrorCode::kInvalidArgument, "max_wal_writes_in_flight=0 is below 1");
  }
  return {};
}

Result<std::vector<std::string>> lock_and_list(io::Disk& disk, DataDirectory& directory) {
  const std::string& path = directory.options.path;
  Result<std::vector<std::string>> names = [&]() -> Result<std::vector<std::string>> {
    if (directory.options.should_lock) directory.lock = TRY(disk.lock_directory(path));
    return disk.list_directory(path);
  }();
  if (names) return names;
  if (names.error().code == ErrorCode::kNotFound) {
    return make_error(ErrorCode::kRefused,
                      "data_directory={} does not exist; mount its volume, or create the directory "
                      "if this node is new or its disk was replaced",
                      path);
  }
  if (names.error().code == ErrorCode::kUnavailable) {
    return make_error(ErrorCode::kRefused,
                      "data_directory={} is in use by another process; stop that process first",
                      path);
  }
  return make_error(names.error().code == ErrorCode::kIo ? ErrorCode::kIo : ErrorCode::kRefused,
                    "data_directory={} cannot be read: {}; check its volume and permissions", path,
                    names.error().message);
}

Result<> check_node_record(const NodeRecord& node, const DirectoryOptions& options) {
  const std::string file = options.path + "/node-0";
  const format::VersionRange versions = options.support.versions;
  if (options.node_id != NodeId{} && node.node_id != options.node_id) {
    return make_error(ErrorCode::kRefused,
                      "file={} belongs to node_id={}, not node_id={}; correct node_id or "
                      "data_directory",
                      file, node.node_id, options.node_id);
  }
  if (node.format_floor > versions.max) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "file={}: format floor version={} is above the supported range={}; start a "
                      "release that supports version {}, and run `vrlog upgrade revert` before "
                      "rolling back",
                      file, node.format_floor, versions, node.format_floor);
  }
  if (node.format_level < versions.min) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "file={}: format version={} is below the supported range={}; start a release "
                      "that supports versions {} and {}, and run `vrlog upgrade finalize` first",
                      file, node.format_level, versions, node.format_level, node.format_level + 1);
  }
  if (node.shard_count == 0 || node.shard_count > kMaxShardCount) {
    return make_error(ErrorCode::kRefused, "file={}: shard_count={} is outside [1, {}]", file,
                      node.shard_count, kMaxShardCount);
  }
  const Result<> result = format::check_compatibility(options.support, node.support);
  if (!result) return make_version_error(file, result.error());
  return {};
}

Result<> read_node_table(io::Disk& disk, DataDirectory& directory, ReadErrors& errors) {
  const DirectoryOptions& options = directory.options;
  // Older versions are decoded so that check_node_record can give the next step. Only slot 0 is
  // ever written.
  const std::vector<OpenedSlot> slots =
      TRY(directory.node_table->read_slots(disk, {.max = options.support.versions.max}, errors, 1));
  const auto& content = slots[0].content ? slots[0].content : slots[0].unconfirmed_content;
  if (!content || !std::holds_alternative<NodeRecord>(*content)) {
    // A single copy is enough to boot, and it may be the unreadable one.
    TRY(errors.confirm_bad_blocks(disk));
    return make_error(ErrorCode::kRefused,
                      "all four copies of the node record ({}/node-0 to node-3) are missing or "
                      "damaged, so the owner of the directory is unknown; empty the directory to "
                      "refill the node from its peers",
                      options.path);
  }
  directory.node = std::get<NodeRecord>(*content);
  if (!slots[0].content) {
    directory.findings.push_back(options.path + ": the node record has no two equal copies");
    directory.is_restored = true;
  } else if (directory.node_table->count_damaged_copies() > 0) {
    directory.findings.push_back(options.path + ": a copy of the node record is damaged");
  }
  return check_node_record(directory.node, options);
}

Result<> read_node_file(io::Disk& disk, DataDirectory& directory, const std::string& file_name,
                        ReadErrors& errors) {
  const std::string path = directory.options.path + '/' + file_name;
  const Result<format::Frame> frame =
      read_frame_from_device(disk, path, directory.options.support.versions, errors);
  if (!frame && frame.error().code != ErrorCode::kCorruption) {
    return tl::make_unexpected(frame.error());
  }
  const Result<NodeFile> file = frame.and_then(format::decode_frame<NodeFile>);
  if (file && file->name + std::string(kNodeFileSuffix) == file_name) {
    directory.files[file->name] = {.content = file->content, .version = frame->envelope.version};
  } else {
    hit_probe<"storage.node_file_damaged">();
    directory.findings.push_back(path + ": the file is damaged");
  }
  return {};
}

std::string get_marker_path(const std::string& path) {
  return fmt::format("{}/{}", path, kFormatMarkerName);
}

Result<> replace_files_with_marker(io::Disk& disk, const std::string& path) {
  // Another user may own an existing marker.
  if (!is_formatting_allowed(disk, path))
    TRY(disk.open_file(get_marker_path(path), {.is_writable = true, .should_create = true}));
  TRY(disk.sync_directory(path));
  for (const std::string& name : TRY(disk.list_directory(path))) {
    if (is_storage_name(name)) TRY(remove_tree(disk, fmt::format("{}/{}", path, name)));
  }
  return {};
}

bool has_node_state(const std::vector<std::string>& names) {
  return std::ranges::any_of(names, [](const std::string& name) {
    return is_storage_name(name) && name != kLeftoverFileName;
  });
}

Result<> check_no_storage_files(io::Disk& disk, const std::string& path) {
  if (!has_node_state(TRY(disk.list_directory(path)))) return {};
  return make_error(ErrorCode::kAlreadyExists, "data_directory={} holds the files of a node", path);
}

// Otherwise two shards could run one member.
Result<> check_shard_groups(const RecoveredShard& shard, std::uint32_t shard_index) {
  for (const RecoveredReplica& replica : shard.replicas) {
    if (get_shard_index(replica.group, shard.image->shard_count) == shard_index) continue;
    return make_error(ErrorCode::kRefused,
                      "path={} has group={}, so it has files from before the change to "
                      "shard_count={}; put the original files back, or empty the data directory to "
                      "refill the node from its peers",
                      shard.image->path, replica.group, shard.image->shard_count);
  }
  return {};
}

Result<DataDirectory> open_directory(io::Disk& disk, const DirectoryOptions& options,
                                     ReadErrors& errors) {
  TRY(check_options(options));
  DataDirectory directory;
  directory.options = options;
  directory.node_table = make_node_table(options.path);
  const std::vector<std::string> names = TRY(lock_and_list(disk, directory));
  directory.is_empty = std::ranges::count(names, kFormatMarkerName) > 0 || !has_node_state(names);
  if (directory.is_empty) return directory;

  TRY(read_node_table(disk, directory, errors));
  return directory;
}

}  // namespace

bool RecoveredShard::has_proof() const {
  return is_current || std::ranges::any_of(replicas, &RecoveredReplica::is_fresh);
}

bool DataDirectory::has_proof() const {
  return std::ranges::any_of(shards, &RecoveredShard::has_proof);
}

Result<> write_node_record(DataDirectory& directory) {
  directory.node_table->put_slot(0, directory.node, directory.node.get_frame_version());
  return directory.node_table->take_batch().write_copies();
}

void set_disk_generation(DataDirectory& directory, DiskGeneration generation) {
  const std::uint32_t step = generation.value - get_disk_generation(directory).value;
  RecordTable& table = *directory.node_table;
  table.raise_sequence(((table.get_sequence() >> kGenerationShift) + step) << kGenerationShift);
}

Result<> format_directory(io::EventLoop& loop, DataDirectory& directory) {
  io::Disk& disk = loop.get_disk();
  const DirectoryOptions& options = directory.options;
  TRY(replace_files_with_marker(disk, options.path));
  for (std::uint32_t index = 0; index < directory.node.shard_count; ++index) {
    directory.shards.push_back(make_empty_shard(directory, index));
    TRY(start_shard(loop, directory.shards.back()));
    // A new disk has founded nothing, whatever the metadata.
    directory.shards.back().image->table->get_witness().set_founding_proof(0);
  }
  TRY(directory.node_table->repair_copies(disk));
  TRY(write_node_record(directory));
  TRY(disk.sync_directory(options.path));
  log_info("event=directory_formatted path={:?} disk_id={:#x} shard_count={} wal_size={}",
           options.path, directory.node.disk_id, directory.node.shard_count,
           options.storage.wal_size);
  TRY(disk.remove_path(get_marker_path(options.path)));
  return disk.sync_directory(options.path);
}

void mark_directory_restored(DataDirectory& directory) {
  if (std::exchange(directory.is_restored, true)) return;
  ++directory.node.restore_count;
  for (RecoveredShard& shard : directory.shards)
    publish_states(shard, directory.node.restore_count);
}

DiskGeneration get_disk_generation(const DataDirectory& directory) {
  return DiskGeneration(
      static_cast<std::uint32_t>(directory.node_table->get_sequence() >> kGenerationShift));
}

bool is_storage_name(std::string_view name) {
  return name.starts_with("shard-") || name == kStagingName || name.ends_with(kNodeFileSuffix) ||
         (name.starts_with("node-") && name.size() == std::string_view("node-0").size());
}

Result<std::optional<NodeRecord>> read_node_record(io::Disk& disk, DirectoryOptions options) {
  options.should_lock = false;
  ReadErrors errors;
  const DataDirectory directory = TRY(open_directory(disk, options, errors));
  if (directory.is_empty) return std::nullopt;
  return directory.node;
}

std::optional<ShardRecord> read_shard_record(io::Disk& disk, const DirectoryOptions& options,
                                             const NodeRecord& node, std::uint32_t shard_index) {
  DataDirectory directory;
  directory.options = options;
  directory.node = node;
  ReadErrors errors;
  const auto slots = make_empty_shard(directory, shard_index)
                         .image->table->read_slots(disk, options.support.versions, errors);
  if (!slots || !slots->front().content) return std::nullopt;
  const auto* record = std::get_if<ShardRecord>(&*slots->front().content);
  return record != nullptr ? std::optional(*record) : std::nullopt;
}

std::optional<std::uint64_t> find_wal_size(io::Disk& disk, const DirectoryOptions& options,
                                           const NodeRecord& node) {
  for (std::uint32_t index = 0; index < node.shard_count; ++index) {
    if (const auto record = read_shard_record(disk, options, node, index)) return record->wal.size;
  }
  return std::nullopt;
}

Result<> check_tables_are_portable(io::Disk& disk, const DirectoryOptions& options) {
  // The boot of any release reports a directory that it cannot read.
  const std::optional<NodeRecord> node = read_node_record(disk, options).value_or(std::nullopt);
  for (std::uint32_t index = 0; node && index < node->shard_count; ++index) {
    const std::string path = get_shard_path(options.path, index);
    // Decoding a table takes CPU time from the running node.
    const auto file = disk.open_file(path + "/records-0", {});
    if (file && (*file)->get_size().value_or(UINT64_MAX) <= kMaxPortableSlotCount * kSlotSize)
      continue;
    const std::optional<ShardRecord> record = read_shard_record(disk, options, *node, index);
    if (!record || record->slot_count <= kMaxPortableSlotCount) continue;
    return make_error(ErrorCode::kRefused,
                      "path={} has slot_count={}, and releases up to 1.6.0 discard the WAL of a "
                      "shard with more than {}; raise shard_count, or move replicas away and "
                      "restart the node",
                      path, record->slot_count, kMaxPortableSlotCount);
  }
  return {};
}

Result<DataDirectory> inspect_directory(io::Disk& disk, const DirectoryOptions& options) {
  ReadErrors errors;
  DataDirectory directory = TRY(open_directory(disk, options, errors));
  if (directory.is_empty) return directory;
  for (const std::string& name : TRY(disk.list_directory(options.path))) {
    if (name.ends_with(kNodeFileSuffix) && !is_overflow_marker(name))
      TRY(read_node_file(disk, directory, name, errors));
  }
  TRY(errors.confirm_bad_blocks(disk));
  if (directory.node.next_shard_count != 0) {
    TRY(check_staged_shards(disk, directory));
    directory.findings.push_back(
        fmt::format("{}: the next boot completes a change to shard_count={}", options.path,
                    directory.node.next_shard_count));
    return directory;
  }
  std::uint32_t& restore_count = directory.node.restore_count;
  for (std::uint32_t index = 0; index < directory.node.shard_count; ++index) {
    directory.shards.push_back(TRY(inspect_shard(disk, directory, index)));
    TRY(check_shard_groups(directory.shards.back(), index));
    const ShardImage& image = *directory.shards.back().image;
    directory.is_restored |= image.is_restored || image.record.restore_count > restore_count;
    directory.has_pending_restore |=
        !image.is_restored && image.record.restore_count < restore_count;
    restore_count = std::max(restore_count, image.record.restore_count);
  }
  if (directory.is_restored) ++restore_count;
  for (RecoveredShard& shard : directory.shards) publish_states(shard, restore_count);
  return directory;
}

bool is_formatting_allowed(io::Disk& disk, const std::string& path) {
  const Result<std::vector<std::string>> names = disk.list_directory(path);
  return names && std::ranges::count(*names, kFormatMarkerName) > 0;
}

Result<> allow_formatting(io::Disk& disk, const std::string& path) {
  if (is_formatting_allowed(disk, path)) return {};
  TRY(check_no_storage_files(disk, path));
  return replace_files_with_marker(disk, path);
}

Result<> forbid_formatting(io::Disk& disk, const std::string& path) {
  TRY(check_no_storage_files(disk, path));
  TRY(disk.sync_directory(path));
  TRY(disk.remove_path(get_marker_path(path)));
  return disk.sync_directory(path);
}

Result<> erase_directory(io::Disk& disk, const std::string& path) {
  TRY(replace_files_with_marker(disk, path));
  return forbid_formatting(disk, path);
}

}  // namespace vrlog::storage
