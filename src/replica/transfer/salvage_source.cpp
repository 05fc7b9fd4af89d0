#include "replica/transfer/salvage_source.h"

#include "replica/transfer/committed_batches.h"
#include "storage/files.h"

namespace vrlog::replica {
namespace {

constexpr std::size_t kChunkSize = 1 << 20;

// The records of an interrupted state transfer were committed, so they take precedence over
// entries.
void read_unconfirmed_tail(HostedReplica& replica, Offset start, SalvageRecords::Reply reply,
                           CallCallback on_done) {
  auto on_read = [&replica, start, reply = std::move(reply),
                  on_done = std::move(on_done)](const Result<Buffer>& batches) mutable {
    if (!batches) return on_done(make_call_failure(batches.error()));
    reply.batches = *batches;
    if (batches->empty())
      add_entry_batches(replica.get_type(), replica.get_protocol().list_unapplied_entries(), start,
                        reply);
    on_done(std::move(reply));
  };
  replica.get_machine().get_record_store()->read_unadopted_batches(start, std::move(on_read));
}

}  // namespace

void add_stored_batches(const Buffer& batches, vsr::OffsetRange range,
                        SalvageRecords::Reply& reply) {
  const Offset first = batches.empty() ? range.end : storage::BatchView(batches).get_base_offset();
  if (first > range.start) {
    reply.damage_end = first;
  } else {
    reply.batches = batches;
  }
}

void add_salvaged_range(const storage::SalvagedRange& range, SalvageRecords::Reply& reply) {
  reply.batches = range.batches;
  reply.damage_end = range.damage_end;
  if (range.damage_end) return;
  reply.compacted_end = range.compacted_end;
  if (!range.is_listed) reply.revision = range.unapplied_revision;
}

void add_entry_batches(const GroupType& type, std::span<const format::Entry> entries, Offset start,
                       SalvageRecords::Reply& reply) {
  BufferBuilder chunk;
  for (const format::Entry& entry : entries) {
    if (entry.end_offset <= start) continue;
    const Buffer batches = type.get_entry_batches(entry);
    const Offset first =
        batches.empty() ? entry.end_offset : storage::BatchView(batches).get_base_offset();
    if (first > start && chunk.empty()) reply.damage_end = first;
    if (first > start || chunk.size() >= kChunkSize) break;
    chunk.append(batches);
    start = entry.end_offset;
  }
  reply.batches = chunk.finish();
}

namespace {

// An interrupted state transfer leaves range files and no segments below range.end.
void read_inventory(HostedReplica& replica, storage::RecordInventory inventory,
                    storage::OffsetInterval range, SalvageRecords::Reply reply,
                    CallCallback on_done) {
  const auto read = std::make_shared<Result<storage::SalvagedRange>>();
  const GroupId group = replica.get_group();
  auto read_range = [=, inventory = std::move(inventory)](io::Disk& disk, const std::string& path) {
    *read = storage::InventoryReader(storage::get_segment_path(path), group, inventory)
                .read_range(disk, range);
    return Result<>();
  };
  auto on_read = [read, reply = std::move(reply), on_done = std::move(on_done)]() mutable {
    if (!*read) return on_done(make_call_failure(read->error()));
    add_salvaged_range(**read, reply);
    on_done(std::move(reply));
  };
  replica.get_store().submit_replica_work(group, std::move(read_range), std::move(on_read));
}

void read_segments(HostedReplica& replica, storage::RecordInventory inventory, Offset start,
                   SalvageRecords::Reply reply, CallCallback on_done) {
  vsr::RecordStore& records = *replica.get_machine().get_record_store();
  if (start >= reply.stored.end)
    return read_unconfirmed_tail(replica, start, std::move(reply), std::move(on_done));
  auto on_chunk = [&replica, &records, inventory = std::move(inventory), start, reply,
                   on_done = std::move(on_done)](const Result<vsr::RecordChunk>& chunk) mutable {
    if (chunk) {
      reply.batches = chunk->bytes;
      return on_done(std::move(reply));
    }
    const std::optional<vsr::OffsetRange> damage = records.find_damaged_range(start);
    if (!damage || damage->start != start) return on_done(make_call_failure(chunk.error()));
    // The record store refuses the range until it is repaired, which can take a peer. After a boot,
    // the gap between the applied segments and those of a state transfer is such a range too.
    read_inventory(replica, std::move(inventory), {damage->start, damage->end}, std::move(reply),
                   std::move(on_done));
  };
  records.read_chunk(start, kChunkSize, std::move(on_chunk));
}

// Returns the first offset from start that a file has.
std::optional<Offset> find_next_stored_offset(const storage::RecordInventory& inventory,
                                              Offset start) {
  std::optional<Offset> next;
  for (const format::RangeFile& file : inventory.stored_files) {
    if (file.end > start) next = std::min(next.value_or(file.end), std::max(file.start, start));
  }
  return next;
}

// The replica can have copied range files before it got the entries with their records.
void read_behind_segments(HostedReplica& replica, storage::RecordInventory inventory, Offset start,
                          Offset next_offset, SalvageRecords::Reply reply, CallCallback on_done) {
  const Offset end = inventory.find_stored_end().value();
  if (next_offset == start) {
    reply.stored.end = end;
    inventory.segment_start = end;
    return read_inventory(replica, std::move(inventory), {start, end}, std::move(reply),
                          std::move(on_done));
  }
  auto on_tail = [next_offset, end, on_done = std::move(on_done)](CallResult result) mutable {
    auto* tail = std::get_if<SalvageRecords::Reply>(&result);
    if (tail != nullptr && tail->batches.empty()) {
      tail->damage_end = std::min(tail->damage_end.value_or(next_offset), next_offset);
      tail->stored.end = end;
    }
    on_done(std::move(result));
  };
  read_unconfirmed_tail(replica, start, std::move(reply), std::move(on_tail));
}

// Returns a callback that applies mark_committed_batches if a range file can affect the reply.
CallCallback make_marking_callback(HostedReplica& replica, Offset file_end, CallCallback on_done) {
  return [&replica, file_end, on_done = std::move(on_done)](CallResult result) mutable {
    auto* read = std::get_if<SalvageRecords::Reply>(&result);
    if (read == nullptr || !has_transactional_batch(*read, file_end))
      return on_done(std::move(result));
    const auto reply = std::make_shared<Result<SalvageRecords::Reply>>(std::move(*read));
    const GroupId group = replica.get_group();
    auto mark_batches = [reply, group](io::Disk& disk, const std::string& path) {
      const Result<> marked =
          mark_committed_batches(disk, storage::get_segment_path(path), group, **reply);
      if (!marked) *reply = tl::make_unexpected(marked.error());
      return Result<>();
    };
    auto on_marked = [reply, on_done = std::move(on_done)]() mutable {
      if (!*reply) return on_done(make_call_failure(reply->error()));
      on_done(std::move(**reply));
    };
    replica.get_store().submit_replica_work(group, std::move(mark_batches), std::move(on_marked));
  };
}

}  // namespace

void salvage_records(HostedReplica& replica, Offset start, CallCallback on_done) {
  vsr::RecordStore& records = *replica.get_machine().get_record_store();
  const vsr::RangeStore& ranges = records.get_range_store();
  const vsr::ReplicaStatus status = replica.get_protocol().get_status();
  const vsr::OffsetRange segments = records.get_stored_range();
  SalvageRecords::Reply reply{segments, status.log_view, status.head};
  const Offset low_watermark = replica.get_type().get_low_watermark(replica.get_machine());
  std::tie(reply.compacted_end, reply.revision) = ranges.get_end_and_revision();
  const Offset segment_start = std::max(segments.start, reply.compacted_end);
  storage::RecordInventory inventory{ranges.list_files(), reply.compacted_end, reply.revision,
                                     ranges.list_stored_files(),
                                     ranges.find_kept_segment_start().value_or(segment_start)};
  // Otherwise only retention can have raised the start of the segments.
  if (reply.compacted_end > low_watermark || inventory.find_stored_end() > low_watermark ||
      inventory.segment_start < segments.start)
    reply.stored.start = low_watermark;
  reply.stored.start = std::clamp(low_watermark, reply.stored.start, reply.stored.end);
  start = std::max(start, reply.stored.start);
  if (const std::optional<Offset> file_end = inventory.find_stored_end(); file_end > start)
    on_done = make_marking_callback(replica, *file_end, std::move(on_done));
  if (start < segment_start) {
    return read_inventory(replica, std::move(inventory), {start, segment_start}, std::move(reply),
                          std::move(on_done));
  }
  if (const auto next = find_next_stored_offset(inventory, start); next && start >= segments.end) {
    return read_behind_segments(replica, std::move(inventory), start, *next, std::move(reply),
                                std::move(on_done));
  }
  read_segments(replica, std::move(inventory), start, std::move(reply), std::move(on_done));
}

}  // namespace vrlog::replica
