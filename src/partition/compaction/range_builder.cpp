#include "partition/compaction/range_builder.h"

#include <algorithm>
#include <bit>

namespace vrlog::partition {
namespace {

constexpr std::int64_t kWordBitCount = 64;

}  // namespace

void RangeBuilder::set_survivors(std::vector<Offset> offsets) {
  survivors_ = std::move(offsets);
  if (survivors_.empty()) return;
  const auto [first, last] = std::ranges::minmax(survivors_);
  const std::size_t word_count = ((last - first) / kWordBitCount) + 1;
  if (word_count > survivors_.size()) {
    std::ranges::sort(survivors_, std::greater{});
    return;
  }
  // A comparison sort took a fifth of the second read of small records.
  std::vector<std::uint64_t> words(word_count);
  for (const Offset offset : survivors_)
    words[(last - offset) / kWordBitCount] |= std::uint64_t{1} << ((last - offset) % kWordBitCount);
  survivors_.clear();
  for (std::int64_t index = 0; index < std::ssize(words); ++index) {
    for (std::uint64_t word = words[index]; word != 0; word &= word - 1)
      survivors_.push_back(last - ((index * kWordBitCount) + std::countr_zero(word)));
  }
}

void RangeBuilder::skip_survivors(Offset offset) {
  while (!survivors_.empty() && survivors_.back() < offset) survivors_.pop_back();
}

Result<> RangeBuilder::check_survivors_below(Offset offset) const {
  if (survivors_.empty() || survivors_.back() >= offset) return {};
  return make_error(ErrorCode::kCorruption, "the second read lacks the record at offset={}",
                    survivors_.back());
}

Result<> RangeBuilder::add_batch(BatchView batch) {
  const std::uint64_t previous_size = range_.batch_size;
  if (!survivors_.empty() && survivors_.back() < batch.get_end_offset()) {
    records_.clear();
    const Buffer bodies =
        TRY(for_each_encoded_record(batch, [this](const Record& record, Bytes body) {
          if (survivors_.empty() || survivors_.back() != record.offset) return;
          survivors_.pop_back();
          records_.push_back({record.offset, record.timestamp, body});
          if (!record.value && !range_.first_tombstone) range_.first_tombstone = record.offset;
        }));
    TRY(check_survivors_below(batch.get_end_offset()));
    TRY(keep_records(batch, records_));
  }
  reduce_span(batch.get_base_offset(),
              static_cast<std::int64_t>(batch.get_size() - (range_.batch_size - previous_size)));
  return {};
}

Result<> RangeBuilder::keep_records(BatchView batch, std::span<const EncodedRecord> records) {
  if (std::cmp_equal(records.size(), batch.get_record_count())) {
    keep_batch(batch);
    return {};
  }
  rewritten_batches_.truncate(0);
  TRY(rewrite_batch(batch, records, rewritten_batches_));
  for (Bytes rest = rewritten_batches_; const auto next = storage::take_batch(rest);)
    keep_batch(*next);
  return {};
}

void RangeBuilder::keep_batch(BatchView batch) {
  encoder_.add_batch(batch.get_bytes());
  range_.record_count += batch.get_record_count();
  range_.batch_size += batch.get_size();
  range_.max_timestamp = std::max(range_.max_timestamp, batch.get_max_timestamp());
}

void RangeBuilder::reduce_span(Offset offset, std::int64_t size) {
  if (size == 0) return;
  if (reductions_.empty() || reductions_.back().offset < offset) {
    const auto span_end = std::ranges::upper_bound(span_ends_, offset);
    CHECK(span_end != span_ends_.end(), "offset={}", offset);
    reductions_.push_back({.offset = *span_end - 1});
  }
  reductions_.back().size += size;
}

BuiltRange RangeBuilder::finish_range(Offset end, std::uint64_t revision,
                                      LeaderEpoch leader_epoch) {
  BuiltRange built{
      .command = {.revision = revision, .start = start_, .end = end, .reductions = reductions_},
      .blocks = encoder_.finish_blocks()};
  range_.file = {start_,
                 end,
                 revision,
                 leader_epoch,
                 built.blocks.size(),
                 storage::checksum_blocks(built.blocks)};
  if (range_.record_count > 0) built.command.result = range_;
  return built;
}

}  // namespace vrlog::partition
