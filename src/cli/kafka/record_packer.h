#pragma once

#include <deque>

#include "cli/kafka/producer.h"

namespace vrlog::cli {

// Packs copies of records into large batches, because the producer has one request in flight.
class RecordPacker {
 public:
  RecordPacker(Producer& producer, std::int32_t partition, std::size_t max_size)
      : producer_(producer), partition_(partition), max_size_(max_size) {}

  Result<> add_batch(partition::BatchView batch, Offset start) {
    if (partition::get_compression(batch) != compression_) TRY(flush_records());
    compression_ = partition::get_compression(batch);
    Result<> result;
    TRY(partition::for_each_record(batch.get_bytes(), [&](const partition::Record& record) {
      if (result && record.offset >= start) result = add_record(record);
    }));
    return result;
  }

  Result<> flush_records() {
    if (!records_.empty()) TRY(append_records(records_));
    records_.clear();
    texts_.clear();
    size_ = 0;
    return {};
  }

  std::int64_t get_record_count() const { return record_count_; }

 private:
  // Upper bounds of the encoded integers.
  static constexpr std::size_t kRecordOverhead = 28;
  static constexpr std::size_t kTextOverhead = 6;

  static void for_each_text(partition::Record& record, auto visitor) {
    if (record.key) visitor(*record.key);
    if (record.value) visitor(*record.value);
    for (partition::RecordHeader& header : record.headers) {
      visitor(header.key);
      if (header.value) visitor(*header.value);
    }
  }

  // Halves a batch that is refused, because no request reports the limit that a WAL's size sets.
  Result<> append_records(std::span<const partition::Record> records) {
    Result<> result =
        producer_.append_records({{partition_, {records.begin(), records.end()}}}, compression_);
    if (result || result.error().code != ErrorCode::kFailedPrecondition || records.size() == 1)
      return result;
    max_size_ = std::min(max_size_, size_ * (records.size() / 2) / records_.size());
    TRY(append_records(records.first(records.size() / 2)));
    return append_records(records.subspan(records.size() / 2));
  }

  Result<> add_record(partition::Record record) {
    std::size_t size = kRecordOverhead;
    for_each_text(record, [&](std::string_view text) { size += kTextOverhead + text.size(); });
    if (size_ + size > max_size_) TRY(flush_records());
    for_each_text(record, [this](std::string_view& text) { text = texts_.emplace_back(text); });
    records_.push_back(std::move(record));
    size_ += size;
    ++record_count_;
    return {};
  }

  Producer& producer_;
  std::int32_t partition_;
  std::size_t max_size_;
  partition::Compression compression_{};
  std::vector<partition::Record> records_;
  // Owns the bytes of records_.
  std::deque<std::string> texts_;
  std::size_t size_ = 0;
  std::int64_t record_count_ = 0;
};

}  // namespace vrlog::cli
