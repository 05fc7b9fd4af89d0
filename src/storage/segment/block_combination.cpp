#include "storage/segment/block_combination.h"

#include <set>

namespace vrlog::storage {
namespace {

// Each further region doubles the attempts for a pair of copies.
constexpr std::size_t kMaxRegionCount = 4;

// Returns the most frequent byte of each position. A tie goes to the earlier copy.
Buffer select_majority_bytes(std::span<const Buffer> copies) {
  const std::size_t size = std::ranges::max(copies, {}, &Buffer::size).size();
  BufferBuilder output(size);
  std::vector<std::uint8_t> values;
  for (std::size_t position = 0; position < size; ++position) {
    values.clear();
    for (const Bytes copy : copies) {
      if (position < copy.size()) values.push_back(copy[position]);
    }
    *output.extend(1) = std::ranges::max(
        values, {}, [&](std::uint8_t value) { return std::ranges::count(values, value); });
  }
  return output.finish();
}

// Divides two copies of equal size into regions, at the longest equal runs between their
// differences. Returns the start of each region, and the size.
std::vector<std::size_t> list_region_boundaries(Bytes first, Bytes second) {
  // The length and the end of each run.
  std::vector<std::pair<std::size_t, std::size_t>> runs;
  std::optional<std::size_t> run_start;
  for (std::size_t position = 0; position < first.size(); ++position) {
    if (first[position] == second[position]) continue;
    if (run_start && *run_start < position) runs.emplace_back(position - *run_start, position);
    run_start = position + 1;
  }
  std::ranges::sort(runs, std::ranges::greater{});
  runs.resize(std::min(runs.size(), kMaxRegionCount - 1));
  std::vector<std::size_t> boundaries{0, first.size()};
  for (const auto& [length, end] : runs) boundaries.push_back(end);
  std::ranges::sort(boundaries);
  return boundaries;
}

// Takes each region from either copy, in all ways.
std::optional<Buffer> combine_pair(Bytes longer, Bytes shorter, GroupId group) {
  if (longer.size() < shorter.size()) std::swap(longer, shorter);
  const std::vector<std::size_t> boundaries =
      list_region_boundaries(longer.first(shorter.size()), shorter);
  const std::size_t region_count = boundaries.size() - 1;
  for (unsigned selection = 1; selection < (1U << region_count); ++selection) {
    BufferBuilder candidate(longer.size());
    for (std::size_t index = 0; index < region_count; ++index) {
      const Bytes copy = ((selection >> index) & 1U) != 0 ? shorter : longer;
      candidate.append(copy.first(boundaries[index + 1]).subspan(boundaries[index]));
    }
    candidate.append(longer.subspan(shorter.size()));
    if (std::optional<Buffer> block = correct_block(candidate, group)) return block;
  }
  return std::nullopt;
}

std::optional<Buffer> combine_copies(std::span<const Buffer> copies, GroupId group) {
  std::optional<Buffer> block;
  if (copies.size() > 2) block = correct_block(select_majority_bytes(copies), group);
  for (std::size_t first = 0; first < copies.size(); ++first) {
    for (std::size_t second = 0; second < first && !block; ++second)
      block = combine_pair(copies[first], copies[second], group);
  }
  return block;
}

}  // namespace

std::optional<Buffer> combine_blocks(std::span<const Buffer> copies, GroupId group) {
  // Further damaged blocks can follow, whose differences must not determine the regions.
  std::set<std::size_t> sizes;
  for (const Buffer& copy : copies) {
    const std::optional<BlockHeader> header = parse_block_header(copy);
    sizes.insert(header ? header->size : copy.size());
  }
  for (const std::size_t size : sizes) {
    std::vector<Buffer> prefixes(copies.begin(), copies.end());
    for (Buffer& prefix : prefixes) prefix = prefix.slice(0, std::min(size, prefix.size()));
    if (std::optional<Buffer> block = combine_copies(prefixes, group)) return block;
  }
  return std::nullopt;
}

}  // namespace vrlog::storage
