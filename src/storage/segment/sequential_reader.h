#pragma once

#include "io/disk.h"

namespace vrlog::storage {

// The unit in which a read error is isolated.
inline constexpr std::size_t kSegmentSectorSize = 512;

struct ReadMethod {
  // Bypasses the page cache.
  bool is_direct = false;
  // The size of each device read, a multiple of io::kBlockSize. A WAL write waits in the device for
  // the reads before it. The kernel's read-ahead would make those megabytes.
  std::size_t step_size = std::size_t{256} << 10U;
};

// Reads a file from a position, in steps, and only as far as the caller asks. It blocks.
class SequentialReader {
 public:
  // No step reads beyond the first expected_size bytes unless the caller asks for more. A missing
  // file is empty.
  static Result<SequentialReader> open_file(io::Disk& disk, const std::string& path,
                                            std::uint64_t position, std::size_t expected_size,
                                            ReadMethod method);

  // Before the first skip_bytes, returns how much of expected_size the file has.
  std::size_t get_expected_size() const { return expected_end_ - position_; }
  // Returns the next size bytes, or those before the end of the file or an unreadable sector.
  // They are valid until the next call.
  Bytes peek_bytes(std::size_t size) {
    if (position_ + size > end_) read_until(position_ + size);
    return memory_.subspan(position_, std::min(size, std::max(end_, position_) - position_));
  }
  void skip_bytes(std::size_t size) { position_ += size; }
  bool has_failed() const { return has_failed_; }

 private:
  void reserve_memory(std::size_t size);
  void read_until(std::size_t needed_end);

  std::unique_ptr<io::File> file_;
  ReadMethod method_;
  std::shared_ptr<std::uint8_t[]> buffer_;
  // The bytes of buffer_. They mirror the file from file_position_.
  MutableBytes memory_;
  std::uint64_t file_position_ = 0;
  // These four count from file_position_. The bytes below end_ have been read, and none from
  // readable_end_ on can be.
  std::size_t position_ = 0;
  std::size_t end_ = 0;
  std::size_t expected_end_ = 0;
  std::size_t readable_end_ = 0;
  // After a failure, a direct reader stops, and a buffered one continues sector by sector.
  bool has_failed_ = false;
};

}  // namespace vrlog::storage
