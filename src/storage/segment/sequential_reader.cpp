#include "storage/segment/sequential_reader.h"

#include "base/probe.h"
#include "storage/aligned_buffer.h"

namespace vrlog::storage {
namespace {

constexpr std::size_t round_up_to_block(std::size_t size) {
  return (size + io::kBlockSize - 1) / io::kBlockSize * io::kBlockSize;
}

}  // namespace

Result<SequentialReader> SequentialReader::open_file(io::Disk& disk, const std::string& path,
                                                     std::uint64_t position,
                                                     std::size_t expected_size, ReadMethod method) {
  SequentialReader reader;
  auto file = disk.open_file(path, {.is_direct = method.is_direct, .should_read_ahead = false});
  if (!file && file.error().code == ErrorCode::kNotFound) return reader;
  reader.file_ = TRY(std::move(file));
  reader.method_ = method;
  reader.position_ = method.is_direct ? position % io::kBlockSize : 0;
  reader.file_position_ = position - reader.position_;
  reader.readable_end_ =
      std::max(reader.file_->get_size().value_or(0), position) - reader.file_position_;
  reader.expected_end_ = std::min(reader.position_ + expected_size, reader.readable_end_);
  reader.reserve_memory(reader.expected_end_);
  return reader;
}

void SequentialReader::reserve_memory(std::size_t size) {
  if (size <= memory_.size()) return;
  size = round_up_to_block(size);
  // The device request of a direct read into a huge page has one segment.
  SharedBytes buffer = method_.is_direct ? AlignedBuffer::create_in_huge_pages(size).get_memory()
                                         : allocate_bytes(size);
  std::copy_n(memory_.data(), end_, buffer.get());
  memory_ = {buffer.get(), size};
  buffer_ = std::move(buffer);
}

void SequentialReader::read_until(std::size_t needed_end) {
  const std::size_t max_end = std::min(std::max(needed_end, expected_end_), readable_end_);
  reserve_memory(max_end);
  while (end_ < std::min(needed_end, readable_end_)) {
    const std::uint64_t position = file_position_ + end_;
    const std::size_t size =
        std::min(max_end - end_, has_failed_ ? kSegmentSectorSize - (position % kSegmentSectorSize)
                                             : method_.step_size);
    const Result<std::size_t> count = file_->read_at(
        position, memory_.subspan(end_, method_.is_direct ? round_up_to_block(size) : size));
    end_ += count.value_or(0);
    if (!count) hit_probe<"segment.read_error">();
    if (count ? *count < size : std::exchange(has_failed_, true) || method_.is_direct) {
      readable_end_ = end_;
    }
  }
}

}  // namespace vrlog::storage
