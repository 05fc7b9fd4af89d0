#include "storage/checkpoint_store.h"

#include "base/log.h"
#include "base/probe.h"
#include "format/features.h"
#include "storage/replica_files.h"
#include "storage/segment/segment_file.h"

namespace vrlog::storage {

bool can_extend_checkpoint(const LiveReplica& replica, const format::CheckpointId& parent,
                           FormatVersion version) {
  const StoredCheckpoint* stored = replica.find_checkpoint(parent);
  return stored != nullptr && stored->root && stored->version == version &&
         !stored->has_damaged_part();
}

std::optional<std::pair<Offset, Offset>> pin_carried_records(LiveReplica& replica,
                                                             FormatVersion version) {
  // Each root names all runs.
  constexpr std::size_t kMaxRunCount = 64;
  replica.pinned_runs.clear();
  if (replica.checkpoints.empty() || replica.checkpoints.back().runs.empty()) {
    return std::pair<Offset, Offset>();
  }
  const StoredCheckpoint& last = replica.checkpoints.back();
  if (last.runs.size() >= kMaxRunCount || !can_extend_checkpoint(replica, last.id, version)) {
    return std::nullopt;
  }
  replica.pinned_runs = last.runs;
  return std::pair(last.runs.front().start, last.id.end_offset);
}

CheckpointStore::CheckpointStore(StoreContext& context, LogFiles log_files,
                                 Function<bool()> can_batch, Task on_written)
    : context_(context),
      can_batch_(std::move(can_batch)),
      on_written_(std::move(on_written)),
      log_(context, std::move(log_files), [this] { return can_batch_(); }),
      report_timer_(context.loop.create_timer([this] { report_batched_checkpoints(); })) {}

void CheckpointStore::write_checkpoint(ReplicaSlot& slot, format::CheckpointId id,
                                       VersionedContent content, CheckpointOptions options,
                                       Function<void(format::CheckpointId)> on_durable) {
  LiveReplica& replica = *slot.live;
  const bool is_file =
      !has_feature(content.version, Feature::kCheckpointLog) || options.is_standalone;
  PendingCheckpoint& pending = replica.pending_checkpoints.emplace_back(
      PendingCheckpoint{.is_file = is_file, .on_durable = std::move(on_durable)});
  StoredCheckpoint checkpoint{.id = id, .version = content.version};
  context_.record_version(content.version);
  if (is_file) {
    write_file(slot, checkpoint, std::move(content.content), std::move(options));
  } else {
    append_parts(slot, checkpoint, std::move(content.content), std::move(options));
  }
  pending.id = checkpoint.id;
  // The parts of an equal checkpoint stay until these are durable. Its file is replaced.
  std::erase_if(replica.checkpoints, [&](StoredCheckpoint& other) {
    if (other.id != checkpoint.id) return false;
    pending.replaced = std::move(other);
    return true;
  });
  replica.checkpoints.push_back(std::move(checkpoint));
}

void CheckpointStore::write_file(ReplicaSlot& slot, StoredCheckpoint& checkpoint, Buffer content,
                                 CheckpointOptions options) {
  CHECK(!options.parent && !options.carried, "group={} version={}", slot.group, checkpoint.version);
  checkpoint.id.content_checksum = options.content_checksum
                                       ? *options.content_checksum
                                       : compute_content_checksum(content, checkpoint.version);
  context_.space.report_write(content.size());
  slot.files.submit_work(
      [path = context_.path, file = CheckpointFile{slot.group, checkpoint.id, std::move(content)},
       version = checkpoint.version, annex = std::move(options.annex),
       should_sync_parent =
           !std::exchange(slot.live->is_directory_synced, true)](io::Disk& disk) -> Result<> {
        if (should_sync_parent) TRY(disk.sync_directory(path));
        const std::string replica_path = get_replica_path(path, file.group);
        if (!disk.list_directory(replica_path))
          TRY(sync_segment_directory(disk, get_segment_path(replica_path)));
        return replace_file(disk, replica_path, get_checkpoint_name(file.id),
                            encode_checkpoint_file(file, version, annex));
      },
      add_pending_step(*slot.live));
}

void CheckpointStore::append_parts(ReplicaSlot& slot, StoredCheckpoint& checkpoint, Buffer content,
                                   CheckpointOptions options) {
  LiveReplica& replica = *slot.live;
  const FormatVersion version = checkpoint.version;
  CheckpointRoot root{.annex = std::move(options.annex)};
  if (options.parent) {
    CHECK(can_extend_checkpoint(replica, *options.parent, version), "group={} parent op={}",
          slot.group, options.parent->entry.op);
    checkpoint.links = replica.find_checkpoint(*options.parent)->links;
  }
  checkpoint.links.push_back(
      log_.append_part(slot.group, {std::move(content), version}, options.content_checksum));
  if (options.carried) {
    hit_probe<"storage.records_carried">();
    checkpoint.runs = std::exchange(replica.pinned_runs, {});
    if (!options.carried->keeps_pinned_runs) checkpoint.runs.clear();
    const RecordRun& run = options.carried->run;
    root.segment_layout = run.segment_layout;
    if (!run.batches.empty())
      checkpoint.runs.push_back({run.start, log_.append_part(slot.group, {run.batches, version})});
  }
  for (const SharedPart& link : checkpoint.links) root.links.push_back(link->checksum);
  for (const StoredRun& run : checkpoint.runs) root.runs.push_back({run.start, run.part->checksum});
  checkpoint.root = log_.append_part(slot.group, {format::encode_value(root, version), version});
  checkpoint.id.content_checksum = complement_checksum(checkpoint.root->checksum);
  log_.run_when_durable(add_pending_step(replica));
  if (!checkpoint.needs_directory() || std::exchange(replica.is_directory_synced, true)) return;
  slot.files.submit_work(
      [path = context_.path, group = slot.group](io::Disk& disk) -> Result<> {
        TRY(disk.sync_directory(get_replica_path(path, group)));
        return disk.sync_directory(path);
      },
      add_pending_step(replica));
}

Task CheckpointStore::add_pending_step(LiveReplica& replica) {
  PendingCheckpoint& pending = replica.pending_checkpoints.back();
  ++pending.step_count;
  return replica.lifetime.guard_callback([this, &replica, &pending] {
    --pending.step_count;
    report_written_checkpoint(replica);
  });
}

// A replica's checkpoints are reported in order, although a file can overtake the log.
void CheckpointStore::report_written_checkpoint(LiveReplica& replica) {
  constexpr Duration kReportDelay = 150ms;
  std::list<PendingCheckpoint>& queue = replica.pending_checkpoints;
  if (context_.has_failed || queue.empty() || queue.front().step_count > 0) return;
  PendingCheckpoint pending = std::move(queue.front());
  queue.pop_front();
  ++context_.statistics.checkpoint_count;
  for (StoredCheckpoint& stored : replica.checkpoints) stored.is_written |= stored.id == pending.id;
  on_written_();
  auto report_next =
      replica.lifetime.guard_callback([this, &replica] { report_written_checkpoint(replica); });
  // The states that name the files of one batch share the writes of the record table.
  if (batched_reports_.empty() && !(pending.is_file && can_batch_())) {
    pending.on_durable(pending.id);
  } else {
    hit_probe<"storage.checkpoint_batched">();
    if (batched_reports_.empty()) report_timer_->start_timer(kReportDelay);
    batched_reports_.emplace_back(replica.lifetime.guard_callback(
        std::bind_front(std::move(pending.on_durable), pending.id)));
  }
  report_next();
}

void CheckpointStore::report_batched_checkpoints() {
  for (Task& on_durable : std::exchange(batched_reports_, {})) {
    if (!context_.is_stopped()) on_durable();
  }
}

void CheckpointStore::delete_old_checkpoints(ReplicaSlot& slot) {
  const format::CheckpointId& durable = slot.live->durable.checkpoint;
  bool is_older = true;
  std::erase_if(slot.live->checkpoints, [&](const StoredCheckpoint& stored) {
    is_older = is_older && stored.id != durable;
    const Op op = stored.id.entry.op;
    if (op > durable.entry.op || (op == durable.entry.op && !is_older)) return false;
    if (stored.root) return true;
    // The directory needs no sync: boot deletes a file that reappears.
    slot.files.submit_work(
        [path = get_replica_path(context_.path, slot.group) + '/' +
                get_checkpoint_name(stored.id)](io::Disk& disk) { return remove_tree(disk, path); },
        nullptr);
    return true;
  });
  slot.orphaned_parts.clear();
  log_.schedule_compaction();
}

void CheckpointStore::scrub_checkpoint(ReplicaSlot& slot, Function<void(bool)> on_done) {
  const format::CheckpointId id = slot.live->durable.checkpoint;
  if (id == format::CheckpointId{}) return on_done(true);
  if (const StoredCheckpoint* stored = slot.live->find_checkpoint(id);
      stored != nullptr && stored->root) {
    return on_done(!stored->has_damaged_part());
  }
  if (context_.is_closing) return;
  const auto is_intact = std::make_shared<bool>();
  const std::string path = get_replica_path(context_.path, slot.group);
  slot.files.submit_work(
      [path, id, is_intact](io::Disk& disk) {
        *is_intact = is_checkpoint_intact(disk, path, id).value_or(true);
        return Result<>();
      },
      [this, path, id, is_intact, on_done = std::move(on_done)]() mutable {
        if (!*is_intact) {
          ++context_.statistics.damaged_file_count;
          log_warning("event=file_damaged path={:?}", path + '/' + get_checkpoint_name(id));
        }
        on_done(*is_intact);
      });
}

}  // namespace vrlog::storage
