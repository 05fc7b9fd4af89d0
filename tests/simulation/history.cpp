#include "history.h"

namespace vrlog::simulation {

Offset History::get_end_offset() const {
  return offsets_.empty() ? Offset{} : offsets_.rbegin()->first + 1;
}

std::string_view History::create_record(std::uint32_t producer, const std::string& padding) {
  const std::string name = fmt::format("<{}:{}>", producer, records_.size());
  auto& [value, record] = *records_.try_emplace(name + padding).first;
  record.name = std::string_view(value).substr(0, name.size());
  record.text = value;
  SentRecord* predecessor = std::exchange(last_records_[producer], &record);
  record.predecessor = predecessor;
  if (predecessor != nullptr) predecessor->successor = &record;
  return value;
}

RecordTexts History::list_records() const {
  RecordTexts texts;
  for (const auto& [offset, record] : offsets_) texts[offset] = record->text;
  return texts;
}

std::string_view History::observe_record(std::string_view value, Offset offset) {
  const auto found = records_.find(value);
  CHECK(found != records_.end(), "promise 1: offset={} of group={} has bytes that no client sent",
        offset, group_);
  SentRecord& record = found->second;
  CHECK(record.offset.value_or(offset) == offset,
        "promise 1: record={} of group={} is at offset={} and at offset={}", record.name, group_,
        *record.offset, offset);
  if (std::exchange(record.offset, offset)) return record.text;
  const SentRecord* owner = offsets_.try_emplace(offset, &record).first->second;
  CHECK(owner == &record, "promise 1: offset={} of group={} has record={} and record={}", offset,
        group_, owner->name, record.name);
  CHECK((record.predecessor == nullptr || record.predecessor->offset < offset) &&
            (record.successor == nullptr || record.successor->offset.value_or(offset + 1) > offset),
        "promise 5: record={} at offset={} of group={} is out of order", record.name, offset,
        group_);
  logs_.check_record_committed(group_, offset, record.name);
  return record.text;
}

}  // namespace vrlog::simulation
