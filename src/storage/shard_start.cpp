// The writing phase of a shard's boot.
#include "base/log.h"
#include "base/probe.h"
#include "storage/shard_recovery.h"
#include "storage/wal_copies.h"
#include "storage/wal_end_file.h"

namespace vrlog::storage {
namespace {

// Returns a free slot, extending the table if there is none.
std::uint32_t allocate_slot(ShardImage& image) {
  while (image.free_slots.empty()) {
    for (std::uint32_t count = 0; count < kSlotsPerBlock; ++count) {
      const std::uint32_t index = image.record.slot_count++;
      if (index == 0) continue;
      image.table->put_slot(index, FreeSlot{}, image.format_level);
      image.free_slots.insert(index);
    }
  }
  return image.free_slots.extract(image.free_slots.begin()).value();
}

// Makes a table that an earlier release has grown too far readable for that release again. The
// files keep the free slots until the next boot, when no shard record counts them any more.
void shrink_oversized_table(ShardImage& image) {
  const auto first_excess = image.free_slots.lower_bound(kMaxPortableSlotCount);
  const std::int64_t excess_count = std::int64_t{image.record.slot_count} - kMaxPortableSlotCount;
  if (excess_count <= 0 || std::distance(first_excess, image.free_slots.end()) != excess_count)
    return;
  log_info("event=record_table_shrunk path={:?} previous={} slot_count={}", image.path,
           image.record.slot_count, kMaxPortableSlotCount);
  image.free_slots.erase(first_excess, image.free_slots.end());
  image.record.slot_count = kMaxPortableSlotCount;
}

Result<> write_replica_records(ShardImage& image) {
  RecordTable& table = *image.table;
  for (const std::uint32_t index : image.lost_slots) {
    table.put_slot(index, FreeSlot{}, image.format_level);
    image.free_slots.insert(index);
  }
  if (image.record.slot_count == 0) image.free_slots.insert(allocate_slot(image));
  for (auto& [group, replica] : image.replicas) {
    if (replica.record && image.needs_new_wal) {
      replica.record->first_wal_position = replica.record->durable_wal_position = 0;
      replica.is_changed = true;
    }
    if (!replica.is_changed) continue;
    if (replica.slot == 0) replica.slot = allocate_slot(image);
    if (replica.record) {
      table.put_slot(replica.slot, *replica.record, replica.record->state.format_version);
    } else {
      table.put_slot(replica.slot, ReplicaTombstone{group, replica.is_removed}, image.format_level);
    }
  }
  return table.take_batch().write_copies();
}

// A write that only its copy completes may be torn in both, so nothing declares it before this.
Result<> write_restored_blocks(const ShardImage& image) {
  for (const auto& [position, block] : image.scan.restored_blocks) {
    hit_probe<"storage.wal_block_restored">();
    log_info("event=wal_block_restored path={:?} wal_position={}", image.path, position);
    TRY(image.wal_file->write_at(position % image.record.wal.size, block.get_bytes()));
  }
  return {};
}

Result<> prepare_wal(io::EventLoop& loop, ShardImage& image) {
  io::Disk& disk = loop.get_disk();
  image.wal_file = TRY(disk.open_file(get_wal_path(image.path), kDirectWriteOptions));
  TRY(image.wal_file->sync_data());
  TRY(disk.sync_directory(image.path));
  const io::FileIdentity identity = TRY(image.wal_file->get_identity());
  image.record.wal_inode = identity.inode;
  image.record.wal_birth_time_ns = identity.birth_time_ns;

  WalRecord& wal = image.record.wal;
  if (image.needs_new_wal) {
    const std::uint64_t size = image.options.wal_size;
    wal = {.size = size, .salt = static_cast<std::uint32_t>(loop.generate_random()), .tail = size};
    image.scan = {.head = size, .erasable_ranges = {{.start = size, .end = 2 * size}}};
  }
  TRY(write_restored_blocks(image));
  wal.durable_position = image.scan.head;
  if (image.scan.erasable_ranges.empty()) return {};
  // With the head recorded, a torn erase cannot look like a damaged write.
  TRY(write_shard_record(image, WalPhase::kErasing));
  for (const WalRange range : image.scan.erasable_ranges) {
    TRY(erase_wal_range(*image.wal_file, {.size = wal.size, .salt = wal.salt}, range));
  }
  return {};
}

// The end blocks cover the head before the copies are erased.
Result<> reset_wal_end_file(io::Disk& disk, ShardImage& image, bool has_copies) {
  const WalRecord& wal = image.record.wal;
  std::shared_ptr<io::File> file =
      TRY(disk.open_file(get_wal_end_path(image.path), kDirectWriteOptions));
  TRY(reset_wal_end(*file, image.scan.head, {.salt = wal.salt, .has_copies = has_copies}));
  if (has_copies) TRY(erase_wal_copies(*file, {.size = wal.size, .salt = wal.salt}));
  TRY(disk.sync_directory(image.path));
  image.wal_end_file = std::move(file);
  image.has_wal_copies = has_copies;
  return {};
}

// A full disk must boot, also if an older release has written it.
Result<> prepare_wal_end_file(io::Disk& disk, ShardImage& image) {
  const auto lacks_space = [](const Result<>& result) {
    return !result && result.error().code == ErrorCode::kNoSpace;
  };
  std::vector<Checksum>& flags = image.record.wal.reported_damage;
  std::erase(flags, kWalEndFileFlag);
  std::erase(flags, kWalCopiesFlag);
  Result<> result = reset_wal_end_file(disk, image, true);
  if (lacks_space(result)) {
    log_warning("event=wal_copies_unavailable reason={:?} effect={:?}", result.error().message,
                "each WAL write takes two flushes until the next boot");
    result = reset_wal_end_file(disk, image, false);
  }
  if (lacks_space(result)) {
    log_warning("event=wal_end_file_unavailable reason={:?} effect={:?}", result.error().message,
                "the next boot takes damage in the last WAL writes for a torn write");
    return {};
  }
  TRY(result);
  flags.push_back(kWalEndFileFlag);
  if (image.has_wal_copies) flags.push_back(kWalCopiesFlag);
  return {};
}

// The previous process may have ended before the sync of its last batch, whose copies of moved
// parts are now the ones in use.
Result<> sync_last_log_file(io::Disk& disk, const ShardImage& image) {
  if (image.log_files.empty()) return {};
  const std::string path = get_log_file_path(image.path, image.log_files.rbegin()->first);
  const std::unique_ptr<io::File> file = TRY(disk.open_file(path, {.is_writable = true}));
  return file->sync_data();
}

Result<> prepare_replica_directories(io::Disk& disk, ShardImage& image) {
  for (auto& [group, replica] : image.replicas) {
    const std::string path = get_replica_path(image.path, group);
    if (replica.is_removed) {
      TRY(remove_tree(disk, path));
      TRY(disk.sync_directory(image.path));
      image.table->put_slot(replica.slot, FreeSlot{}, image.format_level);
      image.free_slots.insert(replica.slot);
    } else if (replica.record) {
      for (const std::string& file : replica.obsolete_files) TRY(remove_tree(disk, file));
      if (replica.has_directories) continue;
      // Without space, the ShardStore creates them later.
      Result<> created = ensure_replica_directories(disk, path);
      if (!created && created.error().code != ErrorCode::kNoSpace) return created;
      replica.has_directories = created.has_value();
    }
  }
  std::erase_if(image.replicas, [](const auto& item) { return item.second.is_removed; });
  return {};
}

}  // namespace

Result<> write_shard_record(ShardImage& image, WalPhase phase) {
  image.record.wal.phase = phase;
  image.table->put_slot(0, image.record, image.format_level);
  return image.table->take_batch().write_copies();
}

Result<> start_shard(io::EventLoop& loop, RecoveredShard& shard) {
  io::Disk& disk = loop.get_disk();
  ShardImage& image = *shard.image;
  ShardWitness& witness = image.table->get_witness();
  if (!shard.is_current) witness.clear_proofs();
  if (!image.unproven_reason.empty())
    log_info("event=disk_unproven path={:?} reason={:?}", image.path, image.unproven_reason);
  witness.record_change_times({});
  TRY(ensure_directory(disk, image.path));
  TRY(image.table->repair_copies(disk));
  image.table->raise_sequence(image.scan.record_sequence);
  // The damage is durable in the replicas' records before any evidence of it is overwritten.
  TRY(write_replica_records(image));
  TRY(prepare_wal(loop, image));
  TRY(prepare_wal_end_file(disk, image));
  TRY(sync_last_log_file(disk, image));
  TRY(prepare_replica_directories(disk, image));
  shrink_oversized_table(image);
  image.table->convert_slots(image.record.slot_count, image.format_level);
  TRY(write_shard_record(image, WalPhase::kOpen));
  shard.wal_position = image.scan.head + image.record.wal.discarded_size;
  witness.record_positions(TRY(read_positions(disk, image)));
  return {};
}

}  // namespace vrlog::storage
