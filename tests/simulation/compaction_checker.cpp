#include "compaction_checker.h"

#include <algorithm>
#include <array>

#include "base/checksum.h"

namespace vrlog::simulation {
namespace {

// The first keys are the busiest. An empty key is a key.
constexpr auto kKeys = std::to_array<std::string_view>(
    {"a", "", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l", "m", "n", "o"});

std::uint32_t hash_text(std::string_view text) { return compute_crc32c(to_bytes(text)); }

bool is_tombstone(std::string_view text) { return (hash_text(text) >> 16U) % 4 == 0; }

// Half of the records have a key of their own, so that the compacted ranges grow.
std::string_view get_key(std::string_view text) {
  const std::uint32_t hash = hash_text(text);
  if ((hash >> 24U) % 2 == 0) return text.substr(0, text.find('>'));
  return kKeys.at(std::min(hash % kKeys.size(), (hash >> 8U) % kKeys.size()));
}

std::map<std::string_view, Offset> replay_records(const RecordTexts& records, Offset start) {
  std::map<std::string_view, Offset> offsets;
  for (const auto& [offset, text] : records) {
    if (offset >= start) offsets[get_key(text)] = offset;
    if (is_tombstone(text)) offsets.erase(get_key(text));
  }
  return offsets;
}

}  // namespace

partition::Record make_keyed_record(std::string_view text) {
  if (is_tombstone(text)) return {.key = get_key(text), .headers = {{"text", text}}};
  return {.key = get_key(text), .value = text};
}

std::string_view get_record_text(const partition::Record& record) {
  const std::string_view text =
      record.headers.empty() ? record.value.value_or("") : record.headers[0].value.value_or("");
  partition::Record expected = record.key ? make_keyed_record(text) : record;
  expected.offset = record.offset;
  CHECK(record == expected, "promise 1: the record at offset={} has changed", record.offset);
  return text;
}

void CompactionChecker::observe_gap(Offset start, Offset end, Offset high_watermark) {
  for (Offset offset = start; offset < end; ++offset) {
    Offset& lowest = omitted_offsets_.try_emplace(offset, high_watermark).first->second;
    lowest = std::min(lowest, high_watermark);
  }
}

void CompactionChecker::check_gaps(const RecordTexts& history) const {
  for (const auto& [offset, high_watermark] : omitted_offsets_) {
    const std::string_view text = history.at(offset);
    const bool is_replaced =
        std::any_of(history.upper_bound(offset), history.lower_bound(high_watermark),
                    [&](const auto& later) { return get_key(later.second) == get_key(text); });
    CHECK(is_replaced || is_tombstone(text),
          "compaction: offset={} was omitted, but is the last value of key={:?} below "
          "high_watermark={}",
          offset, get_key(text), high_watermark);
  }
}

void CompactionChecker::check_replay(const RecordTexts& history, const RecordTexts& records,
                                     Offset start) {
  const std::map<std::string_view, Offset> expected = replay_records(history, start);
  const std::map<std::string_view, Offset> actual = replay_records(records, start);
  for (const auto& [key, offset] : actual) {
    CHECK(expected.contains(key), "compaction: the deleted key={:?} has returned at offset={}", key,
          offset);
  }
  for (const auto& [key, offset] : expected) {
    CHECK(actual.contains(key) && actual.at(key) == offset,
          "compaction: the last value of key={:?} at offset={} is lost", key, offset);
  }
}

bool CompactionChecker::is_fully_compacted(const RecordTexts& records,
                                           std::int64_t max_batch_record_count) {
  const std::map<std::string_view, Offset> last_offsets = replay_records(records, {});
  return std::ranges::all_of(records, [&](const auto& record) {
    const auto last = last_offsets.find(get_key(record.second));
    return record.first + max_batch_record_count > records.rbegin()->first ||
           (last != last_offsets.end() && last->second == record.first);
  });
}

}  // namespace vrlog::simulation
