#pragma once

#include <variant>

#include "format/failure_codes.h"
#include "format/features.h"
#include "format/range_file.h"
#include "net/identity.h"
#include "replica/history/log_lineage.h"
#include "vsr/boot_state.h"
#include "vsr/messages.h"
#include "vsr/state_machine.h"

// What the hosts of a group's replicas store and exchange, beside the protocol's own messages.
namespace vrlog::replica {

// Which builds derived a replica's state from the log. It differs between replicas.
struct StateOrigin {
  // The build that applied the last entries.
  std::string build_id;
  // Another build applied earlier ones, and the members' digests have not matched since.
  bool has_other_build = false;

  bool operator==(const StateOrigin&) const = default;
  static void visit_fields(auto& self, auto& field) {
    field("build_id", self.build_id);
    field("has_other_build", self.has_other_build);
  }
};

// The applied state of a replica: the content of a checkpoint file and of a state transfer.
struct ReplicaSnapshot {
  format::EntryId entry;
  Offset end_offset;
  LeaderEpoch leader_epoch;
  vsr::AppliedState protocol_state;
  // Encoded at protocol_state.format_version.
  Buffer machine_state;
  StateOrigin origin;
  // It is no field, so that it exists at every format version: a checkpoint file has it in its
  // annex, and a ReadSnapshotPart::Reply beside the snapshot.
  Lineage lineage;

  static void visit_fields(auto& self, auto& field) {
    field("entry", self.entry);
    field("end_offset", self.end_offset);
    field("leader_epoch", self.leader_epoch);
    field("protocol_state", self.protocol_state);
    field("machine_state", self.machine_state);
    field("origin", self.origin);
  }
};

// What a checkpoint file holds beside the snapshot. It differs between replicas.
struct CheckpointAnnex {
  static constexpr FormatVersion kFirstVersion = get_first_version(Feature::kForkMarkers);

  Lineage lineage;
  // See vsr::RecordStore::list_files.
  std::vector<Offset> record_files;

  static void visit_fields(auto& self, auto& field) {
    field("lineage", self.lineage);
    field("record_files", self.record_files);
  }
};

// Reads applied records from start, or from the first stored offset if that is higher. The chunk is
// empty at the end of the stored range.
struct ReadRecords {
  struct Reply {
    vsr::RecordChunk chunk;
    vsr::OffsetRange stored;

    static void visit_fields(auto& self, auto& field) {
      field("chunk", self.chunk);
      field("stored", self.stored);
    }
  };

  Offset start;
  std::uint32_t max_size = 0;

  static void visit_fields(auto& self, auto& field) {
    field("start", self.start);
    field("max_size", self.max_size);
  }
};

// The replica also keeps the entries that follow the snapshot in memory for a while.
struct ReadSnapshot {
  using Reply = ReplicaSnapshot;

  static void visit_fields(auto& /*self*/, auto& /*field*/) {}
};

struct DescribeReplica {
  struct Reply {
    format::Member identity;
    format::EntryId applied;
    Checksum state_digest;
    bool has_digest_mismatch = false;
    StateOrigin origin;
    // The applied records that are stored.
    vsr::OffsetRange records;

    static void visit_fields(auto& self, auto& field) {
      field("identity", self.identity);
      field("applied", self.applied);
      field("state_digest", self.state_digest);
      field("has_digest_mismatch", self.has_digest_mismatch);
      field("origin", self.origin);
      field("records", self.records);
    }
  };

  static void visit_fields(auto& /*self*/, auto& /*field*/) {}
};

// Checksums the stored batches of range, and stops early after about max_size bytes.
struct ChecksumRecords {
  struct Reply {
    Offset end;
    Checksum checksum;

    bool operator==(const Reply&) const = default;

    static void visit_fields(auto& self, auto& field) {
      field("end", self.end);
      field("checksum", self.checksum);
    }
  };

  vsr::OffsetRange range;
  std::uint64_t max_size = 0;

  static void visit_fields(auto& self, auto& field) {
    field("range", self.range);
    field("max_size", self.max_size);
  }
};

// Like ReadRecords, but it continues into the unapplied entries, which may not be committed.
struct SalvageRecords {
  struct Reply {
    vsr::OffsetRange stored;
    format::EpochView log_view;
    Op head;
    Buffer batches;
    // The end of the damaged range that contains start.
    std::optional<Offset> damage_end;
    // Below it, compaction has removed the offsets between start and the batches, and between them.
    // A reply from there without batches or damage means that no record remains below it.
    Offset compacted_end;
    // That of the compacted records, or 0 if it is unknown. For a file of a state transfer or an
    // offer, it is above that of a reply at the end of the log.
    std::uint64_t revision = 0;

    static void visit_fields(auto& self, auto& field) {
      field("stored", self.stored);
      field("log_view", self.log_view);
      field("head", self.head);
      field("batches", self.batches);
      field("damage_end", self.damage_end);
      field("compacted_end", self.compacted_end, Feature::kCompaction);
      field("revision", self.revision, Feature::kCompaction);
    }
  };

  Offset start;

  static void visit_fields(auto& self, auto& field) { field("start", self.start); }
};

// Answered once the replica's durable record is sealed.
struct SealReplica {
  struct Reply {
    static void visit_fields(auto& /*self*/, auto& /*field*/) {}
  };

  static void visit_fields(auto& /*self*/, auto& /*field*/) {}
};

// Exchanges the lineages of two committed logs, so that both replicas learn of a fork.
struct ExchangeLineages {
  static constexpr FormatVersion kFirstVersion = get_first_version(Feature::kForkMarkers);

  struct Reply {
    static constexpr FormatVersion kFirstVersion = ExchangeLineages::kFirstVersion;

    Lineage lineage;

    static void visit_fields(auto& self, auto& field) { field("lineage", self.lineage); }
  };

  NodeId caller;
  Lineage lineage;

  static void visit_fields(auto& self, auto& field) {
    field("caller", self.caller);
    field("lineage", self.lineage);
  }
};

// Like ReadSnapshot, but machine_state has only up to max_size bytes from position.
struct ReadSnapshotPart {
  static constexpr FormatVersion kFirstVersion = get_first_version(Feature::kSnapshotParts);

  struct Reply {
    static constexpr FormatVersion kFirstVersion = ReadSnapshotPart::kFirstVersion;

    std::uint64_t snapshot_id = 0;
    std::uint64_t total_size = 0;
    ReplicaSnapshot snapshot;

    static void visit_fields(auto& self, auto& field) {
      field("snapshot_id", self.snapshot_id);
      field("total_size", self.total_size);
      field("snapshot", self.snapshot);
      field("lineage", self.snapshot.lineage);
    }
  };

  // 0 takes a new snapshot.
  std::uint64_t snapshot_id = 0;
  std::uint64_t position = 0;
  std::uint32_t max_size = 0;

  static void visit_fields(auto& self, auto& field) {
    field("snapshot_id", self.snapshot_id);
    field("position", self.position);
    field("max_size", self.max_size);
  }
};

// See vsr::RecordStore::read_damaged_chunk.
struct ReadDamagedRecords : ReadRecords {
  static constexpr FormatVersion kFirstVersion = get_first_version(Feature::kDamagedRecordReads);

  struct Reply : ReadRecords::Reply {
    static constexpr FormatVersion kFirstVersion = ReadDamagedRecords::kFirstVersion;
  };
};

// See vsr::RangeStore::list_files.
struct ListRangeFiles {
  static constexpr FormatVersion kFirstVersion = format::RangeFile::kFirstVersion;

  struct Reply {
    static constexpr FormatVersion kFirstVersion = ListRangeFiles::kFirstVersion;

    std::vector<format::RangeFile> files;

    static void visit_fields(auto& self, auto& field) { field("files", self.files); }
  };

  static void visit_fields(auto& /*self*/, auto& /*field*/) {}
};

// See vsr::RangeStore::export_blocks.
struct ReadRangeFile {
  static constexpr FormatVersion kFirstVersion = format::RangeFile::kFirstVersion;
  // As max_size, it selects export_damaged_bytes. Release 1.6.0 sends an intact block or a failure.
  static constexpr std::uint32_t kDamagedBytes = 0;

  struct Reply {
    static constexpr FormatVersion kFirstVersion = ReadRangeFile::kFirstVersion;

    Buffer blocks;

    static void visit_fields(auto& self, auto& field) { field("blocks", self.blocks); }
  };

  format::RangeFile file;
  std::uint64_t position = 0;
  std::uint32_t max_size = 0;

  static void visit_fields(auto& self, auto& field) {
    field("file", self.file);
    field("position", self.position);
    field("max_size", self.max_size);
  }
};

// Makes the replica copy a file that the primary has written, and reports whether it has. It fails
// once after each failed copy.
struct OfferRangeFile {
  static constexpr FormatVersion kFirstVersion = format::RangeFile::kFirstVersion;

  struct Reply {
    static constexpr FormatVersion kFirstVersion = OfferRangeFile::kFirstVersion;

    bool is_stored = false;

    static void visit_fields(auto& self, auto& field) { field("is_stored", self.is_stored); }
  };

  format::RangeFile file;
  NodeId donor;

  static void visit_fields(auto& self, auto& field) {
    field("file", self.file);
    field("donor", self.donor);
  }
};

// Fails unless the replica reads file intact from its device, or has replaced or expired it.
struct VerifyRangeFile {
  static constexpr FormatVersion kFirstVersion = format::RangeFile::kFirstVersion;

  struct Reply {
    static constexpr FormatVersion kFirstVersion = VerifyRangeFile::kFirstVersion;

    static void visit_fields(auto& /*self*/, auto& /*field*/) {}
  };

  format::RangeFile file;

  static void visit_fields(auto& self, auto& field) { field("file", self.file); }
};

struct CallFailure {
  std::string message;
  ErrorCause code = ErrorCause::kNone;

  static void visit_fields(auto& self, auto& field) {
    field("message", self.message);
    field("code", self.code, Feature::kFailureCodes);
  }
};

inline CallFailure make_call_failure(const Error& error) { return {error.message, error.cause}; }

inline CallFailure make_no_replica_failure() {
  return {"it runs no replica of the group", ErrorCause::kNoReplica};
}

using CallArguments =
    std::variant<ReadRecords, ReadSnapshot, DescribeReplica, ChecksumRecords, SalvageRecords,
                 SealReplica, ExchangeLineages, ReadSnapshotPart, ReadDamagedRecords,
                 ListRangeFiles, ReadRangeFile, OfferRangeFile, VerifyRangeFile>;
using CallResult =
    std::variant<CallFailure, ReadRecords::Reply, ReadSnapshot::Reply, DescribeReplica::Reply,
                 ChecksumRecords::Reply, SalvageRecords::Reply, SealReplica::Reply,
                 ExchangeLineages::Reply, ReadSnapshotPart::Reply, ReadDamagedRecords::Reply,
                 ListRangeFiles::Reply, ReadRangeFile::Reply, OfferRangeFile::Reply,
                 VerifyRangeFile::Reply>;
using CallCallback = Function<void(CallResult)>;

// Returns the lowest version from level on that has the alternative of call_or_result.
FormatVersion get_call_version(const auto& call_or_result, FormatVersion level) {
  std::visit(
      [&]<typename Value>(const Value&) {
        while (!format::type_exists_in<Value>(level)) ++level;
      },
      call_or_result);
  return level;
}

struct ReplicaCall {
  static constexpr format::FrameType kFrameType{0x0703};

  std::uint64_t id = 0;
  GroupId group;
  CallArguments arguments;

  static void visit_fields(auto& self, auto& field) {
    field("id", self.id);
    field("group", self.group);
    field("arguments", self.arguments);
  }
};

struct ReplicaCallReply {
  static constexpr format::FrameType kFrameType{0x0704};

  std::uint64_t id = 0;
  CallResult result;

  // The first precedes the encoding at version, and the second follows the decoding.
  void clear_newer_fields(FormatVersion version) {
    if (CallFailure* failure = find_legacy_failure(version)) failure->code = ErrorCause::kNone;
    auto* salvaged = std::get_if<SalvageRecords::Reply>(&result);
    if (salvaged != nullptr && !has_feature(version, Feature::kCompaction)) {
      salvaged->compacted_end = {};
      salvaged->revision = 0;
    }
  }
  void derive_newer_fields(FormatVersion version) {
    if (CallFailure* failure = find_legacy_failure(version))
      failure->code = format::decode_legacy_cause(failure->message);
  }
  CallFailure* find_legacy_failure(FormatVersion version) {
    return has_feature(version, Feature::kFailureCodes) ? nullptr
                                                        : std::get_if<CallFailure>(&result);
  }

  static void visit_fields(auto& self, auto& field) {
    field("id", self.id);
    field("result", self.result);
  }
};

// The heartbeats of one shard's active replicas for one node. Even an empty one shows that the
// shard is running.
struct HeartbeatBundle {
  static constexpr format::FrameType kFrameType{0x0705};

  std::uint32_t shard_index = 0;
  std::uint32_t shard_count = 0;
  // The end of the shard's durable WAL writes when its process booted, and now.
  std::uint64_t boot_wal_position = 0;
  std::uint64_t wal_position = 0;
  std::vector<vsr::Heartbeat> heartbeats;

  static void visit_fields(auto& self, auto& field) {
    field("shard_index", self.shard_index);
    field("shard_count", self.shard_count);
    field("boot_wal_position", self.boot_wal_position);
    field("wal_position", self.wal_position);
    field("heartbeats", self.heartbeats);
  }
};

// The receiving process booted with a WAL that ends below a position its disk had reported.
struct RollbackNotice {
  static constexpr format::FrameType kFrameType{0x0706};

  net::ProcessId process_id;
  std::uint32_t shard_index = 0;
  std::uint64_t witnessed_position = 0;

  static void visit_fields(auto& self, auto& field) {
    field("process_id", self.process_id);
    field("shard_index", self.shard_index);
    field("witnessed_position", self.witnessed_position);
  }
};

}  // namespace vrlog::replica
