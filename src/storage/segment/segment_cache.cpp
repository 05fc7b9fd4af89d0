#include "storage/segment/segment_cache.h"

namespace vrlog::storage {

void CacheItem::leave_account() {
  if (account_ == nullptr) return;
  std::exchange(account_, nullptr)->size_ -= size_;
  unlink();
}

void MemoryAccount::charge_item(CacheItem& item, MonotonicTime now) {
  item.leave_account();
  item.account_ = this;
  item.charged_at_ = now;
  items_.push_back(item);
  size_ += item.size_;
}

void MemoryAccount::evict_items(std::size_t max_size, MonotonicTime min_time) {
  while (!items_.empty() && (size_ > max_size || items_.front().charged_at_ < min_time)) {
    Task evict = std::move(items_.front().evict_);
    evict();
  }
}

SegmentCache::SegmentCache(io::EventLoop& loop, SegmentOptions options)
    : loop_(loop), options_(options), timer_(loop.create_timer([this] { handle_timer(); })) {}

void SegmentCache::charge_written_block(CacheItem& block) {
  written_.charge_item(block, loop_.get_monotonic_time());
  start_timer();
}

void SegmentCache::charge_index(CacheItem& index) {
  indexes_.evict_items(options_.index_cache_size);
  indexes_.charge_item(index);
}

void SegmentCache::schedule_write(WriteTrigger& writer) {
  if (writer.is_linked()) return;
  writers_.push_back(writer);
  start_timer();
}

void SegmentCache::enforce_limits() {
  written_.evict_items(options_.tail_cache_size);
  // The other three quarters absorb the appends that arrive while the disk is busy.
  if (unwritten_.get_size() > options_.write_buffer_size / 4) start_writes();
}

std::shared_ptr<void> SegmentCache::acquire_file_permit() const {
  return get_open_file_count() < options_.max_open_files ? file_permit_ : nullptr;
}

void SegmentCache::start_timer() {
  if (!std::exchange(is_timer_running_, true)) timer_->start_timer(options_.write_interval);
}

void SegmentCache::handle_timer() {
  is_timer_running_ = false;
  start_writes();
  written_.evict_items(options_.tail_cache_size,
                       loop_.get_monotonic_time() - options_.tail_lifetime);
  if (written_.get_size() > 0) start_timer();
}

void SegmentCache::start_writes() {
  while (!writers_.empty()) {
    WriteTrigger& writer = writers_.front();
    writers_.pop_front();
    writer.callback();
  }
}

}  // namespace vrlog::storage
