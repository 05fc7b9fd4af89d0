#include "vsr/log.h"

#include "vsr/protocol_entry.h"

namespace vrlog::vsr {

void Log::append_entry(format::Entry entry) {
  const format::EntryId head = get_head();
  CHECK(get_parent_id(entry) == head, "op={} parent={:#x} head={} head_checksum={:#x}", entry.op,
        entry.parent, head.op, head.checksum);
  const std::uint64_t end_position = get_position(head.op) + entry.frame.size();
  slots_.push_back({.entry = std::move(entry), .end_position = end_position});
}

void Log::truncate_after(Op op) {
  CHECK(op >= base_.op && op <= get_head().op, "op={} base={}", op, base_.op);
  slots_.resize(op - base_.op);
}

void Log::trim_first_entry() {
  const Slot& slot = get_slot(base_.op + 1);
  base_ = slot.entry.get_id();
  base_end_offset_ = slot.entry.end_offset;
  base_position_ = slot.end_position;
  slots_.pop_front();
}

}  // namespace vrlog::vsr
