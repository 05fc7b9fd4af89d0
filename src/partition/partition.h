#pragma once

#include <memory>
#include <string>

#include "partition/topic_config.h"
#include "storage/checkpoint_format.h"
#include "storage/segment/segment_cache.h"
#include "vsr/state_machine.h"

namespace vrlog::partition {

struct PartitionStatistics {
  // Counted on every replica, when an entry is applied.
  std::uint64_t appended_bytes = 0;
  // Current values.
  std::uint64_t producer_count = 0;
  std::uint64_t segment_count = 0;
  // Of the oldest open transaction that has records. Only the primary measures it.
  Duration transaction_age{};
  // New idempotent producers are refused.
  bool is_producer_table_full = false;
};

// The state machine of one replica of a data partition. requests.h defines its operations. The
// bytes of its record store's chunks are consecutive Kafka batches, as a consumer receives them.
class Partition : public vsr::StateMachine {
 public:
  // Lists the segment files of a replica that existed before. It blocks, reads no file and changes
  // nothing. Call it first, before load_snapshot. A new replica does not need it.
  virtual Result<> open_segments() = 0;
  // Precedes the load_snapshot of a boot, with the runs of that checkpoint.
  virtual void set_carried_runs(std::vector<storage::RecordRun> runs) = 0;
  // Starts no more writes, and reports when those in flight have ended. Call it before the
  // directory is removed or passed to another process.
  virtual void close_segments(Task on_closed) = 0;

  // Call it on every replica. Retention deletes nothing before the first call.
  virtual void set_config(const TopicConfig& config) = 0;

  // Deleted batches with mirrored gaps stay in their block, which release 1.5.0 then cannot read.
  // Returns whether retained records share a block with one, or nullopt while that block is being
  // read or replaced. After true, the next checkpoint starts its replacement.
  virtual std::optional<bool> poll_expired_gap() = 0;

  // The log start offset and the high watermark, as of the last applied entry.
  virtual vsr::OffsetRange get_offset_range() const = 0;
  virtual PartitionStatistics get_statistics() const = 0;
};

// Does no I/O. directory holds only segments, and must exist durably before a record is stored.
// clock ages records and producers, so it should be an io::RunningClock.
std::unique_ptr<Partition> create_partition(GroupId group, std::string directory,
                                            vsr::StateMachineHost& host,
                                            storage::SegmentCache& cache, const io::Clock& clock);

// Returns the batches that entry appends, if any.
Buffer get_entry_batches(const format::Entry& entry);

// Returns the error that load_snapshot would, such as kUnsupportedVersion for a retained segment
// layout that this build cannot read. Otherwise returns the offsets that the snapshot retains.
Result<vsr::OffsetRange> check_snapshot(const Buffer& snapshot, FormatVersion version);

}  // namespace vrlog::partition
