#pragma once

#include "vsr/boot_state.h"

namespace vrlog::vsr {

// What one replica has made durable.
struct DiskImage {
  format::DurableState state;
  AppliedState checkpoint_content;
  std::vector<format::Entry> wal;
  std::optional<Fork> fork;

  format::EpochView get_view() const {
    return {.epoch = state.membership.epoch, .view = state.view};
  }

  bool contains(format::EntryId id) const {
    return id.op <= state.checkpoint.entry.op ||
           std::ranges::find(wal.rbegin(), wal.rend(), id, &format::Entry::get_id) != wal.rend();
  }

  // Removes entries from the WAL as damage of known extent.
  void damage_entries(const auto& predicate) {
    std::erase_if(wal, [&](const format::Entry& entry) {
      if (!predicate(entry)) return false;
      state.damage.lost_heads.push_back({.prepared_in = entry.prepared_in, .id = entry.get_id()});
      return true;
    });
  }

  // Removes the last entries of the WAL as damage of unknown extent.
  void damage_tail(std::size_t entry_count) {
    wal.resize(wal.size() - std::min(wal.size(), entry_count));
    state.damage.is_head_unknown = true;
  }

  // The same, where storage knows that the writes were not torn.
  void lose_completed_writes(std::size_t entry_count) {
    damage_tail(entry_count);
    state.damage.lost_heads.push_back(format::kUnknownLostWrites);
  }
};

}  // namespace vrlog::vsr
