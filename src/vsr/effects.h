#pragma once

#include "format/durable_state.h"

namespace vrlog::vsr {

// The I/O that a Replica asks of its host. No method may call back into the Replica.
class Effects {
 public:
  virtual ~Effects() = default;

  // Best effort. The receiving host passes the frame to Replica::handle_frame.
  virtual void send_frame(NodeId node, const Buffer& frame) = 0;
  // Appends to the WAL, and later calls Replica::handle_entries_durable. The entry does not replace
  // an earlier one with the same op: boot returns both.
  virtual void write_entry(const format::Entry& entry) = 0;
  // Replaces the durable record once all entries written so far are durable, and then calls
  // Replica::handle_state_durable. At most one such write is in flight.
  virtual void write_state(const format::DurableState& state) = 0;
  // No peer caches the entries that the replica needs. The host copies donor's state and calls
  // Replica::install_checkpoint. The request repeats, with the donors in rotation, for as long as
  // it is needed; the host ignores it while a transfer is running.
  virtual void request_state_transfer(NodeId donor) = 0;
  // True while a state transfer runs. The host then applies nothing, so it would serve nothing.
  virtual bool is_transferring_state() const { return false; }
  // The log drops entries that may have been acknowledged before a fork. The host makes a copy of
  // them durable before any later write_state.
  virtual void archive_entries(const std::vector<format::Entry>& /*entries*/) {}
  // See NodeMonitor. When the result for any node changes, the host ticks every replica.
  virtual bool has_node_failed(NodeId /*node*/) { return false; }
  // True while the host's WAL is short of space or time for the entries of peers. The replica
  // leaves them with its peers, and fetches them at a later tick.
  virtual bool should_defer_entries() { return false; }
  // Whether the WAL accepts size more bytes of a peer's entries. If not, the replica asks again at
  // a later tick.
  virtual bool has_entry_space(std::size_t /*size*/) { return true; }
  // Whether the replica may keep a Prepare that it cannot store yet. See get_staged_size.
  virtual bool has_staging_space() const { return true; }
};

}  // namespace vrlog::vsr
