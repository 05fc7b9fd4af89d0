#include "storage/segment/block_parity.h"

#include <boost/endian/conversion.hpp>

#include <array>
#include <bit>
#include <vector>

#include "base/checksum.h"

namespace vrlog::storage {
namespace {

using Word = std::uint64_t;

constexpr std::size_t kMaxRowLength = 512;
constexpr std::size_t kWordsPerParityWord = 8;
// The last word has the block's word count, the locator and the mask, from its lowest bit.
constexpr unsigned kFieldBitCount = 24;
constexpr Word kFieldMask = (Word{1} << kFieldBitCount) - 1;

Word load_word(Bytes block, std::size_t index) {
  return boost::endian::load_little_u64(block.data() + (index * kBlockWordSize));
}

void store_word(MutableBytes block, std::size_t index, Word word) {
  boost::endian::store_little_u64(block.data() + (index * kBlockWordSize), word);
}

Word repeat_mask(Word mask) { return mask * 0x0001'0001'0001'0001U; }

// The words of the data, and then those of the parity, form rows of row_length words. The parity
// makes the XOR of each column zero.
struct Shape {
  explicit Shape(std::size_t block_size)
      : last_index((block_size / kBlockWordSize) - 1),
        row_length(std::min((last_index + 1) / kWordsPerParityWord, kMaxRowLength)),
        data_length(last_index - row_length) {}

  std::size_t last_index;
  std::size_t row_length;
  std::size_t data_length;
};

// The columns show which bits a burst has changed, and the locator shows in which rows.
class DataSummary {
 public:
  DataSummary(Bytes block, const Shape& shape) : row_length_(shape.row_length) {
    for (std::size_t start = 0; start < shape.data_length; start += row_length_) {
      const std::size_t length = std::min(row_length_, shape.data_length - start);
      Word sum = 0;
#pragma GCC unroll 4
      for (std::size_t column = 0; column < length; ++column) {
        const Word word = load_word(block, start + column);
        columns_[column] ^= word;
        sum += word;
      }
      row_sums_.push_back(sum);
      toggle_row(row_sums_.size() - 1);
    }
  }

  // Returns the XOR of the original data words in the column of the word at index.
  Word get_column(std::size_t index) const { return columns_[index % row_length_]; }
  Word get_locator() const { return locator_ & kFieldMask; }

  void update_locator(std::size_t index, Word old_word, Word new_word) {
    const std::size_t row = index / row_length_;
    toggle_row(row);
    row_sums_[row] += new_word - old_word;
    toggle_row(row);
  }

 private:
  void toggle_row(std::size_t row) {
    std::array<std::uint8_t, kBlockWordSize> sum{};
    store_word(sum, 0, row_sums_[row]);
    locator_ ^= compute_checksum(sum, Checksum{row}).value;
  }

  std::size_t row_length_;
  std::array<Word, kMaxRowLength> columns_{};
  std::vector<Word> row_sums_;
  Word locator_ = 0;
};

Word make_last_word(const Shape& shape, const DataSummary& summary, Word mask) {
  return (shape.last_index + 1) | (summary.get_locator() << kFieldBitCount) |
         (mask << (2 * kFieldBitCount));
}

Word read_mask(Bytes block, const Shape& shape) {
  return load_word(block, shape.last_index) >> (2 * kFieldBitCount);
}

// Returns the bits that differ from the parity, by column.
std::array<Word, kMaxRowLength> compute_syndrome(Bytes block, const Shape& shape,
                                                 const DataSummary& summary) {
  const Word mask = repeat_mask(read_mask(block, shape));
  std::array<Word, kMaxRowLength> syndrome{};
  for (std::size_t index = shape.data_length; index < shape.last_index; ++index)
    syndrome[index % shape.row_length] = load_word(block, index) ^ mask ^ summary.get_column(index);
  return syndrome;
}

// Adjacent columns whose syndrome is not 0.
struct ColumnRun {
  std::size_t start = 0;
  std::size_t length = 0;
};

// Applies parts of the syndrome to the data of a damaged block.
class Corrector {
 public:
  Corrector(MutableBytes block, absl::FunctionRef<bool()> is_intact)
      : block_(block), is_intact_(is_intact) {}

  const Shape& get_shape() const { return shape_; }
  bool is_corrected() const { return summary_.get_locator() == locator_ && is_intact_(); }

  // Returns whether it has changed the word.
  bool toggle_word(std::size_t index) {
    const Word difference = syndrome_[index % shape_.row_length];
    if (index >= shape_.data_length || difference == 0) return false;
    const Word word = load_word(block_, index);
    store_word(block_, index, word ^ difference);
    summary_.update_locator(index, word, word ^ difference);
    return true;
  }

  std::vector<ColumnRun> list_runs() const {
    std::vector<ColumnRun> runs;
    for (std::size_t column = 0; column < shape_.row_length; ++column) {
      if (syndrome_[column] == 0) continue;
      if (column == 0 || syndrome_[column - 1] == 0) runs.push_back({.start = column});
      ++runs.back().length;
    }
    return runs;
  }

  // Tries each of runs in each row, also in those of the parity.
  bool place_runs(std::span<const ColumnRun> runs) {
    if (runs.empty()) return is_corrected();
    const ColumnRun run = runs.front();
    for (std::size_t start = run.start; start < shape_.last_index; start += shape_.row_length) {
      for (std::size_t index = start; index < start + run.length; ++index) toggle_word(index);
      if (place_runs(runs.subspan(1))) return true;
      for (std::size_t index = start; index < start + run.length; ++index) toggle_word(index);
    }
    return false;
  }

 private:
  MutableBytes block_;
  absl::FunctionRef<bool()> is_intact_;
  Shape shape_{block_.size()};
  DataSummary summary_{block_, shape_};
  std::array<Word, kMaxRowLength> syndrome_ = compute_syndrome(block_, shape_, summary_);
  Word locator_ = (load_word(block_, shape_.last_index) >> kFieldBitCount) & kFieldMask;
};

}  // namespace

std::size_t get_block_size(std::size_t data_size) {
  std::size_t size = std::max(data_size / kBlockWordSize, kWordsPerParityWord) * kBlockWordSize;
  while (get_data_size(size) < data_size) size += kBlockWordSize;
  return size;
}

std::size_t get_data_size(std::size_t block_size) {
  return Shape(block_size).data_length * kBlockWordSize;
}

void write_trailer(MutableBytes block, std::string_view marker) {
  const Shape shape(block.size());
  const DataSummary summary(block, shape);
  const std::size_t search_start = get_data_size(block.size()) - (marker.size() - 1);
  // The first position excludes at most 256 masks, and each other position at most one.
  for (Word mask = 0; mask <= UINT16_MAX; ++mask) {
    for (std::size_t index = shape.data_length; index < shape.last_index; ++index)
      store_word(block, index, summary.get_column(index) ^ repeat_mask(mask));
    store_word(block, shape.last_index, make_last_word(shape, summary, mask));
    const Bytes checked = block.first(shape.last_index * kBlockWordSize);
    if (to_string_view(checked).find(marker, search_start) == std::string_view::npos) return;
  }
}

bool has_valid_trailer(Bytes block) {
  const Shape shape(block.size());
  const DataSummary summary(block, shape);
  return load_word(block, shape.last_index) ==
             make_last_word(shape, summary, read_mask(block, shape)) &&
         compute_syndrome(block, shape, summary) == std::array<Word, kMaxRowLength>{};
}

std::size_t read_size_in_trailer(Bytes bytes) {
  if (bytes.size() < kBlockWordSize) return 0;
  return (load_word(bytes.last(kBlockWordSize), 0) & kFieldMask) * kBlockWordSize;
}

std::optional<std::size_t> find_trailer_end(Bytes bytes, std::size_t min_size) {
  for (std::size_t count = std::max((min_size / kBlockWordSize) + 1, kWordsPerParityWord);
       count <= bytes.size() / kBlockWordSize; ++count) {
    if ((load_word(bytes, count - 1) & kFieldMask) == count) return count * kBlockWordSize;
  }
  return std::nullopt;
}

bool correct_burst(MutableBytes block, absl::FunctionRef<bool()> is_intact) {
  if (is_intact()) return true;
  Corrector corrector(block, is_intact);
  const Shape& shape = corrector.get_shape();
  // The syndrome is applied to a window of row_length words, which slides over the data.
  for (std::size_t index = 0; index < shape.last_index; ++index) {
    const bool has_left =
        index >= shape.row_length && corrector.toggle_word(index - shape.row_length);
    const bool has_entered = corrector.toggle_word(index);
    if ((has_left || has_entered) && corrector.is_corrected()) return true;
  }
  return false;
}

bool correct_scattered_bursts(MutableBytes block, absl::FunctionRef<bool()> is_intact) {
  // Enough for three damaged words, or two sectors, in a block of 256 KiB.
  constexpr std::size_t kMaxToggleCount = std::size_t{1} << 20U;
  Corrector corrector(block, is_intact);
  std::vector<ColumnRun> runs = corrector.list_runs();
  std::ranges::sort(runs, std::ranges::greater{}, &ColumnRun::length);
  const Shape& shape = corrector.get_shape();
  std::size_t combination_count = 1;
  for (const ColumnRun& run : runs) {
    combination_count *= (shape.last_index / shape.row_length) + 1;
    if (combination_count * run.length > kMaxToggleCount) return false;
  }
  return corrector.place_runs(runs);
}

}  // namespace vrlog::storage
