#include "vsr/staged_entries.h"

#include <ranges>

#include "vsr/protocol_entry.h"

namespace vrlog::vsr {

const format::Entry* StagedEntries::find_entry(format::EntryId id) const {
  const auto found = entries_.find(id);
  return found == entries_.end() ? nullptr : &found->second;
}

const format::Entry* StagedEntries::find_child(format::EntryId parent,
                                               format::EpochView view) const {
  const Op op = parent.op + 1;
  for (auto iterator = entries_.lower_bound({.op = op});
       iterator != entries_.end() && iterator->first.op == op; ++iterator) {
    const format::Entry& entry = iterator->second;
    if (entry.parent == parent.checksum && entry.prepared_in == view) return &entry;
  }
  return nullptr;
}

bool StagedEntries::add_entry(format::Entry entry) {
  const format::EntryId id = entry.get_id();
  const auto [iterator, is_new] = entries_.try_emplace(id, std::move(entry));
  if (is_new) size_ += iterator->second.frame.size();
  return is_new;
}

void StagedEntries::discard_through(Op op) {
  while (!entries_.empty() && entries_.begin()->first.op <= op) {
    size_ -= entries_.begin()->second.frame.size();
    entries_.erase(entries_.begin());
  }
}

void StagedEntries::discard_prepared_before(format::EpochView view) {
  std::erase_if(entries_, [&](const auto& element) {
    if (element.second.prepared_in >= view) return false;
    size_ -= element.second.frame.size();
    return true;
  });
}

std::optional<std::vector<format::Entry>> StagedEntries::trace_chain(ChainTarget& target,
                                                                     const Log& log,
                                                                     Op commit) const {
  std::vector<format::Entry> chain;
  format::EntryId& cursor = target.missing;
  const auto follow_parents = [&] {
    chain.clear();
    while (cursor.op > commit && !log.contains(cursor)) {
      const format::Entry* entry = find_entry(cursor);
      if (entry == nullptr) return false;
      chain.push_back(*entry);
      cursor = get_parent_id(*entry);
    }
    return true;
  };
  // The first pass resumes where the last trace stopped, so waiting for an entry is constant time.
  if (!follow_parents()) return std::nullopt;
  cursor = target.head;
  if (!follow_parents()) return std::nullopt;
  if (!log.contains(cursor)) chain.clear();
  std::ranges::reverse(chain);
  return chain;
}

std::vector<format::Entry> StagedEntries::list_branch(format::EntryId log_head,
                                                      format::EpochView log_view, Op base) const {
  std::vector<format::Entry> branch;
  format::EntryId expected = log_head;
  for (auto end = entries_.end(); end != entries_.begin() && std::prev(end)->first.op > base;) {
    const Op op = std::prev(end)->first.op;
    const auto can_be_in_log = [&](const format::Entry& entry) {
      if (op == expected.op) return entry.get_id() == expected;
      if (op == log_head.op) return entry.get_id() == log_head;
      if (op > log_head.op) return entry.prepared_in == log_view;
      return branch.empty() ? entry.prepared_in <= log_view
                            : entry.prepared_in <= branch.back().prepared_in &&
                                  entry.end_offset <= branch.back().end_offset;
    };
    const format::Entry* latest = nullptr;
    const auto begin = entries_.lower_bound({.op = op});
    for (const auto& [id, entry] : std::ranges::subrange(begin, std::exchange(end, begin))) {
      if (can_be_in_log(entry) && (latest == nullptr || entry.prepared_in > latest->prepared_in))
        latest = &entry;
    }
    if (latest == nullptr) continue;
    branch.push_back(*latest);
    expected = get_parent_id(*latest);
  }
  std::ranges::reverse(branch);
  return branch;
}

}  // namespace vrlog::vsr
