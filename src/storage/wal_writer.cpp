#include "storage/wal_writer.h"

#include <bit>

#include "base/probe.h"
#include "storage/wal_copies.h"
#include "storage/wal_end_file.h"

namespace vrlog::storage {
namespace {

// A write takes half of the queued bytes, within these limits. Copying the rest then overlaps it,
// and a node that has fallen behind its peers writes more at a time than they do.
constexpr std::size_t kMinWriteSizeLimit = 1 << 20;
constexpr std::size_t kMaxWriteSizeLimit = 4 << 20;
// A device's queue needs a descriptor for each physically contiguous part of a write, and that of a
// virtual disk can have only 256. See journal/design/batched-appends.md.
constexpr std::size_t kMaxPlainBufferSize = 64 << 10;
// Padding is a small part of a write of this size.
constexpr std::size_t kMaxDelayedSize = 4 * io::kBlockSize;

// A new huge page can take 6 ms, so small writes neither occupy nor displace a spare one.
bool is_same_kind(const AlignedBuffer& buffer, std::size_t size) {
  return (buffer.get_bytes().size() > kMaxPlainBufferSize) == (size > kMaxPlainBufferSize);
}

}  // namespace

WalWriter::WalWriter(io::EventLoop& loop, OpenWal wal, const StorageOptions& options,
                     RecordWriter& records, StorageStatistics& statistics, Callbacks callbacks)
    : loop_(loop),
      wal_(std::move(wal)),
      options_(options),
      records_(records),
      witness_(records.get_table().get_witness()),
      statistics_(statistics),
      callbacks_(std::move(callbacks)),
      summary_{.current = std::move(wal_.last_write)},
      durable_position_(wal_.head),
      marker_timer_(loop.create_timer([this] { handle_marker_timeout(); })) {
  statistics_.wal_used_bytes = wal_.head - wal_.tail;
  for (const FormatVersion version : wal_.versions) {
    last_position_by_version_[version] = wal_.head - 1;
  }
  start_marker_timer();
}

WalSequence WalWriter::append_entry(WalEntry entry, WalIndex& index) {
  add_to_queue(entries_, {std::move(entry), &index, ++last_sequence_});
  ++statistics_.wal_entry_count;
  return last_sequence_;
}

void WalWriter::relocate_entry(WalEntry entry, WalIndex& index) {
  add_to_queue(relocations_, {std::move(entry), &index});
  ++statistics_.wal_relocated_entry_count;
}

void WalWriter::add_to_queue(Queue& queue, QueuedEntry queued) {
  if (queued_size_ == 0) queue_start_time_ = loop_.get_monotonic_time();
  queued_size_ += queued.entry.frame.size();
  queue.push_back(std::move(queued));
  schedule_flush();
}

void WalWriter::discard_entries(const WalIndex& index) {
  for (Queue* queue : {&entries_, &relocations_}) {
    std::erase_if(*queue, [&](const QueuedEntry& queued) {
      if (queued.index == &index) queued_size_ -= queued.entry.frame.size();
      return queued.index == &index;
    });
  }
  schedule_flush();
}

void WalWriter::advance_tail(WalPosition tail) {
  wal_.tail = tail;
  statistics_.wal_used_bytes = wal_.head - wal_.tail;
  schedule_flush();
}

void WalWriter::expedite_marker() {
  is_marker_expedited_ = true;
  schedule_flush();
}

std::size_t WalWriter::get_max_entry_count() const {
  return std::min<std::size_t>(wal_.geometry.get_window_size() / 1024, 2048);
}

std::size_t WalWriter::get_summary_size(std::size_t head_count) const {
  return format::kEnvelopeSize + format::get_encoded_size(WalSummary{}, level_) +
         (head_count * format::get_encoded_size(WalHead{}, level_));
}

std::size_t WalWriter::get_max_entry_size() const {
  return (wal_.geometry.get_max_write_size() / io::kBlockSize * kBlockPayloadSize) -
         get_summary_size(get_max_entry_count() + 1);
}

bool WalWriter::has_version_outside(format::VersionRange range) const {
  for (const auto& [version, position] : last_position_by_version_) {
    if (!range.contains(version) && position >= wal_.tail) return true;
  }
  return std::ranges::any_of(
      entries_, [&](const QueuedEntry& queued) { return !range.contains(queued.entry.version); });
}

bool WalWriter::is_idle() const {
  return writes_.empty() &&
         (is_full_ || (entries_.empty() && relocations_.empty() && summary_.current.heads.empty()));
}

void WalWriter::schedule_flush() {
  if (std::exchange(is_flush_scheduled_, true)) return;
  loop_.defer_task(lifetime_.guard_callback([this] {
    is_flush_scheduled_ = false;
    if (!is_stopped_ && !delay_flush()) flush_queues();
  }));
}

bool WalWriter::admit_write() {
  const auto count = std::ranges::count_if(writes_, [this](const StartedWrite& write) {
    return write.has_entries && write.end > completed_position_;
  });
  if (count == 0 || (count < options_.max_wal_writes_in_flight &&
                     queued_size_ >= options_.min_overlapping_write_size)) {
    return true;
  }
  if (!overlap_.should_overlap() || count >= WalOverlapPolicy::kMaxWriteCount ||
      queued_size_ == 0 || !can_copy_write(get_write_size(queued_size_))) {
    return false;
  }
  const Duration delay =
      last_write_time_ + overlap_.get_write_interval() - loop_.get_monotonic_time();
  if (delay > Duration::zero()) delay_timer_->start_timer(delay);
  return delay <= Duration::zero();
}

bool WalWriter::delay_flush() {
  if (min_write_interval_ == Duration::zero() || is_full_ || queued_size_ == 0 ||
      queued_size_ >= kMaxDelayedSize) {
    return false;
  }
  const Duration delay = last_write_time_ + min_write_interval_ - loop_.get_monotonic_time();
  if (delay <= Duration::zero()) return false;
  hit_probe<"storage.wal_write_delayed">();
  delay_timer_->start_timer(delay);
  return true;
}

void WalWriter::flush_queues() {
  const bool was_full = std::exchange(is_full_, false);
  while (admit_write()) {
    const bool has_started = relocations_.empty()
                                 ? write_entries(entries_, wal_.geometry.get_capacity())
                                 : write_entries(relocations_, wal_.geometry.size);
    if (!has_started) break;
  }
  if (writes_.empty() && !is_full_ && (is_marker_due_ || is_marker_expedited_)) write_marker();
  if (is_full_ && !was_full) {
    hit_probe<"storage.wal_full">();
    ++statistics_.wal_full_count;
  }
  if (is_full_ != was_full) callbacks_.on_progress();
}

bool WalWriter::write_entries(Queue& queue, std::uint64_t usable_size) {
  const WalPosition space_end = wal_.tail + usable_size;
  const WalPosition window_end = completed_position_ + wal_.geometry.get_window_size();
  const std::size_t head_size = get_summary_size(1) - get_summary_size(0);
  const std::size_t max_count = std::min(queue.size(), get_max_entry_count());
  std::size_t payload_size = get_summary_size(summary_.current.heads.size());
  const std::size_t size_limit =
      std::clamp(queued_size_ / 2, kMinWriteSizeLimit, kMaxWriteSizeLimit);
  std::size_t count = 0;
  for (; count < max_count; ++count) {
    payload_size += queue[count].entry.frame.size() + head_size;
    const std::size_t write_size = get_write_size(payload_size);
    if (count == 0) is_full_ = wal_.head + write_size > space_end;
    const bool is_only_entry_in_flight = count == 0 && completed_position_ == wal_.head;
    if (wal_.head + write_size >
        (is_only_entry_in_flight ? space_end : std::min(space_end, window_end)))
      break;
    if (count > 0 && write_size > size_limit) break;
  }
  if (count > 0) start_write(queue, count);
  return count > 0;
}

void WalWriter::write_marker() {
  if (summary_.current.heads.empty()) return;
  const std::size_t size = get_write_size(get_summary_size(summary_.current.heads.size()));
  is_full_ = wal_.head + size > wal_.tail + wal_.geometry.get_capacity();
  if (is_full_) return;
  start_write(entries_, 0);
}

void WalWriter::collect_heads(const Queue& queue, std::size_t count) {
  std::vector<WalHead>& heads = summary_.current.heads;
  heads.clear();
  for (std::size_t index = 0; index < count; ++index) {
    const WalEntry& entry = queue[index].entry;
    heads.push_back({entry.group, {entry.prepared_in, entry.id}, 1});
  }
  std::ranges::sort(heads);
  std::size_t merged_count = 0;
  for (WalHead head : heads) {
    if (merged_count > 0 && heads[merged_count - 1].group == head.group &&
        heads[merged_count - 1].entry.prepared_in == head.entry.prepared_in) {
      head.entry_count += heads[--merged_count].entry_count;
    }
    heads[merged_count++] = head;
  }
  heads.resize(merged_count);
}

void WalWriter::start_write(Queue& queue, std::size_t count) {
  const WalPosition position = wal_.head;
  std::swap(summary_.previous, summary_.current);
  summary_.durable_position = completed_position_;
  summary_.record_sequence = records_.get_durable_sequence();
  summary_.current.position = position;
  collect_heads(queue, count);
  summary_frame_.truncate(0);
  format::append_frame(summary_frame_, summary_, level_);

  std::size_t entry_size = 0;
  FormatVersion version = level_;
  last_position_by_version_[version] = position;
  for (std::size_t index = 0; index < count; ++index) {
    const WalEntry& entry = queue[index].entry;
    entry_size += entry.frame.size();
    if (std::exchange(version, entry.version) != entry.version) {
      last_position_by_version_[version] = position;
    }
  }
  const std::size_t size = get_write_size(summary_frame_.size() + entry_size);
  const bool has_copy = can_copy_write(size);
  const AlignedBuffer buffer = take_buffer(has_copy ? 2 * size : size);
  SectorEncoder encoder(buffer.get_bytes().first(size));
  encoder.append_payload(summary_frame_);
  for (std::size_t index = 0; index < count; ++index, queue.pop_front()) {
    QueuedEntry& queued = queue.front();
    encoder.append_payload(queued.entry.frame);
    queued.entry.position = position;
    queued.index->add_entry(std::move(queued.entry));
  }
  encoder.finish_write(position, count > 0, wal_.geometry.salt);

  queued_size_ -= entry_size;
  wal_.head += size;
  witness_.record_wal_start(wal_.head);
  is_marker_due_ = false;
  ++statistics_.wal_write_count;
  statistics_.wal_written_bytes += size;
  statistics_.wal_used_bytes = wal_.head - wal_.tail;
  last_write_time_ = loop_.get_monotonic_time();
  writes_.push_back(
      {.end = wal_.head,
       .last_sequence = entries_.empty() ? last_sequence_ : entries_.front().sequence - 1,
       .has_entries = count > 0,
       .has_copy = has_copy,
       .wait = last_write_time_ - queue_start_time_,
       .start_time = last_write_time_,
       .buffer = buffer});
  const Buffer bytes = buffer.share_prefix(size);
  submit_parts(wal_.file, 0, wal_.geometry.size, bytes);
  if (!has_copy) return;
  ++statistics_.wal_copied_write_count;
  encode_wal_copy(bytes, wal_.geometry.salt, buffer.get_bytes().subspan(size, size));
  submit_parts(wal_.end_file, kWalCopyAreaPosition, wal_.geometry.get_copy_area_size(),
               buffer.share_prefix(2 * size).slice(size, size));
}

// A copy never replaces that of a write that is not durable yet.
bool WalWriter::can_copy_write(std::size_t size) const {
  return wal_.has_copies && size <= options_.max_copied_write_size &&
         wal_.head + size - durable_position_ <= wal_.geometry.get_copy_area_size();
}

void WalWriter::submit_parts(const std::shared_ptr<io::File>& file, std::uint64_t ring_start,
                             std::uint64_t ring_size, const Buffer& bytes) {
  for (std::size_t start = 0; start < bytes.size();) {
    const std::uint64_t ring_position = (wal_.head - bytes.size() + start) % ring_size;
    const std::size_t length =
        std::min<std::uint64_t>(bytes.size() - start, ring_size - ring_position);
    ++writes_.back().pending_part_count;
    write_bytes(file, ring_start + ring_position, bytes.slice(start, length), wal_.head,
                &WalWriter::handle_part_written);
    start += length;
  }
}

void WalWriter::write_bytes(const std::shared_ptr<io::File>& file, std::uint64_t file_position,
                            const Buffer& bytes, WalPosition end,
                            void (WalWriter::*handle_done)(WalPosition)) {
  auto on_done = [=, this](const Result<>& result) {
    if (is_stopped_) return;
    if (result) return (this->*handle_done)(end);
    if (result.error().code == ErrorCode::kNoSpace) {
      space_waiter_.schedule_retry(
          [=, this] { write_bytes(file, file_position, bytes, end, handle_done); });
    }
    callbacks_.on_error(result.error());
  };
  if (!is_stopped_)
    loop_.start_write(file, file_position, bytes, lifetime_.guard_callback(std::move(on_done)));
}

AlignedBuffer WalWriter::take_buffer(std::size_t size) {
  const auto spare = std::ranges::find_if(spare_buffers_, [&](const AlignedBuffer& buffer) {
    return buffer.get_bytes().size() >= size && is_same_kind(buffer, size) && !buffer.is_shared();
  });
  if (spare == spare_buffers_.end()) {
    return size <= kMaxPlainBufferSize ? AlignedBuffer(std::bit_ceil(size))
                                       : AlignedBuffer::create_in_huge_pages(size);
  }
  AlignedBuffer buffer = std::move(*spare);
  spare_buffers_.erase(spare);
  return buffer;
}

void WalWriter::handle_part_written(WalPosition end) {
  --std::ranges::find(writes_, end, &StartedWrite::end)->pending_part_count;
  for (StartedWrite& write : writes_) {
    if (write.pending_part_count > 0) break;
    if (write.end <= completed_position_) continue;
    completed_position_ = write.end;
    const Duration latency = loop_.get_monotonic_time() - write.start_time;
    statistics_.wal_write_latency.record_latency(latency);
    if (write.has_copy && write.has_entries) overlap_.record_write(write.wait, latency);
    const auto has_its_kind = [&](const AlignedBuffer& spare) {
      return is_same_kind(spare, write.buffer.get_bytes().size());
    };
    if (std::ranges::count_if(spare_buffers_, has_its_kind) > options_.max_wal_writes_in_flight)
      spare_buffers_.erase(std::ranges::find_if(spare_buffers_, has_its_kind));
    spare_buffers_.push_back(std::move(write.buffer));
  }
  if (queued_size_ > 0) schedule_flush();
  record_completed_writes();
}

void WalWriter::record_completed_writes() {
  advance_durable_position();
  if (is_writing_end_ || completed_position_ == durable_position_) return;
  is_writing_end_ = true;
  const std::size_t block_index = end_write_count_++ % kWalEndBlockCount;
  const WalEndLayout layout{.salt = wal_.geometry.salt, .has_copies = wal_.has_copies};
  write_bytes(wal_.end_file, block_index * io::kBlockSize,
              encode_wal_end_block(completed_position_, layout, block_index), completed_position_,
              &WalWriter::handle_end_written);
}

void WalWriter::handle_end_written(WalPosition end) {
  is_writing_end_ = false;
  recorded_position_ = end;
  record_completed_writes();
}

bool WalWriter::is_durable(const StartedWrite& write) const {
  return write.end <= (write.has_copy || !wal_.end_file ? completed_position_ : recorded_position_);
}

void WalWriter::advance_durable_position() {
  const WalPosition previous_position = durable_position_;
  for (; !writes_.empty() && is_durable(writes_.front()); writes_.pop_front()) {
    durable_position_ = writes_.front().end;
    durable_sequence_ = writes_.front().last_sequence;
  }
  if (durable_position_ == previous_position) return;
  if (queued_size_ > 0 || is_marker_due_ || is_marker_expedited_) schedule_flush();
  start_marker_timer();
  callbacks_.on_progress();
}

void WalWriter::start_marker_timer() {
  if (marker_timer_head_ != 0 || summary_.current.heads.empty()) return;
  marker_timer_head_ = wal_.head;
  marker_timer_->start_timer(options_.marker_delay);
}

void WalWriter::handle_marker_timeout() {
  if (std::exchange(marker_timer_head_, 0) != wal_.head) {
    start_marker_timer();
    return;
  }
  // One huge page is kept, because allocating it can wait for the kernel to compact memory.
  std::erase_if(spare_buffers_, [](const AlignedBuffer& buffer) {
    return buffer.get_bytes().size() != kHugePageSize;
  });
  if (spare_buffers_.size() > 1) spare_buffers_.resize(1);
  is_marker_due_ = true;
  schedule_flush();
}

}  // namespace vrlog::storage
