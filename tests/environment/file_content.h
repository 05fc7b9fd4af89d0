#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <vector>

#include "base/buffer.h"

namespace vrlog::environment {

// A sparse byte array. Copies share pages until they are written, and zero pages use no memory.
class FileContent {
 public:
  std::uint64_t get_size() const { return size_; }
  void set_size(std::uint64_t size);

  std::size_t read_at(std::uint64_t position, MutableBytes output) const;
  void write_at(std::uint64_t position, Bytes bytes);

  // Becomes equal to source. Requires that they differ only by a write of the given range.
  void share_range(const FileContent& source, std::uint64_t position, std::size_t length);

 private:
  static constexpr std::size_t kPageSize = 4096;
  using Page = std::array<std::uint8_t, kPageSize>;
  static constexpr Page kZeroPage{};

  void write_page(std::size_t page_index, std::size_t page_offset, Bytes bytes);

  // A null page holds zeros. So do all bytes past size_.
  std::vector<std::shared_ptr<Page>> pages_;
  std::uint64_t size_ = 0;
};

}  // namespace vrlog::environment
