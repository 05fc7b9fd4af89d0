#include "replica/transfer/range_copier.h"

#include <algorithm>

namespace vrlog::replica {

void RangeCopier::copy_file(const format::RangeFile& file, std::vector<NodeId> donors,
                            vsr::RangeStore::Callback on_done) {
  file_ = file;
  position_ = failure_count_ = 0;
  donors_ = std::move(donors);
  on_done_ = std::move(on_done);
  request_blocks();
}

void RangeCopier::copy_all_files(NodeId donor, vsr::RangeStore::Callback on_done) {
  auto on_listed = [this, donor, on_done = std::move(on_done)](
                       Result<std::vector<format::RangeFile>> files) mutable {
    if (!files) return on_done(tl::make_unexpected(files.error()));
    std::erase_if(*files, [this](const auto& file) { return store_.has_file(file); });
    copy_listed_files(*std::move(files), donor, std::move(on_done));
  };
  verifier_.list_range_files(donor, std::move(on_listed));
}

// A pass replaces the oldest files first, so the copy starts with the newest.
void RangeCopier::copy_listed_files(std::vector<format::RangeFile> files, NodeId donor,
                                    vsr::RangeStore::Callback on_done) {
  if (files.empty()) return on_done({});
  const format::RangeFile file = files.back();
  files.pop_back();
  copy_file(file, {donor},
            [this, donor, files = std::move(files),
             on_done = std::move(on_done)](const Result<>& result) mutable {
              if (!result) return on_done(result);
              copy_listed_files(std::move(files), donor, std::move(on_done));
            });
}

void RangeCopier::request_blocks() {
  const auto on_reply = [this](const Result<ReadRangeFile::Reply>& reply) {
    if (reply) return import_blocks(reply->blocks);
    if (++failure_count_ == donors_.size()) return finish_copy(tl::make_unexpected(reply.error()));
    std::ranges::rotate(donors_, std::next(donors_.begin()));
    request_blocks();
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

void RangeCopier::import_blocks(const Buffer& blocks) {
  limiter_.charge_bytes(blocks.size());
  context_.statistics.transferred_bytes += blocks.size();
  failure_count_ = 0;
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
