#include "replica/transfer/range_copier.h"

#include <algorithm>

namespace vrlog::replica {

void RangeCopier::copy_file(const format::RangeFile& file, std::vector<NodeId> donors,
                            vsr::RangeStore::Callback on_done, bool should_combine) {
  file_ = file;
  position_ = failure_count_ = 0;
  donors_ = std::move(donors);
  damaged_donors_.clear();
  should_combine_ = should_combine;
  on_done_ = std::move(on_done);
  request_blocks();
}

void RangeCopier::request_blocks() {
  const auto on_reply = [this](const Result<ReadRangeFile::Reply>& reply) {
    reply ? import_blocks(reply->blocks) : handle_donor_error(reply.error());
  };
  const auto on_acquired = [this, on_reply](TransferLimiter::Permit permit) {
    if (store_.has_file(file_)) return finish_copy({});
    permit_ = std::move(permit);
    const ReadRangeFile arguments{file_, position_,
                                  static_cast<std::uint32_t>(context_.options.transfer_chunk_size)};
    context_.caller.call_replica(donors_.front(), group_, arguments,
                                 lifetime_.guard_callback(on_reply));
  };
  permit_.reset();
  limiter_.acquire_permit(lifetime_.guard_callback(on_acquired));
}

void RangeCopier::handle_donor_error(const Error& error) {
  if (error.cause == ErrorCause::kDamagedRecords) damaged_donors_.insert(donors_.front());
  if (++failure_count_ < donors_.size()) {
    std::ranges::rotate(donors_, std::next(donors_.begin()));
    return request_blocks();
  }
  collect_damaged_bytes(should_combine_ ? damaged_donors_ : std::set<NodeId>(), {}, error);
}

void RangeCopier::collect_damaged_bytes(std::set<NodeId> donors, std::vector<Buffer> copies,
                                        Error error) {
  if (donors.size() + copies.size() < 2) return finish_copy(tl::make_unexpected(std::move(error)));
  if (donors.empty()) {
    auto on_combined = [this, error = std::move(error)](const Result<Buffer>& block) {
      block ? import_blocks(*block) : finish_copy(tl::make_unexpected(error));
    };
    return store_.combine_blocks(std::move(copies),
                                 lifetime_.guard_callback(std::move(on_combined)));
  }
  const NodeId donor = donors.extract(donors.begin()).value();
  auto on_reply = [=, this](const Result<ReadRangeFile::Reply>& reply) mutable {
    if (reply && !reply->blocks.empty()) {
      limiter_.charge_bytes(reply->blocks.size());
      copies.push_back(reply->blocks);
    }
    collect_damaged_bytes(std::move(donors), std::move(copies), std::move(error));
  };
  context_.caller.call_replica(donor, group_,
                               ReadRangeFile{file_, position_, ReadRangeFile::kDamagedBytes},
                               lifetime_.guard_callback(std::move(on_reply)));
}

void RangeCopier::import_blocks(const Buffer& blocks) {
  limiter_.charge_bytes(blocks.size());
  context_.statistics.transferred_bytes += blocks.size();
  failure_count_ = 0;
  damaged_donors_.clear();
  store_.import_blocks(file_, std::exchange(position_, position_ + blocks.size()), blocks,
                       lifetime_.guard_callback([this](const Result<>& result) {
                         if (!result || position_ >= file_.size) return finish_copy(result);
                         request_blocks();
                       }));
}

void RangeCopier::finish_copy(Result<> result) {
  permit_.reset();
  std::exchange(on_done_, nullptr)(std::move(result));
}

}  // namespace vrlog::replica
