// The read-only phase of a shard's boot.
#include "base/probe.h"
#include "format/features.h"
#include "storage/checkpoint_log_scan.h"
#include "storage/commit_hints.h"
#include "storage/move_marker.h"
#include "storage/shard_recovery.h"
#include "storage/sharding.h"
#include "storage/wal_end_file.h"

namespace vrlog::storage {
namespace {

// In WalRecord::reported_damage, this value plus a position states that only the declared writes
// from that position on have made any head unknown.
constexpr std::uint64_t kLossPositionBase = std::uint64_t{1} << 63U;

// record has valid checksums and two equal copies, so a value outside its range is not damage.
Result<> check_shard_record(const ShardRecord& record, std::string_view path) {
  const WalRecord& wal = record.wal;
  if (record.slot_count > 0 && record.slot_count <= kMaxSlotCount &&
      record.slot_count % kSlotsPerBlock == 0 && is_valid_wal_size(wal.size) &&
      wal.tail >= wal.size && wal.tail < UINT64_MAX / 2 && wal.tail % io::kBlockSize == 0 &&
      wal.durable_position % io::kBlockSize == 0 && wal.durable_position - wal.tail <= wal.size)
    return {};
  return make_error(ErrorCode::kRefused,
                    "the intact shard record of path={} has a value that this build does not "
                    "support among slot_count={}, wal_size={}, tail={} and durable_position={}; "
                    "start the build that wrote it, or empty the data directory to refill the node "
                    "from its peers",
                    path, record.slot_count, wal.size, wal.tail, wal.durable_position);
}

void mark_head_unknown(ReplicaImage& replica, bool may_be_torn = false) {
  const bool was_known = !std::exchange(replica.record->state.damage.is_head_unknown, true);
  replica.is_changed |= was_known;
  replica.is_only_torn = may_be_torn && (was_known || replica.is_only_torn);
}

// The replica has lost writes of unknown content. Unless they may be torn, they had completed.
void add_unknown_loss(ReplicaImage& replica, bool may_be_torn = false) {
  mark_head_unknown(replica, may_be_torn);
  format::LogDamage& damage = replica.record->state.damage;
  if (may_be_torn || damage.has_unknown_lost_writes()) return;
  if (damage.lost_heads.size() >= kMaxLostHeadCount)
    damage.lost_heads.erase(std::ranges::min_element(damage.lost_heads));
  damage.lost_heads.push_back(format::kUnknownLostWrites);
  replica.is_changed = true;
}

void add_lost_head(ReplicaImage& replica, const format::LostEntry& head) {
  if (!storage::add_lost_head(replica.record->state.damage.lost_heads, head))
    add_unknown_loss(replica);
  replica.is_changed = true;
}

class ShardInspector {
 public:
  ShardInspector(io::Disk& disk, DataDirectory& directory, RecoveredShard& shard)
      : disk_(disk), directory_(directory), shard_(shard), image_(*shard.image) {}

  Result<> inspect_files() {
    TRY(read_records());
    TRY(find_orphan_directories());
    if (!image_.needs_new_wal) TRY(read_wal());
    if (image_.needs_new_wal) {
      hit_probe<"storage.wal_lost">();
      image_.is_restored = true;
      image_.scan = {.record_sequence = image_.scan.record_sequence};
      for (auto& [group, replica] : image_.replicas) {
        if (replica.record) mark_head_unknown(replica);
      }
    }
    TRY(log_scan_.read_files(disk_, image_.path, get_versions(), read_errors_));
    image_.log_files = log_scan_.get_files();
    for (auto& [group, replica] : image_.replicas) {
      if (!replica.is_removed) shard_.replicas.push_back(TRY(read_replica(group, replica)));
    }
    TRY(read_overflow_files());
    for (const ScannedEntry& scanned : image_.scan.entries) add_entry(scanned.entry);
    for (RecoveredReplica& replica : shard_.replicas) {
      if (!replica.state || replica.is_checkpoint_lost)
        replica.orphaned_contents = log_scan_.copy_all_contents(replica.group);
    }
    shard_.wal_position = image_.scan.head + image_.record.wal.discarded_size;
    image_.commit_hints = TRY(read_commit_hints(disk_, image_.path, read_errors_));
    return read_errors_.confirm_bad_blocks(disk_);
  }

 private:
  format::VersionRange get_versions() const { return directory_.options.support.versions; }

  void add_finding(std::string_view text) {
    directory_.findings.push_back(fmt::format("{}: {}", image_.path, text));
  }

  Result<std::vector<std::string>> list_names(const std::string& path) {
    Result<std::vector<std::string>> names = disk_.list_directory(path);
    if (!names && names.error().code == ErrorCode::kNotFound) return {};
    return names;
  }

  Result<> read_records() {
    std::vector<OpenedSlot> slots =
        TRY(image_.table->read_slots(disk_, get_versions(), read_errors_));
    const auto* record = slots[0].content ? std::get_if<ShardRecord>(&*slots[0].content) : nullptr;
    image_.needs_new_wal = record == nullptr;
    if (image_.needs_new_wal) {
      add_finding("the shard record has no two equal copies, so the WAL cannot be read");
      image_.record.slot_count = slots.size();
    } else {
      TRY(check_shard_record(*record, image_.path));
      image_.record = *record;
    }
    slots.resize(image_.record.slot_count);
    image_.table->discard_slots_from(image_.record.slot_count);
    for (std::uint32_t index = 1; index < slots.size(); ++index) {
      if (!slots[index].content || !add_slot(index, *slots[index].content)) {
        image_.lost_slots.push_back(index);
      }
    }
    if (const std::size_t count = image_.table->count_damaged_copies(); count > 0) {
      add_finding(fmt::format("{} of {} record files have damaged slots", count, kCopyCount));
    }
    return {};
  }

  bool add_slot(std::uint32_t index, const SlotContent& content) {
    if (const auto* record = std::get_if<ReplicaRecord>(&content)) {
      return image_.replicas.emplace(record->state.group, ReplicaImage{index, *record}).second;
    }
    if (const auto* tombstone = std::get_if<ReplicaTombstone>(&content)) {
      const ReplicaImage replica{.slot = index, .is_removed = tombstone->is_removed};
      return image_.replicas.emplace(tombstone->group, replica).second;
    }
    return std::holds_alternative<FreeSlot>(content) && image_.free_slots.insert(index).second;
  }

  // A directory is created after its slot and deleted before it, so it names a lost slot's group.
  Result<> find_orphan_directories() {
    std::size_t orphan_count = 0;
    for (const std::string& name : TRY(list_names(image_.path))) {
      const std::optional<GroupId> group = parse_replica_name(name);
      // A restore over existing files can leave a directory from a time with another shard count.
      if (group && get_shard_path(directory_.options.path,
                                  get_shard_index(*group, image_.shard_count)) != image_.path) {
        add_finding(
            fmt::format("the directory {} belongs to another shard, and is not used", name));
        continue;
      }
      if (group && image_.replicas.emplace(*group, ReplicaImage{.is_changed = true}).second) {
        ++orphan_count;
      }
    }
    image_.has_unknown_replica = image_.lost_slots.size() > orphan_count;
    if (image_.has_unknown_replica) {
      add_finding(fmt::format("{} record slots of unknown content are lost",
                              image_.lost_slots.size() - orphan_count));
    }
    return {};
  }

  // Returns the replica if a write at position can hold entries of it.
  ReplicaImage* find_replica(GroupId group, WalPosition position) {
    const auto found = image_.replicas.find(group);
    if (found == image_.replicas.end() || !found->second.record) return nullptr;
    return position >= found->second.record->first_wal_position ? &found->second : nullptr;
  }

  WalScanOptions make_scan_options() {
    WalScanOptions options{get_wal_path(image_.path), image_.record.wal, get_versions()};
    options.is_needed = [this](const ScannedEntry& scanned) {
      const ReplicaImage* replica = find_replica(scanned.entry.group, scanned.position);
      return replica != nullptr && scanned.entry.op > replica->record->state.checkpoint.entry.op;
    };
    return options;
  }

  void add_entry(const format::Entry& entry) {
    std::ranges::lower_bound(shard_.replicas, entry.group, {}, &RecoveredReplica::group)
        ->entries.push_back(entry);
  }

  Result<> read_overflow_files() {
    image_.overflow_files =
        TRY(scan_overflow_files(disk_, image_.path, make_scan_options(), read_errors_));
    for (const ScannedOverflowFile& file : image_.overflow_files) {
      if (file.is_damaged) add_finding(fmt::format("the overflow file {} is damaged", file.name));
      for (const format::Entry& entry : file.entries) add_entry(entry);
    }
    return {};
  }

  // Sets the options that depend on the end file.
  Result<> read_end_file(WalScanOptions& options) {
    const WalRecord& wal = options.record;
    const auto has_flag = [&](Checksum flag) {
      return std::ranges::count(wal.reported_damage, flag) > 0;
    };
    if (has_flag(kWalEndFileFlag)) {
      const WalEndLayout layout{.salt = wal.salt, .has_copies = has_flag(kWalCopiesFlag)};
      wal_end_ = TRY(read_wal_end(disk_, image_.path, layout, read_errors_));
      min_head_ = wal_end_->position;
      if (layout.has_copies) {
        options.copies = TRY(WalCopies::read_copies(
            disk_, image_.path, {.size = wal.size, .salt = wal.salt}, read_errors_));
        min_head_ = std::max(min_head_, options.copies->get_reused_position());
      }
    }
    options.is_completed_position_exact = wal_end_ && wal_end_->is_exact;
    options.completed_position = find_completed_position(options);
    return {};
  }

  WalPosition find_completed_position(const WalScanOptions& options) const {
    // Without copies, the witness knows only of writes without entries beyond an exact end.
    if (wal_end_ && wal_end_->is_exact && !options.copies) return wal_end_->position;
    const WalPosition witnessed =
        image_.table->get_witness().get_completed_wal_position(image_.directory_id);
    return std::max(wal_end_.value_or(WalEnd{}).position,
                    witnessed - std::min(witnessed, image_.record.wal.discarded_size));
  }

  Result<> read_wal() {
    // Waits for the writes of a process that has died. The scan reports a file that does not open.
    if (image_.lock)
      (void)disk_.open_file(get_wal_path(image_.path), {.is_writable = true, .is_direct = true});
    WalScanOptions options = make_scan_options();
    WalRecord& wal = options.record;
    TRY(read_end_file(options));
    for (const auto& [group, replica] : image_.replicas) {
      if (!replica.record) continue;
      wal.durable_position = std::max(wal.durable_position, replica.record->durable_wal_position);
    }
    const bool is_in_range =
        wal.durable_position - wal.tail <= wal.size && wal.durable_position % io::kBlockSize == 0;
    if (is_in_range) image_.scan = TRY(scan_wal(disk_, options, read_errors_));
    if (!is_in_range || image_.scan.is_tail_overwritten) {
      add_finding(fmt::format("the WAL has overwritten the recorded tail={}", wal.tail));
      image_.needs_new_wal = true;
      return {};
    }
    TRY(detect_restore());
    const bool has_all_evidence = has_scanned_earlier_losses();
    apply_damage();
    if (options.copies) image_.record.wal.reported_damage.push_back(kWalCopiesFlag);
    if (has_all_evidence) review_unknown_heads();
    return {};
  }

  Result<> detect_restore() {
    const auto file = TRY(open_direct_reader(disk_, get_wal_path(image_.path)));
    const io::FileIdentity expected{image_.record.wal_inode, image_.record.wal_birth_time_ns};
    if (!file || TRY(file->get_identity()) != expected) {
      hit_probe<"storage.copied_directory">();
      add_finding(file ? "the WAL file is a copy: its inode or birth time has changed"
                       : "the WAL file is missing");
      image_.is_restored = true;
    }
    if (image_.lost_slots.empty() && image_.scan.record_sequence > image_.table->get_sequence()) {
      hit_probe<"storage.stale_records">();
      add_finding(fmt::format("the records end at sequence={}, but the WAL names sequence={}",
                              image_.table->get_sequence(), image_.scan.record_sequence));
      image_.is_restored = true;
    }
    return {};
  }

  // Returns whether this scan covers every write that has made a head unknown before this boot.
  bool has_scanned_earlier_losses() const {
    const WalRecord& wal = image_.record.wal;
    const auto is_scanned_position = [&](Checksum value) {
      const WalPosition position = value.value - kLossPositionBase;
      return wal.tail <= position && position < image_.scan.head;
    };
    return std::ranges::any_of(wal.reported_damage, is_scanned_position) ||
           std::ranges::none_of(image_.replicas, [](const auto& item) {
             return item.second.record && item.second.record->state.damage.is_head_unknown;
           });
  }

  // Blocks that an earlier boot could not read may be intact.
  void review_unknown_heads() {
    const WalScan& scan = image_.scan;
    if (image_.is_restored || (scan.undecidable_writes && !scan.is_tail_unacknowledged) ||
        min_head_ > scan.head) {
      return;
    }
    if (!scan.damaged_writes.empty()) {
      image_.record.wal.reported_damage.emplace_back(kLossPositionBase +
                                                     scan.damaged_writes.front().range.start);
      return;
    }
    for (auto& [group, replica] : image_.replicas) {
      if (!replica.record) continue;
      format::LogDamage& damage = replica.record->state.damage;
      replica.is_changed |= std::exchange(damage.is_head_unknown, false);
      std::erase(damage.lost_heads, format::kUnknownLostWrites);
    }
  }

  void apply_damage() {
    std::vector<Checksum>& reported = image_.record.wal.reported_damage;
    const std::vector<Checksum> reported_before = std::exchange(reported, {});
    for (const DamagedWrite& write : image_.scan.damaged_writes) {
      // The two flags of the end file and the position of the losses follow.
      if (reported.size() + 3 < kMaxReportedDamageCount) reported.push_back(write.fingerprint);
      if (std::ranges::count(reported_before, write.fingerprint) == 0) apply_loss(write, true);
    }
    if (const std::optional<DamagedWrite>& writes = image_.scan.undecidable_writes) {
      if (image_.scan.is_tail_unacknowledged) {
        hit_probe<"storage.wal_unacknowledged_tail">();
      } else {
        apply_loss(*writes, false);
      }
      image_.record.wal.discarded_size += writes->range.end - writes->range.start;
    }
    if (!wal_end_) return;
    reported.push_back(kWalEndFileFlag);
    if (min_head_ > image_.scan.head && !image_.is_restored)
      apply_loss({.range = {image_.scan.head, min_head_}}, true);
  }

  // If the end file has lost a block, that block may have covered range, or have been its copy.
  bool may_have_been_in_flight(WalRange range) const {
    return !wal_end_ && range.end - range.start <=
                            WalGeometry{.size = image_.record.wal.size}.get_max_write_size();
  }

  void apply_loss(const DamagedWrite& write, bool is_declared_durable) {
    add_finding(fmt::format("WAL positions [{}, {}) are {}, and the affected groups are {}",
                            write.range.start, write.range.end,
                            is_declared_durable ? "damaged" : "torn or damaged",
                            write.lost_heads ? "known" : "unknown"));
    const bool may_be_torn = !is_declared_durable && may_have_been_in_flight(write.range);
    if (!write.lost_heads) {
      hit_probe<"storage.wal_damage_of_unknown_extent">();
      for (auto& [group, replica] : image_.replicas) {
        if (find_replica(group, write.range.end - 1) != nullptr)
          add_unknown_loss(replica, may_be_torn);
      }
      return;
    }
    for (const WalHead& head : *write.lost_heads) {
      ReplicaImage* replica = find_replica(head.group, write.range.end - 1);
      if (replica == nullptr || head.entry.id.op <= replica->record->state.checkpoint.entry.op) {
        continue;
      }
      if (is_declared_durable) {
        hit_probe<"storage.wal_damage_of_known_extent">();
        add_lost_head(*replica, head.entry);
      } else {
        hit_probe<"storage.wal_undecidable_tail">();
        add_unknown_loss(*replica, may_be_torn);
      }
    }
  }

  Result<RecoveredReplica> read_replica(GroupId group, ReplicaImage& replica) {
    RecoveredReplica recovered{.group = group};
    if (!replica.record) {
      hit_probe<"storage.replica_record_lost">();
      add_finding(fmt::format("group={} has no durable record", group));
      replica.orphaned_parts = log_scan_.retain_all_parts(group);
      return recovered;
    }
    recovered.has_lost_writes =
        replica.record->state.damage.is_head_unknown && !replica.is_only_torn;
    const format::CheckpointId& id = replica.record->state.checkpoint;
    const std::string path = get_replica_path(image_.path, group);
    const std::string checkpoint_name = get_checkpoint_name(id);
    for (const std::string& name : TRY(list_names(path))) {
      std::string file_path = fmt::format("{}/{}", path, name);
      if (const auto marker = parse_move_marker(name)) {
        recovered.move_marker = marker;
        recovered.is_moved = true;
      }
      replica.has_directories |= file_path == get_segment_path(path);
      if (name == kIncomingName ||
          (name.starts_with(kCheckpointPrefix) && name != checkpoint_name)) {
        replica.obsolete_files.push_back(std::move(file_path));
      }
    }
    if (id == format::CheckpointId{}) return recovered;
    replica.checkpoint = {.id = id, .is_written = true};
    Result<RecoveredCheckpoint> checkpoint =
        log_scan_.has_checkpoint(group, id)
            ? log_scan_.open_checkpoint(group, replica.checkpoint)
            : read_checkpoint(path + '/' + checkpoint_name, group, id);
    if (checkpoint) {
      replica.checkpoint.version = checkpoint->version;
      replica.is_directory_synced = replica.has_directories && replica.checkpoint.needs_directory();
      report_damaged_runs(group, *checkpoint);
      recovered.checkpoint = *std::move(checkpoint);
    } else if (checkpoint.error().code != ErrorCode::kCorruption) {
      return tl::make_unexpected(checkpoint.error());
    } else if (const std::optional<Error>& error = log_scan_.get_version_error()) {
      return tl::make_unexpected(*error);
    } else {
      hit_probe<"storage.checkpoint_lost">();
      replica.orphaned_parts = log_scan_.retain_all_parts(group);
      const bool lacks_root =
          has_feature(replica.record->state.format_version, Feature::kCheckpointLog) &&
          !log_scan_.has_checkpoint(group, id);
      add_finding(fmt::format("group={} lost its checkpoint: {}{}", group,
                              lacks_root ? "the checkpoint log has no intact root; " : "",
                              checkpoint.error().message));
      recovered.is_checkpoint_lost = true;
    }
    return recovered;
  }

  void report_damaged_runs(GroupId group, const RecoveredCheckpoint& checkpoint) {
    for (const RecordRun& run : checkpoint.runs) {
      if (!run.batches.empty()) continue;
      add_finding(fmt::format("offsets [{}, {}) of group={} are damaged in the checkpoint log",
                              run.start, run.end, group));
    }
  }

  Result<RecoveredCheckpoint> read_checkpoint(const std::string& path, GroupId group,
                                              const format::CheckpointId& id) {
    const format::Frame frame =
        TRY(read_frame_from_device(disk_, path, get_versions(), read_errors_));
    CheckpointFile file = TRY(format::decode_frame<CheckpointFile>(frame));
    if (file.group != group || file.id != id) {
      return make_error(ErrorCode::kCorruption, "file={} holds op={} of group={}", path,
                        file.id.entry.op, file.group);
    }
    return RecoveredCheckpoint{{std::move(file.content), frame.envelope.version}};
  }

  io::Disk& disk_;
  DataDirectory& directory_;
  RecoveredShard& shard_;
  ShardImage& image_;
  CheckpointLogScan log_scan_;
  ReadErrors read_errors_;
  // Absent if the previous process maintained no end file.
  std::optional<WalEnd> wal_end_;
  // The end file proves that each write that starts below this position has counted as durable.
  WalPosition min_head_ = 0;
};

}  // namespace

RecoveredShard make_empty_shard(const DataDirectory& directory, std::uint32_t shard_index) {
  const auto image = std::make_shared<ShardImage>();
  image->path = get_shard_path(directory.options.path, shard_index);
  image->options = directory.options.storage;
  image->format_level = directory.node.format_level;
  image->shard_count = directory.node.shard_count;
  image->directory_id = directory.node.directory_id;
  image->lock = directory.lock;
  image->table = std::make_shared<RecordTable>(
      image->path + "/records", directory.node.directory_id + shard_index,
      ShardWitness(directory.options.volatile_memory, directory.options.path, shard_index));
  image->needs_new_wal = true;
  return {.image = image};
}

Result<RecoveredShard> inspect_shard(io::Disk& disk, DataDirectory& directory,
                                     std::uint32_t shard_index) {
  RecoveredShard shard = make_empty_shard(directory, shard_index);
  TRY(ShardInspector(disk, directory, shard).inspect_files());
  TRY(consult_witness(disk, directory, shard));
  return shard;
}

void publish_states(RecoveredShard& shard, std::uint32_t restore_count) {
  const bool is_restored =
      std::exchange(shard.image->record.restore_count, restore_count) != restore_count;
  shard.is_current &= !is_restored;
  for (RecoveredReplica& recovered : shard.replicas) {
    ReplicaImage& replica = shard.image->replicas.at(recovered.group);
    if (!replica.record) continue;
    replica.is_changed |= is_restored;
    replica.record->state.damage.is_restored |= is_restored;
    recovered.state = replica.record->state;
    recovered.is_fresh &= !is_restored;
  }
}

}  // namespace vrlog::storage
