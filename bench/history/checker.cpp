#include "bench/history/checker.h"

#include <boost/icl/interval_set.hpp>

#include <atomic>
#include <map>
#include <numeric>
#include <thread>

#include "bench/history/compact_encoding.h"

namespace vrlog::bench {
namespace {

constexpr std::size_t kMaxExampleCount = 20;
constexpr unsigned kMaxThreadCount = 12;

using ChunkList = std::vector<const RangeChunk*>;

// Returns the part of range that starts at offset.
RecordRange get_suffix(const RecordRange& range, std::int64_t offset) {
  const auto skipped_count = static_cast<std::uint32_t>(offset - range.offset);
  return {offset, range.producer, range.sequence + skipped_count, range.count - skipped_count};
}

class PartitionChecker {
 public:
  PartitionChecker(const History& history, std::uint32_t partition) : partition_(partition) {
    for (const RunInfo& run : history.runs) generators_.insert(run.generator);
  }

  Result<CheckResult> check_chunks(const ChunkList& chunks) {
    for (const RangeChunk* chunk : chunks) {
      TRY(decode_ranges(chunk->ranges,
                        [&](const RecordRange& range) { add_range(*chunk, range); }));
    }
    std::ranges::sort(reads_, {}, &RecordRange::offset);
    std::ranges::sort(acknowledgements_, {}, &RecordRange::offset);
    for (const RecordRange& range : reads_) merge_read(range);
    for (const RecordRange& range : log_) check_stored_range(range);
    log_index_ = 0;
    for (const RecordRange& range : acknowledgements_) check_acknowledgement(range);
    for (const RecordRange& range : offsetless_acknowledgements_) check_presence(range);
    return std::move(result_);
  }

 private:
  struct ProducerState {
    std::uint64_t sent_count = 0;
    // The log holds every sequence below next_sequence, except skipped_sequences.
    std::uint64_t next_sequence = 0;
    boost::icl::interval_set<std::uint64_t> skipped_sequences;

    static auto make_interval(std::uint64_t first, std::uint64_t count) {
      return boost::icl::interval<std::uint64_t>::right_open(first, first + count);
    }

    std::uint64_t count_passed(const RecordRange& range) const {
      return std::clamp<std::int64_t>(next_sequence - range.sequence, 0, range.count);
    }

    std::uint64_t count_skipped(const RecordRange& range) const {
      return (skipped_sequences & make_interval(range.sequence, range.count)).size();
    }
  };

  void report_violation(Violation violation, std::uint64_t count, const RecordRange& range,
                        std::string_view description) {
    const auto index = static_cast<std::size_t>(violation);
    if (count != 0 && result_.violation_counts[index] == 0) {
      result_.examples.push_back(
          fmt::format("{}: partition={} offset={} count={} producer={:x} sequence={}: {}",
                      kViolationNames[index], partition_, range.offset, count, range.producer,
                      range.sequence, description));
    }
    result_.violation_counts[index] += count;
  }

  void add_range(const RangeChunk& chunk, const RecordRange& range) {
    const std::int64_t min_offset = chunk.kind == RangeKind::kRead ? 0 : kUnknownOffset;
    if (range.offset < min_offset || range.get_end_offset() < range.offset) {
      report_violation(Violation::kGap, range.count, range, "the offset is out of range");
    } else if (chunk.kind == RangeKind::kSent) {
      result_.sent_count += range.count;
      producers_[range.producer].sent_count += range.count;
    } else if (chunk.kind == RangeKind::kAcknowledged) {
      result_.acknowledged_count += range.count;
      (range.offset < 0 ? offsetless_acknowledgements_ : acknowledgements_).push_back(range);
    } else {
      add_read(chunk.consumer, range);
    }
  }

  void add_read(std::uint64_t consumer, const RecordRange& range) {
    std::int64_t& position = consumer_positions_.try_emplace(consumer, range.offset).first->second;
    if (range.offset > position) {
      report_violation(Violation::kGap, range.offset - position, range,
                       "a consumer did not receive the preceding offsets");
    } else if (range.offset < position) {
      report_violation(Violation::kReordered, 1, range, "a consumer's offsets did not increase");
    }
    position = range.get_end_offset();
    if (range.producer == kExpiredProducer) {
      expired_end_offset_ = std::max(expired_end_offset_, position);
    } else {
      reads_.push_back(range);
    }
  }

  // Splits range at the boundaries of log_, and calls visitor(part, what log_ holds there or
  // nullopt). Successive calls must have ranges in the order of their offsets.
  void compare_with_log(RecordRange range, auto visitor) {
    while (log_index_ < log_.size() && log_[log_index_].get_end_offset() <= range.offset) {
      ++log_index_;
    }
    for (std::size_t index = log_index_; range.count > 0;) {
      RecordRange part = range;
      std::optional<RecordRange> stored;
      if (index < log_.size() && log_[index].offset <= range.offset) {
        stored = get_suffix(log_[index++], range.offset);
        part.count = std::min(part.count, stored->count);
      } else if (index < log_.size()) {
        part.count = std::min<std::int64_t>(part.count, log_[index].offset - range.offset);
      }
      visitor(part, stored);
      range = get_suffix(range, part.get_end_offset());
    }
  }

  static bool have_equal_records(const RecordRange& left, const RecordRange& right) {
    return left.producer == right.producer && left.sequence == right.sequence;
  }

  void merge_read(const RecordRange& range) {
    compare_with_log(range, [&](const RecordRange& part, const std::optional<RecordRange>& stored) {
      if (!stored) {
        log_.push_back(part);
      } else if (!have_equal_records(part, *stored)) {
        report_violation(Violation::kChanged, part.count, part, "two reads of the offset differ");
      }
    });
  }

  void check_stored_range(const RecordRange& range) {
    result_.read_count += range.count;
    if (range.producer != kInvalidProducer) return check_producer_order(range);
    if (acknowledgements_.empty() || range.offset < acknowledgements_.front().offset) {
      result_.foreign_count += range.count;
    } else {
      report_violation(Violation::kChanged, range.count, range, "the record fails its checksum");
    }
  }

  void check_producer_order(const RecordRange& range) {
    ProducerState& producer = producers_[range.producer];
    const std::uint64_t end_sequence = std::uint64_t{range.sequence} + range.count;
    if (end_sequence > producer.sent_count && generators_.contains(range.producer >> 32U)) {
      const auto count = std::min<std::uint64_t>(range.count, end_sequence - producer.sent_count);
      report_violation(Violation::kUnsent, count, range, "the producer never sent the record");
    }
    if (range.sequence > producer.next_sequence) {
      producer.skipped_sequences += ProducerState::make_interval(
          producer.next_sequence, range.sequence - producer.next_sequence);
    } else if (range.sequence < producer.next_sequence) {
      const std::uint64_t late_count = producer.count_skipped(range);
      report_violation(Violation::kReordered, late_count, range,
                       "a later record of the producer has a lower offset");
      report_violation(Violation::kDuplicate, producer.count_passed(range) - late_count, range,
                       "the record is also stored at a lower offset");
      producer.skipped_sequences -= ProducerState::make_interval(range.sequence, range.count);
    }
    producer.next_sequence = std::max(producer.next_sequence, end_sequence);
  }

  void check_acknowledgement(const RecordRange& range) {
    compare_with_log(range, [&](const RecordRange& part, const std::optional<RecordRange>& stored) {
      if (!stored) {
        check_missing_range(part);
      } else if (have_equal_records(part, *stored)) {
        result_.verified_count += part.count;
      } else if (stored->producer != kInvalidProducer) {
        report_violation(Violation::kLost, part.count, part,
                         "the acknowledged offset holds another record");
      }
    });
  }

  void check_missing_range(const RecordRange& range) {
    const RecordRange part =
        get_suffix(range, std::clamp(expired_end_offset_, range.offset, range.get_end_offset()));
    result_.expired_count += range.count - part.count;
    const bool was_skipped =
        !log_.empty() && log_.front().offset < part.offset && part.offset < log_.back().offset;
    report_violation(was_skipped ? Violation::kLost : Violation::kUnread, part.count, part,
                     "the record was acknowledged, but no consumer read its offset");
  }

  void check_presence(const RecordRange& range) {
    const ProducerState& producer = producers_[range.producer];
    const std::uint64_t stored_count = producer.count_passed(range) - producer.count_skipped(range);
    result_.verified_count += stored_count;
    report_violation(Violation::kLost, range.count - stored_count, range,
                     "the record was acknowledged without an offset, and no consumer read it");
  }

  std::uint32_t partition_;
  std::set<std::uint32_t> generators_;
  CheckResult result_;
  absl::flat_hash_map<std::uint64_t, ProducerState> producers_;
  absl::flat_hash_map<std::uint64_t, std::int64_t> consumer_positions_;
  std::int64_t expired_end_offset_ = 0;
  std::vector<RecordRange> reads_;
  std::vector<RecordRange> acknowledgements_;
  std::vector<RecordRange> offsetless_acknowledgements_;
  // The union of all reads: sorted by offset and without overlap.
  std::vector<RecordRange> log_;
  std::size_t log_index_ = 0;
};

void add_result(CheckResult& total, const CheckResult& part) {
  for (const auto count :
       {&CheckResult::sent_count, &CheckResult::acknowledged_count, &CheckResult::verified_count,
        &CheckResult::expired_count, &CheckResult::read_count, &CheckResult::foreign_count}) {
    total.*count += part.*count;
  }
  std::ranges::transform(total.violation_counts, part.violation_counts,
                         total.violation_counts.begin(), std::plus{});
  for (const std::string& example : part.examples) {
    if (total.examples.size() < kMaxExampleCount) total.examples.push_back(example);
  }
}

}  // namespace

std::uint64_t CheckResult::get_violation_count() const {
  return std::reduce(violation_counts.begin(), violation_counts.end());
}

Result<CheckResult> check_history(const History& history, const PartitionFilter& filter) {
  std::map<std::uint32_t, ChunkList> chunks_by_partition;
  for (const RangeChunk& chunk : history.range_chunks) {
    if (filter.contains(chunk.partition)) chunks_by_partition[chunk.partition].push_back(&chunk);
  }
  const std::vector partitions(chunks_by_partition.begin(), chunks_by_partition.end());
  std::vector<Result<CheckResult>> results(partitions.size());
  std::atomic<std::size_t> next_index = 0;
  std::vector<std::jthread> threads;
  const std::size_t thread_count =
      std::clamp(std::thread::hardware_concurrency(), 1U, kMaxThreadCount);
  while (threads.size() < std::min(thread_count, partitions.size())) {
    threads.emplace_back([&] {
      for (std::size_t index = next_index++; index < partitions.size(); index = next_index++) {
        const auto& [partition, chunks] = partitions[index];
        results[index] = PartitionChecker(history, partition).check_chunks(chunks);
      }
    });
  }
  threads.clear();
  CheckResult total;
  for (const Result<CheckResult>& result : results) add_result(total, TRY(result));
  return total;
}

}  // namespace vrlog::bench
