#pragma once

#include "base/buffer.h"
#include "base/ids.h"

namespace vrlog::vsr {

// Counts the frozen copies of a state machine since its state was loaded. Each change belongs to
// the generation of the next copy. It is local to a process.
using StateGeneration = StrongInteger<struct StateGenerationTag, std::uint32_t>;

// An immutable copy of a state machine's applied state. Any thread may use and destroy it, also
// after the state machine is gone.
class FrozenState {
 public:
  virtual ~FrozenState() = default;

  virtual StateGeneration get_generation() const = 0;
  // False if a row was removed after the copy of parent, which a delta cannot express.
  virtual bool can_encode_delta(StateGeneration parent) const = 0;
  // Returns a snapshot that omits the rows that are unchanged since the copy of parent. With
  // StateGeneration{} it is the whole snapshot.
  virtual Buffer encode_snapshot(FormatVersion version, StateGeneration parent) const = 0;
};

}  // namespace vrlog::vsr
