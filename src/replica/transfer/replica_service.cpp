#include "replica/transfer/replica_service.h"

#include "replica/history/record_checksum.h"
#include "replica/transfer/salvage_source.h"

namespace vrlog::replica {
namespace {

constexpr std::size_t kMaxChunkSize = 4 << 20;

template <typename Reply>
CallResult to_call_result(Result<Reply> reply) {
  if (!reply) return make_call_failure(reply.error());
  return *std::move(reply);
}

// A stopped replica lets peers compare and operators salvage its history, but nobody adopt it.
bool is_refused_after_fork(const CallArguments& arguments) {
  const auto* read = std::get_if<ReadRecords>(&arguments);
  return (read != nullptr && read->max_size > 0) ||
         std::holds_alternative<ReadDamagedRecords>(arguments) ||
         std::holds_alternative<ReadSnapshot>(arguments) ||
         std::holds_alternative<ReadSnapshotPart>(arguments) ||
         std::holds_alternative<ListRangeFiles>(arguments) ||
         std::holds_alternative<OfferRangeFile>(arguments) ||
         std::holds_alternative<DescribeReplica>(arguments);
}

// The caller deletes its records below the start.
vsr::OffsetRange get_exported_range(HostedReplica& replica) {
  const vsr::RecordStore& records = *replica.get_machine().get_record_store();
  const Offset start = records.get_retained_start();
  return {start, std::clamp(replica.get_protocol().get_applied_end_offset(), start,
                            records.get_stored_range().end)};
}

void answer_call(HostedReplica& replica, const ReadDamagedRecords& call, CallCallback on_done) {
  replica.get_machine().get_record_store()->read_damaged_chunk(
      call.start, std::min<std::size_t>(call.max_size, kMaxChunkSize),
      [stored = get_exported_range(replica),
       on_done = std::move(on_done)](Result<vsr::RecordChunk> chunk) mutable {
        if (!chunk) return on_done(make_call_failure(chunk.error()));
        on_done(ReadDamagedRecords::Reply{{*std::move(chunk), stored}});
      });
}

void answer_call(HostedReplica& replica, const ReadRecords& call, CallCallback on_done) {
  vsr::RecordStore& records = *replica.get_machine().get_record_store();
  const vsr::OffsetRange stored = get_exported_range(replica);
  const Offset start = std::max(call.start, stored.start);
  if (start >= stored.end) {
    on_done(ReadRecords::Reply{.chunk = {.range = {stored.end, stored.end}}, .stored = stored});
    return;
  }
  records.export_chunk(
      start, std::min<std::size_t>(call.max_size, kMaxChunkSize),
      [stored, on_done = std::move(on_done)](Result<vsr::RecordChunk> chunk) mutable {
        if (chunk) {
          on_done(ReadRecords::Reply{*std::move(chunk), stored});
        } else {
          on_done(make_call_failure(chunk.error()));
        }
      });
}

// The peer also needs the entries that are applied while the snapshot is encoded.
void save_snapshot_for_peer(HostedReplica& replica, Function<void(ReplicaSnapshot)> on_done) {
  const FormatVersion version = replica.get_protocol().get_applied_state().format_version;
  replica.pin_entry_cache(replica.get_machine().estimate_snapshot_size(version));
  replica.save_snapshot(std::move(on_done));
}

void answer_call(HostedReplica& replica, const ReadSnapshot& /*call*/, CallCallback on_done) {
  save_snapshot_for_peer(
      replica, [&replica, on_done = std::move(on_done)](const ReplicaSnapshot& snapshot) mutable {
        replica.pin_entry_cache(snapshot.machine_state.size());
        on_done(snapshot);
      });
}

void answer_call(HostedReplica& replica, ReadSnapshotPart call, CallCallback on_done) {
  if (call.snapshot_id == 0) {
    return save_snapshot_for_peer(replica, [&replica, call, on_done = std::move(on_done)](
                                               const ReplicaSnapshot& snapshot) mutable {
      call.snapshot_id = replica.get_snapshot_source().add_snapshot(snapshot);
      answer_call(replica, call, std::move(on_done));
    });
  }
  call.max_size = std::clamp<std::uint32_t>(call.max_size, 1, kMaxChunkSize);
  Result<ReadSnapshotPart::Reply> reply = replica.get_snapshot_source().read_part(call);
  if (reply) replica.pin_entry_cache(reply->total_size);
  on_done(to_call_result(std::move(reply)));
}

void answer_call(HostedReplica& replica, const DescribeReplica& /*call*/, CallCallback on_done) {
  const ReplicaSnapshot snapshot = replica.make_snapshot_header();
  const auto digests = replica.get_protocol().compare_digests();
  DescribeReplica::Reply reply{
      .identity = replica.get_protocol().get_durable_state().identity,
      .applied = snapshot.entry,
      .has_digest_mismatch = digests && !digests->mismatching_nodes.empty(),
      .origin = snapshot.origin};
  if (const vsr::RecordStore* records = replica.get_machine().get_record_store()) {
    reply.records = {records->get_retained_start(), snapshot.end_offset};
  }
  replica.get_snapshot_worker().compute_digest(
      replica.get_machine(), snapshot.protocol_state.format_version,
      [reply, on_done = std::move(on_done)](Checksum digest) mutable {
        reply.state_digest = digest;
        on_done(reply);
      });
}

void answer_call(HostedReplica& replica, const ChecksumRecords& call, CallCallback on_done) {
  if (const Offset end = replica.get_protocol().get_applied_end_offset(); call.range.end > end) {
    return on_done(CallFailure{fmt::format("its applied records end at offset={}", end)});
  }
  checksum_records(*replica.get_machine().get_record_store(), call,
                   [on_done = std::move(on_done)](Result<ChecksumRecords::Reply> reply) mutable {
                     on_done(to_call_result(std::move(reply)));
                   });
}

void answer_call(HostedReplica& replica, const ExchangeLineages& call, CallCallback on_done) {
  Lineage lineage = replica.get_lineage();
  const Ancestry ancestry = compare_lineages(lineage, call.lineage);
  if (ancestry == Ancestry::kForked) replica.get_fork_monitor().report_different_log(call.caller);
  // Two heads at one op can always be compared.
  if (ancestry == Ancestry::kUnknown && call.lineage.head.op < lineage.head.op) {
    if (const format::Entry* entry = replica.get_protocol().find_entry(call.lineage.head.op))
      lineage.truncate_after(entry->get_id());
  }
  on_done(ExchangeLineages::Reply{std::move(lineage)});
}

vsr::RangeStore& get_range_store(HostedReplica& replica) {
  return replica.get_machine().get_record_store()->get_range_store();
}

void answer_call(HostedReplica& replica, const ListRangeFiles& /*call*/, CallCallback on_done) {
  on_done(ListRangeFiles::Reply{get_range_store(replica).list_files()});
}

void answer_call(HostedReplica& replica, const ReadRangeFile& call, CallCallback on_done) {
  auto on_read = [on_done = std::move(on_done)](Result<Buffer> blocks) mutable {
    if (!blocks) return on_done(make_call_failure(blocks.error()));
    on_done(ReadRangeFile::Reply{*std::move(blocks)});
  };
  vsr::RangeStore& store = get_range_store(replica);
  if (call.max_size == ReadRangeFile::kDamagedBytes)
    return store.export_damaged_bytes(call.file, call.position, std::move(on_read));
  store.export_blocks(call.file, call.position, std::min<std::size_t>(call.max_size, kMaxChunkSize),
                      std::move(on_read));
}

void answer_call(HostedReplica& replica, const OfferRangeFile& call, CallCallback on_done) {
  on_done(to_call_result(replica.get_record_repair().get_range_replicator().handle_offer(call)));
}

void answer_call(HostedReplica& replica, const VerifyRangeFile& call, CallCallback on_done) {
  vsr::RangeStore& store = get_range_store(replica);
  store.verify_file(call.file,
                    [&store, call, on_done = std::move(on_done)](const Result<>& result) mutable {
                      if (!result && !store.is_obsolete(call.file))
                        return on_done(make_call_failure(result.error()));
                      on_done(VerifyRangeFile::Reply{});
                    });
}

void answer_call(HostedReplica& replica, const SalvageRecords& call, CallCallback on_done) {
  salvage_records(replica, call.start, std::move(on_done));
}

void answer_call(HostedReplica& replica, const SealReplica& /*call*/, CallCallback on_done) {
  replica.seal_group([on_done = std::move(on_done)]() mutable { on_done(SealReplica::Reply{}); });
}

}  // namespace

void serve_call(HostedReplica& replica, const CallArguments& arguments, CallCallback on_done) {
  const bool needs_records = std::holds_alternative<ReadRecords>(arguments) ||
                             std::holds_alternative<ReadDamagedRecords>(arguments) ||
                             std::holds_alternative<ChecksumRecords>(arguments) ||
                             std::holds_alternative<SalvageRecords>(arguments) ||
                             std::holds_alternative<ListRangeFiles>(arguments) ||
                             std::holds_alternative<ReadRangeFile>(arguments) ||
                             std::holds_alternative<OfferRangeFile>(arguments) ||
                             std::holds_alternative<VerifyRangeFile>(arguments) ||
                             std::holds_alternative<SealReplica>(arguments);
  if (needs_records && replica.get_machine().get_record_store() == nullptr) {
    on_done(CallFailure{"the group stores no records"});
  } else if (const auto& fork = replica.get_protocol().get_fork();
             fork && is_refused_after_fork(arguments)) {
    on_done(CallFailure{describe_fork(*fork)});
  } else if (!needs_records && replica.is_installing()) {
    on_done(CallFailure{"the replica is installing a snapshot"});
  } else {
    on_done = replica.get_served_calls().add_call(std::move(on_done));
    std::visit([&](const auto& call) { answer_call(replica, call, std::move(on_done)); },
               arguments);
  }
}

}  // namespace vrlog::replica
