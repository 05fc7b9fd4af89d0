#include "storage/wal_overflow.h"

#include "base/log.h"
#include "base/probe.h"
#include "storage/files.h"

namespace vrlog::storage {
namespace {

// A file ends with the entry that reaches this size.
constexpr std::size_t kTargetFileSize = 16 << 20;

}  // namespace

// Boot extends the recorded log by the entries that were prepared in log_view, and so does this.
void record_overflow_head(const LiveReplica& replica, format::DurableState& state) {
  format::EntryId head = std::max({state.log_head, state.checkpoint.entry, replica.last_applied});
  std::optional<format::LostEntry> detached_head;
  for (const WalEntry& entry : replica.index.get_unapplied_entries()) {
    if (entry.prepared_in != state.log_view || entry.id.op <= head.op) continue;
    if (entry.id.op == head.op + 1 && entry.parent == head.checksum) {
      head = entry.id;
      if (entry.overflow_file) state.log_head = head;
    } else if (entry.overflow_file) {
      detached_head = {entry.prepared_in, entry.id};
    }
  }
  // In an intact log, committed entries have superseded it. In a damaged one, it can follow a hole.
  std::vector<format::LostEntry>& lost_heads = state.damage.lost_heads;
  if (!detached_head || (lost_heads.empty() && !state.damage.is_head_unknown)) return;
  state.damage.is_head_unknown |= !add_lost_head(lost_heads, *detached_head);
}

WalOverflow::WalOverflow(StoreContext& context, ReplicaCatalog& catalog, Callbacks callbacks)
    : context_(context), catalog_(catalog), callbacks_(std::move(callbacks)) {}

void WalOverflow::open_files(const std::vector<ScannedOverflowFile>& files) {
  for (const ScannedOverflowFile& scanned : files) {
    add_file(std::make_shared<const std::string>(scanned.name));
    if (scanned.is_damaged) damaged_files_.push_back(files_.back());
    for (const format::Entry& entry : scanned.entries) {
      // Boot has removed a replica that another directory supersedes.
      ReplicaSlot* slot = catalog_.find_live_slot(entry.group);
      if (slot == nullptr) continue;
      context_.record_version(entry.version);
      WalEntry stored = make_wal_entry(entry, kNoWalPosition);
      stored.overflow_file = files_.back();
      slot->live->index.add_entry(std::move(stored));
    }
  }
  if (damaged_files_.empty()) return;
  for (const auto& [group, slot] : catalog_.get_slots()) {
    if (slot.live) awaited_ops_[group] = slot.live->durable.log_head.op;
  }
}

void WalOverflow::request_space() {
  const std::uint64_t max_size = context_.wal.is_full() ? 0 : get_max_stalled_size();
  if (context_.unapplied_size <= max_size || context_.is_stopped() || std::exchange(is_busy_, true))
    return;
  stalled_tail_ = context_.wal.get_tail();
  candidates_ = list_ring_entries();
  stall_timer_->start_timer(context_.options.stall_timeout);
}

bool WalOverflow::has_version_outside(format::VersionRange range) const {
  return !files_.empty() && std::ranges::any_of(catalog_.get_slots(), [&](const auto& item) {
    return item.second.live && item.second.live->index.has_overflow_version_outside(range);
  });
}

// A boot on old records can find the head within the space that is reserved for relocations.
bool WalOverflow::is_relocation_blocked() const {
  return context_.wal.is_full() && context_.wal.has_queued_relocations() &&
         context_.wal.get_tail() == stalled_tail_;
}

std::vector<WalEntry> WalOverflow::list_ring_entries() const {
  std::vector<WalEntry> entries;
  for (const auto& [group, slot] : catalog_.get_slots()) {
    if (!slot.live) continue;
    std::ranges::copy_if(slot.live->index.get_unapplied_entries(), std::back_inserter(entries),
                         &WalEntry::is_in_ring);
  }
  return entries;
}

const WalEntry* WalOverflow::find_current_entry(const WalEntry& entry) const {
  const ReplicaSlot* slot = catalog_.find_live_slot(entry.group);
  if (slot == nullptr || entry.position < slot->live->submitted.first_wal_position) return nullptr;
  return slot->live->index.find_unapplied_entry(entry.id);
}

void WalOverflow::move_stalled_entries() {
  if (context_.is_stopped()) return;
  std::vector<WalEntry> entries;
  std::uint64_t size = 0;
  std::uint64_t unwritten_size = 0;
  for (const WalEntry& candidate : std::exchange(candidates_, {})) {
    const WalEntry* entry = find_current_entry(candidate);
    if (entry == nullptr || !entry->is_in_ring()) continue;
    entries.push_back(*entry);
    size += entry->frame.size();
    if (!entry->overflow_file) unwritten_size += entry->frame.size();
  }
  // A part of the files would free nothing in the ring, and take the space that checkpoints need.
  if (size <= (is_relocation_blocked() ? 0 : get_max_stalled_size()) ||
      unwritten_size > context_.space.get_space().available_bytes) {
    is_busy_ = false;
    return callbacks_.on_checked();
  }
  hit_probe<"storage.wal_overflowed">();
  log_warning("event=wal_overflowed path={:?} entry_count={} size={}", context_.path,
              entries.size(), size);
  // After a crash, a position that is not durable could belong to a later replica. A record may
  // also name an entry only once the entry's ancestors are durable.
  context_.run_when_wal_durable([this, entries = std::move(entries)] { write_files(entries); });
}

void WalOverflow::write_files(const std::vector<WalEntry>& entries) {
  if (context_.is_stopped()) return;
  PendingFile pending;
  for (const WalEntry& entry : entries) {
    if (entry.overflow_file || find_current_entry(entry) == nullptr) continue;
    pending.entries.push_back(entry);
    pending.size += entry.frame.size();
    if (pending.size >= kTargetFileSize) write_file(std::exchange(pending, {}));
  }
  if (pending.size > 0) write_file(std::move(pending));
  file_queue_.submit_work([](io::Disk&) { return Result<>(); },
                          [this, entries] { release_entries(entries); });
}

void WalOverflow::write_file(PendingFile pending) {
  // A replica that is created later starts above this position.
  auto file = std::make_shared<const std::string>(
      get_overflow_file_name(context_.record.wal.salt, context_.wal.get_durable_position() - 1,
                             context_.loop.generate_random()));
  auto write_frames = [path = context_.path, name = *file, pending](io::Disk& disk) -> Result<> {
    TRY(write_overflow_marker(disk, path));
    BufferBuilder frames(pending.size);
    for (const WalEntry& entry : pending.entries) frames.append(entry.frame);
    return replace_file(disk, path, name, frames);
  };
  file_queue_.submit_work(std::move(write_frames), [this, file, pending = std::move(pending)] {
    if (context_.is_stopped()) return;
    add_file(file);
    context_.space.report_write(pending.size);
    for (const WalEntry& entry : pending.entries) {
      // After a replacement of the replica, the same entry does not count in this file.
      const WalEntry* current = find_current_entry(entry);
      if (current != nullptr && current->overflow_file == entry.overflow_file)
        catalog_.get_live_slot(entry.group).live->index.set_overflow_file(entry.id, file);
    }
  });
}

// The ring keeps each entry until its replica's record has passed record_overflow_head.
void WalOverflow::release_entries(const std::vector<WalEntry>& entries) {
  if (context_.is_stopped()) return;
  std::map<GroupId, std::vector<format::EntryId>> ids_by_group;
  for (const WalEntry& entry : entries) {
    if (find_current_entry(entry) != nullptr) ids_by_group[entry.group].push_back(entry.id);
  }
  for (auto& [group, ids] : ids_by_group) {
    ReplicaSlot& slot = catalog_.get_live_slot(group);
    callbacks_.rewrite_state(slot, [&slot, ids = std::move(ids)] {
      for (const format::EntryId id : ids) slot.live->index.release_ring_space(id);
    });
  }
  // Records become durable in order, and this write is not dropped with a replica.
  context_.write_shard_record([this] {
    is_busy_ = false;
    callbacks_.on_checked();
  });
}

void WalOverflow::scrub_next_file(Function<void(std::size_t)> on_done) {
  if (!unscrubbed_files_) unscrubbed_files_.emplace(files_.begin(), files_.end());
  OverflowFile next;
  for (; !next && !unscrubbed_files_->empty(); unscrubbed_files_->pop_back())
    next = unscrubbed_files_->back().lock();
  if (!next || context_.is_stopped()) {
    unscrubbed_files_.reset();
    return on_done(0);
  }
  const auto content = std::make_shared<OverflowContent>();
  file_queue_.submit_work(
      [content, path = fmt::format("{}/{}", context_.path, *next)](io::Disk& disk) {
        *content = verify_overflow_file(disk, path);
        return Result<>();
      },
      [this, next, content, on_done = std::move(on_done)]() mutable {
        if (!context_.is_stopped()) repair_file(next, content->intact_ids);
        on_done(std::max(content->size, io::kBlockSize));
      });
}

void WalOverflow::repair_file(const OverflowFile& file, const std::set<StoredEntryId>& intact_ids) {
  PendingFile pending;
  for (const auto& [group, slot] : catalog_.get_slots()) {
    if (!slot.live) continue;
    for (const WalEntry& entry : slot.live->index.get_unapplied_entries()) {
      if (entry.overflow_file != file || intact_ids.contains({group, entry.id})) continue;
      pending.entries.push_back(entry);
      pending.size += entry.frame.size();
    }
  }
  if (pending.entries.empty()) return;
  hit_probe<"storage.overflow_damage_scrubbed">();
  ++context_.statistics.damaged_file_count;
  log_warning("event=file_damaged path={:?} entry_count={}",
              fmt::format("{}/{}", context_.path, *file), pending.entries.size());
  // A write without space would hold back the deletion of files. The next pass tries again.
  if (pending.size <= context_.space.get_space().available_bytes) write_file(std::move(pending));
}

void WalOverflow::add_file(OverflowFile file) {
  if (files_.empty()) cleanup_timer_->start_timer(kCleanupInterval);
  files_.push_back(std::move(file));
}

void WalOverflow::delete_unused_files() {
  if (context_.is_stopped()) return;
  // The record of a replica that is being replaced stays valid until the change is durable.
  bool has_retired_replica = false;
  for (auto& [group, slot] : catalog_.get_slots()) {
    has_retired_replica |= !slot.changes.empty();
    if (!slot.live) continue;
    slot.live->index.drop_abandoned_entries(slot.live->durable.log_view);
    if (slot.live->index.has_applied_overflow()) context_.listener.handle_checkpoint_needed(group);
  }
  std::erase_if(awaited_ops_, [this](const auto& item) {
    const ReplicaSlot* slot = catalog_.find_live_slot(item.first);
    return slot == nullptr || slot->live->index.get_applied_op() >= item.second;
  });
  if (awaited_ops_.empty()) damaged_files_.clear();
  std::erase_if(files_, [&](const OverflowFile& file) {
    if (has_retired_replica || file.use_count() > 1) return false;
    hit_probe<"storage.overflow_file_deleted">();
    file_queue_.submit_work([path = fmt::format("{}/{}", context_.path, *file)](
                                io::Disk& disk) { return remove_tree(disk, path); },
                            nullptr);
    return true;
  });
  if (!files_.empty()) return cleanup_timer_->start_timer(kCleanupInterval);
  file_queue_.submit_work(
      [path = context_.path](io::Disk& disk) { return remove_unused_overflow_marker(disk, path); },
      nullptr);
}

}  // namespace vrlog::storage
