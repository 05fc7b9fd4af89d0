#pragma once

#include <optional>

#include "base/result.h"
#include "base/time.h"
#include "format/entry.h"
#include "format/features.h"
#include "format/membership.h"
#include "vsr/frozen_state.h"
#include "vsr/range_store.h"
#include "vsr/request.h"

// The contract between a replica's host and the application that the group replicates.
// Every call and callback runs on the replica's shard.
namespace vrlog::vsr {

// Receives kCompleted right after the entry is applied, kNotExecuted once the entry is proven to be
// dropped, and kUnknown if the replica can no longer tell. Callbacks run in proposal order, also
// after stop_leading, and never inside the call that proposes.
using ProposalCallback = Function<void(Outcome)>;

class StateMachineHost {
 public:
  virtual ~StateMachineHost() = default;

  // Always true inside handle_request and flush_requests. Check it anywhere else.
  virtual bool can_propose() const = 0;
  // Appends a kCommand entry that assigns offset_count offsets. body is at get_format_version().
  virtual void propose_command(Buffer body, std::uint32_t offset_count,
                               ProposalCallback on_outcome) = 0;
  // Reports kCompleted once everything proposed so far is applied and a majority has confirmed,
  // after this call, that this replica leads. It may be called at any time.
  virtual void confirm_leadership(ProposalCallback on_outcome) = 0;
  // The same without waiting for any proposal, so it takes one round trip and no disk write. The
  // applied state then includes everything that was acknowledged before this call.
  virtual void confirm_view(ProposalCallback on_outcome) = 0;

  // The largest body that every node's WAL can store.
  virtual std::size_t get_max_command_size() const { return std::size_t{2} << 20U; }
  virtual FormatVersion get_format_version() const = 0;
  // The leader epoch as of the last applied entry.
  virtual LeaderEpoch get_leader_epoch() const = 0;
  // Above the leader epochs of any history that a restore has lost.
  virtual LeaderEpoch get_min_leader_epoch() const { return {}; }
  // While this is true the state machine refuses requests that add retained data.
  virtual bool is_disk_full() const = 0;
  // Whether so many members have a full disk that the others are no majority. Unlike is_disk_full,
  // neither a handover nor the return of a member can end it.
  virtual bool lacks_majority_with_space() const { return is_disk_full(); }
  // These depend only on this replica's own disk. The second is about the records of a state
  // transfer, and the third about a repair that extends a file.
  virtual bool is_disk_nearly_full() const { return is_disk_full(); }
  virtual bool has_transfer_space() const { return !is_disk_full(); }
  virtual bool has_repair_space() const { return true; }
  // Once this is true the state machine acknowledges no append, not even a duplicate.
  virtual bool is_sealed() const { return false; }
  // False while the topic's settings may have changed without this node's knowledge.
  virtual bool has_current_settings() const { return true; }
  // Returns the ID of a settings barrier. A removal of records needs one that starts after the
  // records were selected. It costs nothing unless it is polled, and needs no cancellation.
  virtual std::uint64_t start_settings_barrier() { return 0; }
  // For a primary. Returns whether the state machine has every change of its settings that was
  // acknowledged before the barrier started. Each call that returns false renews the attempt.
  virtual bool poll_settings_barrier(std::uint64_t /*id*/) { return true; }
  // Answers kNotExecuted to every request that is waiting or on its way. Not for use inside
  // handle_request or flush_requests.
  virtual void refuse_requests_in_flight() {}
  // Stops the node after a failed write or sync.
  virtual void report_fatal_error(const Error& error) = 0;
  // Asks for a checkpoint soon, because disk space is freed only after it. It can be called inside
  // apply_entry and load_snapshot.
  virtual void request_checkpoint() {}
  // StateMachine::is_backlogged returned true and may now return false.
  virtual void resume_applying() {}
  // RecordStore::find_damaged_range has a range to report. It can be called inside load_snapshot.
  virtual void request_repair() {}
  // Has the other members copy file from this replica's RangeStore. Reports success once a
  // majority stores it. A later call cancels this one, and on_done is then dropped.
  virtual void replicate_range_file(const format::RangeFile& /*file*/,
                                    RangeStore::Callback on_done) {
    on_done({});
  }
  // Drops the reference on another thread, because object may take long to destroy.
  virtual void release_in_background(std::shared_ptr<const void> object) { object.reset(); }
};

// The offsets [start, end).
struct OffsetRange {
  Offset start;
  Offset end;

  bool operator==(const OffsetRange&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("start", self.start);
    field("end", self.end);
  }
};

// Committed records as batches, which are equal on all replicas. A chunk of layout 3 from
// export_chunk can hold the sender's compressed blocks instead, whose marker starts no batch.
struct RecordChunk {
  OffsetRange range;
  Buffer bytes;
  // How the sender stores the records. An importing replica stores them in the same way.
  std::uint16_t layout = 1;

  static void visit_fields(auto& self, auto& field) {
    field("range", self.range);
    field("bytes", self.bytes);
    field("layout", self.layout);
  }
};

// The checksum of the batches of range, which is equal on all replicas of one history.
struct RecordDigest {
  OffsetRange range;
  Checksum checksum;
};

// The committed records that a state machine retains outside its snapshot. The host copies them
// between replicas for state transfer and repair, and reads them for `cluster verify`.
class RecordStore {
 public:
  virtual ~RecordStore() = default;

  virtual RangeStore& get_range_store() = 0;
  // Includes imported records, so it can end beyond the applied state.
  virtual OffsetRange get_stored_range() const = 0;
  virtual std::uint64_t get_stored_size() const = 0;
  // The first offset that the applied state retains here, including deletions that can be undone.
  // The stored range starts higher during a state transfer, and after a boot that may have ended
  // one. The records below it have expired, or are in the RangeStore.
  virtual Offset get_retained_start() const = 0;
  // The replica has caught up since its boot, so the retained records that it lacks are damage.
  virtual void require_retained_records() = 0;

  // Reads whole batches from the one that contains start: at least one, and then up to max_size
  // bytes. Returns kNotFound outside the stored range and kCorruption inside a damaged range.
  virtual void read_chunk(Offset start, std::size_t max_size,
                          Function<void(Result<RecordChunk>)> on_done) = 0;
  // The same for a peer's import_chunk or repair_chunk. The bytes may be compressed.
  virtual void export_chunk(Offset start, std::size_t max_size,
                            Function<void(Result<RecordChunk>)> on_done) = 0;
  // Like read_chunk from range.start, but written batches come from the device and not from a
  // cache. It may stop at range.end.
  virtual void verify_chunk(OffsetRange range, std::size_t max_size,
                            Function<void(Result<RecordChunk>)> on_done) = 0;
  // For salvage. Returns batches from start on that an earlier process has imported beyond the
  // stored range, or no bytes. Nothing proves that they belong to the replica's log.
  virtual void read_unadopted_batches(Offset start, Function<void(Result<Buffer>)> on_done) = 0;
  // Appends a peer's chunk. If it starts beyond the stored range, the peer's committed retention
  // has deleted the records between, and the store restarts at chunk.range.start.
  virtual void import_chunk(RecordChunk chunk, Function<void(Result<>)> on_done) = 0;
  // Deletes at once the records below the start of a peer's stored range, which committed retention
  // has expired. A replica with a full disk needs that space before it can import.
  virtual void discard_records(Offset /*start*/) {}
  // Gives up the stored records from start on that are not applied. They come from an earlier
  // import, or from files that a restore left behind.
  virtual void discard_unapplied_records(Offset start) = 0;

  // Returns the first offset of each file, in increasing order. A checkpoint stores the list.
  virtual std::vector<Offset> list_files() const = 0;
  // Precedes the load_snapshot of a boot. Removes the files between the first of files and end that
  // are not listed: a restore has left them behind, and they would hide the listed ones.
  virtual void remove_unlisted_files(const std::vector<Offset>& files, Offset end) = 0;

  // Returns the first range from start that a read, boot or the scrubber found damaged.
  virtual std::optional<OffsetRange> find_damaged_range(Offset start = {}) const = 0;
  // Includes the files of the RangeStore.
  virtual bool has_damage() const = 0;
  // Replaces the damaged records that a peer's chunk covers.
  virtual void repair_chunk(RecordChunk chunk, Function<void(Result<>)> on_done) = 0;
  // Restores the first damaged records from start with the parity that is stored beside them.
  virtual void repair_from_parity(Offset start, Function<void(Result<>)> on_done) = 0;
  // Returns the first damaged records from start that only a peer could restore, with up to
  // max_size of their damaged bytes.
  virtual void read_damaged_chunk(Offset start, std::size_t max_size,
                                  Function<void(Result<RecordChunk>)> on_done) = 0;
  // Restores the records at start by combining the damaged bytes of several replicas.
  virtual void repair_from_damaged_copies(Offset start, std::vector<Buffer> copies,
                                          Function<void(Result<>)> on_done) = 0;
  // Verifies about max_size more bytes on disk, and reports the count, or 0 at the end of a pass.
  virtual void scrub_records(std::size_t max_size, Function<void(std::size_t)> on_done) = 0;
  // Describes the records that the last scrub_records found intact. The range may be empty.
  virtual RecordDigest get_scrub_digest() const = 0;
};

struct CarriedChunk {
  // The checkpoint also needs the records that its predecessor carried.
  bool is_continuation = false;
  // It can be empty.
  RecordChunk chunk;
};

class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // Receives every committed entry, of every kind, in op order. The resulting state depends on the
  // entries alone. An error, such as a body that does not decode, stops the node.
  virtual Result<> apply_entry(const format::Entry& entry) = 0;
  // While this is true the host applies no entry, which bounds the memory of background writes.
  virtual bool is_backlogged() const { return false; }

  // Encodes the applied state. Replicas at the same op return equal bytes: their checksum is the
  // state digest, unless find_incremental_digest applies.
  virtual Buffer save_snapshot(FormatVersion version) const = 0;
  // Replaces the applied state, at boot or after a state transfer has imported the records.
  virtual Result<> load_snapshot(const Buffer& snapshot, FormatVersion version) = 0;

  // A state machine whose state can be large overrides all of the next four functions.
  // Returns a copy of the applied state, in a small fraction of the time of save_snapshot.
  virtual std::shared_ptr<const FrozenState> freeze_state() { return nullptr; }
  virtual std::size_t estimate_snapshot_size(FormatVersion /*version*/) const { return 0; }
  // Returns the state digest of a version from Feature::kIncrementalState on. It visits no row.
  virtual std::optional<Checksum> find_incremental_digest(FormatVersion /*version*/) const {
    return std::nullopt;
  }
  // Decodes on any thread, also after the state machine is gone. The task that it returns does the
  // rest of load_snapshot.
  using LoadJob = Function<Result<Task>()>;
  // chain is a whole snapshot and then its deltas, oldest first.
  virtual LoadJob make_load_job(const std::vector<Buffer>& /*chain*/, FormatVersion /*version*/) {
    return nullptr;
  }

  // Makes all records applied or imported so far durable. It precedes each checkpoint.
  virtual void sync_records(Task on_synced) { on_synced(); }
  // Replaces sync_records if it returns the unsynced records below end, which the checkpoint must
  // then store. carried is what the previous checkpoint stored in this way.
  virtual std::optional<CarriedChunk> carry_records(OffsetRange /*carried*/, Offset /*end*/) {
    return std::nullopt;
  }
  // The checkpoint that followed the last of these calls is durable.
  virtual void handle_checkpoint_durable() {}
  // Names the feature in use, proposals included, that a build of the older version cannot hold,
  // and how to stop using it. Returns an empty string if there is none.
  virtual std::string find_revert_blocker(FormatVersion /*version*/) const { return {}; }

  // Returns the leader epoch that clients see, if it can exceed the host's count of primaries.
  virtual std::optional<LeaderEpoch> find_client_epoch() const { return std::nullopt; }

  // Returns null if the snapshot is the whole state.
  virtual RecordStore* get_record_store() { return nullptr; }

  // This replica is the primary and has applied the first entry of its view, and so its whole log.
  virtual void start_leading() = 0;
  // Discards state derived from unapplied proposals, and answers kNotExecuted to each request that
  // waits for anything but a ProposalCallback.
  virtual void stop_leading() = 0;
  // Called only while leading. on_reply must be called exactly once, and may be called at once.
  virtual void handle_request(Request request, ReplyCallback on_reply) = 0;
  // Follows each series of handle_request calls, so that they can share one entry.
  virtual void flush_requests() {}
  // Called about every 100 ms while leading, except during get_idle_duration.
  virtual void handle_tick() {}
  // Called while leading. Returns for how long handle_tick has nothing to do unless an entry, a
  // request or a setting arrives.
  virtual Duration get_idle_duration() const { return Duration::zero(); }
  // Called while leading, before each attempt at a planned handover.
  virtual void prepare_handover() {}
  // Called while leading, and never after a seal: every member has stored all applied entries.
  virtual void handle_full_replication() {}
};

}  // namespace vrlog::vsr
