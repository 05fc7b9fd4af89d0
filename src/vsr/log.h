#pragma once

#include <deque>

#include "format/durable_state.h"

namespace vrlog::vsr {

// The in-memory suffix of a replica's log: one hash chain without holes. The entry before the first
// one is the base, of which only the ID and end offset are kept.
class Log {
 public:
  explicit Log(const format::CheckpointId& base)
      : base_(base.entry), base_end_offset_(base.end_offset) {}

  Op get_base_op() const { return base_.op; }
  format::EntryId get_head() const { return slots_.empty() ? base_ : slots_.back().entry.get_id(); }

  // Returns null unless op is above the base and at most the head.
  const format::Entry* find_entry(Op op) const {
    return op > base_.op && op <= get_head().op ? &get_slot(op).entry : nullptr;
  }

  // Returns whether id is the base or a later entry.
  bool contains(format::EntryId id) const {
    return id.op >= base_.op && id.op <= get_head().op && get_id(id.op) == id;
  }

  // Both require op to be between the base and the head.
  format::EntryId get_id(Op op) const {
    return op == base_.op ? base_ : get_slot(op).entry.get_id();
  }
  Offset get_end_offset(Op op) const {
    return op == base_.op ? base_end_offset_ : get_slot(op).entry.end_offset;
  }

  // Returns the bytes appended up to and including op, or up to the base if that is later.
  std::uint64_t get_position(Op op) const {
    return op <= base_.op ? base_position_ : get_slot(op).end_position;
  }
  std::uint64_t get_size_after(Op op) const {
    return get_position(get_head().op) - get_position(op);
  }

  void append_entry(format::Entry entry);
  void truncate_after(Op op);
  // Makes the first entry the base.
  void trim_first_entry();

 private:
  struct Slot {
    format::Entry entry;
    std::uint64_t end_position = 0;
  };

  const Slot& get_slot(Op op) const {
    const std::uint64_t index = op - base_.op - 1;
    CHECK(index < slots_.size(), "op={} base={} size={}", op, base_.op, slots_.size());
    return slots_[index];
  }

  format::EntryId base_;
  Offset base_end_offset_;
  std::uint64_t base_position_ = 0;
  std::deque<Slot> slots_;
};

}  // namespace vrlog::vsr
