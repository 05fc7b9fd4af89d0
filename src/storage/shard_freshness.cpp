// The part of a shard's boot that decides whether its files are current.
#include "base/probe.h"
#include "storage/shard_recovery.h"

namespace vrlog::storage {

Result<ShardPositions> read_positions(io::Disk& disk, const ShardImage& image) {
  const ChangeTimes change_times = TRY(image.table->read_change_times(disk));
  return ShardPositions{.directory_id = image.directory_id,
                        .restore_count = image.record.restore_count,
                        .wal_head = image.scan.head,
                        .wal_position = image.scan.head + image.record.wal.discarded_size,
                        .record_sequence = image.table->get_sequence(),
                        .slots = image.table->get_stamps(),
                        .change_times = change_times};
}

Result<> consult_witness(io::Disk& disk, DataDirectory& directory, RecoveredShard& shard) {
  ShardImage& image = *shard.image;
  if (image.is_restored) return {};
  const ShardWitness& witness = image.table->get_witness();
  directory.may_have_retired_id |= witness.has_missed_boot(image.directory_id);
  const bool is_closed = image.record.wal.phase == WalPhase::kClosed;
  const WitnessVerdict verdict =
      witness.compare_positions(TRY(read_positions(disk, image)), directory.node.format_floor,
                                directory.options.has_witnessing_predecessor && is_closed);
  if (verdict.kind == WitnessVerdict::Kind::kRolledBack) {
    hit_probe<"storage.rollback_witnessed">();
    directory.findings.push_back(
        fmt::format("{}: the files were rolled back: {}", image.path, verdict.reason));
    image.is_restored = true;
    return {};
  }
  shard.is_current = verdict.kind == WitnessVerdict::Kind::kCurrent;
  image.unproven_reason = verdict.reason;
  for (RecoveredReplica& recovered : shard.replicas) {
    const ReplicaImage& replica = image.replicas.at(recovered.group);
    if (!replica.record) continue;
    const format::DurableState& state = replica.record->state;
    const WitnessedReplica witnessed = witness.get_replica(replica.slot);
    recovered.is_attested =
        shard.is_current && witnessed.fresh_incarnation ==
                                encode_freshness(state.identity.incarnation, /*is_attested=*/true);
    recovered.is_fresh =
        recovered.is_attested ||
        (shard.is_current && witnessed.fresh_incarnation == state.identity.incarnation);
    if (shard.is_current) recovered.known_commit = witnessed.commit;
  }
  return {};
}

}  // namespace vrlog::storage
