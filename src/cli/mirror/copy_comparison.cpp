#include "cli/mirror/copy_comparison.h"

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "base/checksum.h"
#include "cli/mirror/copy_completion.h"
#include "cli/mirror/source_verifier.h"

namespace vrlog::cli {
namespace {

using Kind = CopyDifference::Kind;
// Two independent 64-bit hashes.
using KeyHash = std::pair<std::uint64_t, std::uint64_t>;

struct RecordSummary {
  RecordIdentity identity;
  std::optional<KeyHash> key;
  bool has_value = false;
  std::int64_t timestamp = 0;

  std::int64_t get_offset() const { return identity.source_offset; }
};

RecordSummary summarize_record(const partition::Record& record, bool is_renumbered) {
  RecordSummary summary{
      .identity = is_renumbered ? identify_renumbered_record(record) : identify_record(record),
      .has_value = record.value.has_value(),
      .timestamp = record.timestamp};
  if (record.key) {
    const Bytes key = to_bytes(*record.key);
    summary.key = {compute_checksum(key).value, compute_checksum(key, Checksum{1}).value};
  }
  return summary;
}

// The last record of each key on both sides.
class KeyTable {
 public:
  void add_source_record(const RecordSummary& record, bool is_beyond_copy) {
    if (!record.key) return;
    if (is_beyond_copy) {
      // The copy has yet to get the key's current value, so any older one will do.
      offsets_.erase(*record.key);
    } else {
      offsets_[*record.key].source = record.has_value ? record.get_offset() : kNoValue;
    }
  }

  void add_target_record(const RecordSummary& record) {
    if (record.key)
      offsets_[*record.key].target = record.has_value ? record.get_offset() : kNoValue;
  }

  // Returns the difference with the lowest offset from start_offset on.
  std::optional<CopyDifference> find_difference(std::int64_t start_offset) const {
    std::optional<CopyDifference> first;
    for (const auto& [key, offsets] : offsets_) {
      const std::int64_t offset = std::max(offsets.source, offsets.target);
      if (offsets.source != offsets.target && offset >= start_offset &&
          (!first || offset < first->offset))
        first = {offset == offsets.source ? Kind::kMissingRecord : Kind::kExtraRecord, offset};
    }
    return first;
  }

 private:
  static constexpr std::int64_t kNoValue = -1;

  struct ValueOffsets {
    std::int64_t source = kNoValue;
    std::int64_t target = kNoValue;
  };

  absl::flat_hash_map<KeyHash, ValueOffsets> offsets_;
};

// One reading of both sides, in the order of the source's offsets.
class ComparisonPass {
 public:
  ComparisonPass(MirrorContext& context, const PartitionId& id, const CopyProgress& progress,
                 ComparisonScope scope)
      : context_(context), id_(id), progress_(progress), scope_(scope) {}

  // With table, it also reads the source beyond the copy, and fills the table.
  MirrorResult<CopyComparison> compare_records(KeyTable* table) {
    TRY(start_reading());
    if (table != nullptr) TRY(read_early_records(*table));
    CopyComparison result;
    while (true) {
      TRY(fill_target_queue());
      // A renumbered copy can have passed the end of its progress.
      if (!target_queue_.empty())
        copy_end_ = std::max(copy_end_, target_queue_.back().get_offset() + 1);
      while (source_queue_.empty() && source_position_ < copy_end_) TRY(read_source());
      const std::int64_t offset =
          std::min(get_next_offset(source_queue_), get_next_offset(target_queue_));
      if (offset >= copy_end_) break;
      const std::optional<RecordSummary> original = take_record(source_queue_, offset);
      const std::optional<RecordSummary> copy = take_record(target_queue_, offset);
      result.difference = compare_offset(offset, original, copy);
      if (result.difference) return result;
      if (original && copy) result.last_common_record = copy->identity;
      if (table != nullptr && original) table->add_source_record(*original, false);
      if (table != nullptr && copy) add_target_record(*table, *copy);
    }
    if (table == nullptr) return result;
    TRY(read_successors(*table));
    result.timestamp_before_gap = timestamp_before_gap_;
    result.difference = table->find_difference(start_offset_);
    if (!result.difference && table->find_difference(0))
      result.difference = {Kind::kUnverifiableKey, early_range_.end};
    return result;
  }

  bool needs_key_table() const {
    return has_unmatched_record_ || early_range_.start < early_range_.end;
  }

 private:
  using RecordQueue = std::deque<RecordSummary>;

  static std::int64_t get_next_offset(const RecordQueue& queue) {
    return queue.empty() ? INT64_MAX : queue.front().get_offset();
  }

  static std::optional<RecordSummary> take_record(RecordQueue& queue, std::int64_t offset) {
    if (get_next_offset(queue) != offset) return std::nullopt;
    const RecordSummary record = queue.front();
    queue.pop_front();
    return record;
  }

  void add_target_record(KeyTable& table, const RecordSummary& record) {
    table.add_target_record(record);
    if (record.get_offset() > first_gap_start_) return;
    first_gap_start_ = std::max(first_gap_start_, record.get_offset() + 1);
    timestamp_before_gap_ = record.timestamp;
  }

  // What either side's retention has deleted is not compared.
  MirrorResult<> start_reading() {
    target_range_ = TRY(context_.target.list_ranges({{id_.topic, id_.index + 1}})).at(id_);
    source_position_ =
        std::max(TRY(context_.source->list_offsets({id_}, RD_KAFKA_OFFSET_BEGINNING)).at(id_),
                 progress_.first_source_offset);
    copy_end_ = progress_.source_offset;
    const PartitionRange whole_range = target_range_;
    if (!progress_.is_renumbered(target_range_.end - 1)) {
      target_range_.start = source_position_ = std::max(source_position_, target_range_.start);
      copy_end_ = target_range_.end;
    } else if (target_range_.start > 0) {
      TRY(fill_target_queue());
      source_position_ =
          std::max(source_position_, std::min(get_next_offset(target_queue_), copy_end_));
    }
    start_offset_ = source_position_;
    if (scope_ == ComparisonScope::kWholeCopy && start_offset_ > progress_.first_source_offset)
      early_range_ = {whole_range.start, std::min(whole_range.end, start_offset_)};
    reader_ = TRY(
        SourceReader::create_reader(context_.options.source_properties, context_.options.timeout));
    TRY(reader_->start_partition(id_, source_position_, copy_end_));
    return {};
  }

  // Adds the copy's records below start_offset_ to table, and narrows early_range_ to them.
  Result<> read_early_records(KeyTable& table) {
    const std::int64_t max_end = std::exchange(early_range_.end, early_range_.start);
    const auto add_record = [&](const partition::Record& record) {
      const RecordSummary summary =
          summarize_record(record, progress_.is_renumbered(record.offset.value));
      if (summary.get_offset() >= start_offset_) return;
      early_range_.end = record.offset.value + 1;
      // --renumber has accepted the loss of what followed the earlier ones.
      if (summary.get_offset() >= progress_.first_source_offset) add_target_record(table, summary);
    };
    for (std::int64_t offset = early_range_.start; offset < max_end;)
      offset = TRY(context_.target.visit_records(id_, {offset, max_end}, add_record));
    return {};
  }

  Result<> fill_target_queue() {
    const auto add_record = [&](const partition::Record& record) {
      const RecordSummary summary =
          summarize_record(record, progress_.is_renumbered(record.offset.value));
      if (summary.get_offset() >= start_offset_) target_queue_.push_back(summary);
    };
    while (!target_queue_.empty() && target_queue_.front().get_offset() < start_offset_)
      target_queue_.pop_front();
    while (target_queue_.empty() && target_range_.start < target_range_.end)
      target_range_.start = TRY(context_.target.visit_records(id_, target_range_, add_record));
    return {};
  }

  MirrorResult<> read_source() {
    const MonotonicTime deadline = std::chrono::steady_clock::now() + context_.options.timeout;
    while (std::chrono::steady_clock::now() < deadline) {
      const SourceChunks chunks = TRY(reader_->read_chunks(100ms));
      if (!chunks.contains(id_) || chunks.at(id_).end_offset <= source_position_) continue;
      const SourceChunk& chunk = chunks.at(id_);
      for (const partition::Record& record : chunk.records)
        source_queue_.push_back(summarize_record(record, /*is_renumbered=*/false));
      gap_end_ = std::max(gap_end_, chunk.find_last_gap_end(source_position_));
      source_position_ = chunk.end_offset;
      return {};
    }
    return make_error(ErrorCode::kTimeout, "source: {}: offset={} did not arrive within --timeout",
                      id_.describe_partition(), source_position_);
  }

  std::optional<CopyDifference> compare_offset(std::int64_t offset,
                                               const std::optional<RecordSummary>& original,
                                               const std::optional<RecordSummary>& copy) {
    if (original && copy) {
      if (original->identity == copy->identity) return std::nullopt;
      return CopyDifference{Kind::kRecord, offset};
    }
    has_unmatched_record_ = true;
    // The source can have had compaction only while no mirror ran.
    if (progress_.was_compacted || (copy && copy->key)) return std::nullopt;
    return CopyDifference{original ? Kind::kMissingRecord : Kind::kExtraRecord, offset};
  }

  // Reads the records that can have replaced those that only the copy has.
  MirrorResult<> read_successors(KeyTable& table) {
    CompletionCheck completion(context_.options);
    // The end is read after the target, which compacts only by records that the source has had.
    completion.add_partition(id_,
                             TRY(context_.source->list_offsets({id_}, RD_KAFKA_OFFSET_END)).at(id_),
                             /*can_compact=*/true);
    while (true) {
      for (const RecordSummary& record : std::exchange(source_queue_, {}))
        table.add_source_record(record, /*is_beyond_copy=*/true);
      if (TRY(completion.is_finished(id_, source_position_, gap_end_))) return {};
      TRY(read_source());
    }
  }

  MirrorContext& context_;
  const PartitionId& id_;
  const CopyProgress& progress_;
  const ComparisonScope scope_;
  std::unique_ptr<SourceReader> reader_;
  RecordQueue source_queue_;
  RecordQueue target_queue_;
  // The target's offsets that are still to be read.
  PartitionRange target_range_;
  // Covers the target's records below start_offset_, if scope_ includes them.
  PartitionRange early_range_;
  // The remaining offsets are the source's.
  std::int64_t start_offset_ = 0;
  std::int64_t copy_end_ = 0;
  std::int64_t source_position_ = 0;
  std::int64_t gap_end_ = 0;
  std::int64_t first_gap_start_ = progress_.tombstone_check.get_unchecked_start();
  std::int64_t timestamp_before_gap_ = 0;
  bool has_unmatched_record_ = false;
};

}  // namespace

tl::unexpected<MirrorError> report_difference(const PartitionId& id, CopyDifference difference,
                                              bool can_miss_tombstone) {
  const auto [kind, offset] = difference;
  if (kind == Kind::kRecord) return report_different_record(id, offset);
  if (kind == Kind::kMissingRecord) {
    return report_divergence(
        id, fmt::format("the source has a record at offset={}, where the target has none", offset));
  }
  if (kind == Kind::kUnverifiableKey) {
    return attach_topic(
        id.topic, make_error(ErrorCode::kFailedPrecondition,
                             "{} may have missed a tombstone: the source has compacted records "
                             "that a mirror may not have read within delete.retention.ms, "
                             "and the copy has keys whose records precede the source's start. "
                             "Run `vrlog partition delete-records {} {} --before {}` on the target "
                             "to remove those records, and repeat; or keep them with "
                             "--keep-unverified-keys",
                             id.describe_partition(), id.topic, id.index, offset));
  }
  if (!can_miss_tombstone) {
    return report_divergence(
        id, fmt::format("the source has no record at offset={}, where it had one", offset));
  }
  // It is not stored, because the source can delete that key again.
  return attach_topic(
      id.topic,
      make_error(ErrorCode::kFailedPrecondition,
                 "{} has missed a tombstone: the source has deleted the key of its record at "
                 "offset={} more than delete.retention.ms ago, or has lost it. Delete that key in "
                 "the source again, or run `vrlog topic delete {}` on the target to copy the topic "
                 "anew",
                 id.describe_partition(), offset, id.topic));
}

MirrorResult<CopyComparison> compare_copy(MirrorContext& context, const PartitionId& id,
                                          const CopyProgress& progress, ComparisonScope scope) {
  constexpr int kMaxTablePassCount = 4;
  ComparisonPass first_pass(context, id, progress, scope);
  CopyComparison result = TRY(first_pass.compare_records(/*table=*/nullptr));
  if (result.difference || !first_pass.needs_key_table()) return result;
  // A tombstone that expires during a pass causes a difference, which the next pass lacks.
  for (int pass_count = 0; pass_count < kMaxTablePassCount; ++pass_count) {
    KeyTable table;
    const CopyComparison previous = std::exchange(
        result, TRY(ComparisonPass(context, id, progress, scope).compare_records(&table)));
    // The source's start, and so the offset of a kUnverifiableKey, can move with every pass.
    if (!result.difference || result.difference == previous.difference ||
        result.difference->kind == Kind::kUnverifiableKey)
      return result;
  }
  return attach_topic(
      id.topic, make_error(ErrorCode::kUnavailable, "{}: tombstones expired during each comparison",
                           id.describe_partition()));
}

}  // namespace vrlog::cli
