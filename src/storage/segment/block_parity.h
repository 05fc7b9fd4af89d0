#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "base/buffer.h"

// The trailer of a block: a code that corrects one burst of damage as long as its parity, which is
// an eighth of the block and at most 4 KiB. docs/internals/segments.md gives the encoding. In this
// file, the data of a block is everything before the trailer.
namespace vrlog::storage {

// The size of a block, and of its data, is a multiple of this.
inline constexpr std::size_t kBlockWordSize = 8;

// Returns the size of the smallest block that holds data_size bytes.
std::size_t get_block_size(std::size_t data_size);
// block_size is at least 8 words.
std::size_t get_data_size(std::size_t block_size);

// Computes the trailer of block. No occurrence of marker, which has 4 bytes, ends in the parity.
void write_trailer(MutableBytes block, std::string_view marker);
bool has_valid_trailer(Bytes block);

// Returns the unverified size of the block that ends where bytes end.
std::size_t read_size_in_trailer(Bytes bytes);
// Returns the first block size above min_size for which bytes hold the last word of a trailer.
std::optional<std::size_t> find_trailer_end(Bytes bytes, std::size_t min_size);

// Tries each burst that explains the trailer, until is_intact accepts the corrected data of block.
// Returns false, with block unchanged, if it accepts none. It does not correct the trailer.
bool correct_burst(MutableBytes block, absl::FunctionRef<bool()> is_intact);
// The same for a few short bursts in different columns of the parity, within a bound on the work.
bool correct_scattered_bursts(MutableBytes block, absl::FunctionRef<bool()> is_intact);

}  // namespace vrlog::storage
