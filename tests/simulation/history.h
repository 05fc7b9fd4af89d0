#pragma once

#include "compaction_checker.h"
#include "log_checker.h"

namespace vrlog::simulation {

// What the clients of one partition have sent and been told. It checks that each record has one
// offset, each offset one record, and each producer's records their order.
class History {
 public:
  History(GroupId group, LogChecker& logs) : group_(group), logs_(logs) {}

  GroupId get_group() const { return group_; }
  // The offset that follows every record that a client has seen.
  Offset get_end_offset() const;
  // Returns the unique text that starts the record's value.
  std::string_view get_record_name(Offset offset) const { return offsets_.at(offset)->name; }

  // Returns the value of producer's next record. It is valid as long as the History.
  std::string_view create_record(std::uint32_t producer, const std::string& padding);
  // A Produce or Fetch response has placed the record at offset. Returns a value that is valid as
  // long as the History.
  std::string_view observe_record(std::string_view value, Offset offset);

  CompactionChecker& get_compaction_checker() { return compaction_checker_; }
  RecordTexts list_records() const;

 private:
  struct SentRecord {
    std::string_view name;
    std::string_view text;
    const SentRecord* predecessor = nullptr;
    const SentRecord* successor = nullptr;
    std::optional<Offset> offset;
  };

  GroupId group_;
  LogChecker& logs_;
  CompactionChecker compaction_checker_;
  std::map<std::string, SentRecord, std::less<>> records_;
  std::map<std::uint32_t, SentRecord*> last_records_;
  std::map<Offset, const SentRecord*> offsets_;
};

}  // namespace vrlog::simulation
