#include "replica/transfer/range_transfer.h"

#include <algorithm>

namespace vrlog::replica {
namespace {

using format::RangeFile;

vsr::CommittedRanges make_donor_ranges(std::vector<RangeFile> files, Offset donor_start,
                                       std::uint64_t revision) {
  vsr::CommittedRanges ranges{std::move(files), donor_start, revision};
  for (const RangeFile& file : ranges.files) {
    ranges.end = std::max(ranges.end, file.end);
    ranges.revision = std::max(ranges.revision, file.revision);
  }
  return ranges;
}

bool has_records_below(vsr::RecordStore& records, Offset end) {
  const vsr::RangeStore& store = records.get_range_store();
  return records.get_stored_range().start < end ||
         std::ranges::any_of(
             store.list_files(),
             [&](const RangeFile& file) { return file.end <= end && store.has_file(file); });
}

// Retention changes no revision, so its result is the applied files without those below end. The
// caller adopts the donor's ranges in the same task, which protects the other records again.
void discard_expired_records(vsr::RecordStore& records, Offset end) {
  vsr::RangeStore& store = records.get_range_store();
  std::vector<RangeFile> files = store.list_files();
  std::erase_if(files, [end](const RangeFile& file) { return file.end <= end; });
  store.adopt_donor_ranges({std::move(files), end, store.get_end_and_revision().second});
  if (end > records.get_stored_range().start) records.discard_records(end);
}

}  // namespace

RangeTransfer::RangeTransfer(ReplicaContext& context, TransferLimiter& limiter,
                             const vsr::Replica& protocol, vsr::RecordStore& records, NodeId donor)
    : context_(context),
      protocol_(protocol),
      records_(records),
      donor_(donor),
      copier_(context, limiter, group_, store_) {}

void RangeTransfer::copy_files(Offset donor_start, vsr::RangeStore::Callback on_done) {
  donor_start_ = donor_start;
  on_done_ = std::move(on_done);
  // Raising the start of the segments beyond their end drops the batches that are not written yet.
  const vsr::OffsetRange stored = records_.get_stored_range();
  if (stored.start == stored.end || stored.end >= donor_start) return read_revision();
  store_.sync_replaced_records(lifetime_.guard_callback([this] { read_revision(); }));
}

// A command that leaves no file raises the revision too, and only this reply has it.
void RangeTransfer::read_revision() {
  const bool replaces_segments =
      records_.get_retained_start() < std::min(donor_start_, protocol_.get_applied_end_offset());
  if (!replaces_segments && store_.is_empty() && store_.get_end_and_revision().second == 0)
    return list_files(0);
  const auto on_reply = [this](const Result<SalvageRecords::Reply>& reply) {
    if (!reply) return finish_transfer(tl::make_unexpected(reply.error()));
    const std::uint64_t revision = reply->revision;
    const Offset low_watermark = std::min(reply->stored.start, donor_start_);
    if (revision <= store_.get_end_and_revision().second ||
        !has_records_below(records_, low_watermark))
      return list_files(revision);
    verifier_.list_range_files(
        donor_, [this, revision, low_watermark](Result<std::vector<RangeFile>> files) {
          if (!files) return finish_transfer(tl::make_unexpected(files.error()));
          // During an undo delay, the donor's files still have records below its low watermark.
          const auto absent = std::ranges::find_if(
              *files, [this](const RangeFile& file) { return !store_.has_file(file); });
          discard_expired_records(records_, absent == files->end()
                                                ? low_watermark
                                                : std::min(low_watermark, absent->start));
          copy_next_file(make_donor_ranges(*std::move(files), donor_start_, revision));
        });
  };
  context_.caller.call_replica(donor_, group_, SalvageRecords{Offset{INT64_MAX}},
                               lifetime_.guard_callback(on_reply));
}

void RangeTransfer::list_files(std::uint64_t revision) {
  verifier_.list_range_files(donor_, [this, revision](Result<std::vector<RangeFile>> files) {
    if (!files) return finish_transfer(tl::make_unexpected(files.error()));
    copy_next_file(make_donor_ranges(*std::move(files), donor_start_, revision));
  });
}

void RangeTransfer::copy_next_file(vsr::CommittedRanges ranges) {
  std::vector<RangeFile> files = ranges.files;
  are_ranges_adopted_ = store_.adopt_donor_ranges(std::move(ranges));
  std::erase_if(files, [this](const RangeFile& file) { return store_.has_file(file); });
  if (!files.empty()) {
    const Offset replaced_end = std::min(files.front().start, donor_start_);
    if (replaced_end > records_.get_stored_range().start) records_.discard_records(replaced_end);
  }
  if (const auto failure = std::exchange(failure_, std::nullopt);
      failure && std::ranges::count(files, failure->first) > 0)
    return finish_transfer(tl::make_unexpected(failure->second));
  std::erase_if(files, [this](const RangeFile& file) { return skipped_files_.contains(file); });
  if (files.empty()) return finish_transfer({});
  std::vector<NodeId> donors{donor_};
  for (const format::Member& member : protocol_.get_membership().members) {
    if (member.node != donor_ && member.node != context_.options.node_id)
      donors.push_back(member.node);
  }
  copier_.copy_file(files.front(), std::move(donors),
                    std::bind_front(&RangeTransfer::handle_copy_result, this, files.front()));
}

// A member goes on without a file that nobody supplies, as it would with the log: it keeps the
// replaced records, which may be the last copy. A learner would take the place of a member that may
// have the file on an absent disk.
void RangeTransfer::handle_copy_result(const RangeFile& file, const Result<>& result) {
  if (result) return read_revision();
  if (are_ranges_adopted_ && copier_.get_damaged_donors().contains(donor_) &&
      protocol_.get_membership().contains(protocol_.get_durable_state().identity)) {
    skipped_files_.insert(file);
    return store_.sync_replaced_records(lifetime_.guard_callback([this] { read_revision(); }));
  }
  failure_.emplace(file, result.error());
  read_revision();
}

}  // namespace vrlog::replica
