#pragma once

#include <memory>

#include "storage/data_directory.h"
#include "storage/segment/segment_cache.h"
#include "vsr/state_machine.h"

namespace vrlog::replica {

struct MachineArguments {
  GroupId group;
  vsr::StateMachineHost& host;
  std::string segment_directory;
  storage::SegmentCache& segment_cache;
  // It omits the pauses of the process.
  const io::Clock& clock;
  // False for a new replica, whose segment_directory is empty.
  bool has_segments = false;
  // The checkpoint that the host loads next, if any.
  const std::optional<storage::RecoveredCheckpoint>& checkpoint;
};

// What a host must know about one kind of state machine. The defaults describe a state machine
// whose snapshot is its whole state.
class GroupType {
 public:
  virtual ~GroupType() = default;

  virtual Result<std::unique_ptr<vsr::StateMachine>> create_machine(
      const MachineArguments& arguments) const = 0;
  // Reports when the file jobs of machine have ended. on_closed may run inside the call.
  virtual void close_machine(vsr::StateMachine& /*machine*/, Task on_closed) const { on_closed(); }

  // Whether the state machines have a vsr::RecordStore. Only such groups become quiescent.
  virtual bool has_records() const { return false; }
  // Whether request proposes nothing, and so need not wait for the pipeline or the WAL.
  virtual bool is_read(const vsr::Request& /*request*/) const { return false; }
  // Returns the record batches that entry appends, if any.
  virtual Buffer get_entry_batches(const format::Entry& /*entry*/) const { return {}; }
  // Returns the first offset that a client of machine can read.
  virtual Offset get_low_watermark(const vsr::StateMachine& /*machine*/) const { return {}; }
};

}  // namespace vrlog::replica
