#include "partition/compaction/spill_store.h"

#include "base/checksum.h"
#include "base/probe.h"

namespace vrlog::partition {
namespace {

// A WAL write waits in the device for about this many bytes.
constexpr std::uint64_t kWriteBackSize = 256 << 10;

}  // namespace

Result<> SpillStore::add_item(io::Disk& disk, std::size_t bucket_index, Bytes head, Bytes tail) {
  if (bucket_index >= buckets_.size()) buckets_.resize(bucket_index + 1);
  std::vector<std::uint8_t>& items = buckets_[bucket_index].items;
  used_size_ -= items.capacity();
  items.insert(items.end(), head.begin(), head.end());
  items.insert(items.end(), tail.begin(), tail.end());
  used_size_ += items.capacity();
  return used_size_ > memory_size_ ? write_buckets(disk) : Result<>();
}

Result<> SpillStore::write_buckets(io::Disk& disk) {
  hit_probe<"partition.compaction_spilled">();
  TRY(check_space_(disk, used_size_));
  std::uint64_t written_back_size = file_size_;
  for (Bucket& bucket : buckets_) {
    const std::vector<std::uint8_t> items = std::exchange(bucket.items, {});
    if (items.empty()) continue;
    TRY(file_->write_at(file_size_, items));
    bucket.chunks.push_back({file_size_, items.size(), compute_checksum(items)});
    file_size_ += items.size();
    if (file_size_ - written_back_size < kWriteBackSize) continue;
    TRY(file_->write_back(written_back_size, file_size_ - written_back_size));
    written_back_size = file_size_;
  }
  used_size_ = 0;
  return {};
}

Result<> SpillStore::visit_bucket(std::size_t bucket_index,
                                  absl::FunctionRef<bool(Bytes)> visitor) {
  if (bucket_index >= buckets_.size()) return {};
  BufferBuilder items;
  for (const Chunk& chunk : buckets_[bucket_index].chunks) {
    items.truncate(0);
    items.extend(chunk.size);
    if (TRY(file_->read_at(chunk.position, items)) < chunk.size ||
        compute_checksum(items) != chunk.checksum) {
      return make_error(ErrorCode::kCorruption, "the scratch file is damaged at position={}",
                        chunk.position);
    }
    if (!visitor(items)) return {};
  }
  visitor(buckets_[bucket_index].items);
  return {};
}

Result<> SpillStore::clear_buckets() {
  buckets_.clear();
  used_size_ = 0;
  return std::exchange(file_size_, 0) > 0 ? file_->set_size(0) : Result<>();
}

}  // namespace vrlog::partition
