#include "replica/transfer/salvage_source.h"

#include "storage/files.h"
#include "storage/segment/range_salvage.h"
#include "storage/segment/salvage_reader.h"

namespace vrlog::replica {
namespace {

constexpr std::size_t kChunkSize = 1 << 20;

// The record store refuses a damaged range until it is repaired, which can take a peer.
void read_damaged_range(HostedReplica& replica, vsr::OffsetRange range, SalvageRecords::Reply reply,
                        CallCallback on_done) {
  const auto batches = std::make_shared<Result<Buffer>>();
  const GroupId group = replica.get_group();
  replica.get_store().submit_replica_work(
      group,
      [=](io::Disk& disk, const std::string& path) {
        *batches = storage::SalvageReader(storage::get_segment_path(path), group)
                       .read_range(disk, {range.start, range.end});
        return Result<>();
      },
      [batches, range, reply = std::move(reply), on_done = std::move(on_done)]() mutable {
        if (!*batches) return on_done(make_call_failure(batches->error()));
        add_stored_batches(**batches, range, reply);
        on_done(std::move(reply));
      });
}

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

void read_segments(HostedReplica& replica, Offset start, SalvageRecords::Reply reply,
                   CallCallback on_done) {
  vsr::RecordStore& records = *replica.get_machine().get_record_store();
  // An interrupted state transfer has discarded the records before the segments.
  if (const Offset first = records.get_stored_range().start; start < first) {
    reply.damage_end = first;
    return on_done(std::move(reply));
  }
  if (start >= reply.stored.end)
    return read_unconfirmed_tail(replica, start, std::move(reply), std::move(on_done));
  auto on_chunk = [&replica, &records, start, reply,
                   on_done = std::move(on_done)](const Result<vsr::RecordChunk>& chunk) mutable {
    if (chunk) {
      reply.batches = chunk->bytes;
      return on_done(std::move(reply));
    }
    const std::optional<vsr::OffsetRange> damage = records.find_damaged_range(start);
    if (!damage || damage->start != start) return on_done(make_call_failure(chunk.error()));
    read_damaged_range(replica, *damage, std::move(reply), std::move(on_done));
  };
  records.read_chunk(start, kChunkSize, std::move(on_chunk));
}

void read_range_files(HostedReplica& replica, Offset start, SalvageRecords::Reply reply,
                      CallCallback on_done) {
  const auto range = std::make_shared<Result<storage::SalvagedRange>>();
  const GroupId group = replica.get_group();
  vsr::RangeStore& store = replica.get_machine().get_record_store()->get_range_store();
  auto read = [=, files = store.list_files()](io::Disk& disk, const std::string& path) {
    *range =
        storage::salvage_range_files(disk, storage::get_segment_path(path), group, files, start);
    return Result<>();
  };
  auto on_read = [range, reply = std::move(reply), on_done = std::move(on_done)]() mutable {
    if (!*range) return on_done(make_call_failure(range->error()));
    reply.batches = (*range)->batches;
    reply.damage_end = (*range)->damage_end;
    on_done(std::move(reply));
  };
  replica.get_store().submit_replica_work(group, std::move(read), std::move(on_read));
}

}  // namespace

void salvage_records(HostedReplica& replica, Offset start, CallCallback on_done) {
  vsr::RecordStore& records = *replica.get_machine().get_record_store();
  const vsr::ReplicaStatus status = replica.get_protocol().get_status();
  SalvageRecords::Reply reply{records.get_stored_range(), status.log_view, status.head};
  const Offset low_watermark = replica.get_type().get_low_watermark(replica.get_machine());
  std::tie(reply.compacted_end, reply.revision) = records.get_range_store().get_end_and_revision();
  if (reply.compacted_end > low_watermark) reply.stored.start = low_watermark;
  reply.stored.start = std::clamp(low_watermark, reply.stored.start, reply.stored.end);
  start = std::max(start, reply.stored.start);
  if (start < reply.compacted_end)
    return read_range_files(replica, start, std::move(reply), std::move(on_done));
  read_segments(replica, start, std::move(reply), std::move(on_done));
}

}  // namespace vrlog::replica
