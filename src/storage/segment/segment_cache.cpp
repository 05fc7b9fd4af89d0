#include "storage/segment/segment_cache.h"

namespace vrlog::storage {
namespace {

constexpr std::size_t kMaxConcurrentWriteCount = 4;
// Bounds the system calls for logs with little traffic. Their batches are durable in the WAL.
constexpr int kMaxWritersPerInterval = 256;
constexpr std::size_t kMaxSmallBlockSize = 8 << 10;

}  // namespace

void CacheItem::leave_account() {
  if (account_ == nullptr) return;
  --account_->item_count_;
  std::exchange(account_, nullptr)->size_ -= size_;
  unlink();
}

void MemoryAccount::charge_item(CacheItem& item, MonotonicTime now) {
  item.leave_account();
  item.account_ = this;
  item.charged_at_ = now;
  items_.push_back(item);
  size_ += item.size_;
  ++item_count_;
}

void MemoryAccount::evict_items(std::size_t max_size, MonotonicTime min_time) {
  while (!items_.empty() && (size_ > max_size || items_.front().charged_at_ < min_time)) {
    Task evict = std::move(items_.front().evict_);
    evict();
  }
}

SegmentCache::SegmentCache(io::EventLoop& loop, SegmentOptions options,
                           Function<void(std::size_t)> on_write,
                           Function<void(const Error&)> on_no_space)
    : loop_(loop),
      options_(options),
      on_write_(std::move(on_write)),
      on_no_space_(std::move(on_no_space)),
      timer_(loop.create_timer([this] { handle_timer(); })) {}

void SegmentCache::report_write(std::size_t size) {
  if (on_write_) on_write_(size);
}

void SegmentCache::charge_written_block(CacheItem& block) {
  written_.charge_item(block, loop_.get_monotonic_time());
  start_timer();
}

void SegmentCache::charge_read_ahead(CacheItem& range) {
  read_ahead_.evict_items(options_.tail_cache_size);
  read_ahead_.charge_item(range, loop_.get_monotonic_time());
  start_timer();
}

void SegmentCache::charge_index(CacheItem& index) {
  indexes_.evict_items(options_.index_cache_size);
  indexes_.charge_item(index);
}

// The rest of the write buffer absorbs the appends that arrive while the disk is busy. Small blocks
// belong to logs with little traffic, which need less of that, and whose writes would be tiny.
bool SegmentCache::has_write_pressure() const {
  const std::size_t quarter = options_.write_buffer_size / 4;
  return unwritten_.get_size() >
         std::clamp(unwritten_.get_item_count() * kMaxSmallBlockSize, quarter, 3 * quarter);
}

void SegmentCache::schedule_write(WriteTrigger& writer, bool is_due, std::size_t unwritten_size) {
  if (writer.is_linked() && writer.is_due) return;
  if (is_due) {
    writer.unlink();
    writer.is_due = true;
    due_writers_.push_back(writer);
  } else {
    // write_interval reaches all writers in turn, whatever their size.
    waiting_writers_.add_writer(writer, defers_small_writes_ ? unwritten_size : 0);
  }
  start_timer();
}

bool SegmentCache::promote_waiting_writer() {
  WriteTrigger* writer = waiting_writers_.find_first_writer();
  if (writer != nullptr) schedule_write(*writer, true);
  return writer != nullptr;
}

void SegmentCache::wait_for_space(SpaceTrigger& trigger) {
  if (!trigger.is_linked()) space_triggers_.push_back(trigger);
  start_timer();
}

bool SegmentCache::run_space_trigger() {
  if (!can_run_space_trigger()) return false;
  SpaceTrigger& trigger = space_triggers_.front();
  space_triggers_.pop_front();
  trigger.callback();
  return can_run_space_trigger();
}

void SegmentCache::enforce_limits() {
  written_.evict_items(options_.tail_cache_size);
  start_writes();
}

bool SegmentCache::detect_overload(std::size_t unwritten_size) {
  // Write pressure alone is no proof: the carried batches of slow logs cause it all the time.
  if (has_write_pressure() &&
      unwritten_size * (due_writers_.size() + 1) >= options_.write_buffer_size / 16)
    overload_end_ = loop_.get_monotonic_time() + options_.overload_duration;
  return is_overloaded();
}

void SegmentCache::report_processor_shortage() {
  processor_shortage_end_ = overload_end_ = loop_.get_monotonic_time() + options_.overload_duration;
}

Permit SegmentCache::acquire_compression_permit() const {
  if (loop_.get_monotonic_time() < processor_shortage_end_) return nullptr;
  return compression_permits_.acquire_permit(options_.overload_compression_count);
}

Permit SegmentCache::acquire_file_permit() const {
  return file_permits_.acquire_permit(options_.max_open_files);
}

void SegmentCache::start_timer() {
  if (!std::exchange(is_timer_running_, true)) timer_->start_timer(options_.write_interval);
}

void SegmentCache::handle_timer() {
  is_timer_running_ = false;
  const int max_count = defers_small_writes_ ? 0 : kMaxWritersPerInterval;
  for (int count = 0; count < max_count && promote_waiting_writer();) ++count;
  start_writes();
  const MonotonicTime min_time = loop_.get_monotonic_time() - options_.tail_lifetime;
  written_.evict_items(options_.tail_cache_size, min_time);
  read_ahead_.evict_items(options_.tail_cache_size, min_time);
  if (written_.get_size() + read_ahead_.get_size() > 0 || !due_writers_.empty() ||
      !space_triggers_.empty())
    start_timer();
}

void SegmentCache::start_writes() {
  if (can_run_space_trigger()) space_job_.start_job();
  const bool has_pressure = has_write_pressure();
  // A second write compresses while the first waits for the device, which often avoids the
  // pressure.
  const std::size_t paced_write_count =
      unwritten_.get_size() > options_.write_buffer_size / 8 ? 2 : 1;
  const std::size_t max_write_count = has_pressure ? kMaxConcurrentWriteCount : paced_write_count;
  while (Permit permit = write_permits_.acquire_permit(max_write_count)) {
    // If busy logs keep the buffer full, only a write of its own lets a slow log continue.
    if (due_writers_.empty() ? has_pressure : is_backlogged()) promote_waiting_writer();
    if (due_writers_.empty()) return;
    WriteTrigger& writer = due_writers_.front();
    due_writers_.pop_front();
    writer.callback(std::move(permit));
  }
}

}  // namespace vrlog::storage
