#include "partition/compaction/range_rebuilder.h"

#include "base/checksum.h"
#include "partition/transaction_table.h"

namespace vrlog::partition {
namespace {

// The map then takes 272 MiB.
constexpr std::size_t kMaxKeyCount = 14'000'000;
// Each doubles the number of attempts. Any further ones count as committed.
constexpr std::size_t kMaxUndecidedCount = 6;

}  // namespace

RangeRebuilder::RangeRebuilder(const std::string& directory, GroupId group,
                               storage::RecordInventory inventory, const CompactedRange& range,
                               Offset start, Offset log_end)
    : reader_(directory, group, std::move(inventory)),
      group_(group),
      range_(range),
      start_(start),
      log_end_(log_end) {}

Result<std::optional<Buffer>> RangeRebuilder::advance_rebuild(io::Disk& disk) {
  if (!is_phase_finished()) {
    const storage::SalvagedRange read = TRY(reader_.read_range(disk, {position_, log_end_}));
    if (read.batches.empty() || position_ < read.compacted_end) abandon_open_transactions();
    if (read.batches.empty()) position_ = read.get_end();
    for (Bytes rest = read.batches; !rest.empty() && !is_phase_finished();) {
      const BatchView batch = storage::take_batch(rest).value();
      if (batch.get_base_offset() >= position_)
        TRY(add_batch(batch, batch.get_base_offset() < read.compacted_end));
      position_ = batch.get_end_offset();
    }
    return std::nullopt;
  }
  if (phase_ != Phase::kBuildFile) {
    TRY(start_next_phase());
    return std::nullopt;
  }
  const format::RangeFile& file = range_.file;
  BuiltRange built = builder_.value().finish_range(file.end, file.revision, file.leader_epoch);
  if (built.command.result && built.command.result->file == file) return std::move(built.blocks);
  TRY(select_next_outcomes({ErrorCode::kNotFound, "the replaced records yield another checksum"}));
  return std::nullopt;
}

void RangeRebuilder::abandon_open_transactions() {
  for (const auto& transaction : std::exchange(open_transactions_, {})) {
    if (undecided_transactions_.size() < kMaxUndecidedCount)
      undecided_transactions_.emplace_back(transaction, position_);
  }
}

Result<> RangeRebuilder::select_next_outcomes(Error error) {
  if (++abort_mask_ == 1U << undecided_transactions_.size())
    return tl::make_unexpected(std::move(error));
  for (std::size_t index = 0; index < undecided_transactions_.size(); ++index) {
    const auto& [transaction, end] = undecided_transactions_[index];
    abort_markers_.erase(transaction);
    if ((abort_mask_ & (1U << index)) != 0) abort_markers_[transaction] = end;
  }
  survivors_.clear();
  phase_ = Phase::kSelectKeys;
  position_ = start_;
  return {};
}

bool RangeRebuilder::is_phase_finished() const {
  if (position_ >= log_end_) return true;
  if (phase_ == Phase::kFindAborts) return false;
  return phase_ == Phase::kRemoveReplacedKeys ? survivors_.size() <= range_.record_count
                                              : position_ >= range_.file.end;
}

Result<> RangeRebuilder::start_next_phase() {
  phase_ = static_cast<Phase>(static_cast<int>(phase_) + 1);
  position_ = phase_ == Phase::kRemoveReplacedKeys ? range_.file.end : start_;
  if (phase_ != Phase::kBuildFile) return {};
  if (survivors_.size() != range_.record_count) {
    return select_next_outcomes(make_error(ErrorCode::kNotFound,
                                           "the replaced records yield {} of record_count={}",
                                           survivors_.size(), range_.record_count)
                                    .value());
  }
  std::vector<Offset> offsets;
  for (const auto& [hash, offset] : std::exchange(survivors_, {})) offsets.push_back(offset);
  builder_.emplace(group_, range_.file.start, std::vector{Offset{INT64_MAX}});
  builder_->set_survivors(std::move(offsets));
  return {};
}

// A range file has only committed records, and no marker.
Result<> RangeRebuilder::add_batch(BatchView batch, bool is_compacted) {
  if (phase_ == Phase::kFindAborts) return is_compacted ? Result<>() : track_transaction(batch);
  if (phase_ != Phase::kRemoveReplacedKeys && batch.get_base_offset() >= range_.file.end) return {};
  if (phase_ == Phase::kBuildFile) return builder_.value().add_batch(batch);
  if (!is_compacted && !is_visible(batch)) return {};
  TRY(for_each_encoded_record(
      batch, [this](const Record& record, Bytes /*body*/) { add_record(record); }));
  if (survivors_.size() <= kMaxKeyCount) return {};
  return make_error(ErrorCode::kUnavailable, "the replaced records have over {} keys",
                    kMaxKeyCount);
}

Result<> RangeRebuilder::track_transaction(BatchView batch) {
  if (!batch.is_transactional()) return {};
  const auto open =
      open_transactions_.try_emplace(batch.get_producer_id(), batch.get_base_offset()).first;
  if (!batch.is_marker()) return {};
  if (TRY(parse_marker(batch)) == Decision::kAbort) abort_markers_[*open] = batch.get_base_offset();
  open_transactions_.erase(open);
  return {};
}

bool RangeRebuilder::is_visible(BatchView batch) const {
  if (!batch.is_transactional() || batch.is_marker()) return !batch.is_marker();
  const auto next = abort_markers_.upper_bound({batch.get_producer_id(), batch.get_base_offset()});
  if (next == abort_markers_.begin()) return true;
  const auto& [first, marker_offset] = *std::prev(next);
  return first.first != batch.get_producer_id() || marker_offset < batch.get_base_offset();
}

void RangeRebuilder::add_record(const Record& record) {
  if (!record.key) return;
  const std::uint64_t hash = compute_checksum(to_bytes(*record.key)).value;
  const bool is_expired =
      !record.value && record.offset < range_.first_tombstone.value_or(range_.file.end);
  if (phase_ == Phase::kSelectKeys && !is_expired) {
    survivors_[hash] = record.offset;
  } else {
    survivors_.erase(hash);
  }
}

}  // namespace vrlog::partition
