#pragma once

#include <map>
#include <optional>

#include "io/disk.h"

namespace vrlog::storage {

// Fills the bytes that a read could not deliver. Unlike 0, it is not valid padding.
inline constexpr std::uint8_t kUnreadableByte = 0xa5;

// The blocks that a series of reads could not deliver.
//
// Absent and damaged bytes are lost. Unreadable bytes may be intact, so a caller may draw a
// conclusion from their loss only after confirm_bad_blocks has succeeded.
class ReadErrors {
 public:
  // Records the result of a read that started at position, or of one block if it is an error.
  void record_read(const std::string& path, std::uint64_t position,
                   const Result<std::size_t>& size);

  std::size_t get_block_count() const { return errors_.size(); }
  // Returns the error of an unreadable block that overlaps the bytes [start, end) of path, or null.
  const Error* find_error(const std::string& path, std::uint64_t start = 0,
                          std::uint64_t end = UINT64_MAX) const;
  // Returns kIo unless each block stays unreadable for several seconds in which the device serves
  // another block. Blocks for that time, unless no read has failed.
  Result<> confirm_bad_blocks(io::Disk& disk) const;

 private:
  // A path, and the position of a block in it.
  using Block = std::pair<std::string, std::uint64_t>;

  std::map<Block, Error> errors_;
  std::optional<Block> readable_block_;
};

}  // namespace vrlog::storage
